# The leader takes a running depot for absent

**Found by** a model, in `ridge` with the seed 910015 and stand-in signatures.

**How it showed.** A depot at the far end of the main valley hears 45 of 150 nodes. It missed the first proposal after an idle time, and its entries waited for 224 s.

**Cause.** After three unanswered polls, the leader left the depot out of the audience for which it chooses relays. The chosen relays did not hear it, so it missed most plans, and no summary had the lag that it reported in its own slot.
Nothing ended that state but the end of the term. The depot did not complain either: it often hears no owner for 1.2 s, and that restarts its timeout.

**Fix.** An owner that hears both the leader and such a laggard passes on its report (rule D15). With that rule switched on at 195 s of the same run, the longest wait is 56 s.
A report that somebody has passed on is not passed on again, so it costs about one owner window for each of the laggard's.

**Tests.** `owner_passes_on_the_lag_of_a_depot_with_few_links`, and `lag_from_an_owner_counts_only_for_a_depot_that_has_not_answered` for the limit on false reports.

**What it does not fix.** A depot's slot comes once in 15 s, so its first entries can still be late. On the seeds 101 to 124 of `ridge`, 1 run missed before this and the other fixes of this release, and 4 after.
Three of those four were single depots with waits of 45 to 50 s. In a ring of 60 with one depot that hears 14 nodes, the rule changed one of 16 catch-ups, from 35 to 15 s.

**Not built.** A random sender of one summary in each poll would reach the depot's neighbors in under a third of the polls.
