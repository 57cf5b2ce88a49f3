# Spam with offline tags used up the time for a fault

Found by a model acting as tester, with new hostile strategies against the rules for load.

All figures are from the simulator: 150 nodes, 40 entries/s for 300 s (about 12,000 entries), and 49 hostile nodes from
100 s on. "Before F4" is commit 4196366f with the same strategies.

## How it showed

Rule F4 gives a depot whose batches have only offline tags the free room of a block. The tags need not be true, and the
entries may all be rejected. So 49 liars kept every block at 16,000 bytes, and the median wait rose from 13 to 22 s.
That alone made no entry late, but any further delay did: the service to false laggards (`trailing_lag`), or a hostile
leader that lets its lease run out (`loaded_stall`). The blocks after that delay were just as full of spam.

## Fix

Beyond their fifth of a block, offline backlogs get only what can be collected within 11 s of the proposal before the
latest. A long round thus shrinks the next one. `offline_spam_beside_false_laggards_leaves_half_of_the_deadline` in
`crates/sim/tests/large_blocks.rs` has a median wait of 25.1 s without the fix, and 19.7 s with it.

Late entries without coordinators, on the tuning seeds 1 to 4:

| Variant | `trailing_lag` | `loaded_stall` | Honest drain, entries/s |
|---|---|---|---|
| Before F4 | 0, 0, 0, 0 | 0, 0, 1,605, 72 | Not measured |
| F4 as it was | 16, 0, 13, 494 | 53, 1,207, 765, 84 | 358 |
| Within 11 s (chosen) | 0, 0, 0, 0 | 7, 0, 0, 35 | 303 |
| The same, and only 500 bytes after 15 s | 0, 0, 0, 0 | 20, 0, 52, 0 | 303 |
| Within 9 s, and only 500 bytes after 12 s | 0, 0, 0, 0 | 0, 0, 5,948, 0 | 270 |

The drain is that of 60,000 entries at 30 depots (`measure_backlog`, seed 1). The run with 5,948 late entries had ten
hostile terms within 200 s, so four seeds do not rank the variants under `loaded_stall`.

On seeds 900001 to 900004, `trailing_lag` makes no entry late, with or without coordinators.

## Cost

The honest drain is 15% slower, and 18% on seed 900001. The p99 of the other depots' entries falls from 26 to 21 s during it.

## What failed

Giving offline backlogs only 500 bytes in a contested term cut the honest drain to 143 entries/s, and to 66 if that also
held early in the next term. Terms are often contested during an honest drain too.

## What remains

- Under rule L11, a leader that stalls holds the channel for about 20 s. Its own large proposal keeps the ledger under
  load for the next one, even if it never commits. On seeds 900001 to 900004, `loaded_stall` makes 13, 217, 17 and 121
  entries late, against 0, 0, 0 and 317 before F4 and L11. `meets_deadline_under_loaded_stall` is the expected failure.
- `loaded_delay` makes 2,679, 1,310, 0 and 967 entries late, against 3,873, 446, 1,742 and 9,369.
- The credit of F4 counts entries and not bytes, and does not depend on whether the offline counter is enabled.

## The other strategies

Late entries on seed 900001, with those before F4 in brackets. Every late entry here had waited for admission.

| Strategy | With coordinators | Without |
|---|---|---|
| `finite_spam` | 269 (348) | 171 (182), before the fix |
| `false_share` | 0 (0), before the fix | 388 (385) |
| `false_deficits`, `collide_macs` | 0 | 0 |
