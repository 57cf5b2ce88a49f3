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
