# Honest polls that outlast the lease

**Problem.** Seed 3 of `counter_mixed` had a stall of 157 s, and 24% of its entries were late. In the trace, seven honest leaders in a row
renewed the lease, collected the backlog, and issued a poll of 7 to 8 s with 6 s of the lease left.

**Cause.** The leader sized the block by a formula in the relay ratio: 0.58 slots per 100 bytes. The transfer itself took 1.4, because the
link matrix (rule D5) asked for 2.2 relayed symbols per own one, and a suspected jammer for short frames. Each failure made the backlog larger.

**Decision.** Where links differ or a jammer is suspected, the leader sizes the transfer of a sample proposal as it would a real one, and
takes the greater cost per byte. Seed 3 now has a longest stall of 20 s, 2.6% late entries and a longest wait of 62 s, after three hostile terms in a row.

| Seeds 61001 to 61006: misses, median p99 in s | Before | After |
|---|---|---|
| `counter_mixed` | 1, 25.2 | 1, 25.2 |
| `ridge` | 2, 27.5 | 2, 28.0 |
| `counter_valley`, short | 0, 14.3 | 0, 14.6 |

## What each lie costs an honest round

Milliseconds per round under honest leaders, with 49 hostile nodes and two short runs each (`benchmarks/performance/round_budget.py`).
The rounds include the backlog of hostile terms.

| Strategy | Round | Chunks, forwarding | Proposal | Segments | Plans per round | Amendments | Largest cause |
|---|---|---|---|---|---|---|---|
| None | 2,660 | 245 | 223 | 13 | 2.2 | 0% | |
| `time_lie` | 2,696 | 255 | 222 | 12 | 2.2 | 0% | |
| `withhold` | 3,083 | 269 | 240 | 3 | 2.5 | 4% | Retries |
| `equivocate` | 3,647 | 700 | 320 | 35 | 2.4 | 13% | A batch of each liar in every block, and nine honest depots that a hostile leader has made sign |
| `garbage` | 4,598 | 894 | 340 | 316 | 3.3 | 11% | 13 signed batches, 350 bytes of false requests, false lags, and the passes for their missing chunks |
| `spam` | 4,731 | 974 | 718 | 225 | 2.5 | 0% | The spammers' fair share |
| `mixed` | 4,455 | 850 | 541 | 251 | 2.6 | 6% | The same, and false terrain |

So no lie doubles a round, and an entry waits 14 to 20 s under an honest leader. *False terrain* is the most costly state: six liars that
vote through other members and never transmit look like dead links. Most nodes then report terrain, and polls take 4.5 to 6.5 s instead of 2.4 s.

**Tried without effect.** Counting a link as weak only if a frame or a vote, not a summary, shows that its sender runs: these liars do vote.
Leaving the nodes that no number of relayed symbols reaches out of the sizing: the liars' estimated links are just good enough. Both runs
were identical to those without the change. A liar can always pose as the worst node that is still served, so only the lease bounds that cost.
