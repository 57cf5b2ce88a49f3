#!/bin/bash
# Writes ablations.txt. Each cell is p99 seconds / maximum slots / percent late; rN is percent refused.
set -euo pipefail
cd "$(dirname "$0")"
cargo build --release --quiet
BASE="entry_target=100000 seed=3002"
{
    python3 compare.py "B D" "$BASE" "" skip_voters=false substitute=false
    python3 compare.py "Bz E" "$BASE" "" request_threshold=0 backlog_field=false
    python3 compare.py "E Ex" "$BASE" "" weighted=false resend_age=999
    python3 compare.py "G" "$BASE" "" ban=false committed_voters=true
    python3 compare.py "C" "$BASE" "" skip_successors=false spare_entries=0
    python3 compare.py "Fo Mx" "$BASE" "" blacklist=false
    python3 compare.py "R" "$BASE" static_frame_votes=false
    python3 compare.py "A B C" "$BASE" "" "granted_batch_windows=true" \
        "batch_windows=0 owner_bytes=251 vote_windows=5 shared_slot_votes=1 cycle_slots=20 shared_count=9" \
        "batch_windows=0 owner_bytes=205 cycle_slots=26 shared_count=12 grant_limit=4 leader_timeout=60 silence_limit=400" \
        "batch_windows=0 owner_bytes=143 cycle_slots=32 shared_count=15 grant_limit=5 leader_timeout=70 request_timeout=44 need_age=17 relay_timeout=11 hole_interval=6 aggregate_interval=9 silence_limit=400 commit_timeout=600 omission_timeout=220" \
        "batch_windows=0 owner_bytes=149 vote_windows=3 cycle_slots=28 shared_count=14 grant_limit=5 leader_timeout=80 request_timeout=50 need_age=20 relay_timeout=13 hole_interval=7 aggregate_interval=10 silence_limit=500 commit_timeout=700 omission_timeout=260"
} | tee ablations.txt
