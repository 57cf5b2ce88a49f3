# The polled core

The core of release 0.1.0 polled two quorums per block under a leader that only a deadline could remove. Its code, and its
rules in `docs/protocol.md` and `docs/clock.md`, are in commit `218feb5`. [default-core.md](default-core.md) says why it was
replaced. These were its limits and its published figures.

## Limits

- A node that restarts within 8 blocks of a second rotation of the link key returns to its installed key. A removed depot that
  holds that key can then read its frames, and the ledger can stall. One member's early frame under the next key splits the nodes.
- 14 hostile nodes can chain elections that poll nobody, and so halt the ledger. So can an empty frame every 36 ms.
- A hostile leader can use or jam the lent time until its deadline. With the election and the successor's first block,
  that takes an entry 30 to 50 s. Each further hostile leader in a row adds about 22 s, and with 49 hostile nodes a third of the
  successors are hostile.

## Single entries

At 150 nodes, 30% loss and 40 entries/s, an entry commits in 7.9 s at the median and 11.5 s at p99.

Missed promises and goals:

- The promise of 450 slots, in two runs of `valley` and one each of `equivocate` and `garbage`, and the limit on the stall
  in one run of `fork_attempt` (Scenarios).
- The goal for p99 in `spam`, `mixed`, `garbage`, `hostile_proposer`, `burst_loss`, `withhold`, and in one run each of
  `valley` and `equivocate`.
- A p99 within 450 signature windows.
- A p99 three times lower, and a rate three times higher, than the best outside engine's.
- A duty cycle of at most 10%, in seven scenarios.
- Real processes within 10% of the simulator, on 8 cores and for the p99 of `sudden_crash`.

## Method

```sh
pip install matplotlib
benchmarks/performance/reproduce.py    # prints the simulated figures and redraws the plots; about 50 CPU minutes
```

Figures are from commit `ee8cf87` in the simulator, on the templates in `scenarios/`. They are in channel
time, so they do not depend on the machine. A cell with three numbers has seeds 1, 2 and 3, which were not held out from
tuning. Counts are sums over them, and other single numbers are means. The sweeps and Scenarios use
stand-in signatures, and everything else BLS.

Latency runs from submission to the commit reply at the submitting depot, refusals included. It is ∞ for an entry that
has not committed when the run ends, and an entry is *late* after 450 slots.

## Latency

| Scenario | Load, loss and faults | Entries | Late | p99 slots | Maximum slots | p99 windows | Maximum windows |
|---|---|---|---|---|---|---|---|
| `quiet` | 0.7 entries/s, 10% | 2,592 | 0 | 77, 78, 78 | 82, 81, 107 | 500, 501, 501 | 505, 506, 723 |
| `burst` | 40 entries/s, 30% | 73,917 | 0 | 116, 115, 115 | 159, 170, 153 | 556, 553, 555 | 785, 817, 799 |
| `silent` | The same, 49 silent nodes | 73,914 | 0 | 124, 124, 130 | 174, 189, 196 | 570, 564, 587 | 820, 847, 905 |

The promised bound of 450 slots has two readings:

| Unit | Definition | Relation to seconds | 450 of them |
|---|---|---|---|
| Slot | One depot's turn on the grid; 150 are a rotation | Always 0.1 s | 45 s. Met in these runs. |
| Signature window | A time in which one signature may be sent: each planned vote window, used or not, and each slot's owner window | Counted, because it varies: 10 per second between polls, 90 within one | About 9 s in `burst`. **Missed** at p99. |

Windows are the strictest reading of "one signature per slot". An entry that just misses a collection waits for two blocks,
and their four quorums alone take 400 windows. The count is slightly high, because a vote in its owner's window (rule G4)
counts twice.

### Against loss

Points are seeds and lines their median; infinite values are not drawn. The promise covers 30% loss. No entry is
late at 40%. At 50%, 29% are late without faults and 5% with 49 silent nodes.

### Against load

| Offered entries/s | p50 s | p99 s | Maximum s | Entries | Late | Refusals | Committed/s |
|---|---|---|---|---|---|---|---|
| 70 | 10.2, 10.5, 10.2 | 15.0, 16.0, 14.9 | 23.5, 19.5, 19.1 | 129,400 | 0 | 0 | 70, 71, 71 |
| 100 | 12.7, 12.9, 12.7 | 18.6, 19.1, 19.3 | 28.2, 31.5, 28.8 | 184,702 | 0 | 0 | 99, 101, 99 |
| 150 | 18.2, 19.2, 18.0 | ∞, ∞, ∞ | ∞, ∞, ∞ | 277,349 | 76,752 | 30,166 | 129, 125, 130 |

`burst` and `capacity` below are the points at 40 and 120. Blocks grow with the load until
they reach their [budget](block-budget.md). Beyond that, nodes refuse entries and throughput stays level.

## Scenarios

The single-entry templates, with their limits at the measured commit. Six of them now have stricter goals. For one row and seed:

```sh
slotledger scenario generate scenarios/NAME.toml --output target/run --seed 1
slotledger sim target/run/scenario.toml --output target/run/record --seed 1 --stand-in-signatures
slotledger scenario check target/run/scenario.toml target/run/record --level speed
```

The duty cycle is the busiest honest node's in the worst seed. A *stall* is the longest gap between commits, and
*accepted p99* counts from acceptance instead of submission.

| Scenario | p50 s | p99 s | Maximum s | Late | Duty cycle | Promise | Goal | Result |
|---|---|---|---|---|---|---|---|---|
| `babble` | 10.6, 11.2, 10.9 | 17.8, 18.1, 18.2 | 22.1, 25.3, 26.8 | 0 | 14.1% | p99 45 s | maximum 45 s | Met |
| `babble_aimed` | 9.1, 8.7, 9.1 | 31.9, 13.8, 13.7 | 46.8, 67.2, 32.0 | 15 | 8.3% | stall 60 s, p99 120 s | p99 45 s | Met |
| `blackout` | 7.8, 8.2, 8.1 | 11.1, 12.7, 12.3 | 15.7, 13.8, 19.5 | 0 | 8.0% | maximum 45 s, stall 90 s | stall 65 s | Met |
| `burst` | 8.0, 7.9, 7.9 | 11.6, 11.5, 11.5 | 15.9, 17.0, 15.3 | 0 | 8.5% | maximum 45 s | p50 9 s, p99 12 s | Met |
| `burst_loss` | 13.1, 12.7, 13.0 | 22.1, 19.6, 20.5 | 36.6, 21.9, 23.8 | 0 | 7.9% | maximum 45 s | p99 20 s | **Goal missed** on 2 of 3 |
| `burst_zipf` | 8.0, 8.1, 8.0 | 12.2, 12.3, 11.7 | 15.7, 19.5, 14.6 | 0 | 8.3% | maximum 45 s | p99 14 s | Met |
| `capacity` | 15.1, 15.5, 15.1 | 30.7, 32.7, 29.6 | 54.8, 62.5, 51.6 | 118 | 11.7% | accepted p99 45 s, 45 entries/s | p99 45 s | Met |
| `common_loss` | 15.7, 16.4, 15.7 | 23.1, 37.3, 23.0 | 35.7, 44.5, 34.0 | 0 | 17.5% | p99 45 s | maximum 45 s | Met |
| `equivocate` | 8.8, 9.0, 8.9 | 12.8, 13.6, 13.1 | 14.0, 15.9, 19.2 | 0 | 8.6% | maximum 45 s | p99 20 s | Met |
| `fork_attempt` | 7.8, 7.8, 7.9 | 11.7, 11.3, 11.2 | 14.1, 12.6, 12.0 | 0 | 5.9% | maximum 45 s, stall 120 s | none | Met |
| `garbage` | 11.8, 12.5, 12.0 | 20.7, 24.0, 21.4 | 23.6, 29.9, 26.3 | 0 | 11.8% | maximum 45 s | p99 20 s | **Goal missed** on 3 of 3 |
| `hostile_proposer` | 9.8, 10.8, 9.8 | 32.4, 35.2, 35.5 | 38.5, 42.6, 43.2 | 0 | 2.3% | maximum 45 s | p99 25 s | **Goal missed** on 3 of 3 |
| `hot_depot` | 7.9, 8.0, 8.0 | 11.6, 12.8, 12.4 | 14.2, 16.3, 17.3 | 0 | 8.2% | accepted p99 45 s, 15 entries/s | p99 30 s | Met |
| `mixed` | 13.6, 13.5, 13.6 | 22.5, 22.3, 22.8 | 25.8, 26.8, 25.5 | 0 | 11.0% | maximum 45 s, accepted p99 45 s | p99 20 s | **Goal missed** on 3 of 3 |
| `partition` | 7.8, 7.8, 7.7 | 11.0, 11.1, 11.1 | 12.1, 14.4, 12.3 | 0 | 6.8% | maximum 45 s, stall 120 s | stall 85 s | Met |
| `pause` | 8.1, 8.2, 8.2 | 16.7, 14.2, 14.8 | 23.8, 18.3, 19.7 | 0 | 6.3% | maximum 45 s | maximum 25 s | Met |
| `quiet` | 5.6, 5.6, 5.6 | 7.7, 7.8, 7.8 | 8.2, 8.1, 10.7 | 0 | 5.7% | maximum 45 s | p50 7 s, p99 10 s | Met |
| `scale` | 16.1, 16.7, 16.4 | 23.4, 25.2, 24.1 | 36.4, 40.7, 36.6 | 0 | 7.1% | maximum 90 s | p99 26 s | Met |
| `silent` | 8.2, 8.3, 8.3 | 12.4, 12.4, 13.0 | 17.4, 18.9, 19.6 | 0 | 8.9% | maximum 45 s | p50 10 s, p99 14 s | Met |
| `small` | 2.6, 2.9, 2.8 | 3.8, 5.0, 5.1 | 4.2, 5.5, 5.1 | 0 | 13.1% | p99 20 s | none | Met |
| `spam` | 15.3, 15.2, 15.2 | 24.8, 24.5, 24.4 | 28.1, 26.8, 29.1 | 0 | 12.4% | maximum 45 s, accepted p99 45 s | p99 20 s | **Goal missed** on 3 of 3 |
| `sudden_crash` | 8.7, 8.6, 8.9 | 15.9, 15.1, 16.0 | 23.3, 19.9, 21.4 | 0 | 6.2% | maximum 45 s | maximum 25 s | Met |
| `time_lie` | 8.1, 8.0, 8.2 | 11.9, 12.2, 12.3 | 14.2, 20.8, 20.6 | 0 | 8.7% | maximum 45 s | p99 20 s | Met |
| `valley` | 11.3, 10.9, 13.8 | 18.2, 16.0, 37.5 | 24.7, 24.0, 398.5 | 205 | 7.0% | maximum 45 s | p99 20 s | **Promise missed** on 1 of 3 |
| `withhold` | 8.6, 8.9, 8.6 | 18.5, 21.4, 19.4 | 23.4, 26.2, 25.2 | 0 | 9.0% | maximum 45 s | p99 20 s | **Goal missed** on 1 of 3 |

- `blackout`, `partition` and `fork_attempt` stop commits for a while, and count only entries submitted after the
  recovery. Their stalls are 55 to 59 s, 68 to 82 s and 70 to 98 s.
- `spam` and `mixed` count only depots within the guaranteed rate. Over all honest depots, with refusals, the p99 of `spam`
  is 51, 135 and 137 s, and on two seeds some entries have not committed when the run ends.
- In the failing seed of `valley`, three depots have 185 of the 205 late entries.
- Three seeds do not bound a tail. A separate generator drew six more runs of each scenario, which used BLS. Of those
  150, 117 met every limit, 29 missed only a goal, and four missed a promise: `equivocate` (maximum 51.8 s), `valley`
  (50.9 s), `garbage` (50.1 s) and `fork_attempt` (a stall of 125 s). protocol.md lists the known ways
  to exceed 45 s.

## Where the time goes

The mean seconds that an entry spends in each stage:

| Stage | Until | `quiet` | `burst` | `silent` |
|---|---|---|---|---|
| Admission | It is on its node's disk | 0.01 | 0.01 | 0.01 |
| Queue | Its depot sends it for the block that commits it | 2.05 | 2.97 | 3.04 |
| Collect | That block is proposed | 0.56 | 1.12 | 1.08 |
| Notarize | The proposal is spread and has a quorum | 1.61 | 2.32 | 2.41 |
| Finalize | The first node commits | 1.33 | 1.45 | 1.63 |
| Delivery | The commit is on its node's disk | 0.05 | 0.08 | 0.14 |
| Total | | 5.61 | 7.96 | 8.31 |

The queue, the largest share, is half a block interval. Only shorter blocks reduce it.

## Airtime

Each kind of frame as a share of the run, with the radio's 11 bytes per frame. One percent is
62.5 bytes/s. Each run includes 180 s without load, in which blocks are empty.

| Frames | `quiet` | `burst` | `silent` |
|---|---|---|---|
| Votes and abstentions | 50.0% | 35.8% | 35.1% |
| Tokens: sums of votes | 7.9% | 7.3% | 6.0% |
| Directives, with their repeats | 8.5% | 9.4% | 10.9% |
| Chunks: depots' entries and backlogs, empty ones too | 10.8% | 10.8% | 8.4% |
| Repair of chunks: missed lists, forwards and appeals | 0.8% | 3.4% | 3.1% |
| Symbols: proposals and catch-up | 1.2% | 7.7% | 8.0% |
| Beacons and terms, in owner windows that nothing else needs | 1.7% | 3.2% | 2.2% |
| Unused: guard times, unused windows and reaction times | 19.1% | 22.4% | 26.3% |

The entries themselves, sent once, would take 2.6% at 40 entries/s.

### Duty cycle

The share of time in which a node transmits while the load lasts, in the worst of the three seeds. The busiest node is the
leader. Scenarios has its share of each whole run, time without load included.

| Case | Median node | Busiest node |
|---|---|---|
| `quiet` | 0.5% | 5.7% |
| `burst` | 0.4% | 9.1% |
| `silent` | 0.5% | 9.5% |
| `capacity` | 0.4% | 13.3% |

The goal of 10% holds at 40 entries/s with 0 or 49 silent nodes. It is **missed** in `capacity`, `babble`, `common_loss`,
`garbage`, `mixed`, `spam` and `small`. The leader exceeds the 1% of most European sub-bands in every scenario.

## Roofline

These limits are computed from the medium: 6,250 bytes/s, 11 bytes of overhead per frame and 0.2 ms of
turnaround. An entry averages [4.1 bytes](entry-encoding.md).

| Limit | Derivation | Value | Actual | Gap |
|---|---|---|---|---|
| Signatures per second | A frame with 48 bytes takes 9.64 ms | 104 | 90 in a poll: nine windows per slot | 1.2x |
| Votes per block | Two quorums | 200 | 215 vote frames in `burst` | 1.1x |
| Latency of any two-phase protocol | 200 signatures, each from its own radio | 1.9 s | p50 of `burst` | 4.1x |
| Block interval of this design at 40 entries/s | 200 votes at 90 per second, 2.2 s; an empty chunk per depot, 0.44 s; each entry sent twice with ideal repair of 30% loss, 0.22 s | 2.9 s | 6.0 s | 2.1x |
| p99 of this design | Two block intervals | 5.8 s | p99 of `burst` | 2.0x |
| Entries per second | A node receives 70% of full frames, and no vote is sent | 1,020 | 128 in overload | 8.0x |
| Entries per second through a leader | Each entry is sent twice | 510 | The same | 4.0x |

Voting is near its limit; collecting and spreading entries are not. A block of `burst` exceeds its limit by 3.1 s:

| Step | Limit s | Measured s | Cause of the difference |
|---|---|---|---|
| Collect | 0.55 | 2.2 | Windows are sized by a forecast, relays forward whole chunks, and each pass needs a directive |
| Notarize | 1.22 | 2.3 | The proposal carries enough redundancy for nearly every node to decode it at once |
| Finalize | 1.11 | 1.4 | The directive, spare voters and the closing tokens |

The largest known remaining gain is a coded collection, which is [not built](protocol-choice.md#not-built).
[Shorter signatures](signature-size.md) raise the roofline itself, at a lower security level.

## Real processes

`cluster run` at time scale 1, against `sim` on the same files, one run each. A separate generator
drew these workloads with the templates' parameters. Silent nodes have no process, so `silent` has 101 and the others 150.
The three ran at once on a 32-core AMD EPYC virtual machine, at a load average of 33 to 82 from other work, and therefore
with real-time priority (`chrt -r 1`).

| Scenario | Real p50 / p99 / maximum s | Simulated | Difference in p50, p99 | Entries | Late | Core share, mean and busiest | Largest resident set |
|---|---|---|---|---|---|---|---|
| `burst` | 8.2 / 12.1 / 16.4 | 8.1 / 11.9 / 19.4 | +1%, +1% | 24,575 | 0 | 1.0%, 1.3% | 38 MiB |
| `silent` | 8.4 / 12.5 / 18.6 | 8.3 / 12.5 / 19.9 | +2%, 0% | 24,545 | 0 | 1.0%, 1.2% | 38 MiB |
| `sudden_crash` | 9.3 / 15.6 / 21.2 | 8.9 / 18.3 / 22.6 | +4%, **-15%** | 23,005 | 0 | 1.0%, 1.6% | 39 MiB |

All three keep the promise, and a node stays within its limits of 5% of a core and 64 MiB. The p99 of `sudden_crash` misses
the 10%, on the fast side; it depends on a single leader change, and the two runs have different keys and so different
leaders. A second run, at ordinary priority beside the test suite, missed it on the slow side: 9.6 / 21.4 / 31.5 s, with no late
entry. The real p99 of `burst` is 0.1 s above its goal.

That agreement depends on the host. On 8-core virtual machines at ordinary priority, [an earlier commit](cluster-runner.md#eight-cores)
had twice the simulator's p99.
