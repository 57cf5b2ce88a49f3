# Entries stayed pending for good at a removed depot

Found by a model acting as tester: a node accepted entries while `remove-depot` committed.

## Cause and fix

Nothing resolved the queue when the depot left the committee. A removal is permanent, so the node now answers `unknown`
for its pending entries, with a `reason` that says that they are not in the ledger. A suspension keeps them pending.

## Open

After `replace-key` the entries stay pending at the old node. They still commit if its data directory runs under the new key,
or if the officers return the old key. A final status would have a clerk enter them again, and they would then apply twice.

An attempt made the status true: the core dropped its queue, as `unknown`, when it committed the replacement of its own key. A node that
then restarts with the new key loses accepted entries from an intact disk, which
`entries_that_are_pending_at_a_key_replacement_commit_from_the_same_disk` in `crates/sim/tests/replica.rs` shows. They also vanish from the list of
pending entries that the manual has the operator send to the new node. The old node cannot know which disk will get the new key, so `pending` with `stale` stays.

## Tests

`pending_entry_gets_a_final_status_*` in `crates/node/src/tests/reads.rs`
