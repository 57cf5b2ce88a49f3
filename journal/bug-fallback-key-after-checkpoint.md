# A node that installed a checkpoint computes another fallback order

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** After a stall in which the quorum needed such a node, it followed none of the candidates that the others followed.

**Cause.** The order is keyed by every 256th block. A checkpoint's height is such a height, and a node that installs it lacks that block.

**Fix.** While a checkpoint covers the key's block, every node uses the empty key, from rule version 3.

**Failed.** The empty key under every rule version. In a mix of 0.2.0 and 0.3.0, each release then refused the other's candidates, and a
tester's stall lasted over 124 s in 3 of 4 runs.

**Test.** `no_block_up_to_a_checkpoint_is_the_key_after_it` and `key_ignores_checkpoints_before_rule_version_3`.

**Cost.** For 256 of 4,096 heights, the order follows from the grid's time alone.
