#!/bin/bash
# Usage: ./run.sh GENERATOR, where GENERATOR is ../generate.py. Writes results.txt.
set -euo pipefail
generator=$(realpath "${1:?usage: ./run.sh GENERATOR}")
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1

# Seeds 1 to 6, and 1 to 50 of random, were used for tuning.
list_seeds() {
    if [[ $1 == random ]]; then seq 101 150; else seq 11 20; fi
}

# Arguments: a scenario name, then the model's options.
run_case() {
    local directories
    mapfile -t directories < <(list_seeds "$1" | sed "s|^|target/scenarios/$1-|")
    target/release/accountable-leader-model "$*" "${@:2}" "${directories[@]}"
}

# Arguments: a scenario name, the strategy of its 49 hostile nodes, then the model's options.
run_attack() {
    run_case "$1" strategy="$2" hostile_first_leader=1 "${@:3}"
}

scenarios=(counter counter_silent counter_mixed spam proposer_hunt churn valley burst_loss common_loss sudden_crash
    counter_capacity babble random)
cargo build --release --jobs 10
for name in "${scenarios[@]}"; do
    list_seeds "$name" | sed "s|.*|$name target/scenarios/$name-& --seed &|"
done | xargs -P 10 -L 1 python3 "$generator"

{
    echo "Seconds, pooled over seeds. worst_p99, accepted_p99, lag and duty (percent) are the worst seed's."
    echo "late counts rows after 45 s. honest_depositions counts replaced honest leaders, resignations included."
    echo "hostile_terms counts hostile successors. failed_round is the median/maximum hostile round without a commit."
    printf '\n# Acceptance scenarios\n'
    for name in "${scenarios[@]}"; do
        run_case "$name"
    done
    run_case counter_silent loss_model=common

    printf '\n# Attacks\n'
    run_case counter_mixed strategy=all
    run_attack counter_mixed all
    for strategy in censor equivocate withhold garbage; do
        run_attack counter_silent $strategy
    done

    printf '\n# Attacks on the added rules\n'
    for strategy in delay forge eclipse complain+stall complain+omit accuse+stall complain+eclipse covert; do
        run_attack counter_silent $strategy
    done
    run_attack counter_mixed omit+delay+spam
    run_attack counter_mixed all+covert
    run_case proposer_hunt strategy=stall+delay

    printf '\n# Five channel seeds per scenario\n'
    run_case proposer_hunt repeat_count=5
    run_attack counter_mixed all repeat_count=5
    run_attack counter_silent garbage repeat_count=5

    printf '\n# Slower agreement on a leader change\n'
    run_case proposer_hunt handover_us=2000000
    run_attack counter_mixed all handover_us=2000000
    run_attack counter_silent garbage handover_us=2000000

    printf '\n# Ablations: milestones and succession\n'
    for mechanism in milestones carry_over leader_pool; do
        run_case proposer_hunt disable=$mechanism
        run_attack counter_silent complain+stall disable=$mechanism
    done
    run_attack counter_silent eclipse disable=leader_pool
    run_attack counter_silent covert disable=leader_pool
    run_case proposer_hunt strategy=stall
    run_case proposer_hunt strategy=stall disable=milestones

    printf '\n# Ablations: relays\n'
    for count in 1 150; do
        run_case counter_silent ring_choice_count=$count
        run_case proposer_hunt ring_choice_count=$count
        run_attack counter_silent garbage ring_choice_count=$count
        run_attack counter_silent eclipse ring_choice_count=$count
    done

    printf '\n# Ablations: censorship\n'
    for mechanisms in disputes omission_proofs,notices disputes,omission_proofs,notices; do
        run_case proposer_hunt disable=$mechanisms
        for strategy in censor eclipse accuse+stall complain+omit; do
            run_attack counter_silent $strategy disable=$mechanisms
        done
    done

    printf '\n# Ablations: fast path\n'
    for option in disable={unsigned_batches,partial_polls,embedded_plan,owner_votes,short_retries} overlap_status=1; do
        run_case counter "$option"
        run_case counter_silent "$option"
    done

    printf '\n# Ablations: short blocks and reputation\n'
    for mechanism in short_blocks reputation; do
        run_case spam disable=$mechanism
        run_case counter_mixed disable=$mechanism
        run_attack counter_mixed all disable=$mechanism
    done
} >results.txt
