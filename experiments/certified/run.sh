#!/bin/bash
# Usage: ./run.sh GENERATOR, where GENERATOR is ../generate.py. Writes results.txt.
set -euo pipefail
generator=$(realpath "${1:?usage: ./run.sh GENERATOR}")
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1

# Only seeds below 1000 were used for tuning.
first_seed=5000

# Arguments: a scenario name and the number of seeds.
list_directories() {
    seq "$first_seed" $((first_seed + $2 - 1)) | sed "s|^|target/scenarios/$1-|"
}

generate_scenarios() {
    list_directories "$1" "$2" | sed -E "s|.*-([0-9]+)|$1 & --seed \1|" | xargs -P "$(nproc)" -L 1 python3 "$generator"
}

# Arguments: the number of seeds, a scenario name, then the simulator's options.
run_case() {
    local directories
    mapfile -t directories < <(list_directories "$2" "$1")
    printf '%s\n    ' "${*:2}"
    target/release/simulator "${@:3}" "${directories[@]}"
}

main_scenarios=(counter_mixed churn proposer_hunt sudden_crash burst_loss common_loss valley eclipse covert)
other_scenarios=(counter counter_silent partition blackout fork_attempt spam garbage withhold equivocate)
cargo build --release
for name in "${main_scenarios[@]}"; do generate_scenarios "$name" 12; done
for name in "${other_scenarios[@]}"; do generate_scenarios "$name" 6; done
generate_scenarios random 100

{
    echo "Seconds, pooled over seeds. late counts rows after 450 slots, which is 45 s. inf: not committed by the end."
    echo "stall, lag, max_split and duty are the worst seed's. split is the time per run in which connected honest"
    echo "nodes followed different leaders, and max_split is its longest stretch. expiries counts honest leaders'"
    echo "expired leases. protected and hostile are the shares of time in protected mode and under a hostile lease."

    printf '\n# Acceptance scenarios\n'
    for name in "${other_scenarios[@]}"; do run_case 6 "$name"; done
    for name in "${main_scenarios[@]}"; do run_case 12 "$name"; done
    run_case 100 random
    run_case 6 counter_silent medium=common

    printf '\n# A hostile leader that keeps its lease\n'
    run_case 6 eclipse victim_count=1
    run_case 6 eclipse busiest_victims=1
    run_case 6 eclipse busiest_victims=1 victim_count=1
    run_case 6 eclipse adjacent_owners=1
    run_case 6 eclipse medium=common
    run_case 6 counter_mixed hostile_leader=1 strategy=eclipse+flood
    run_case 6 counter_mixed hostile_leader=1 strategy=covert+flood+pollute
    run_case 6 counter_mixed hostile_leader=1 strategy=eclipse+flood+pollute victim_count=49

    printf '\n# Attacks on succession\n'
    run_case 6 eclipse strategy=exclude
    run_case 6 eclipse strategy=covert+quit
    run_case 6 eclipse strategy=eclipse+overlap
    run_case 6 eclipse strategy=never_finalize
    run_case 6 eclipse strategy=reveal
    run_case 6 eclipse strategy=reveal+withhold
    run_case 6 eclipse strategy=reveal_to_half+withhold
    run_case 6 eclipse strategy=reveal_late
    run_case 6 eclipse strategy=split+stall hostile_epoch_count=1 hostile_backup_count=1
    run_case 6 eclipse strategy=usurp+stall hostile_backup_count=3
    run_case 6 eclipse strategy=withhold
    run_case 6 eclipse strategy=withhold hostile_epoch_count=48
    run_case 6 proposer_hunt strategy=withhold

    printf '\n# Batches that are hidden from honest leaders\n'
    run_case 6 garbage strategy=hide+alarm+flap+drop
    run_case 6 eclipse strategy=hide+alarm+drop+withhold

    printf '\n# Ablations\n'
    run_case 6 sudden_crash candidate_count=1
    run_case 6 eclipse certificate_interval_slots=0
    run_case 6 eclipse owner_parity=0
    run_case 6 eclipse strategy=exclude service_slots=100000
    run_case 6 eclipse strategy=hide+alarm+drop+withhold separate_endorsement=0
    run_case 6 eclipse busiest_victims=1 window_usage_percent=0
    run_case 6 counter window_usage_percent=0
    run_case 6 eclipse protected_window_class=0
    run_case 6 counter_mixed hostile_leader=1 strategy=covert+flood+pollute protected_bytes_per_second=330
    run_case 6 counter_mixed hostile_leader=1 strategy=covert+flood+pollute folded_code=0
    run_case 6 counter term_limit_slots=3000
    run_case 6 covert term_limit_slots=3000
} >results.txt
