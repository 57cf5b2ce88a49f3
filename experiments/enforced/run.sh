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
    list_directories "$1" "$2" | sed -E "s|.*-([0-9]+)|$1 & --seed \1|" | xargs -P "$(nproc)" -L 1 python3 "$generator"
}

# Each case writes its own file, so that cases with few seeds can run concurrently.
output_directory=target/cases
output_index=100
rm -rf "$output_directory"
mkdir -p "$output_directory"

print_heading() {
    printf '\n# %s\n' "$1" >"$output_directory/$((++output_index))"
}

# Arguments: the number of seeds, a scenario name, then the simulator's options.
run_case() {
    local directories output_path="$output_directory/$((++output_index))"
    mapfile -t directories < <(list_directories "$2" "$1")
    printf '%s\n    ' "${*:2}" >"$output_path"
    while (($(jobs -pr | wc -l) > $(nproc) / 6)); do wait -n; done
    target/release/simulator "${@:3}" "${directories[@]}" >>"$output_path" 2>&1 &
}

main_scenarios=(counter counter_silent counter_mixed hostile_proposer churn sudden_crash burst_loss common_loss valley
    eclipse covert)
other_scenarios=(counter_capacity proposer_hunt partition blackout fork_attempt spam garbage withhold equivocate)
cargo build --release
for name in "${main_scenarios[@]}"; do generate_scenarios "$name" 12; done
for name in "${other_scenarios[@]}"; do generate_scenarios "$name" 6; done
generate_scenarios random 100

print_heading "Acceptance scenarios"
run_case 100 random
for name in "${main_scenarios[@]}"; do run_case 12 "$name"; done
for name in "${other_scenarios[@]}"; do run_case 6 "$name"; done
run_case 4 counter_silent medium=common

print_heading "Hostile leaders"
run_case 4 eclipse busiest_victims=1
run_case 4 eclipse busiest_victims=1 victim_count=1
run_case 4 eclipse medium=common extra_seconds=200
run_case 4 eclipse strategy=exclude
run_case 4 eclipse strategy=never_finalize
run_case 4 eclipse strategy=eclipse+flood extra_seconds=300
run_case 4 eclipse strategy=covert+flood+pollute extra_seconds=300

print_heading "Attacks on succession"
run_case 4 covert successor_victims=1
run_case 4 covert strategy=covert+quit
run_case 4 covert strategy=covert+quit_early
run_case 4 covert strategy=covert+overstay
run_case 4 covert strategy=reveal+withhold
run_case 4 covert strategy=reveal_to_half+withhold
run_case 4 covert strategy=reveal_late+abstain
run_case 4 covert strategy=split+stall hostile_epoch_count=1 hostile_backup_count=1
run_case 4 covert strategy=withhold hostile_epoch_count=48 extra_seconds=300
run_case 4 proposer_hunt strategy=withhold

print_heading "Attacks on honest leaders"
run_case 4 covert strategy=hide+alarm+drop+withhold
run_case 4 covert strategy=hide_from_most+dissent
run_case 4 covert strategy=repudiate

print_heading "Ablations"
run_case 4 counter unsigned_batches=0
run_case 4 counter owner_votes=0
run_case 4 counter term_slots=100000
run_case 4 counter_capacity budget_factor=0
run_case 4 valley named_relays=0
run_case 4 spam admission_control=0
run_case 4 sudden_crash silence_slots=100000
run_case 4 garbage max_recall_count=0
run_case 4 eclipse busiest_victims=1 short_term_slots=1250
run_case 4 eclipse owner_batches=0
run_case 4 eclipse owner_parity=0
run_case 4 covert grace_quorum=88
wait

{
    echo "Seconds, pooled over seeds. late counts rows after 450 slots, which is 45 s. inf: not committed by the end."
    echo "guaranteed_* covers the rows within 0.5 rows/s and bursts of 15. accepted_p99 runs from admission, covers all"
    echo "depots, and counts in late_runs. accepted_p99, stall, lag, max_split and duty are the worst seed's. split is"
    echo "the time per run in which connected honest nodes followed different leaders, and max_split is its longest"
    echo "stretch. expiries counts honest leaders' expired leases. hostile is the share of time under a hostile lease."
    cat "$output_directory"/*
} >results.txt
! grep -q panicked results.txt
