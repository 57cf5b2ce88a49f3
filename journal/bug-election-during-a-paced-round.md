# Under a duty limit, a follower stood against a leader that was only pausing

**Found by** `four_busy_nodes_keep_the_limit`, once rule version 5 had changed the ring's shuffle: an entry waited 23.0 s, against a limit of 20 s.

**Cause.** A leader with a low budget starts a round with pauses of up to 0.85 s (rule U4), and sends three keep-alive frames in a row after each.
Two pauses exceed the silence timeout. A follower had the plan, lost one group of three frames, and stood as the standby. Its complaint then ended the term,
and two elections failed. The silence timeout allowed for the pauses of idle plans only.

**Fix.** Under a duty limit, a node that obeys a plan starts the timeout at the plan's last keep-alive frame. Without a limit nothing changes.

| Four nodes at 3 entries/s for an hour, seeds 1 to 16 | p99 | Longest wait | Runs over 20 s |
|---|---|---|---|
| Before | 7.6 to 9.6 s | 10.7 to 25.4 s | 3 |
| After | 7.2 to 8.3 s | 8.7 to 11.2 s | 0 |

**Cost.** A leader that crashes during the pauses is replaced up to 3.6 s later (computed). A hostile leader gains nothing, since it could send the keep-alive frames.

**Wrong guess.** The follower seemed to have missed the plan. The trace shows that it had relayed it.
