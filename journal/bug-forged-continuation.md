# A forged continuation displaced the leader's signed plan

**Cause.** A node ignored every plan that started before its current one, even if that was an unsigned continuation (rule G4). And it accepted a
continuation after every inline poll, so a leader that had gone back to signed plans could not stop the forgeries. Nodes that obeyed one transmitted over its plan.

**Fix.** A signed plan replaces a continuation of its leader that it overlaps. A poll also announces, in one byte, whether a continuation may follow.
A leader announces none once a collection after such a poll has failed. So a forger spoils about one collection per term.

**Cost.** None that four seeds show: `counter` had a median p99 of 7.45 s against 7.40 s, and `counter_silent` 7.9 s against 8.2 s (seeds 62001 to 62004).

**Tests.** `a_signed_plan_replaces_a_forged_continuation` and `a_continuation_follows_only_a_poll_and_only_collects`.

The strategy `forge_continuations` shows no gain: with 49 forgers, p99 was 9.6 to 12.4 s before and 9.9 to 11.0 s after (seeds 62001 to 62003).
