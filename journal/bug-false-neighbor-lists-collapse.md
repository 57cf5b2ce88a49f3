# False neighbor lists on a ridge start a backlog

**Open. Found by** `every_entry_commits_under_false_neighbor_lists_on_a_ridge`, whose only seed began to fail when the protocol's changes moved every run: 69% of the entries were late, and the side valley ended 17 blocks behind.

**It is no new fault.** On the seeds 1 to 12, four runs fail their check on 4196366f, and three on fdc36346. The earlier build's worst run had 4,130 late entries and completed. Seed 1 now has 7,399, and does not.

**Cause, from one trace.** The liars' false valleys each get a backbone, so a plan takes a second and a proposal up to 10 s. One slow round leaves a backlog, whose larger proposal outlasts the lease. Successors then start over
the running poll, and 33 terms pass in ten minutes. No fix was attempted.

**Test.** The same test, on the same seed, is now expected to fail. No other test requires completion under this strategy at 150 nodes.

## No longer reproduced

After the fixes of the clock, of unheard laggards and of the room for rows, every entry commits on the seeds 1 to 16, so the test is no expected failure any more.
It was not traced which of those fixes did that, and the test does not bound the waits.
