# One lease raises a voter's era and halts the ledger

**Found by** a model acting as tester, with a faulty member among unchanged processes.

**How it showed.** During one lease of 12 s, the leader sent one honest node three proposals per slot, each one era higher, and then
stopped. That node reached era 140 and refused every lower round. The quorum needed it, and the first commit came after 742 s.

**Cause.** A voter's era limit depended on what a leader can show to it alone. A vote in the next slot lifted the limit by one, at
up to 20 eras a second. A refused proposal lifted it by two every 5 s, a restart by up to 12, and idle time by one every 5 minutes.
The other nodes followed at 0.4 eras a second at best.

**Fix.** Every node starts each height with the same limit, era 12, and no vote on its grid lifts it. Whatever a leader makes one voter
sign, the others accept at once. The limit rises by one when more than f leaders have proposed at it, since one of them is honest and
has failed. A node also accepts the era that a verified notarization, or its own vote on a later grid, needs.

**Rejected.** Comparing with `slot + 1` closes only the fastest of the four ways. Any rise with time, or per proposal, is open to a
hostile leader at the same rate as to an honest one, and an idle ledger gives it hours at one height. An era in the lease would
need a new radio format, and is lost in a power cut.

**What remains.** If a node has voted in era 12 and then moves to an earlier grid, and the quorum needs it, the height waits for
f + 1 terms. That takes a hostile leader and a step back of the grid's time at one height.

**Tests.** `a_leader_cannot_take_a_voter_to_an_era_that_others_refuse` and the tests of `voter.rs`. The strategy `raise_era` now
proposes at the limit itself.

**Cost.** None measured.
