# Late entries on degraded channels

**Decision.** Trace each late entry, and remove the wrong estimate behind it. Side valleys' heads share the relays' windows (rule D14).
No voting rule changed, and amendments still carry no further block.

Runs have stand-in signatures. Seeds from 62001 were used for tuning. A figure such as 31/39 is the median p99 and the median of the
longest wait, in seconds. Any change moves the leaders, so with 2 to 8 seeds a difference in p99 of under 2 s means nothing. Each change was measured on
top of the earlier ones, and those in one row only together.

## A valley under common loss with 49 nodes down

In four of five traced runs the leader was among the 49. Its successor needed 7 s and four passes for its first poll, and its lease counted
from the proposal. So it collected once, and the retry of the next poll ended 0.2 to 0.9 s after the lease. The leader counts no vote of such a plan:
the block was lost, and a third leader began again 16 s later. That retry was long because the leader counted common loss twice, in each node's vote rate
and in the delivery rate, and so gave windows to the 49.

The second cluster of late entries came when the 49 returned. The link matrix still called their links dead, so every transfer had the most relayed symbols (81 instead of 15),
and a round took 10 s instead of 5.

| Change | Runs that miss | p99/longest | Lag |
|---|---|---|---|
| Before | 3 of 8 | 30/36, at worst 61 | 67 |
| A retry ends within the lease, and counts the loss once | 0 of 4 | 31/39 | 73 |
| Inline proposals on every channel without a jammer: the median wait falls by 1.3 s | 2 of 8 | 30/37 | 64 |
| The estimates of the next section, and a yield of at most the links' quality | 3 of 8 | 31/39 | 64 |
| A certificate that arrives within the old lease leaves 7 to 13 s (L1) | 1 of 8 | 31/38 | 71 |
| Laggards get 2,400 bytes per round however many relays are needed | 1 of 8 | 31/36 | 52 |
| A waiting depot that seems off keeps its status windows (D4) | 0 of 4 | 31/36 | 58 |
| Far laggards weigh 3% in the choice of relays, and get grants last | 0 of 6 | 32/38 | 52 |
| Nodes that no number of symbols reaches add none | 1 of 6 | 30/37 | 67 |
| All of this page | 0 of 10 | 29/36, at worst 43 | 49 |

The rule for L1 gives a hostile leader nothing: by proposing later it gets the same end.

| Rejected | Result |
|---|---|
| The long pace (L9) in a valley under common loss | 3 of 6 miss. Two voters judged the channel otherwise and refused the lease, which with 101 running nodes stalled the ledger for 70 s. |
| No childless poll for an overdue block (E6) | 1 of 4, 31/40: no change |
| No second vote of depots with an unsigned batch | 0 of 4, 33/39: the confirmations take the time that it saves |
| That, and a fourth pass for batches | 1 of 4, 32/44 |
| Contention windows and slack under common loss or fading | No change. Such rounds have blocks that are too large for them. |
| No second request for statuses under fading | The median wait fell by 1 s, and the longest rose from 25 to 37 s |

## A ridge

| Traced cause | Remedy |
|---|---|
| A weak link loses whole plans too, so most nodes reported fading, and rounds took 9.5 s instead of 5.7 | In terrain a node also tests whether a symbol follows a received one. The ratio of that loss to the mean loss is at most 0.02 under fades, and 0.35 to 1.7 otherwise. |
| A remote node that seemed off had a status window in every second poll, and nobody forwards its owner frames: 51 s | In terrain every node has one in each poll |
| An honest depot with a weak link missed its confirmations, and then got only every third block (B4): 36 s | No such limit in terrain. A liar can be made to sign without it anyway, by missing votes. |
| A leader at the edge took its weak links for a jammer: rounds of 13 s | In terrain it judges by the link at the 80th percentile |
| Forwarding was sized for 30% loss, and depots behind dead links lost their chunks in three rounds in a row | It is sized from each depot's link, and a second failure earns a further pass |
| Depots behind dead links signed every batch, although their votes arrive | They sign only if their votes fail |
| A relayed report after 20 s reset a dead link's quality to 67%. A relay counted as heard if any of its many frames was, so its link seemed 10 points better. | Only a frame resets it, and only the first reply counts |
| The relays served the many, and a corner heard one of eight | The choice weighs the worst served more |

| Change | `ridge` | `counter_valley` | Two side valleys |
|---|---|---|---|
| Before | 24/36; 1 of 8 miss | 12.0/20 | 54/77; 3 of 3 |
| The test for fading | 23/35; 1 of 6 | | 33/51; 2 of 3 |
| Statuses, no limit of B4, the percentile | 25/38; 1 of 4 | 12.5/15 | |
| Forwarding and the further pass | 23/28; 1 of 4 | 11.9/16 | |
| No signature for a dead link | 23/33; 1 of 4 | 11.5/14 | |
| No reset by a relayed report | 23/28; 0 of 6 | 11.0/13 | |
| Only the first reply counts | 22/28; 0 of 6 | 10.9/13 | 40/55; 4 of 4 |
| The worst served weigh more: nodes that miss a block fall from 0.21 to 0.06 per block | 22/27; 0 of 4 | 10.4/13 | 33/48; 2 of 3 |
| Shared windows (D14) | 20/26; 0 of 3 | | 30/32; 0 of 3 |

Weighing nodes six times as much after a missed plan was worse (24/32), and was dropped.

**Shared windows.** A head is heard by about 16 nodes, and its side valley hears few others, yet its symbols had windows of their own. Sharing
shortens the round from 5.9 to 5.5 s with one side valley, and from 8.6 to 7.2 s with two. A false head can now transmit over the relays, which was expected to cost more
than it gains. With 25 `false_neighbors` it gained instead: 28/34 against 89/120 in three seeds each, because three backbones no longer outlast the lease.
If a node misses two blocks in a row, the channel is not steady and nothing is shared.

**49 silent nodes.** The quorum then needs the side valley. In one seed of three the ledger stayed at one block: a remote vote counted only if a gateway
heard it directly, and the leader repaired no remote node whose height it did not know. With the head's sum in retries, that repair and shared windows, the seed has 33/41. Its first block
after the cold start still takes 170 s.

## Guards

Three seeds each, without and with the changes up to the laggards' 2,400 bytes. No difference is beyond the noise.

| `common_loss` | `burst_loss` | `garbage` | `counter_mixed` | `covert` | `babble_periodic` |
|---|---|---|---|---|---|
| 22/40, 21/35 | 18/22, 17/21 | 28/37, 27/43 | 26/29, 20/28 | 84/104, 47/53 | 44/68, 42/82 |

## Wrong clocks in the search

Seed 61013 left three depots with wrong clocks uncommitted. That was no fault of the nodes. Three hostile depots had reported no date, so 5 of 11 did not
confirm it, and the three asked for today's date, as they must. The simulated clerk never answered. It now states the true date.

## Untuned seeds

Seeds from 91001, shortly before the last changes of radio format 4.

| Scenario | Runs that miss | Median p99 (side valley) | Longest wait | Median lag |
|---|---|---|---|---|
| `mass_crash_valley_common` | 4 of 20 | 31.9 | 49.5 | 50 |
| `mass_crash_valley` | 0 of 5 | 22.1 | 31 | 60 |
| `mass_crash_common` | 0 of 5 | 21.6 | 35 | 32 |
| `rolling_outage` | 0 of 5 | 15.7 | 33 | 38 |
| `counter_valley` | 0 of 5 | 10.4 | 13 | |
| `ridge` | 2 of 10 | 19.1 (20.5) | 79 | |
| Two side valleys | 2 of 5 | 28.0 (29.2) | 46 | |
| `ridge` with 49 silent nodes | 0 of 3 | 27.7 (27.5) | 32 | |
| `ridge_hilltops` | 0 of 3 | 8.9 (9.3) | 13 | |
| `ridge_hostile` | 0 of 3 | 25.0 (22.2) | 30 | |

So the 0 of 10 on the tuning seeds of `mass_crash_valley_common` was too good. The misses on ridges have 2 to 21 late entries, of one to three depots in a corner or a side valley, and were not traced.

At 40 entries/s, one node that was off for 90 s caught up in 42 and 46 s, after 10 minutes in 149 and 156 s, and after an hour in 773 s. The other depots' p99 was 10.2 to 11.7 s.

The case with rotations had late entries in 4 of 14 runs, with waits of 47, 49, 83 and 86 s. In the two long ones, up to 4 s of service had used most of a lease of 8 s. A node then
started a trial over the running leader, probably because it had missed the certificate, and the two polls collided.

## What stands in the way

- **Common loss in a valley.** A round takes 5 to 7 s: 2 s of votes, 1 s of proposal and three passes for batches, of which each pays 0.45 s for its plan.
  The median wait is 19 s, and a leader's crash adds 15 s, so one further lost round can still be late. Grants in place of the missing statuses would save a pass; they were not built.
- **`random`.** Both traced misses of 24 runs were valleys under common loss in which a hostile node led, for 43 s and for 15 s.
- **`rolling_outage`.** The lag is 5 s to find the grid, and eight rounds of service. Asking all offline nodes while one lags far cut it from 41 to 37 s (2 and 3 seeds). The p99 is
  14 to 18 s, by whether a leader is among the twelve. An amendment that carries the next block cannot help: [that block would commit no earlier](amendments.md).
- **Ridges.** Plans and proposals still take 45% of the round, at about four times their size on the valley floor. Unscheduled batches reach the leader only directly.
