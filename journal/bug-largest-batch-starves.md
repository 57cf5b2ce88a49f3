# Full blocks always drop the same depots' batches

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** Under equal overload with baskets, some of 22 depots committed 860 entries and others 23, whose entries waited 119 s.

**Cause.** The fair share counts coded bytes, but a block also limits stored bytes. The leader dropped the largest batches, and a depot
whose batch was dropped had the largest again.

**Fix.** Batches within an equal share go first, and the others take turns by the time of their depot's last batch. The same order
applies when the lease is too short. Admission also limits the queue's stored bytes.

**Rejected.** Cutting a batch to a prefix would break its signature, or its depot's confirmation.

**Test.** `depots_under_equal_overload_commit_similar_numbers_of_baskets`.

**Cost.** None measured. On the same load, depots now commit 288 to 415 entries, within 42 s each.
