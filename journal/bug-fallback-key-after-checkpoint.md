# A node that installed a checkpoint computes another fallback order

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** After a stall in which the quorum needed such a node, it followed none of the candidates that the others followed.

**Cause.** The order is keyed by every 256th block. A checkpoint's height is such a height, and a node that installs it lacks that block.

**Fix.** While a checkpoint covers the key's block, every node uses the empty key.

**Test.** `no_block_up_to_a_checkpoint_is_the_key_after_it`.

**Cost.** For 256 of 4,096 heights, the order follows from the grid's time alone.
