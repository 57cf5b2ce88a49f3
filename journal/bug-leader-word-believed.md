# A hostile leader's word silences its victims

**Found by** a model acting as tester, in the simulator and on unchanged processes.

**How it showed.** Under `throttle` the leader stated a fair share of nothing. Depots refused their clients' entries, so nobody complained,
and rows waited 231 to 380 s. Under `drop_batches` ten depots' entries waited for minutes.

**Cause.** Admission believed the stated share. Witnesses blamed a depot for a batch that the leader had dropped, and then no longer
counted its requests.

**Fix.** A depot always accepts twice its recent batch. A node that has heard a depot's chunk does not count the grant as unused.

**Figures**, at 150 nodes. `throttle` now takes 17 and 16 s on two seeds. `drop_batches` takes 112 and 216 s on them, against 223 and 164 s
with some entries uncommitted; on four tuning seeds it took 71 to 97 s, against 114 s and more. Since a node remembers a dropped batch for the whole term, two other seeds take 66 and 72 s. It stays open.

**Failed**, on four seeds each.

| Attempt | Result |
|---|---|
| Witnesses ignore a depot that has appealed in vain to an earlier leader | `false_appeals` fell to 54 to 107 s at 150 nodes. At 31 nodes it rose to 390 s, probably since real victims were ignored too. |
| Open windows for depots that appeal and whose grants fail | No gain under `babble_aimed`: an appeal holds five entries, and follows only committed ones. |
| Candidates of the fallback order start 0.4 s apart after traffic | No clear gain under `dense_bursts` or `chain_trials`. |

**Tests.** `a_stated_share_of_nothing_leaves_room_for_twice_the_last_batch` and
`depot_whose_chunk_was_heard_is_not_blamed_for_a_dropped_batch`.

**Cost.** Under real overload a queue shrinks to its share over a few blocks, not at once.
