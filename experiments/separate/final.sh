#!/bin/bash
# Writes final.txt. Seed 3001 was not used for tuning.
set -euo pipefail
cd "$(dirname "$0")"
cargo build --release --quiet
{
    ./sweep.sh "A Az B Bz C D E F G M N1 N2" "entry_target=200000 seed=3001" ""
    ./sweep.sh "H0 H49" "entry_target=51000 seed=3001" ""
    ./sweep.sh "Ex Eo Exo Fo Fn Go Mx Mc N1s R IA5 IB5 IA30 IB30" "entry_target=80000 seed=3001" ""
    ./sweep.sh "A" "entry_target=80000 seed=3001" rate=50 rate=60 rate=70 rate=100
} | tee final.txt
