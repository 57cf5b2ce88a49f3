# `resume-depots` stopped the ledger

A model that acted as a tester resumed 4 of 10 running depots after seven minutes of load. Nothing committed for about 80 s.

**Cause.** The operation raises the quorum at once, and a suspended node lacks the link key, so it cannot catch up beforehand.

**Fix.** `admin propose` refuses to resume several depots unless the members that take part make the new quorum alone. One depot is
always allowed: with all members running they always suffice for that, and otherwise there is no smaller step. Counting a resumed depot
only once it has caught up was rejected, since the quorum would then depend on what each node has observed.

**Test.** `depots_are_resumed_together_only_if_the_other_members_make_the_new_quorum` in `tests/records/proposals.rs`.
