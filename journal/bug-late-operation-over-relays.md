# An operation over relays is sometimes late

**Found by** a test with fixed seeds, which failed on one commit and passed on the next.

**How it shows.** Four nodes lose 30% of their frames, and depot 0 has a dead link to the only coordinator. It submits a key replacement, which takes several blocks.
The median run takes 19 s, but 10 of 400 seeds take over 45 s, and the longest 67 s. Before the changes for throughput, 11 of 400 did, and the longest also took 67 s.

**What the trace shows.** Each grant and each batch must cross a relay. In seed 35 (62 s), the leader grants depot 0 a batch in only some rounds, and grants several batches again.
The cause of the gaps between the grants is not known, and no fix has been tried.

**Test.** `operation_over_relays_meets_the_deadline_in_every_run`, an expected failure.
