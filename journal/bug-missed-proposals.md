# Entries that miss a proposal, and rounds that run long

**Found by** a model acting as tester: the p99 of `counter` was 7.4 s, and 7.6 s once [the early commit](bug-early-commit-split.md) was gone. The limit is 7.5 s and the goal 6.5 s.

An entry waits `x + 2R + T`. `R` is the round, `T` the time from a proposal to its commit, and `x` the age at which the entry has missed a proposal.
All figures are simulated at 150 nodes, with stand-in signatures. Tuning used six full runs of `counter` on the seeds 1 to 6. Their pooled p99 varies by about 0.07 s between equal variants.

## Why the last were last

Temporary logs of every chunk gave each entry one reason, the first that applied. The table has the share of all entries that took over 7 s, in percent.

| Reason | Before | After |
|---|---|---|
| It met a change of leader | 0.86 | 0.33 |
| One of its two rounds took over 2.3 s | 1.76 | 0.89 |
| Its commit took over 1.85 s: a retried poll, or its depot missed the certificate | 0.83 | 0.24 |
| All its contention frames collided | 0.63 | 0.65 |
| Its chunk was lost or refused, or its depot missed the plan | 0.34 | 0.11 |
| Its grant was too small | 0.12 | 0.12 |
| It arrived after its depot's last chance, and nothing went wrong | 0.16 | 0.08 |
| All | 4.69 | 2.40 |

The last column is from the nearest tuning variant, which has 10 shared contention windows instead of 11. Collisions stayed because the new capacity went to younger entries: `x` fell from 0.93 to about 0.55 s.
Before, 4.3% of the rounds repaired a proposal (+210 ms), 1.6% retried votes (+550 ms), 1.3% collected twice (+300 ms) and 0.9% served a block (+400 ms).

## Each change

| Change | Own gain | Cost | Test |
|---|---|---|---|
| Reservation windows (rule E9) | p99 7.45 to 7.32 s, p50 5.81 to 5.68 s, against 18 shared windows without them | 30 ms per poll; none per round against those 18 | `an_entry_that_arrives_after_the_report_reserves_a_contention_window`, `leader_reserves_contention_windows_…` |
| Bids in advance (rule L12) | The round of a handover takes 2.67 instead of 3.24 s. Its entries over 7 s fell from 0.93 to 0.22%. | About 15 owner frames per term. The successor is known for up to 150 s. | `successor_of_a_long_term_starts_without_the_delay_of_a_lottery` |
| A small block is repaired by parity | A repair adds 70 to 110 ms instead of 210 | None | `follower_that_misses_the_chunks_of_a_small_block_…` |
| The leader awaits the owners' parity | Second passes fell from 0.6 to 0.1% of the rounds | Up to 300 ms in such a round | `leader_that_misses_the_parity_of_a_small_block_…` |
| A sixth aggregate | Polls without a quorum fell from 1.6 to 0.6%, and confirmations from 6 to 3% | 14 ms per poll | None of its own |
| A third copy of the certificate | With the last row, the p97 of `T` fell from 2.26 to 1.86 s | 14 ms per round | None of its own |
| A poll's plan is sized for 3 misses in 100,000 | Rounds that serve a block fell from 1.2 to 0.7% | 8 ms per poll | None of its own |
| Slack of 8 and 15 bytes instead of 7 and 11 | Entries over 7 s with too small a grant: 0.19 to 0.11% | About 5 ms per round | None of its own |
| A depot may contend after one lost vote; one missing batch causes no second pass | Not measured singly | None seen | None of its own |

The last five rows each gain about as much as they cost, within the noise of p99. With reservations, the statuses precede the last aggregate, since a summary is chosen 24 ms ahead and missed the last eight.

## On other seeds

Seeds from 900001, with the commit before these changes against the one after. Runs are chaotic, so the pairs differ by chance too.

| Scenario | Runs | Median p99 s: before, after | Worst p99 s | Longest wait s |
|---|---|---|---|---|
| `counter` | 10 | 7.65, **7.4** | 8.0, 7.7 | 10.9, 10.6 |
| `coordinated` | 2 | 7.65, 7.3 | 7.7, 7.4 | 10.0, 9.3 |
| `counter_silent` | 3 | 8.0, 7.8 | 8.3, 8.0 | 10.1, 10.3 |
| `quiet`, before the fix of the wait below | 3 | 5.5, 5.6 | 5.9, 5.6 | 6.9, 6.8 |
| `slow_host` | 2 | 9.85, 9.45 | 9.9, 9.5 | 13.3, 12.2 |
| `counter_valley` | 2 | 10.25, 10.1 | 10.3, 10.2 | 14.2, 12.9 |
| `counter_capacity` | 1 | 12.4, 12.3 | | 15.1, 15.6 |
| `random` | 10 | 18.7, 19.7 | 30.2, 29.2 | 36.7, 35.4 |
| `spam` | 4 | 17.5, 19.2 | 21.1, 20.6 | 31.5, 42.0 |
| `spam` with the strategy `flood` | 6 | 48, 51 | 180, 302 | 209, 391 |
| The same with `fill_contention` | 1 | 11.9, 10.2 | | 16.4, 15.4 |
| The same with `split_bids` | 3 | After: 8.6 | 9.2 | 15.6 |

Only `flood` had late entries: 9,912 in four runs before, and 14,839 in five after. In the four runs whose plans were counted, one plan of the attack had reservations, none a repair by parity, and
no term lasted long enough for bids in advance. So that difference is probably chance, but six runs do not show it.

## Abuse

- `fill_contention` now also transmits in every reservation window, and claims in its summaries that all were used. Honest depots then fall back on the shared windows.
- `split_bids` shows the coalition's lowest bid to half of the nodes just before a release, and never starts. That costs one lottery, and only if the coalition has the lowest ticket, with which it could lead anyway.
  A hostile leader learns who would follow its release. It can avoid that node by failing instead, but the standby then follows.
- False parity can make the leader wait 300 ms, where it caused a second pass of 450 ms before. `false_parity` covers that, and a false report of missing parity is bounded as for large blocks.

## What failed

- **A bug of this work.** Followers took the leader's wait for a missed plan. After two waits most reported a fading link, and rounds took 4.3 s for 20 s: one run of `counter_silent` had a p99 of 12 s. The test of the wait covers it.
- **More margin everywhere.** An eighth parity frame, a sixth aggregate, a third certificate and fewer second passes gave 7.85 s, with two unlucky runs. Each millisecond of a round costs every entry two or three.
- **Reservations alone** gave 7.62 against 7.64 s, because changes of leader and long rounds already made up the slowest 1%.
- **Within the noise:** 10 to 16 shared windows, two or three copies, and a least age for a reservation.
- **Computed in a Monte Carlo model, and not built:** contention before and after the chunks, with acknowledgements in those (0.11 s, against 0.17 s for reservations); grants without a request for the busiest depots (0.02 s).
- **The round did not get shorter.** It grew from 2,187 to 2,233 ms. Only 49 ms of it are idle, and a byte of the plan costs 0.4 ms, so the known savings in its fields come to about 10 ms.

## What stands in the way of 6.5 and 6 s

| Part of a round of `counter` | ms |
|---|---|
| Lent votes | 942 |
| Owner windows, of which about half carry a vote | 332 |
| The two plans | 293 |
| Chunks, contention and parity | 279 |
| Statuses, reservations and summaries | 207 |
| Aggregates and the certificate | 122 |
| Idle, and repairs | 58 |

`2R + T` is 2 × 2.23 + 1.79 = 6.25 s. That is the wait of an entry that arrives just after a proposal, even if `x` is zero and nothing goes wrong, and 3.3 s of it are votes.
The slowest 1% wait 3.62 s for their proposal, 2.33 s for the next and 1.89 s for the commit, and 97% of them have still missed a proposal.
With `x` at 0.55 s and no fault at all, p99 would be 6.8 s. A millisecond of the poll counts three times. So with today's tail, 6.5 s needs a poll that is 0.3 s shorter, and 6 s one that is 0.45 s shorter, out of the 0.65 s in it that are not votes.
Shorter signatures, a smaller voting committee or two proposals per quorum would do that, and each changes the certificates.
