# A restored backup of the vote record was trusted

**Found by** a model acting as tester, on unchanged processes. The other rows come from reading the code for the same cause.

| Backup of the key's directory | What a quorum did after restoring it |
|---|---|
| Hard links (`cp -al`) from before `genesis join` | Joined again, got the founding marker and committed a second block 1, in 3 of 3 runs |
| A copy from between `genesis join` and the first start, with the data directory inside | The same, without a second join |
| A copy from any later time, beside a data directory that is as old or older | Voted again from that height |
| A copy from before an interrupted `genesis join`, written over the file | Got the marker again |

**Cause.** The record names its own inode and creation time, but only `genesis join` compared them, and it unlinked the original
without changing it. Every other copy counted as evidence that the key has no later vote.

**Fix.** A node whose record is a copy has a lost disk (rule R3); the recorded votes still bind it. `genesis join` and every start move
the record to a new file by an atomic rename, so an earlier backup is a copy even if it is written over the file. If the old file has
another link, both of its slots are first bound to no file. A crash leaves the old record, the new one or a copy, and none of them forks.
`cluster up` adopts the copies in its directory, because it starts every node of that ledger.

A second tester found two errors in that fix. A start wrote the old directory's votes to the copy and so made it the original, which
forked after one more restore. And a copy stayed one until the node's next vote, which an idle ledger never asks for. Now a record that a
lost disk writes is marked incomplete, and the commit of the node's start writes a complete one.

A third tester saw that a voting state from around the record's first write lists "no record" as consistent. A copy from then, restored with `node.votes` deleted,
was trusted. A missing record now makes every disk of this release lost. A fourth tester then cut the power between the two syncs of the first vote after an upgrade,
and every node was lost. So the first start on an earlier release's voting state now writes an empty record before the core boots.

The first fix also made `cluster up` record a join for its keys. A later `genesis join` with such a key then gave no marker although the
key had never voted, and the ledger did not start. That is undone; `crates/cluster/src/directory.rs` has the test.

**What remains** is what no program can tell from a record that never changed
([the argument](bug-fork-after-lost-disks.md#what-no-design-can-prevent)):

- an image of the file system;
- a copy from [just before a crash](bug-vote-record-file-systems.md) that is written over the existing file;
- a copy of both directories from release 0.2.0 or earlier. Those kept no record, so it equals a node at its first start after the upgrade.
  Taking that for a lost disk would halt every upgrade of more than f nodes at once.

An original that was moved aside (`mv`) and back was trusted too, although the key had voted with another record meanwhile. The first write to another record now raises the number
in `node.epoch`, and a record of an earlier epoch is a copy (`record_that_was_moved_aside_while_the_key_voted_returns_as_a_copy`). The epoch is in the high bits of the record's
write counter, so its format is unchanged. Moving the whole directory aside and back remains an image.

| Rejected | Why |
|---|---|
| Comparing the file's change time | `chown` and `chmod` change it too, and `fdatasync` does not store it, so a power cut would make every disk lost. |
| A new file for each vote | Two syncs of file system metadata for each vote. |

**Cost.** One more file creation for each start. Nodes whose files were copied to another disk count as lost until their start has
committed. If more than f are moved at once, or were prepared on another machine, they need `resume_height`.

**Tests.** `crates/node/src/tests/vote_record.rs`, `a_copied_record_permits_no_early_vote_beside_any_data_directory` in
`crates/consensus/tests/safety/vote_record.rs`, and `search --size disks`, which now restores copies of the record beside old data directories.
