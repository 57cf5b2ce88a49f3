# A ledger with most depots suspended restarted late

**Found by** a model acting as tester, on unchanged processes. Four members of 150 depots needed 149 to 299 s after a power cut.

**Cause.** The fix for [images without a radio](bug-false-rotation-claim.md) restarts the wait for an early vote whenever no owner was heard for 64 slots.
Suspended depots leave their slots empty, so that is often true of a healthy node.

**Fix.** The window now grows with the share of empty slots, as does the one after which a node stops sending proofs. A node that has heard no owner at all on
its grid still counts as isolated after 64 slots. Four members of 30 to 150 depots resume in 15 to 31 s (18 simulated seeds, 30% loss).

**What remains.** With four members of 300 depots, each owns one slot in 30 s. Joining the grid and electing a leader took 45 to 327 s (8 seeds).
A single restarted node waits
for a beacon and five owner frames. A tester saw 158 s with four members of 150, and the simulator gives 18 to 284 s (12 seeds).

Another tester made the leader of four of 150 deaf for 90 s, and entries at the other depots waited for up to 72 s (209 s before the fix). In the simulator commits
stall for 15 to 155 s (12 seeds): owner frames are too rare for a node to notice its deafness.

**Undone.** A candidate needs an owner in the last 64 slots. Without that condition in a sparse ring, four of 300 restarted in 36 to 258 s (8 seeds), but a deaf
leader then stalled commits for up to 227 s.

**Undone too.** Members of a sparse ring sent a beacon in every second owner window, instead of every tenth, while they heard another grid. Of those 12 single restarts, four instead of five
took over a minute, and the longest still 284 s.

**Tests.** `*four_members_of_*` in `crates/sim/tests/rejoin.rs`.

## Elections drew from the whole ring

The nodes that repeat bids, and the candidates of the fallback order, were drawn from all depots. With 4 members of 300, a bid was
seldom repeated, and an order of 25 candidates held a member one time in three. Both are now drawn from the members.
Seeds 0 to 7 of the restart at 300 depots took 35 to 93 s before, and one never resumed; now all take under 60 s.

## Two trials in lockstep

One restart of four members of 300 took 87 s. Two candidates became eligible with the same owner frame, and claimed the same slot. Their plans had equal lengths, so
neither heard the other for the whole trial of 27 s. A leader stopped only after three aborted plans, and a small committee's plans are too short to be aborted.

Unanswered polls of a trial now count too. With the same limit for all, both candidates stopped together, and the restart took 68 s. The limit now depends
on the node's index, and it takes 46 s.

With a deaf leader, one of 12 seeds now stalls for 45 s. The successor's clock had drifted 1.5 ms from the others' while it led, and it moved to their grid only 30 s later.

## The clocks drifted apart

Both remaining delays came from the clock. After the suspension, each tracker kept the 146 departed depots' samples for 180 s, and allowed each sender three.
The stale samples outvoted the members, whose lines ran free and split into several grids when those samples expired. A member's own slots also give only one sample in 15 s.

Rule T13 drops those samples, and lets the members send two beacons a second in the empty slots. Four of 150 now restart one node in 5 to 10 s (12 seeds),
and a deaf leader stalls commits for 8 to 29 s (20 seeds). The beacons alone left restarts of 55 to 75 s and stalls of 51 to 85 s in a few seeds.
They use about 3% of the channel, in windows that were empty.

## A tie between two trials

Seed 7 of the restart at 300 depots took 65 s. Nodes 1 and 2 claimed the same slot. Node 2 heard the claim that preceded its own, but it had two of four votes, and a trial
resigned only with fewer than half. A third member could not vote yet, so neither trial had a quorum, and both ran for their whole 27 s.

A trial with a rival now also resigns after three polls in a row that leave it with exactly half of the votes. The seed takes 53 s. Other runs do not change.
