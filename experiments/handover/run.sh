#!/bin/bash
# Usage: ./run.sh GENERATOR, where GENERATOR is ../generate.py. Writes results.txt.
set -euo pipefail
generator=$(realpath "${1:?usage: ./run.sh GENERATOR}")
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1

# Only seeds below 1000 were used for tuning.
first_seed=8000

# Arguments: a scenario name and the number of seeds.
list_directories() {
    seq "$first_seed" $((first_seed + $2 - 1)) | sed "s|^|target/scenarios/$1-|"
}

generate_scenarios() {
    list_directories "$1" "$2" | while read -r directory; do [[ -s $directory/workload.csv ]] || echo "$directory"; done |
        sed -E "s|.*-([0-9]+)|$1 & --seed \1|" | xargs -r -P "$(nproc)" -L 1 python3 "$generator"
}

# Arguments: the number of seeds, a scenario name, then the simulator's options.
run_case() {
    local directories
    mapfile -t directories < <(list_directories "$2" "$1")
    printf '%s\n    ' "${*:2}"
    target/release/simulator "${@:3}" "${directories[@]}"
}

main_scenarios=(counter_mixed hostile_proposer churn sudden_crash burst_loss common_loss valley proposer_hunt eclipse covert)
other_scenarios=(counter counter_silent counter_capacity partition blackout fork_attempt spam garbage withhold)
cargo build --release
for name in "${main_scenarios[@]}"; do generate_scenarios "$name" 12; done
for name in "${other_scenarios[@]}"; do generate_scenarios "$name" 6; done
generate_scenarios random 100

{
    echo "Seconds, pooled over seeds. p50 to max and late (over 45 s) cover the depots that the scenario checker judges,"
    echo "from the first attempt. guaranteed covers rows within 0.5 per second. accepted_p99 covers all depots, from"
    echo "acceptance. A run fails if a row is late or accepted_p99 exceeds 45. inf: not committed by the end."
    echo "accepted_p99, stall, lag, split and duty are the worst seed's. split is the longest time in which connected"
    echo "honest nodes followed different leaders. rate is entries/s committed by the end of the load."

    printf '\n# Acceptance scenarios\n'
    run_case 100 random
    for name in "${other_scenarios[@]}"; do run_case 6 "$name"; done
    for name in "${main_scenarios[@]}"; do run_case 12 "$name"; done

    printf '\n# Coalitions\n'
    run_case 6 eclipse victim_count=1
    run_case 6 eclipse busiest_victims=1
    run_case 6 eclipse strategy=covert+quit+never_finalize
    run_case 6 eclipse strategy=reveal+withhold+complain
    run_case 6 eclipse strategy=reveal_late+complain
    run_case 6 eclipse strategy=split+stall+complain
    run_case 6 eclipse strategy=hide+drop+abstain
    run_case 6 eclipse strategy=hide_complaint+withhold
    run_case 6 eclipse strategy=eclipse+flood+pollute+abstain+complain victim_count=49 candidate_victims=1

    printf '\n# Ablations\n'
    run_case 6 eclipse row_timeout_slots=100000 commit_timeout_slots=100000
    run_case 6 eclipse victim_count=1 carryover_slots=0
    run_case 6 counter early_release=0
    run_case 6 garbage inherited_polls=0
    run_case 6 sudden_crash backup_count=0
    run_case 6 withhold reinstatement=0
    run_case 6 garbage return_index=0
    run_case 6 garbage filtered_probation_count=0
    run_case 6 counter unsigned_batches=0
    run_case 6 counter owner_votes=0
    run_case 6 spam admission_control=0
} >results.txt
