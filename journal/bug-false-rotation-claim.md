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

**Cost.** With f liars, commits resume 38 to 50 s after a power cut, and without any after 17 to 27 s (4 to 150 nodes, simulated).
A request needs no recorded beacon any more, so any radio can make the owners send proofs.

**Tests.** `false_claim_of_a_later_rotation_delays_a_restart_by_less_than_a_minute` and
`old_images_of_the_founders_get_their_proofs_on_a_busy_channel` in `crates/sim/tests/rejoin.rs`.
