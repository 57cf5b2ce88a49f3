# The fixes for returning nodes slowed the ledger under attack

**Found by** a model acting as tester, in the simulator. The false height was shown on unchanged processes and one faulty member.

**How it showed.** `garbage` missed the deadline in 9 of 13 runs and `counter_mixed` in 5 of 13, against 5 of 14 and none with release 0.2.0.
One member could delay an election by 43 s.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Any chunk counted as a used grant. Nodes that sent invalid chunks kept grants of over 1,000 bytes, which took 2 s per round and left silences that looked like a failed leader. | The chunks must fill half of the grant. After 400 unused bytes a depot's grants start again from 80. |
| The same nodes looked like victims, so witnesses deposed honest leaders. | Chunks that two leaders have left out do not count against the third. |
| Trials and leases were 2.2 s longer and the pace higher, also for a hostile leader. | Both are as in release 0.2.0 again. The leader instead limits its service to the time that the lease has. |
| A candidate repeated its poll without serving the laggards whose votes it lacked. | It serves at once if over a tenth of the quorum is missing. |
| After jamming, one plan with a false height kept every node from standing. | The bulletins of more than f owners refute it. |
| A plan's false height made nodes drop their requests, and their relayed reports then seemed contradictory. | Summaries are read against a confirmed height, and an impossible height is ignored. A false height within 480 blocks is still believed. |

[performance.md](../docs/performance.md#under-faults-and-attacks) has the figures.

**Failed.** Lifting the penalty for contradictory reports with each term: amendments under `garbage` rose from about 3 to 14 per run.
Removing the longer lease without the limit on service: mass restarts missed in 4 of 24 runs, against 1.

**Tests.** The scenario tests of `garbage`, `counter_mixed` and `eclipse`, with their templates' limits; `crates/consensus/tests/safety/liveness.rs`;
the tests of grants in `peers.rs`.

**Cost.** After a lost grant of over 400 bytes, a depot needs up to three rounds more for a large backlog.
