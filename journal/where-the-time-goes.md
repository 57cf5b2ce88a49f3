# Where the time goes

**Question for an idle machine.** Beside other work, 150 real processes had a p99 of 10.9 s on `counter`, against 8.5 s in the simulator. Is that the host's load,
or does the product lose time that the simulator does not model? And what gives way first on real processes, under more load and with more depots?
The development machine is never idle for long enough, so one idle 32-core machine answers it. More machines would put a network between the nodes and the medium,
which a radio does not have.

## Method

```sh
slotledger scenario generate scenarios/counter.toml --output RUN --seed 91001
benchmarks/performance/record_processes.py RUN --seed 91001
benchmarks/performance/time_table.py RUN
```

One process per depot, with real signatures, disks and HTTP, at 30% loss, on one idle 32-core AMD EPYC virtual machine. One run per column, with the release build of 1018af40.
`counter` has 600 s of load. The other two columns change only its rate or its ring, and have 180 s of load. CPU time is the scheduler's, disk time is the nodes' own
measurement of their transactions, and airtime is from the medium's log, with 11 bytes of overhead per frame.

**The limit.** The channel is the only scarce resource. A commit needs two quorums of signatures, each signature from its own radio, and a frame with one takes 9.64 ms.
That is 2 × 100 × 9.64 ms = 1.93 s for 150 depots and 3.86 s for 300, if no frame is lost, nothing else is sent, and the entry arrives just as a poll starts. At 420 entries/s,
sending each entry once ([1.9 bytes of entropy](row-codec.md), divided by 0.7 for the loss) takes 18% of the channel, so the same two polls take 2.4 s.
A design whose polls follow each other adds up to one round of waiting. With this design's [roofline round](../docs/performance.md#roofline) of 1.6 s, its p99 is at least 4.8 s.

## The first table

| | `counter` | 420 entries/s | 300 depots, 25 entries/s |
|---|---|---|---|
| Wait: median, p99, maximum, s | 6.3, 8.8, 11.2 | 21.6, 87.8, 96.0 | 11.4, 18.6, 24.3 |
| The limit, s; p99 over it | 1.93; 4.6 times | 2.4; 37 times | 3.86; 4.8 times |
| The same workload in the simulator, s | 6.3, 8.4, 11.6 | 20.3, 54.4, 63.6 | 10.4, 13.9, 16.7 |
| **An entry's seconds: typical / slowest 1%** | | | |
| Until accepted: HTTP, sync and refusals | 0.01 / 0.01 | 0.32 / 65.82 | 0.01 / 0.03 |
| Until its proposal | 2.09 / 4.69 | 9.85 / 14.87 | 3.87 / 13.53 |
| First poll and the next collection | 2.39 / 2.72 | 7.61 / 7.34 | 4.11 / 4.50 |
| Second poll | 1.79 / 1.87 | 3.59 / 2.90 | 3.25 / 3.33 |
| Until its depot has stored the block | 0.05 / 0.11 | 0.24 / 0.22 | 0.12 / 0.17 |
| Share that missed a proposal | 12% / 100% | 89% / 88% | 44% / 100% |
| Share that met a new leader | 1% / 22% | 37% / 24% | 0% / 0% |
| **Seconds until half, 90% and the last of the nodes have finished, in the median block** | | | |
| Collection: has sent a frame (38, 141 and 44 nodes do) | 0.33, 0.49, 0.55 | 1.21, 2.06, 2.34 | 0.38, 0.61, 0.68 |
| Poll: has sent its vote | 1.08, 1.61, 1.68 | 2.31, 3.18, 3.30 | 1.98, 3.00, 3.11 |
| Commit: has stored the block, from the first node | 0.04, 0.08, 0.17 | 0.21, 0.27, 0.33 | 0.08, 0.13, 0.26 |
| The last node's commit in the slowest 1% of blocks | 3.82 | 10.08 | 9.38 |
| **Share of the whole load's time, %: median node / highest** | | | |
| Computing | 1.1 / 1.3 | 1.5 / 2.7 | 0.9 / 1.5 |
| Waiting for a core of the shared host | 0.5 / 0.5 | 0.8 / 1.0 | 1.3 / 1.5 |
| On disk | 0.9 / 1.1 | 1.0 / 2.8 | 1.1 / 1.3 |
| Sending | 0.5 / 5.2 | 0.4 / 9.9 | 0.2 / 13.0 |
| Waiting while another node sends | 86.6 | 80.9 | 85.5 |
| Waiting on a silent channel | 12.9 | 18.7 | 14.2 |

The shares cover the whole load, not each phase up to its 90% mark, which is 89 to 96% of a collection or a poll. Computing and disk overlap with the waiting.

**Why the last were last.**
- In a poll or a collection, the last node has the last window: it waits for the others. There is no long tail, only a queue for one channel.
- No node is slow. In `counter`, 118 different nodes were last to commit one of the 249 blocks, none more than 7 times. Where the last one is late by seconds, the delay is one to two and a half rounds,
  which fits lost frames and a repair in a later plan.
- The slowest entries are last because they missed a proposal, which costs a whole round. A fifth of them met a change of leader.
- At 420 entries/s the channel is full: the slowest rows were refused with `Retry-After` for a minute, and the longest wait from acceptance, 47 s, misses the deadline.
- With 300 depots the slowest rows, nearly all within 45 s of each other, waited three rounds for a proposal. The simulator's run does not show that, and the cause was not traced.

**Conclusions.** The host's load explained the 10.9 s: on an idle host, `counter` is within 5% of the simulator. Nodes compute for 1% of the time and wait for 99%, so
faster code gains nothing. What counts is how they coordinate: fewer bytes per round, and fewer entries that miss a proposal.

## Question for many machines

After the changes that followed the first table, where do the deadline and the capacity end? A share of misses near 3% needs hundreds of runs at full size,
and all scenarios together need about 1,250 runs, or some 25 core-hours. The development machine needs its cores for the tests, so 16 machines with 8 cores run them.

The answer is in [performance.md](../docs/performance.md). The runs also showed a regression that no shorter test had. These are ten seeds from 91001 each, before (1018af40) and after (ac7b14fc):

| Scenario | Runs that miss, before and after | Late entries, % | Longest wait s |
|---|---|---|---|
| `coordinated_dense_bursts` | 0, 10 | 0, 3.9 | 38, 104 |
| `coordinated_false_appeals` | 0, 7 | 0, 2.1 | 33, 115 |
| `hostile_proposer` | 1, 5 | 0.5, 1.3 | 80, 73 |
| `garbage` | 2, 6 | 0.6, 0.1 | 93, 59 |
| `fork_attempt` | 0, 2 | Not comparable | 44, 92 |
| `mixed` | 3, 5 | 0.9, 1.1 | 71, 68 |
| `equivocate` | 6, 7 | 2.9, 6.3 | 115, 212 |
| `eclipse` | 3, 4 | 0.8, 1.4 | 91, 93 |

A wrong guess for the first two was rule C6: with it switched off for coordinators, 10 and 8 of ten runs missed. In seed 1 of both, nodes suspend the honest coordinators
by rule O6 after 200 s of attack. Whether that is the cause or follows from an earlier delay is not known. The changes of leadership had been tested with 31 nodes.

## The second table

After the [shorter rounds](round-budget.md) and the [earlier commit](slowest-entries.md): ac7b14fc on 150 real processes, on an idle 32-core machine, with the traffic of `counter`
for 190 s. Three runs, on the seeds 91001 to 91003, alternated with release 0.3.0. Its p99 was 10.3, 10.2 and 11.8 s, and that of ac7b14fc 7.9, 7.3 and 7.8 s.
The virtual machine waited for its host's cores in both third runs. The table has the worst run of ac7b14fc.

| | `counter` |
|---|---|
| Wait: median, p99, maximum, s | 5.8, 7.9, 10.0 |
| The limit, s; p99 over it | 1.93; 4.1 times. This design's limit is 4.8 s; 1.6 times. |
| **An entry's seconds: typical / slowest 1%** | |
| Until accepted | 0.01 / 0.00 |
| Until its proposal | 1.95 / 4.17 |
| First poll and the next collection | 2.24 / 2.32 |
| Second poll | 1.55 / 1.54 |
| From the first node's commit until its depot's | 0.08 / 0.28 |
| Share that missed a proposal | 8% / 96% |
| **Seconds until half, 90% and the last of the nodes have finished, in the median block** | |
| Collection (36 nodes) | 0.24, 0.42, 0.49 |
| Poll | 1.07, 1.56, 1.64 |
| Commit, from the first node, which now commits from overheard votes | 0.20, 0.24, 0.82 |
| **Share of the time, %: median node / highest** | |
| Computing | 0.9 / 1.6 |
| On disk | 0.2 / 0.3 |
| Sending | 0.5 / 14.5 |
| Waiting while another node sends; on a silent channel | 86.8; 12.7 |

**What stands in the way.** Nodes still wait for the channel, and the last entries are still those that miss a proposal. Even an entry that misses none can wait
for 5.9 s, since votes take 1.12 s of each round of 2.18 s. [The round's budget](round-budget.md) has the alternatives that were computed.

## Question for many machines, before the release

Have the fixes of leadership ended the regressions above without causing others, and which figures does the release have? As before, that needs about 1,300 runs at full size,
now on the unused seeds from 120001, while the development machine runs the tests. Twelve machines with 8 cores run them, and the comparison with the outside engines.

The answer is in [performance.md](../docs/performance.md). These are the runs that miss, of ten, before (ac7b14fc, seeds from 91001) and after (7c4f9bbf, seeds from 120001).
The seeds differ, so small changes mean little.

| Scenario | Before | After |
|---|---|---|
| `coordinated_dense_bursts`, `coordinated_false_appeals` | 10, 7 | 0, 0 |
| `hostile_proposer`, `mixed`, `equivocate`, `eclipse`, `garbage` | 5, 5, 7, 4, 6 | 0, 0, 3, 1, 4 |
| `ridge`; with two side valleys | 2; 4 | 0; 5, of which two did not complete |
| `covert`, `fork_attempt` | 4, 2 | 7, 3 |
| `mass_crash_valley_common`, of 20 | 4 | 7 |
| `random`, of 300, with the two generators | 24, 31 | 11, 29 |

`counter` stayed at 7.4 s, with the same round, so the second table still holds.

## Question for an idle machine, at twice the load

The simulator now carries 700 entries/s through a leader's crash. Do 150 real processes too, with real signatures, disks and HTTP, and how do they compare with release 0.4.0, also on `counter`?
And why were 300 real processes a third slower than the simulator? The development machine runs sweeps at a load of 30 to 70, which delays frames, so one idle 32-core machine answers that.

## The third table

Release 0.4.0 and this tree alternate on one idle 32-core machine, on three seeds for each load. `counter` has 120 s of load (fdc36346, seeds from 910001). The other has 85 s at 700 entries/s, during which the leader crashes
(a build near 43e43c67, seeds from 900002). The columns show the first seed of each. [performance.md](../docs/performance.md) has the ranges.

| | `counter`, 0.4.0 | `counter`, now | 700 entries/s, 0.4.0 | 700 entries/s, now | 300 depots, now |
|---|---|---|---|---|---|
| Committed entries, of those offered | All | All | 30,059 of 64,134 | 64,032 of 64,134 | All |
| Their wait: median, p99, maximum, s | 5.7, 8.0, 9.8 | 5.8, 7.7, 8.9 | 22.1, 76.6, 80.5 | 19.0, 33.6, 39.0 | 11.1, 28.1, 32.5 |
| **An entry's seconds: typical / slowest 1%** | | | | | |
| Until accepted | 0.01 / 0.01 | 0.01 / 0.01 | 0.29 / 0.01 | 0.06 / 7.97 | 0.02 / 0.02 |
| Until its proposal | 1.90 / 3.99 | 1.75 / 4.08 | 12.38 / 65.37 | 10.01 / 16.34 | 3.90 / 21.42 |
| First poll and the next collection | 2.19 / 2.56 | 2.21 / 2.29 | 7.27 / 10.56 | 6.28 / 8.27 | 3.97 / 5.06 |
| Second poll | 1.55 / 1.66 | 1.77 / 1.80 | 2.44 / 2.51 | 2.49 / 2.82 | 3.04 / 3.44 |
| From the first node's commit until its depot's | 0.07 / 0.35 | 0.03 / 0.02 | 0.10 / 0.05 | 0.21 / 0.18 | 0.14 / 0.14 |
| Share that missed a proposal | 7% / 92% | 0% / 100% | 85% / 100% | 84% / 100% | 37% / 100% |
| Share that met a new leader | 0% / 0% | 0% / 0% | 18% / 100% | 29% / 0% | 0% / 100% |
| **Seconds until half, 90% and the last of the nodes have finished, in the median block** | | | | | |
| Collection | 0.23, 0.41, 0.47 | 0.23, 0.41, 0.46 | 1.26, 2.25, 2.55 | 1.41, 2.25, 3.00 | 0.30, 0.56, 0.63 |
| Poll | 1.07, 1.56, 1.63 | 1.07, 1.57, 1.64 | 1.58, 2.28, 2.36 | 1.23, 1.83, 1.92 | 1.95, 2.99, 3.11 |
| Commit | 0.19, 0.21, 0.75 | 0.01, 0.02, 0.22 | 0.05, 0.37, 0.55 | 0.09, 0.16, 0.24 | 0.07, 0.10, 0.53 |
| **Share of the time at the median node, %** | | | | | |
| Computing; on disk | 1.1; 0.8 | 1.0; 0.6 | 1.4; 0.7 | 1.9; 1.1 | 1.1; 1.5 |
| Waiting while another node sends; on a silent channel | 86.9; 12.6 | 87.0; 12.5 | 88.2; 11.4 | 85.8; 13.7 | 84.8; 15.0 |

**The limits.** `counter`'s p99 is 4.0 times the 1.93 s of any two-phase protocol, and 1.6 times this design's 4.8 s. Under overload the simulator commits 938 entries/s, which is 59% of the channel's 1,600 in endless rounds.

**What stands in the way.** Nodes still compute for 2% of the time at most, and wait for the channel. At 40 entries/s the slowest entries are those that miss a proposal. At 700, a fault costs a few rounds of 6 s,
and a returning node takes 40% of the channel; [admission-under-load.md](admission-under-load.md#what-stands-in-the-way) has the remedies that are left.

The third run at 700 entries/s had 180 late entries, and 93% of its slowest met a new leader. An earlier build had collapsed on real processes, with 494 entries/s and 2.2% late, since voters needed longer for a large block than the simulator's do. Rule A6 gives them that time.

**300 depots.** In the table's run, collections grew from 0.5 to over 1 s, and the leader was replaced at 154 s. The slowest entries had waited 21 s for a proposal by then. A second run of that seed, with debug logs, kept its leader
and had a p99 of 14.9 s, against about 12 s in the simulator. In its polls, only 35 answers were `Busy` and 8 lacked data, so slow nodes do not explain the rest. Why the first run's collections grew is not known.

## Question for many machines, at twice the load

Where do the capacity and the deadline end now, at 150 nodes on seeds that nobody has tuned on, and has a gain made an attack worse? That needs about 1,600 runs, or 20 core-hours,
while the development machine runs the tests. 24 machines with 8 cores run them.

The answer is in [performance.md](../docs/performance.md), from 1,900 runs. These are the runs that miss on the same seeds, before this work (4196366f) and after it (330a1ed5).

| Scenario | Runs | Before | After |
|---|---|---|---|
| `random` | 100, 300 | 10, with 0.73% late | 29, with 0.27% late |
| `ridge` | 40 | 5 | 6 |
| `garbage`, `equivocate`, `coordinator_hostile`, `spam` | 20 | 10, 12, 2, 0 | 7, 10, 3, 0 |
| `eclipse`, `mixed`, `hostile_proposer` | 10 | 4, 3, 0 | 4, 3, 2 |

The longest wait under `equivocate` rose from 148 to 380 s, and the median p99 of `sudden_crash` from 14.0 to 17.8 s. Neither was traced.

The median p99 of `counter_scale` rose from 12.0 to 14.2 s. A wrong guess was that reservations leave a ring of 300 too few contention windows: with the former number, six runs had 11.9 to 12.4 s, but four runs of fdc36346 without that change had 11.9 to 12.5 s.
So a change after 330a1ed5 had already removed the regression.
