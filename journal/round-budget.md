# Cutting the round's budget

**Problem.** On `coordinated`, p99 was 8.2 s: three rounds of 2.33 s and a second. The channel is busy 87% of the time, so no two parts of a
round can overlap. Only fewer bytes on air shorten it, and each millisecond counts about three times.

## Structures that were computed and not built

An entry waits `x + 2R + T`. `R` is the round, `T` the time from a proposal to its commit, and `x` the age at which an entry still misses a proposal.

| Structure | Computed result |
|---|---|
| Two proposals per quorum, with votes that count for all ancestors | Each half round needs its own plans, aggregates and collection: `x` + 5.4 s, the same as one proposal with a round of 1.97 s. A quiet depot still reports once per quorum. |
| A block's two polls in a row, then the collection | 8 s |
| A fast path with 148 votes | 5.5 to 6.7 s, but only while nearly every node runs, and the requirements ask for two phases |
| 11 bytes of rows in every vote and status, without grants | 150 ms less per round, but rows are up to 1.7 s old, and a second visit misses the block |
| No status for the quietest third | Three more contenders per round, whose windows cost what the statuses did |
| Lending idle owner windows | 50 ms, not the 344 ms that they last: 17 of a round's 21 already carry a vote, an aggregate or parity |
| Nine lent votes per slot | A frame with only the signature takes 9.74 ms, and nine need 9.46 ms |

## Each change

`round_budget.py` on `coordinated`, shortened to 185 or 285 measured seconds, with stand-in signatures. Each row pools four or five of the seeds from 62001,
**which also chose the parameters**. The round is exact to about 10 ms, but the pooled p99 varies by 0.2 s between equal variants.

| Added in turn | Round ms | p50 s | p99 s |
|---|---|---|---|
| Before | 2,327 | 6.10 | 8.16 |
| Fragments in owners' votes (D12), and plans sized for one miss in 10,000 | 2,286 | 6.02 | 7.89 |
| Aggregators add their own votes (A4) | 2,261 | 5.95 | 8.25, with a false weak link in one run |
| Rice-coded sets and sizes, a smaller margin of voters, more parity in the proposal | 2,218 | 5.83 | 7.69 |
| Not of this entry: the commit from overheard votes (A5), late entries, 16 contention windows | 2,244 | 5.65 | 7.27 |
| The continuation (G4) | 2,176 | 5.49 | 7.24, and 7.31 on five other seeds |

- **Fragments.** An owner's vote used 50 of its window's 76 bytes. The rest is worth four symbols of the plan, so that plan fell from 211 to 175 ms.
  Rounds that serve a block fell from 5.8% to 1.2%.
- **The continuation** takes 88 ms in place of 179, and the certificate adds 29 ms to the next plan. Its gain at p99, computed as 0.2 s, is within the noise;
  p50 gains 0.16 s. It has no signature or hash chain: a forger must transmit out of turn, as a jammer does, and a node accepts only one per poll.
- **A loss under 30% (D13).** `quiet` fell from 5.98 to 5.57 s at p99, and from 4.28 to 4.00 s at p50, over two seeds. It changes nothing at 30%.
- **False alarms** cost more than any of these, in the runs that had one. Each of the following slowed rounds without any fault.

| False alarm | Effect | Fix |
|---|---|---|
| Two of 149 links looked weak after ten samples | Rounds of 4.3 s for 20 s | Without terrain, a weak link needs 24 samples or a quality under 0.2 |
| An owner without a sum repeated the last certificate in its window for an aggregate | A suspect, and so no parity for 5 minutes | The frame's tag decides |
| A summary repeated many old heartbeats of laggards | The same; with the last row, in 2 of 4 runs of `counter_silent` | It has no more of them than may be contradicted |
| A trial overlapped another leader's poll | The same, in 1 of 10 runs of `coordinated` | A trial that at most `f` nodes follow blames nobody |

## Changes of leader

Without coordinators, 67% of the slowest 1% then met a change of leader. The lottery leaves a gap of 0.8 s, after which the contention windows overflowed and
often needed a second pass. A term's first collection now has twice the contention windows and half as much parity again, and its first poll has summaries of the usual size.
A term ends after 45 s of its leader's airtime, not 30 s. Together with the last false alarm above, and with other changes of the same ten minutes, that took the median p99
of six full runs of `counter` from 7.70 to 7.38 s. The parts were not measured singly. Drawing the successor during the last poll would remove most of the gap, and is not built.

## On other seeds

| Scenario | Runs | Median p99 s | Worst p99 s | Longest wait s | Limit s | Goal s |
|---|---|---|---|---|---|---|
| `counter`, seeds from 91001 | 10 | 7.45 | 7.79 | 14.3 | 7.5 | 6 |
| `coordinated`, seeds from 91001 | 3 | 7.31 | 7.49 | 9.4 | 7.5 | 6 |

The other scenarios have only short runs on the tuning seeds, before the changes for a new leader. Pooled, `counter_silent` had 7.67 s over three runs,
`slow_radio` 9.44 s over two and `quiet` 5.57 s over two.

| An entry's seconds on `coordinated`: mean / slowest 1% | Before | After |
|---|---|---|
| Until its proposal | 2.00 / 4.14 | 1.79 / 3.78 |
| First poll and the next collection | 2.33 / 2.62 | 2.18 / 2.22 |
| Second poll and the commit | 1.80 / 1.93 | 1.56 / 1.63 |

## Under faults and attacks

With 49 hostile nodes and five coordinators, one short run each had no late entry. p99 was 10.5 s under `forge_continuations`, and 8.4 s under
`false_parity`, which now also sends wrong fragments. A suspect turns off the continuation, the reliance on fragments and the reliance on aggregators' votes.

Three full runs each, with seeds from 91001, had no late entry. The earlier build ran on the seeds from 62001, so the columns are not paired.

| Scenario | Before: p99 s | After: median and worst p99 s | After: longest wait s |
|---|---|---|---|
| `withhold` | up to 29.1 | 23.2, 27.1 | 37.8 |
| `coordinated_garbage` | up to 21.3 | 17.8, 19.9 | 29.2 |
| `sudden_crash` | 15.8, in one run | 14.3, 19.5 | 24.4 |
| `churn` | up to 16.8 | 16.4, **27.5** | 33.9 |

`churn` may have a heavier tail: two of nine runs with continuations had a p99 over 26 s, and none of six before. In the one that was traced, most nodes refused a new
leader's poll for 14 s, which involves none of these changes. The other was not traced. An intermediate build missed the deadline in two of four runs of `withhold`.
In the one that was traced, three hostile leaders were elected in a row.

## What failed

- **Leaving the whole attestation out of the proposal**, again. It saves 15 ms. A node that missed one proposal then missed two more, and its segment took 700 ms.
- **Counting on aggregators' votes under attack.** Polls under `garbage` ended with 96 and 98 votes, so any suspect or recent amendment now turns that off.
- **The continuation on a slow disk.** The certificate came too late for the reservation: 15% of the polls needed a retry. The leader now signs if a vote takes over 100 ms.
- **No spacing between the aggregates** of `counter_silent` saved 23 ms, and raised the retries from 2% to 6%: 8.24 against 7.99 s.
- **Keeping statuses out of the gaps among the early votes** on `slow_radio`: 93 ms more per round, and 9.58 against 9.44 s.
- **Contending 150 ms earlier:** 7.46 against 7.41 s.
- A wrong guess: the plans' margin looked like waste. One miss in 10,000 still means a repair in 1.5% of the rounds, and the optimum is flat.

## What stands in the way of 6 s

The votes take 1.12 s of a round of 2.18 s. With `T` = 1.57 s, an entry that arrives at the worst moment waits 5.9 s even if `x` is zero, and `x` is about 1.2 s.
All of the slowest 1% have missed a proposal. The other parts are each within a factor of three of their roofline, which has no margin for variance, and
the variance is most of the cost: 149 receivers must all decode, so a plan of 350 bytes takes 200 ms. The known remaining savings, in the headers of plans,
symbols and statuses, are 5 to 15 ms each, or about 0.2 s together. The goal needs shorter signatures, or a smaller voting committee.
