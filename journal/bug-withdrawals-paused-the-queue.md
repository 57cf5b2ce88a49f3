# Each withdrawal paused its depot's queue for up to 5 s

**Found by** a model acting as tester. On four idle nodes, 16 scans that were each withdrawn at once made entries wait for 64 s.

**Cause.** A withdrawal goes on air once a review has seen its scan commit, and reviews ran every 5 s. Admission did not count those pauses.

**Fix.** A new withdrawal starts a review, and so does each commit of the depot while one is pending. A node that commits refuses a new scan behind three pauses. A withdrawal itself is never refused for that.

**Rejected.** Sending a withdrawal with a predicted number removes the pause, but a date report or a boot entry can take that number while the batch is on air.

**Test.** `scan_is_refused_behind_three_pauses_and_each_pause_ends_with_the_commit_of_its_scan`.

**Cost.** A depot that withdraws most of its scans gets 429 below the guaranteed rate.
