# A small wave, or a resumption, left no running quorum

**Found by** models acting as testers, on real processes.

**How it showed.** A wave of two entered a ledger of four before either node was installed, and the next crash stalled it. And with one of four
members down, officers could resume a depot whose node had been off for a minute, after which nothing committed.

**Cause.** A wave's margin was `f / 4`, which is 0 up to 12 depots. And the commands took a suspended node for running if it had been heard
within ten minutes.

**Fix.** From rule version 5 the margin is at least 1, unless every joining depot is ready. Such a wave raises the quorum by no more than it adds
running nodes, and without that exception a ledger of four with one dead node could never grow by one. The special case for one resumed depot is
deleted: the other members must make the new quorum alone, as the manual has always said.

**Rejected.** Letting resumed depots enter as a wave would tie each resumption to whatever wave is being installed.

**A scheduled change.** The commands check the running quorum when officers approve, and nodes could stop before a scheduled change came due. From rule version 5, a due change of
the voters waits until readiness reports have come from a quorum of the resulting committee, and the rest of its bundle and later rotations wait with it. Other scheduled operations do not.
Any entry would prove that a node runs, but the reports' replay of the register sees only operations, and must change the committee in the same block. Refusing to schedule such changes would have removed a documented use.
The change now applies some blocks after its date or height, and each member sends one small entry. A node that stops after its report still counts for up to 256 blocks, and for longer on an idle ledger.
The tests are `scheduled_suspension_leaves_a_running_quorum` and `scheduled_suspension_waits_with_its_bundle_for_a_running_quorum`.

**Tests.** `wave_leaves_a_ledger_that_had_a_spare_member_with_one` (every size up to 16), `wave_that_is_wholly_ready_enters_a_ledger_without_a_spare_member`,
`resumption_that_needs_the_resumed_node_is_refused`.

**Cost.** A ledger without a spare member must first suspend or replace a dead node, and can then resume a depot. Waves of 13 depots or more are unchanged.
