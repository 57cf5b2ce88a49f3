# A node that downloads a checkpoint holds two states

**Found by** a model, as an unmeasured risk. The promise is 64 MiB.

**Measurement.** 35 generated days with 200,000 printed cards give a snapshot of 18.5 MB, like a year. Decoding their checkpoint
beside another state raised a process's peak by 24 MiB, and a node with such a state starts at 47 MiB.

**Fix.** The decoder shares each subtree that equals one of the node's own state. That covers the register's card texts, and lowers the
growth to 19 MiB. `decoded_stream_shares_every_unchanged_leaf_with_its_base` in `crates/ledger/src/state/trie.rs` is the test.

**What remains.** A day's issues touch nearly every leaf of the households, so those are held twice. The old state cannot go first:
the node still verifies blocks and answers stale reads with it, and needs it if the download is replaced.

**Measured on a process.** `tests/memory.rs` builds a state of 150 depots with an 18.7 MB snapshot, and starts a node that has stored all but the last segment
of a later checkpoint. It peaks at 76 to 78 MiB, and at 52 MiB without the download (dev profile, 17 MiB of it the executable). That is above the estimate of 66,
partly because a boot reads the stored 3.3 MB at once. `restore` of one day on that register peaks at 105 MiB, and of three days at 124.

**Second attempt, kept.** It lowers both peaks, but not below 64 MiB, so both tests are still expected failures. Each figure is one run of the dev profile.

| Change | Peak |
|---|---|
| A boot verifies its stored download in segments, without two copies | 78 to 71 MiB |
| `restore` configures the allocator like a node | One day: 103 to 95 MiB |
| It also decodes one block at a time, and streams the archive's genesis and closing state | One day: 64 MiB. Three days: 124 to 76 MiB. A year was not measured again. |

No test fails without the first change: a bound between 71 and 76 MiB would depend on the executable's size. That of `restore` is 96 MiB.
The laggard's remainder is its second state. That of `restore` is one state, two registers of the genesis, a segment of 8 MiB, and the last checkpoint's state.

**Options for the second state, by calculation only.** Decoding the stream only at its end would pass the test, which stops before the last segment, and leave the same peak at the installation.
Households are bit-packed, so only the stream's own coder shrinks them. Leaves that stay coded until they are read would take about 8 MiB instead of 19, and a busy node already has 56 to 60.
Only dropping the old state first suffices. The node would have to stop its core, and start again from the downloaded file.

**Third attempt at `restore`, kept.** It held the last checkpoint's state to the end, which is a second state after any long history. It now writes that checkpoint when it passes it, and drops its copy of the genesis.
The verification keeps only the certificates of a segment. On three days with a checkpoint every 32 blocks, the peak fell from 98 to 82 MiB (dev profile, one run each, 24 and 27 MiB of it the executable).
A year was not measured again. The rest is a state of about 30 MiB, a segment of 8, the archive's register, and the test's blocks of 5,000 issues. Streaming the segment and dropping that register would leave about 70, by calculation.
