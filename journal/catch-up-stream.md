# One stream for all laggards

**Decision.** The leader remembers which segments it has served, and from which height each laggard has been listening. It serves no
block twice, and repairs a failed segment with a few symbols (rules S10 to S12). Every block keeps its own certificate.

## Problem

In `rolling_outage`, twelve depots return every 45 s after 90 s without power. They lagged for 64 to 82 s more, and everybody's p99 doubled.

## Roofline

| At 40 entries/s | |
|---|---|
| A served block, of which the certificate is 103 bytes | 430 bytes per 2.6 s |
| Needed per second of absence | 165 bytes |
| Lent time, in symbols of 86 bytes at 30% loss | 3,000 bytes/s |
| A gap of 100 s, for any number of laggards | 5.5 s of the channel |
| The same with the margin for 12 receivers, in segments of 2,400 bytes | 6.9 s |

So `rolling_outage` needs 12 to 15% of the channel. A trace showed about 40%, in every round until the faults ended:

- A segment was sized so that 6% of its receivers failed. With twelve, every second segment failed for one of them. The leader then served
  that segment and all later ones again, in other cuts, so the symbols that had arrived were useless.
- It served up to its own height, although laggards keep the proposals that they overhear.
- The overheard proposals were useless after each amendment, because only a plan carries the certificate before it.
- A returning depot got four signed grants for one boot entry.
- A returning node's old heartbeat could make a node that was off *remote*. Each plan then had a backbone, and a poll took 3.9 s instead of 2.1 s.
  A resumed depot without the link key had the same effect.

## Options

| Option | Result |
|---|---|
| One certificate for a run of blocks | Not built. It saves 24% of the bytes, or 3% of the channel, against the 27% that the repetitions wasted. Every node must answer `GET /v1/blocks/{height}` with that block's own certificate, so it would have to fetch the others later, for the same bytes, and store blocks without one meanwhile. |
| Laggards report the end of their gap | Not built. The leader knows the height of their first report, so no new field can be falsified. |
| Every node keeps the log of segments, for its own term | Not built. A hostile leader could announce segments that it never sends. A new leader loses at most one segment's symbols. |
| No service for far laggards right after an amendment | p99 16.2 to 15.4 s, but the lag 34 to 39 s (4 short runs). Rejected: a smaller budget makes the same trade. |
| Segments that do not depend on the stored certificate | Not built, since no node commits from overheard votes. Separate objects for the certificates would cost 20% more for each sender after the first. Replacing an early certificate by the leader's costs no airtime. |

## Gains

Stand-in signatures. Seeds from 61001 were used for tuning. *Short* is `rolling_outage` with four of its nine outages.

| Version | Runs | p99, s | Longest lag, s |
|---|---|---|---|
| Before | `rolling_outage`, seed 61001 | 22.1 | 64 |
| The stream alone | The same | 18.2 | 38 |
| With the two fixes of remote nodes, [the amendments' changes](amendments.md) and the shorter rounds of other changes | Seeds 71001 to 71006, medians | 15.3 | 41, at worst 49 |

The goals of 13 s and 30 s are missed. The lag is about 5 s to find the grid, and nine rounds of 2,100 bytes. A larger budget shortens it and raises p99: three
rounds of an entry each carry a second of service, and one of them an amendment.

| One node is off, one run each | Lag after its return, s | Everybody's p99 over the run, s |
|---|---|---|
| 90 s at 40 entries/s | 26 | 11.3 |
| 10 minutes | 168 | 13.3 |
| An hour | 553 | 18.5 |
| Four hours at 25 entries/s | 1,847 | 16.0 |

The last two had 12,000 bytes per round, far more than half of the absence needs, so blocks now get 4,000 on a busy ledger. Those two runs were not repeated.

With 25 crashed and wiped nodes behind large blocks, 39 of 232 catch-ups miss the bound, by up to 93 s. Before, 108 of 407 did, by up to 205 s, on other seeds.

| Guard, 31 nodes: runs with a late entry; mean of the longest wait, s | Before | The stream |
|---|---|---|
| `flood`, 40 seeds | 27; 74 | 23; 65 |
| `false_laggards`, 20 seeds | 1; 26 | 0; 22 |
| `covert`, 20 seeds | 6; 40 | 9; 40 |

On 20 other seeds `flood` had 11 misses in both versions, with a worse tail after the change (283 s against 129 s) and an entry that never committed before it.

## Rotations

The case has a fault every 3 s and four changes of the key in 300 s, at 40 entries/s of all kinds. Its runs differ widely, so these samples separate only large effects.

| Variant | Runs within 45 s | Longest wait, s | Late catch-ups behind large blocks |
|---|---|---|---|
| The stream and the amendments' changes | 5 of 9 | 66 | 17% |
| Far laggards miss 3 of 4 rounds while the last block's parent is over 10 s old | 8 of 9 | 51 | |
| The same, only within 40 s of an amendment | 7 of 9 | 73 | 49% |
| The same from 12 s on | 7 of 10 | 61 | 35% |
| They miss those rounds while the lease caps the grants | 4 of 9 | 66 | |
| The leader repairs a rotation once, not in each round until the next commit | 7 of 10 | 67 | |
| That, and no service while the requests need the whole lease | 7 of 10 | 73 | 31% |
| That repair, and the 10 s rule only for 16 blocks after a rotation; seeds from 71001 | 11 of 14 | 203 | Unaffected |
| Kept: also serve the nodes that missed the rotation; the same seeds | 13 of 14 | 76 | Unaffected |

The general rule moved the lateness from the clerks to the returning nodes, and liars can cause amendments. Only officers cause a rotation.
The wait of 203 s was at a healthy depot that had missed the rotation. It could report only once it had the key, and by then counted as a node that had been off.

**A missed rotation.** Ten nodes that were deaf for 12 s caught up 19 to 86 s later. A quarter of their windows went to requests for proofs, which a
rotation of the link key alone does not have, so a node could wait four turns of the ring to ask for the key. Now they take 19 to 37 s (8 seeds).

## A valley under common loss with 49 nodes down

This still misses the deadline, in 5 of 12 runs, by up to 6 s. The first poll after the crash takes four passes, since the leader cannot tell lost votes from
nodes that are off. Nearly all late entries belong to a few depots that the first block after that stall leaves out, or whose chunks fail for several rounds.

| Remedy | Runs that miss; mean of the longest wait, s |
|---|---|
| The stream and the amendments' changes | 5 of 12; 42.7 |
| Also give an overdue block a child with only the depots that it has left out (rejected) | 4 of 12; 43.4 |

## Final figures

Seeds from 81001, which chose nothing, with all other changes of radio format 4.

| Scenario | Runs that miss | Median p99, s | Longest wait, s | Median of the longest lag, s |
|---|---|---|---|---|
| `rolling_outage` | 0 of 5 | 16.0 | 24 | 41 |
| `mass_crash_common` | 0 of 5 | 22.2 | 33 | 33 |
| `mass_crash_valley` | 0 of 5 | 22.0 | 28 | 99 |
| `mass_crash_valley_common` | 6 of 10 | 34.2 | 101 | 64 |
| `random` | 2 of 20 | 17.9 | 69 | |

In a valley the stream gains nothing: before it, the lags were 97 and 63 s on four tuning seeds. It also replaced a larger budget for 15 or more laggards, which may
hide its gain there. The waits of 60 to 101 s in `mass_crash_valley_common` are longer than any on the tuning seeds, and were not traced.
Both misses of `random` have hostile nodes and a stall of over 22 s.
