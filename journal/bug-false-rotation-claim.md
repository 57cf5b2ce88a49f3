# A false claim of a later rotation delayed a restart by two minutes

**Found by** a model that read the fix for [unknown committees](bug-unknown-committee.md).

**How it showed.** After a power cut, one beacon with a false epoch withheld every early vote for 120 s. The promise is 60 s.

**Cause.** Until a proof arrives, a node cannot tell that beacon from one of a ledger that has outgrown its old image. The timeout
was long because the proof was slow. The images found a grid of their own, and where its owner windows coincide with the ledger's, their
beacons and requests collide in every slot, and so do the replies. On a busy channel even 120 s did not suffice.

**Fix.** While such a claim withholds its vote, a node sends its requests at random offsets in the slot, and leaves 80% of its owner
windows unused. The owners no longer wait for its beacon before they answer. The timeout is 30 s, as for a claim of later blocks.

Seconds from the images' grid to their first proof, simulated at three images of four founders:

| Version | 10 nodes, up to 1 entry/s | 30 nodes, 20 entries/s |
|---|---|---|
| Before | up to 53 (40 seeds) | over 120 on 3 of 24 seeds |
| Requests in lent time, once f + 1 members' bulletins are heard | | up to 65 (24 seeds) |
| Also 60% of the windows unused, once f + 1 members are heard | up to 38 (240 seeds) | up to 138 (36 seeds) |
| The same from the first claim on | up to 32 (480 seeds) | up to 11 (36 seeds) |
| **80% unused** | up to 29, and no fork (480 seeds) | |

Waiting to hear other members failed because the images' frames collide too. The rate of requests follows the quorum instead, so one
returning node of 150 sends one in 20 s.

A tester then showed that the shorter wait forked images beside one to three intact depots, in 11 of 12 runs against 2 of 6 before: so few
owners cannot send a proof in 30 s. And depots that booted a few seconds after the images were still listening when those voted. Now a node
that hears no quorum answers a lagging beacon or a request in lent time, even before its clock is synchronized. The 30 s count from
the first grid, since requests need no shared one. Beside one intact depot, images fork on 0 of 120 seeds. Answering only beacons left 3 of 120.

**What remains.** Without a proof, a claim may be a liar's, and the restart is promised within 60 s. So images fork if loss or
jamming keeps every proof from them for 30 s, or if the link key was rotated without any change of the committee and no block reaches them.

**Cost.** With f liars, the second block after a power cut commits within 54 s on 245 of 246 seeds, and after 61 s on one; without any, after 17 to 27 s
(4 to 150 nodes, simulated). Two earlier versions took 65 and 67 s. In one, the requests filled so many owner windows that no candidate
heard enough owners, so they become rare once the wait has ended. In the other, a lease restarted the wait.
A request needs no recorded beacon any more, so any radio can make the owners send proofs.

**Tests.** `false_claim_of_a_later_or_earlier_rotation_delays_a_restart_by_less_than_a_minute` and the tests `old_images_*` in `crates/sim/tests/rejoin.rs`.
