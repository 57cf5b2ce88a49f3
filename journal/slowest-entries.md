# The slowest 1% of the entries

**Problem.** On `coordinated`, the median wait was 6.1 s and p99 8.2 s, with rounds of 2.33 s. An entry that just misses a proposal needs two
rounds and a poll, 6.45 s. The question was what adds the other 1.7 s.

## Why the last were last

The leaders' debug logs of five runs of 240 measured seconds, seeds from 62001, stand-in signatures. The last column replays the recorded
waits without that cause, so the gains overlap.

| Cause | Share | p99 without it |
|---|---|---|
| Nothing removed | | 8.16 s |
| The entry arrived after its depot's report, and missed a proposal at an age of over 0.7 s | 9% of the entries | 7.53 s |
| A round repairs or serves one node that has missed a plan or failed on the parity | 11% of the rounds, 0.3 s each | 7.81 s |
| The depot learns of the commit later than the median depot | 0.14 s at p99 | 8.11 s |
| A new leader | 4% of the slowest entries | |

Lost requests are 0.3 to 0.4 per round, against 7 depots whose entry is younger than their report. Of the entries that missed a proposal at an age of over
1.25 s, two thirds had collided in every contention window that they used. The disk's sync takes 10 ms on the default host.

## Decision

Five runs of 340 s each, on those seeds. *Tail* is the mean wait between p98 and p99.6, which varies less than p99. *Plain* leaves out the rounds with a repair,
a second plan or a new leader. All rows but the first have two more spare symbols per plan, which rule D12 has since replaced.

| Change | p50 s | Tail, plain s | Tail s |
|---|---|---|---|
| Before (240 s; p99 instead of the tail) | 6.10 | 7.81 | 8.16 |
| A batch is filled until it is due; 7 or 11 bytes of slack; the request rate counts contended batches; parity stays on for a near laggard | 6.11 | 7.81 | 7.96 |
| Rule A5: a depot commits from the overheard votes | 5.93 | 7.53 | 7.84 |
| 16 contention windows instead of 12, from an age of 0.45 s | 5.92 | 7.50 | 7.65 |

The second row's changes were measured only together, and its gain is mostly that of the spare symbols. The last row's tail is partly luck: its runs had one retried poll, against eight.
Rule A5 shortens the time from the second poll's plan to the commit from 1.78 to 1.61 s at the median, and from 2.03 to 1.80 s at p99.

An earlier attempt at A5 broke catch-up, because depots stored different certificates and their symbols of a segment did not add up. A depot now overwrites its
certificate with the leader's, in the transaction of its next vote. It keeps its own only if it crashes in between. The rule puts nothing on air, and gives a
hostile leader nothing new, since it could always show a certificate to a few depots alone. A false aggregate wastes one signature check.

With the shorter polls of rules D12 and G4, the full scenarios on the seeds 91001 to 91003 have a median p99 of 7.30 s on `coordinated` (worst 7.35), and of 7.78 s on
`counter_silent` (worst 8.14).

## What failed

- **Two stages of contention, with parity as the acknowledgement.** A Monte Carlo model promised 0.34 s. With 10 + 8, 14 + 10 and 18 + 14 windows the plain
  tail was 7.86, 7.91 and 7.83 s (the last is p99), against 7.81 s. The model had left out that each millisecond of the collection counts three times:
  in both rounds, and in the age of every report. It also expected 9 contenders, and there were 12.
- **Contention windows of 9 bytes instead of 13.** 0.6% of the entries then missed a block because their depot's second visit did not fit, against 0.1%.
- **A wider margin of parity in the proposal** (4.8 deviations). Repairs fell by a third, but a byte in the plan costs 0.9 ms, and the round grew by 70 ms.
  Two more symbols in each relay's frame halved the repairs again at no cost, and were kept.

## What stands in the way

A report is on average 1.1 s old when the proposal goes out, and at least 0.6 s. Resolving the entries of that time takes about four contention windows each, for
a failure rate of 8%. Every count of windows from 12 to 32 gives the same p99 within 0.1 s. So p99 stays about 1.2 s above two rounds and a poll, and only a
shorter round or a shorter path from the reports to the proposal lowers it.
