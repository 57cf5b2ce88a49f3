# A node whose sync blocked gave old reads and no reply

Found by a model acting as tester, with an `fsync` that did not return: the node answered unmarked reads at height 2 of 177,
and never answered a submission.

The view stands still while the storage thread does, and nothing watched that thread. The HTTP thread now checks it twice a
second. After 20 checks of one write the view is stale: reads and new entries get 503. An entry that waits for its sync gets
504, because it may still commit. Counting checks instead of time keeps a paused process from blaming its disk.

Test: `node_whose_sync_blocks_answers_with_the_cause_and_resumes` in `crates/node/src/tests/disk_faults.rs`.

Cost: a disk that needs over 10 s for one write now causes refusals instead of waits.
