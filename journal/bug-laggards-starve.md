# A laggard between the nearest and the farthest is never served

**Found by** a model acting as tester, on 150 unchanged processes at 40 entries/s. Every 3 s a node was killed, and half of them were wiped.

**How it showed.** One node stayed at height 20 for 210 s while the ledger went on. Twelve nodes missed the bound on catching up.

**Cause.** A round serves a few blocks. The leader began at the nearest laggard or at the farthest, and new ones kept arriving at both ends.
A node that had lost two segments also ranked behind all others, for as long as there were any.

**Fix.** Rule S1: earliest deadline first. Every node remembers each laggard's first lag, so a new leader continues the order. The others keep what they
overhear, so one pass serves them too. A node that first lacked at most three blocks may hold accepted entries, and goes first. Lost segments cost a node its rank for two rounds.

**Figures.** The simulator plays the tester's faults at 150 nodes. *Large blocks* are 55 entries/s with long card numbers, and take 7 s like the tester's.

| Variant | 40 entries/s: late catch-ups | Large blocks: late catch-ups | Mean of the worst excess over the bound, s | Runs with over 20 late entries |
|---|---|---|---|---|
| Before | 46 of 569 | 342 of 1,069 | 208 | 6 of 16 |
| Only the order of deadlines | 0 of 861 | 183 of 829 | 75 | 2 of 12, with waits of over 100 s |
| Kept: also the last two rules | 1 of 553, on new seeds | 252 of 1,080 | 104 | 5 of 16 |
| Failed: twice the bytes per round for a laggard that is behind schedule | 3 of 287 | 35 of 352 | 57 | 5 of 5 |
| Failed: 8,000 bytes per round for one that is four blocks behind schedule | | 48 of 344 | 85 | 4 of 5 |

The tester's script, on 150 processes, then showed no late catch-up in 93 faults (one run). Before, it showed 12 in 80.

**Narrowed.** The order at first applied to any number of laggards, and the table and that run are of this variant. Seed 1 of `survives_flood` then took 199 s against its bound
of 180 s, and 171 s before: six hostile terms followed each other. Other seeds showed no harm (a mean of the longest wait of 60 s against 69 s, with up to 234 s before).
The order now applies only to laggards at three or more heights, since no fewer can starve, which restores that run. That test is thus weak evidence.
The narrowed order leaves 3 of 409 catch-ups late at 40 entries/s, by at most 9 s, and 108 of 407 behind large blocks. In one run of the tester's script
it left 3 of 106 late, by at most 12 s, so that script still fails.

**Open.** Behind large blocks the service is too small for 25 laggards, and more of it makes healthy depots late. The simulator's worst catch-up is 205 s late.
Under the audit's whole mix of faults, on 150 real processes, wiped nodes still stayed at one height for 380 and 450 s, across a power cut. By reading, the near laggards
always precede the farthest, and a new leader forgets when a lag began.

**Tests.** `crashed_and_wiped_nodes_catch_up_in_time`; without the fix a node takes 114 s more than its span. The same with large blocks is an expected failure.

**Cost.** The mean latency did not rise. The two worst runs with large blocks had 927 and 1,093 late entries, against 702 before.
