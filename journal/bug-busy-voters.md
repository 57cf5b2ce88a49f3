# Real processes collapsed where the simulator did not

**Found by** the first run of 150 real processes with a leader's crash at 700 entries/s, after the simulator had passed: 494 entries/s committed, and 2.2% were late, by up to 45 s.

**Cause.** The simulator charges a node only for signatures and syncs. A real node also decodes and executes the block, which takes longer the larger it is, and longer still if 150 processes share 32 cores.
The pause before the votes followed the leader's own mean evaluation time, whatever the block's size. In a run without any fault, the voters that reported `Busy` rose from 1 to 16 within nine rounds.
Each counted as having missed the poll, so it had to sign its next batch. Each signature made the next block slower to verify, and over ten missing depots cost a plan of their own.
That this loop also caused the collapse after the crash is inferred: that run had no debug log.

**Fix.** Rule A6. The pause scales with the block's size, and grows while over two nodes report `Busy`. A busy node keeps its reputation, and its confirmation rides in the next collection.

**Result.** The same seed, with a shorter load, had no busy node from the crash on, no late entry, and a longest wait of 39 s. [where-the-time-goes.md](where-the-time-goes.md) has three further runs.

**Cost.** On that shared host, the pause reached its limit of 0.8 s and fell only slowly, which is a tenth of a large round. Three liars can cause the same, and only under load. Small blocks are unchanged.
A Raspberry Pi executes several times as slowly as that host's cores. No run has measured one.

**Tests.** `busy_voters_delay_the_next_votes_only_on_a_large_block_and_keep_their_reputation` and `larger_proposal_takes_longer_to_evaluate_in_proportion`. No simulated run shows the fault.
