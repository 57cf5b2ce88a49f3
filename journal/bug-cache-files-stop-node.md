# A checkpoint file could stop a node, or was never written

Found by models acting as testers, on real processes.

| Trigger | Cause | Fix |
|---|---|---|
| A deleted checkpoint stopped the node at the next one | Every error of a cache file was fatal | An unreadable file is no longer offered, and a failed removal is logged |
| 1,100 idle connections stopped the node at its next checkpoint | Nothing reserved file descriptors | The node raises its soft limit, lowers `connection_count` to what the hard limit allows, and repeats such a write |
| A write that a full disk interrupted was never repeated | Only a live commit started one | The replay at startup returns the missing checkpoint, and no snapshot passes an unwritten one |
| A valid catalog of 1,000 items had no checkpoint | The catalog is one record of up to 660 kB, and a unit of the stream had at most 128 KiB | Units and values may have 768 KiB |

Splitting the catalog would change the state root, and bounding it would make a valid genesis invalid.

## Tests

`crates/node/src/tests/checkpoints.rs`, `crates/ledger/tests/ledger/checkpoints.rs`, and `tests/records/host.rs` for the descriptors.

## Cost

A hostile leader that announces a false unit length can now waste up to 768 KiB of a download, instead of 128 KiB. That was not measured.
