#!/bin/bash
# Usage: ./run.sh GENERATOR, where GENERATOR is ../generate.py. Writes results.txt.
set -euo pipefail
generator=$(realpath "${1:?usage: ./run.sh GENERATOR}")
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1

# Seeds 1 to 7, and 1 to 140 of random, were used for tuning. Seeds 5000 to 5011 exposed two defects.
last_seed=6011
list_seeds() {
    if [[ $1 == random ]]; then seq 6000 6099; else seq 6000 "$last_seed"; fi
}

# Arguments: a scenario name, then the model's options.
run_case() {
    local directories
    mapfile -t directories < <(list_seeds "$1" | sed "s|^|target/scenarios/$1-|")
    target/release/status-pass "$*" "${@:2}" "${directories[@]}"
}

scenarios=(counter counter_silent counter_mixed churn proposer_hunt sudden_crash partition blackout burst_loss
    common_loss valley eclipse covert random)
cargo build --release
for name in "${scenarios[@]}" babble_periodic; do
    list_seeds "$name" | sed "s|.*|$name target/scenarios/$name-& --seed &|"
done | xargs -P "$(nproc)" -L 1 python3 "$generator"

{
    echo "Seconds, pooled over seeds. late counts rows after 450 slots (45 s). stall, lag and duty are the worst run's."
    echo "terms and collisions are means per run. hostile is the share of epochs under a hostile leader."
    echo "split is the share of epochs in which any connected honest node follows another leader than the majority,"
    echo "0.3 s after the status pass. streak is the longest sequence of such epochs, each of 3 s."
    printf '\n# Acceptance scenarios\n'
    for name in "${scenarios[@]}"; do
        run_case "$name"
    done

    last_seed=6005
    printf '\n# Attacks. In eclipse and covert, the leader and 48 others turn hostile at 150 s\n'
    run_case babble_periodic
    run_case eclipse victims=1 busiest=1
    run_case eclipse busiest=1
    run_case eclipse strategy=eclipse+pad
    for strategy in split+idle split+depose+idle reveal_commit+split+false_lag withhold+false_lag garbage censor fork; do
        run_case covert strategy=$strategy
    done
    run_case covert strategy=withhold successors=1
    run_case covert strategy=split+idle outage=30

    printf '\n# Ablations\n'
    run_case covert strategy=withhold successors=1 disable=beacon
    run_case proposer_hunt
    run_case proposer_hunt disable=demotion
    run_case sudden_crash
    run_case sudden_crash disable=progress_timeout
    run_case eclipse disable=complaints
    run_case eclipse victims=1 busiest=1 disable=complaint_echo
    run_case counter_mixed
    run_case counter_mixed disable=min_term
    run_case covert strategy=split+depose+idle disable=handover
    run_case counter_mixed disable=inheritance
    run_case counter_mixed disable=mempool
} >results.txt
