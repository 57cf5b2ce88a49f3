#!/bin/bash
# Usage: ./run.sh GENERATOR, where GENERATOR is ../generate.py. Writes results.txt.
set -euo pipefail
generator=$(realpath "${1:?usage: ./run.sh GENERATOR}")
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1

# Seeds 1 to 3, and 1 to 50 of random, were used for tuning.
list_seeds() {
    if [[ $1 == random ]]; then seq 101 150; else seq 11 20; fi
}

# Arguments: a scenario name, then the model's options.
run_case() {
    local directories
    mapfile -t directories < <(list_seeds "$1" | sed "s|^|target/scenarios/$1-|")
    target/release/fixed-round-model "$*" "${@:2}" "${directories[@]}"
}

scenarios=(counter counter_silent counter_mixed spam proposer_hunt churn valley burst_loss common_loss sudden_crash
    counter_capacity babble random)
cargo build --release --jobs 8
for name in "${scenarios[@]}"; do
    list_seeds "$name" | sed "s|.*|$name target/scenarios/$name-& --seed &|"
done | xargs -P 8 -L 1 python3 "$generator"

{
    echo "Seconds, pooled over seeds. worst_p99, accepted_p99, lag and duty (percent) are the worst seed's."
    echo "late counts rows after 45 s. conflicts counts rounds with two proposers."
    for schedule in fixed rotating stable; do
        printf '\n# %s schedule\n' "$schedule"
        for name in "${scenarios[@]}"; do
            run_case "$name" schedule=$schedule
        done
        for strategy in censor equivocate withhold garbage; do
            run_case counter_silent schedule=$schedule strategy=$strategy
        done
        run_case counter_mixed schedule=$schedule strategy=all
        run_case counter_mixed schedule=$schedule strategy=all load_divisor=4
        run_case counter_mixed schedule=$schedule strategy=all disable=hostile_proposers
        run_case random schedule=$schedule disable=hostile_proposers
        run_case counter_silent schedule=$schedule loss_model=common
        run_case counter schedule=$schedule babble_period_us=36000
        run_case counter schedule=$schedule babble_period_us=36000 load_divisor=4
    done

    printf '\n# Round length and capacity\n'
    for layout in D19V19T2 D23V19T2V19T2; do
        run_case counter schedule=fixed layout=$layout
        run_case valley schedule=fixed layout=$layout
        for name in counter counter_silent valley common_loss; do
            run_case $name schedule=fixed layout=$layout batch_overhead_bytes=3
        done
        run_case counter_mixed schedule=fixed layout=$layout batch_overhead_bytes=3 strategy=all
    done
    run_case counter stages=1
    run_case counter stages=1 batch_overhead_bytes=3
    run_case counter_capacity max_body_bytes=20000
    run_case counter_capacity max_body_bytes=20000 round_slot_count=200
    run_case spam max_body_bytes=20000 round_slot_count=200

    printf '\n# Ablations, of the stable schedule unless stated\n'
    run_case churn disable=window_code
    run_case churn schedule=fixed disable=window_code
    run_case churn extra_strategy=false_lag
    run_case churn extra_strategy=false_lag+hide
    run_case counter disable=known_symbols
    run_case counter_capacity max_body_bytes=20000 disable=known_symbols
    run_case counter_silent schedule=rotating pool_size=0
    run_case counter_silent schedule=rotating pool_size=0 disable=backups
    run_case counter_silent loss_model=common disable=cumulative_votes
    run_case burst_loss schedule=fixed disable=cumulative_votes
    run_case counter_mixed schedule=rotating strategy=all disable=stateless_votes
    run_case counter_mixed schedule=rotating strategy=all pool_size=0
    run_case counter_silent schedule=rotating strategy=censor pool_size=0 repeat_count=5
    run_case counter_silent schedule=rotating strategy=censor repeat_count=5
    run_case burst_loss schedule=rotating strategy=fork
    run_case burst_loss schedule=rotating strategy=fork disable=status_lock
    run_case counter_silent strategy=censor disable=overdue_rule
    run_case counter_mixed strategy=all disable=false_complaints
    run_case counter_mixed strategy=all disable=false_complaints,hostile_proposers
    run_case counter_silent strategy=garbage disable=false_complaints,hostile_proposers
    run_case counter_mixed strategy=all+complain

    printf '\n# Each seed of random\n'
    run_case random verbose=1
} >results.txt
