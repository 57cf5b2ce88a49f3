# A step of load under common loss makes accepted entries late

**Found by** a model acting as tester, on 30 real processes: 700 entries/s were offered for a minute at 30% common loss. Up to 37% of the accepted entries were late.

**Cause.** Such a channel uses no parity, and a full block takes 12 to 15 s. Admission fills one block while two are on their way, so an entry waits for about three rounds, and any lost round makes it late.
In the worst simulated run, most nodes missed a certificate and followed a new leader, while the old one transmitted for another 15 s.

**Tried.** A limit on the admitted bytes by their time on the channel, with 30 simulated nodes, 700 entries/s for 40 s, and the seeds 1 to 10.

| Limit | Late runs | Late entries | Longest wait, s |
|---|---|---|---|
| None | 9 | 2.1% | 71 |
| 4.5 s | 7 | 0.6% | 87 |
| 3 s | 4 | 1.9% | 106 |

Neither was kept, since the depots accept 150 entries each before any share is stated. Stopping a disturbed leader with a lease when it hears a rival with one changed nothing: 28 of 30 runs were late with and without it.

A first limit of 60 entries instead of 150 did not help by itself: at 350 entries/s, seeds 1 to 3 had 252, 348 and 1,136 late entries against 340, 310 and 1,653, and committed a fifth less.
A leader with under 30 followers never assumes common loss, so a rule for that case would not apply in this ring.

**Test.** `accepted_entries_meet_the_deadline_after_a_step_of_load_under_common_loss` is the expected failure.
