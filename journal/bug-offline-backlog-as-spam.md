# Offline entries drained at 32 a second

**Found by** a model acting as tester, on 150 real processes: 30 depots with 2,000 offline entries each would have needed half an hour, on a channel that carried 700 entries a second.

**Cause.** A request of the largest size counted as spam, so all backlogs shared 500 bytes a block. An offline basket also took 13 coded bytes, most of them for its tag and date.

**Fix.** Rule F4: a depot whose last batch had only offline entries shares what the others leave of a block's target. The row codec now codes a tag against the previous row, for 5.6 bytes a basket.

| `measure_backlog --offline-depot-count 30`, seed 1 | Entries/s | Other entries |
|---|---|---|
| Rule F4 alone | 147 | p99 31 s, none late |
| With the codec | 361 | 311 late, all accepted by the draining depots behind their backlog |

A depot now refuses an entry, also within its guaranteed rate, while over 100 bytes of its queue wait behind an entry that has had no grant for 18 s under load. [The manual](../docs/performance.md#at-the-capacity) has the final figures.

**Cost.** While a backlog drains, rounds take 7 s, so every clerk waits up to three times as long as usual. A draining depot serves from its offline counter meanwhile, and refuses entries without `is_offline`.
A credit for backlogs of any kind would also have served imports, but every spammer would have had it too.

**Test.** `backlog_drains_at_200_entries_a_second_and_no_accepted_entry_is_late`.
