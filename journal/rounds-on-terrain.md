# Shorter rounds on terrain

**Decision.** A valley whose links lose frames independently counts as *steady*. It gets the inline proposals and contention windows
of a clean channel, eight relays, and no second request for statuses (rules D5, D9 and E7).

## Budget and roofline

Milliseconds per round, from `benchmarks/performance/round_budget.py`, before this change:

| | Votes and aggregates | Plans | Proposal | Chunks and forwarding | Statuses and summaries | Idle | Owner windows | Round |
|---|---|---|---|---|---|---|---|---|
| `counter_valley` | 1,153 | 569 | 564 | 476 | 410 | 373 | 621 | 4,180 |
| `ridge` | 1,314 | 1,441 | 1,626 | 974 | 521 | 823 | 1,171 | 7,882 |
| `ridge_hilltops` | 1,082 | 255 | 200 | 198 | 184 | 224 | 375 | 2,525 |

A hilltop coordinator hears every node, so it uses no backbone and its round is that of a clean channel.

Plans and proposals are the largest item. A greedy schedule that knows every link's true loss needs 18 to 20 symbols for 5 source
symbols in a valley, and 50 to 61 for 14 on the floor of `ridge`. The leader used 24 and 74. So better relays could gain a fifth of that
item at most, and the guess that routing was the main loss was wrong. Fewer objects and fewer plans gain more: each object pays its own margin.

## Steps

Shortened scenarios, seeds 61001 and 61002; the round in ms, and the median p99 in s. The leader differs between runs, and with it the
round on `ridge` by about 10%. The changes ran in groups, and none was measured alone.

| Change | `counter_valley` | `ridge` |
|---|---|---|
| None | 4,068, 14.0 | 7,948, 28.5 |
| A: the leader sends only what its relays need, gateways' symbols count, and private plans skip the backbone | 3,933, 13.5 | 7,577, 26.8 |
| B: inline proposals; fewer aggregates, summaries and forwarding windows | 3,536, 12.9 | 6,896, 25.2 |
| A and B | 3,463, 12.5 | 7,269, 26.2 |
| A, B and contention windows | 3,425, 11.9 | 7,105, 26.8 |
| A, B and C: eight relays, 0.2 expected failures per object, and no second request for statuses | 2,969, 11.1 | 5,757, 21.9 |
| A, B, C and contention windows (three seeds) | 3,083, 11.0 | 5,863, 21.7 |
| A, B and C with six relays and 0.05 failures (three seeds) | 3,160, 12.3 | 5,822, 21.8 |
| A, B and C, with a second pass only for 10% of the bytes (three seeds) | 2,986, 11.3 | 5,906, 24.8 |

The default has A, B, C and contention windows, with 0.1 expected failures. Under burst or common loss, these changes left four seeds each of
`mass_crash_valley`, `valley_common_loss` and `mass_crash_valley_common` as they were.

## What failed

- **Inline proposals hid the liars.** Relays were rated only by their symbols of a separate proposal. With 25 `false_links` in `valley`, two runs
  of three then left 2,695 entries uncommitted; before, the p99 was 17.6 s. Rating the symbols of inline plans gave 16.7 s and a longest wait of 84 s. Leaving the
  steady mode while a node misses two blocks in a row gave 15.9 and 47, and rating every plan 14.7 and 38. That fallback has a price: a node that
  lags for another reason, or says so, brings back the longer rounds.
- **A fixed limit for an overdue block.** With rounds of 11 s, every block was over 22 s old, so the leader finalized without collecting, and
  half of the polls carried no entries. The limit now follows the pace (E6). The worst seed with two side valleys fell from 244 to 60 s, in a run that also had another test for the long pace.
- **False fading.** With two side valleys, the collisions of the cold start make most nodes report fading for minutes, so the channel is not steady.
  Ignoring trials and weak links in that estimate did not shorten the rounds of three runs, and was dropped.

## What is left

Two side valleys take about 11 s per round, which is near the longest lease. Each backbone sends in its own windows although the side valleys
cannot hear each other, so they could share them. Parity and manifests (D10, D11) are not used on terrain, because few nodes overhear most chunks.

## Two runs that did not complete

Both were traced, and neither was fixed. In each, the ledger kept committing, but only about 21 of 40 entries/s.

- **Two side valleys, seed 91008.** At 164 s a poll with two new backbones outlasted a contested lease. For 55 s, candidates at both ends of the valley then
  overlapped each other's trials. The load had begun by then.
- **`random`, seed 91137**, with 49 `garbage` nodes in a valley under common loss. Hostile leaders stalled for 13 s per term.

The backlog then sustains itself. A block is limited by one lease, and on the ridge its proposal takes 4 to 6 s for about 3 kB. Every block is overdue, so it gets a
poll of its own (rule E6), and takes 20 to 25 s in all. Every depot complains, so each term ends after about 43 s, and each election costs 2 to 20 s.
