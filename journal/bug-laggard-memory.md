# A node that downloads a checkpoint holds two states

**Found by** a model, as an unmeasured risk. The promise is 64 MiB.

**Measurement.** 35 generated days with 200,000 printed cards give a snapshot of 18.5 MB, like a year. Decoding their checkpoint
beside another state raised a process's peak by 24 MiB, and a node with such a state starts at 47 MiB.

**Fix.** The decoder shares each subtree that equals one of the node's own state. That covers the register's card texts, and lowers the
growth to 19 MiB. `decoded_stream_shares_every_unchanged_leaf_with_its_base` in `crates/ledger/src/state/trie.rs` is the test.

**What remains.** A day's issues touch nearly every leaf of the households, so those are held twice. The old state cannot go first:
the node still verifies blocks and answers stale reads with it, and needs it if the download is replaced.
