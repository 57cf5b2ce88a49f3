# In a small ring, a single dead link to the leader got no relays

**Found by** seed 200020 of the fault search `--size rings`: a depot of five with a dead link to the only coordinator never committed an officers' operation.

**Cause.** Without terrain, the leader takes one weak link for bad luck. It still relays for a node that it does not hear, unless that node's state is "ready and direct".
But a vote in a certificate sets a laggard's state to just that. So the leader relayed until the depot had voted, and then sent its grants without relays.
The depot missed them and lagged again.

**Fix.** With fewer than 30 followers, a voter that the leader has not heard for the offline time, and whose link is surely weak, is enough for relays.
The test is `depot_with_a_dead_link_to_the_only_coordinator_commits_an_operation_within_the_deadline`.

A key replacement at that depot, with 4, 5 and 7 nodes, 20% and 30% loss, and eight seeds each:

| Relays for such a voter | Runs over 45 s, of 48 | Longest wait |
|---|---|---|
| Never | 6 | Over 240 s in all six |
| After three unused grants | 6 | 123 s |
| After one unused grant | 4 | 91 s |
| Always (chosen) | 0 | 33 s |

Seeds 200081 and 200309, which have a bare quorum, now pass too; they were not traced. No failing seed is known, but only a few hundred were played.

**Cost.** Such a ring's plans have relays all the time. The typical wait in those runs stayed at about 13 s.

**Open.** The rule was not tried on larger rings. With 24 and 40 nodes, a large entry behind one dead link took at most 6 s without it.
