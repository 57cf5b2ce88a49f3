#!/bin/bash
# Usage: run_cases.sh "A B ..." "overrides 1" "overrides 2" ...
cd "$(dirname "$0")"
EQUIVOCATE="fault=equivocate late_attack=true"
declare -A CASES=([A]="" [B]="fault=silent" [B_nonvoting]="fault=nonvoting" [C]="fault=crash" [C_eight]="fault=crash dead_successor_count=8" [D]="fault=silent bursty=true"
 [E]="fault=spam" [E_onset]="fault=spam late_attack=true" [F]="fault=pollute late_attack=true" [G]="$EQUIVOCATE" [G_single]="$EQUIVOCATE sleeper_slots=20 onset_slots=150" [G_groups]="$EQUIVOCATE sleeper_slots=140 sleeper_count=7 onset_slots=150"
 [G_minority]="$EQUIVOCATE version_share=0.05" [G_collude]="fault=collude late_attack=true" [G_unheard]="fault=unheard late_attack=true" [M]="fault=mixed late_attack=true"
 [H0]="rate=0.7 measured_slots=15000" [H49]="rate=0.7 fault=silent measured_slots=15000" [A_zipf]="zipf=true" [B_zipf]="zipf=true fault=silent"
 [I30_0]="loss=0 common_loss=0.3" [I30_49]="loss=0 common_loss=0.3 fault=silent" [I5_0]="loss=0.263 common_loss=0.05" [I5_49]="loss=0.263 common_loss=0.05 fault=silent")
case_names=$1; shift
for overrides in "$@"; do for name in $case_names; do echo "$name $overrides | $COMMON ${CASES[$name]} $overrides"; done; done | ./target/release/token-model
