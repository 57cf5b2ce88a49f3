# Issues waited for minutes behind their depot's costly entries

**Found by** a model acting as tester, on unchanged processes at 25% loss. All depots imported costly entries, while each clerk issued rice every 4 s.

**Cause.** The [shares of work](bug-unbounded-work.md) made costly entries wait, but a node still limited its queue by entries and bytes alone.
It accepted over 150 baskets, of which a block took about four. A depot's entries commit in order, so its ordinary issues waited behind them.

**Fix.** `Mempool::check_room` also estimates the work of the queue, by executing it on the latest block. It refuses a costly entry that would have to wait.
Within the guaranteed rate such an entry may wait for five blocks, and an ordinary one may wait for ten. An empty queue always has room, because only new blocks repay a debt.

| Workload, one run each on a loaded host | Version | Late issues | Longest wait | Duration of the import |
|---|---|---|---|---|
| 16 depots, 200 baskets of 8 lots each | 0.4.0 | 0 of 94 | 14 s | 22 s |
| | Before the fix | 240 of 477 | 119 s | 131 s |
| | After | 0 of 416 | 7 s | 104 s |
| 31 depots, counts of 240 lots each | 0.4.0 | 1 of 391 | 46 s | 71 s |
| | Before the fix | 37 of 418 | 74 s | 125 s |
| | After | 3 of 506 | 46 s | 78 s |
| 16 depots, 200 transfers of 8 lots each | After | 0 of 672 | 22 s | 168 s |

**Options that failed.** An estimate with the mean rate of the turns left 15 of 773 issues late behind transfers, because a turn comes only once in many blocks.
One that counted on the next block's turn accepted entries that were too late for that block, so ordinary issues were then refused.

**Cost.** A submission beyond the guaranteed rate is executed once more. A costly one, or one at a debtor, also executes the queue up to the limit.

**Limits.** A basket of 8 lots costs about four fifths of a block's share. If over a hundred depots issue such baskets at once, the shares may not cover the guaranteed rate. That was calculated, and not run.
The counts of 31 depots fill the channel, and still make a few issues a second late, as under 0.4.0.

**Test.** `issue_commits_in_time_while_all_depots_import_baskets_of_lots` in `crates/sim/tests/costly_entries.rs`.
