# The link layer

## Problem

Release 0.1.0 switched link keys 8 blocks after a rotation and kept the state of that grace in memory. Four scripts showed the
results: a restart brought the genesis key back, a new member could not end a stall, a wiped node lost the key halfway through its
catch-up, and one frame split the nodes. Its clock told a true grid from a false one by commits, which an idle ledger no longer has.
Figures come from `measure_link` and the crate's tests (150 nodes, 30% loss; median / maximum of 3 to 5 seeds).

## Keys

| Option | Verdict |
|---|---|
| Store the grace on disk | Fixes restarts only. Absences and wipes remain. |
| No grace at all | 30% of the nodes miss the certificate and could not read its repetitions. Hence 5 s. |
| Send the officers' signed rotation as proof | 2.4 kB in 77-byte windows, and the officers may have changed |
| f + 1 pairwise grants per laggard | 50 windows for each laggard |
| One grant, and a choice by signed attestations and users | Chosen |

Found on the way:

- A wiped node holds the newest key and the genesis committee, so granting its installed key would hand it to an evicted node. Only ledger keys are granted.
- A replaced node stayed authentic through its cached attestation. The test for naming it showed that.
- Five liars among 16 nodes elected a revoked key for a moment whenever a 5 s window had few honest frames. Objections now last four rotations.
- The network of links passed while real processes hung after `add-depot`. The leader's next plan named the new depot before the ring had grown, so only the
  leader knew the commit. The repair through owner windows failed too, because receivers dropped those symbols.
- A node that alone commits an added depot, and then loses power, is slow to be heard: two thirds of its slots collide. At 31 nodes it took over 120 s in the link tests.

## Tags

With only the slot as nonce, eight frames per slot and 16-bit tags, two frames would share a keystream about 370 times a day (computed). The nonce is
now a tick of 2.5 ms. Trying two ticks would decode garbage once in about two million frames, so one tag bit carries the tick's parity.
Opening a vote takes 310 to 540 ns on the loaded machine, against an aim of 300.

## Clock

Owner frames are also tried against the other known grids, so a rebooted node counts a grid's support ten times faster than beacons allow.

| Change | Before | After |
|---|---|---|
| Merge only on f + 1 signers, with no sign of progress at all | | `Echo(2)` cold start never ended: 50 against 51 nodes, and nobody hears all 50 |
| f / 3 signers suffice when the first commit is overdue | never | 29 / 30 s |
| The same whenever leases are missing, not only after a boot | Merge under `FalseGrids(2)` 300 s / never | 199 / 249 s |
| Spend the old grid's members on such a move | 237 / 249 s | 115 / 249 s |
| A member on two grids counts for the later one | `Replay` split the nodes for good | Spread 68 / 79 µs |
| Extra beacons from every node of a small grid | | Collapse: 150 nodes that have just joined all hear one sender. 11 of 150 cold starts over 12 s |
| Only after 20 s on the grid; the first founder has the latest time | 11 of 150 | 2 of 150 |
| A random phase for founders; a burst of 4 s | 2 of 150 | 0 of 150 (`valley`: 4, then 2 of 150) |
| A margin against moving back; spending that doubles from 3 rotations | Merge under `Silent` up to 217 s | No change: a wrong guess. `FalseGrids(2)` up to 145 s against 210 |
| One Huber step after the median, which let two groups 400 µs apart stay apart | 217 s; spread under `Oscillate(300)` up to 537 µs | 39 s; 95 µs. `Shift(400)` median 95 to 116 µs |
| Two survivors outrank a grid under 20 s old | With 140 or more disks wiped, time jumped back on seed 1 | Seeds 0 to 5 hold. On seed 6 the new grid's frames collide with all of the survivors', and only the stored time prevents the jump. |
| Only a node that may be alone adds up the signers of several later grids | `EscalatingGrid` scattered the nodes on 1 of 5 seeds | Cold start 26 / 40 s; `Echo(101)` slows to 63 / 125 s |

The links' own network hid one fault, because it grants a lease within 10 s of agreement. The real first commit under `time_lie` takes 35 s, so the timeout of
25 s let liars move a grid that was already complete. Seconds until 90 honest nodes have the first block, over 12 seeds of that scenario:

| Version | Result |
|---|---|
| No rule for survivors, and a margin of four members | 69 or more; over 90 on 9 seeds |
| 90 s once a majority is heard, with the rule for survivors and no margin | 47 to 81; over 90 on 2 |
| The same without that rule, and with the margin | 36 to 79; over 90 on 2 |
| 90 s once f + 1 are heard (chosen) | 34 to 41 |

The rule for survivors and its test were withdrawn: liars used it to move every node several times in the first 20 s.
The cost is in `measure_link`: a cold start under `Echo(2)` takes 92 s instead of 14, and one `valley` seed without liars 20 s instead of 9.

## Final measurements

`cargo run -p slotledger-link --example measure_link -- 5 2000` runs links on the medium model, with ±100 ppm, clocks up to ten hours apart and
no commits. Under an attack f nodes lie (`crates/link/tests/link/network/liar.rs`). Cells are the median / maximum of 5 seeds.

*Spread* is the largest difference between two honest nodes over five minutes. The others are seconds until all honest nodes agree within
360 µs plus twice the jitter: after a cold start, one node's reboot, its pause of two minutes, and ten minutes of partition into halves. *Missed key* is
the time from a node's boot until it reads frames under a key that was rotated while it was off.

| Nodes | Conditions | Cold start | Spread (µs) | Reboot | Pause | Merge | Missed key |
|---|---|---|---|---|---|---|---|
| 150 | full | 3.9 / 7.6 | 42 / 43 | 1.5 / 2.7 | 1.4 / 1.6 | 8.3 / 39.6 | 6.6 / 11.7 |
| 150 | valley | 5.3 / 20.1 | 52 / 56 | 1.1 / 1.4 | 1.7 / 2.4 | 10.6 / 42.5 | 14.7 / 17.9 |
| 150 | valley, urgent | 5.8 / 22.2 | 52 / 59 | 1.9 / 6 | 1.5 / 2.4 | 9.7 / 22.7 | 9.3 / 30.3 |
| 150 | valley, jitter 300 | 8.3 / 9.5 | 235 / 240 | 3 / 4.4 | 1.7 / 1.9 | 0 / 12.4 | 16.5 / 24.5 |
| 150 | valley, jitter 300, `Shift(400)` | 8.1 / 9.2 | 280 / 337 | 1.8 / 3.9 | 1.8 / 2.1 | 23.4 / 25.2 | 14.7 / 16.1 |
| 150 | full, loss 0.6 | 6.4 / 8.8 | 42 / 44 | 2.5 / 4.7 | 1.9 / 2.9 | 0 / 48.9 | 9.3 / 23 |
| 4 | full | 4.3 / 4.5 | 20 / 35 | 1.4 / 8.8 | 1 / 2.1 | 1.6 / 15.7 | 10.7 / 11.6 |
| 7 | full, `FalseGrids(2)` | 45 / 96 | 33 / 60 | 2.5 / 19.2 | 1 / 2.4 | 4.9 / 30.3 | 8.2 / 8.8 |
| 300 | full | 4.6 / 5.4 | 43 / 45 | 1.2 / 2.5 | 1.4 / 1.8 | 14.1 / 37.1 | 11.8 / 21.7 |
| 150 | valley, idle, `Silent` | 5.6 / 36.2 | 56 / 62 | 1.2 / 1.7 | 2.3 / 3.3 | 0 / 27 | 12.5 / 25.7 |
| 150 | valley, idle, `Shift(400)` | 5.1 / 7.6 | 130 / 156 | 1.1 / 1.8 | 1.7 / 13.2 | 19.8 / 58.7 | 8 / 11.8 |
| 150 | valley, idle, `Oscillate(300)` | 6 / 8.2 | 85 / 95 | 1 / 1.6 | 1.4 / 1.8 | 15 / 35.5 | 7.1 / 19.5 |
| 150 | valley, idle, `FalseGrids(2)` | 98.8 / 142.2 | 78 / 89 | 5.5 / 6 | 2.9 / 3 | 0 / 0 | 24.3 / 28 |
| 150 | valley, idle, `EscalatingGrid` | 26.6 / 61.4 | 66 / 117 | 2 / 6.5 | 2.6 / 3.2 | 0 / 11.6 | 12 / 22.8 |
| 150 | valley, idle, `Replay` | 5.6 / 36 | 58 / 68 | 1.3 / 6.1 | 2.7 / 3.1 | 60.3 / 109.4 | 13.7 / 16.1 |
| 150 | valley, idle, `Echo(2)` | 92.3 / 93.5 | 66 / 71 | 5.1 / 7.1 | 2.5 / 20.3 | 0 / 4.5 | 16.4 / 30.6 |
| 150 | valley, idle, `Lure` | 7.6 / 33.9 | 72 / 96 | 1.4 / 2.3 | 2.1 / 2.5 | 0 / 51.9 | 20.1 / 46 |
