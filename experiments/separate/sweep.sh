#!/bin/bash
# Usage: sweep.sh "CASE ..." "base overrides" "variant overrides" ...
cd "$(dirname "$0")" || exit 1
ONSET="onset=true measured_slots=900"
declare -A CASES=([A]="" [Az]="zipf=true" [B]="fault=silent" [Bz]="fault=silent zipf=true" [C]="fault=crash $ONSET" [D]="fault=silent bursty=true"
 [E]="fault=spam warmup_slots=1500" [Ex]="fault=spam conforming=false warmup_slots=1500" [Exo]="fault=spam conforming=false $ONSET" [Mx]="fault=mixed conforming=false onset=true" [Eo]="fault=spam $ONSET" [F]="fault=pollute" [Fo]="fault=pollute $ONSET" [Fn]="fault=false_request"
 [G]="fault=equivocate warmup_slots=1500" [Go]="fault=equivocate $ONSET" [H0]="rate=0.7 measured_slots=12000" [H49]="rate=0.7 fault=silent measured_slots=12000"
 [M]="fault=mixed onset=true" [Mc]="fault=mixed_crash $ONSET" [N1]="fault=censor $ONSET" [N1s]="fault=censor victim_count=1 $ONSET" [N2]="fault=withhold $ONSET" [R]="fault=swap $ONSET"
 [IA30]="loss=0 common_loss=0.3" [IB30]="fault=silent loss=0 common_loss=0.3" [IA5]="loss=0.263 common_loss=0.05" [IB5]="fault=silent loss=0.263 common_loss=0.05")
case_names=$1; base=$2; shift 2
for variant in "$@"; do for name in $case_names; do echo "$name $variant | ${CASES[$name]} $base $variant"; done; done | target/release/separate-model
