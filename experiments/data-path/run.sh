#!/bin/bash
# Usage: ./run.sh GENERATOR, where GENERATOR is ../generate.py. Writes results.txt.
set -euo pipefail
generator=$(realpath "${1:?usage: ./run.sh GENERATOR}")
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1
scenario_directory=target/generated
# The row codec's tables come from this workload.
# Seeds 1 to 30 were used for tuning, and 5000 to 6019 to find defects.
training_directory=$scenario_directory/counter-999

# Arguments: the command, NAME or NAME@RATE, then the model's options. Uses seed_count seeds from 7000 on.
run_model() {
    local name=${2%@*} rate_option="" directories=() seed
    [[ $2 != *@* ]] || rate_option=" --rate ${2#*@}"
    for ((seed = 7000; seed < 7000 + seed_count; seed++)); do
        directories+=("$scenario_directory/$2-$seed")
    done
    for directory in "${directories[@]}"; do
        [[ -d $directory ]] || echo "$name $directory --seed ${directory##*-}$rate_option"
    done | xargs -r -P "$(nproc)" -L 1 python3 "$generator"
    printf '%s\n    ' "${*:2}"
    target/release/data-path "$1" "$training_directory" "${@:3}" "${directories[@]}"
}

run_case() {
    run_model simulate "$@"
}

# Arguments: the behaviour of 49 nodes from 150 s on, then the model's options.
run_attack() {
    run_case counter_mixed attack="$1" "${@:2}"
}

run_capacity() {
    seed_count=5 run_case "counter_capacity@$1" "${@:2}"
}

run_overload() {
    seed_count=2 run_case counter_capacity@1000 "$@"
}

cargo build --release
rm -rf $scenario_directory
python3 "$generator" counter "$training_directory" --seed 999
seed_count=10

{
    echo "Seconds from submission to the commit at the submitting depot, pooled over seeds. No row is refused."
    echo "counter_mixed counts the depots within the guaranteed rate, as the scenario checker does."
    echo "worst_p99 is the worst seed's p99, and all_p99 the same over all honest depots. late counts rows after 45 s."
    echo "duty is the worst seed's percent of the load period on air: all honest nodes/leader/busiest other node."

    printf '\n# Row size\n'
    for option in card_register=false card_register=true row_tables=false; do
        run_model rows counter $option
        seed_count=5 run_model rows counter_capacity@300 $option
    done

    printf '\n# Scenarios, 20 seeds\n'
    seed_count=20
    run_case counter breakdown=true
    run_case counter_silent
    run_attack spam breakdown=true
    run_attack garbage
    for name in burst_loss common_loss valley hot_depot quiet; do
        run_case $name
    done
    seed_count=10

    printf '\n# Capacity, 5 seeds (2 at 1000 entries/s)\n'
    for rate in 300 450 600 700; do
        run_capacity $rate breakdown=true
    done
    run_overload
    run_overload card_register=true
    seed_count=5 run_case counter_mixed@300 attack=pollute
    seed_count=5 run_case counter_mixed@300 attack=spam

    printf '\n# Attacks on the rules, 10 seeds\n'
    for attack in pollute withhold_votes max_requests+vote_outages garbage+{withhold_votes,small_requests} \
        spam+{small_requests,skip_acknowledgements,small_requests+skip_acknowledgements} \
        hidden_spam{,+small_requests,+small_requests+intermittent,+withhold_votes} combined; do
        run_attack $attack
    done

    printf '\n# Ablations on counter and at 300 entries/s\n'
    for mechanism in row_tables chained_votes vote_requests unsigned_batches coded_collection; do
        run_case counter $mechanism=false
        run_capacity 300 $mechanism=false
    done
    run_case counter coded_collection=false overhearing=false
    run_capacity 300 coded_collection=false overhearing=false

    printf '\n# Ablations in overload\n'
    for mechanism in row_tables chained_votes unsigned_batches; do
        run_overload $mechanism=false
    done
    run_overload coded_collection=false breakdown=true
    run_overload coded_collection=false overhearing=false breakdown=true

    printf '\n# Other ablations\n'
    for mechanism in coded_plans owner_frames overlapped_retries skip_offline_nodes; do
        run_case counter_silent $mechanism=false
    done
    for mechanism in priority_class bulk_turns fair_grants; do
        run_attack spam $mechanism=false
    done
    for budget_ms in 800 3000; do
        run_attack spam min_budget_ms=$budget_ms max_budget_ms=$budget_ms
        run_capacity 300 min_budget_ms=$budget_ms max_budget_ms=$budget_ms
    done
    run_attack combined priority_class=false
    run_attack garbage max_miss_rate=1
    run_attack pollute coding_backoff=false
    run_attack hidden_spam+small_requests+intermittent overhearing_backoff=false
    run_attack spam+small_requests+skip_acknowledgements signature_backoff=false
    run_attack spam+small_requests+skip_acknowledgements unsigned_batches=false
    run_case burst_loss max_relay_ratio=0
    seed_count=20 run_case valley preferred_relays=false

    printf '\n# Variants\n'
    run_case counter card_register=true
    run_case counter vote_batches=true grant_slack=1 summary_count=0 min_budget_ms=5000
    run_case counter grant_slack=1
    run_case counter eager_signatures=true
    run_attack spam chained_votes=false
    run_attack spam long_collection_ms=2000

    printf '\n# Field hardware; then with every sync queued behind another\n'
    run_case counter verify_us=8500 sync_us=200000
    run_case counter_silent verify_us=8500 sync_us=200000
    run_case counter verify_us=8500 sync_us=200000 unsigned_batches=false
    run_case counter verify_us=8500 sync_us=400000

    printf '\n# Idle cost\n'
    run_case quiet@0.01
    run_case quiet@0.01 idle_interval_ms=7000
    run_case valley@0.02
    run_case quiet min_block_interval_ms=6500
} >results.txt
