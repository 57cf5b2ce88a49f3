#!/bin/bash
# Reproduces final.txt. Seed 903 was not used for tuning.
set -e
cd "$(dirname "$0")"
cargo build --release --quiet
export COMMON="seed=903 entry_target=240000"
./run_cases.sh "A B C E_onset G G_single G_collude M" ""
export COMMON="seed=903 entry_target=72000"
./run_cases.sh "B_nonvoting C_eight D E F G_groups G_minority G_unheard A_zipf B_zipf I30_0 I30_49 I5_0 I5_49" ""
export COMMON="seed=903 entry_target=54000"
./run_cases.sh G conflict_records=false tag_bits=0 unsealed_symbols=1000 proposal_aggregate=false leader_parity_slots=100000 search_depth=0 "pattern=WWGW,WWWW,WWGW,WWPW grant_entries=8"
./run_cases.sh "G G_collude M" resync_slots=100000 "search_depth=1 exclusion_limit=2"
./run_cases.sh "B G" skip_silent=false
./run_cases.sh C_eight skip_dead_successors=false
./run_cases.sh E_onset saturation_threshold=1000 queue_base=100000
./run_cases.sh A rate=50 rate=60 rate=70
./run_cases.sh "H0 H49" ""
./run_cases.sh "G G_single" pollute_owner_frames=true
export COMMON="seed=904 entry_target=240000"
./run_cases.sh "G M C" ""
