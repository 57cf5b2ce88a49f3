# Entries stayed pending for good at a removed depot

Found by a model acting as tester: a node accepted entries while `remove-depot` committed.

## Cause and fix

Nothing resolved the queue when the depot left the committee. A removal is permanent, so the node now answers `unknown`
for its pending entries, with a `reason` that says that they are not in the ledger. A suspension keeps them pending.

## Open

After `replace-key` the entries stay pending at the old node. They still commit if its data directory runs under the new key,
or if the officers return the old key. A final status would have a clerk enter them again, and they would then apply twice.

## Tests

`pending_entry_gets_a_final_status_*` in `crates/node/src/tests/reads.rs`
