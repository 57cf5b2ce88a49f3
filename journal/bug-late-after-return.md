# Returning nodes make healthy depots late

**Found by** two models acting as testers, on unchanged processes and in the simulator. No node is hostile.

**How it showed.** At 40 entries/s, 30 of 150 nodes resumed after a pause of 60 s, or one node a second was killed and restarted.
Entries at depots without a fault waited up to 94 s.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A resumed node's last lease was old, so it followed the fallback order and transmitted over the healthy leader. | A node that was deaf and sees later plans does not stand for 43 s, and answers those plans. |
| Witnesses judged a round before its proposal arrived, and counted depots that had failed since their request. | They judge after the proposal, and leave out depots that have not reported for three rounds. |
| A node that was so far heard only through a summary looked like terrain, and the blocks shrank to a few bytes per depot. | Such a node needs a weak link too. A block gets at least 1.6 s. |
| A poll that lacked a few votes first served laggards for 2 s, on a lease that was not yet granted. The term then expired. | Service waits for the certificate, unless a second pass lacks votes too. |
| A new leader's lease of 8.6 s held one poll, one service and the next poll, but no retry. | Longer leases and a higher pace, which [helped hostile leaders too](bug-regression-under-attack.md). The service is now limited instead. |
| A resumed node accepted entries before it had noticed its lag. | It refuses entries for 6 s after a pause of over 22 s. |

**Figures** before [the later fixes](bug-rounds-wasted.md), in the simulator, on 100 seeds that were not used for tuning. A run misses if an entry takes over 45 s.

| Case | Runs that miss, before | After | Longest wait s, before | After |
|---|---|---|---|---|
| Pause, healthy depots | 55 | 1 | 98 with the next row | 47 |
| Pause, resumed depots | 84 | 0 | | 43 |
| A restart per second | 63 | 13 | 110 | 62 |
| `random` | 15 | 15 | 155 | 120 |

On 32 tuning seeds of the restarts, 20 missed; 10 with the first three rows of fixes, 4 with the service and the pace, and 3 with the lease.

**Failed.** All depots signing for two minutes after two amendments: 8 of 32 against 4, since the signatures crowd out a backlog.

Every deaf period restarted the 43 s at first. A tester's member then stopped all elections with 1.5 s of noise every 30 s and a plan
with a false height. Only the first absence after a certified lease counts now (`repeated_jamming_does_not_extend_the_timeout`).

**Open.** A depot that fails between its grant and its vote still costs an amendment and a round without batches. Several in a row,
or a failed leader during the restarts, exceed the deadline.

**Tests.** `crates/sim/tests/returning_nodes.rs` and `a_depot_refuses_entries_right_after_a_long_pause`.

**Cost.** Laggards are served one plan later when a poll needs a retry.
