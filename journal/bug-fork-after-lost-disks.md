# A fork after lost or old disks

Models that acted as testers found it in four ways, on unchanged processes:

| Trigger | Result |
|---|---|
| A quorum of data directories is lost in a power cut | A second block 1. With 110 of 150 nodes, a ration was issued twice. |
| A ledger grows from 4 to 10 depots, and 3 founders lose their data directories | The same, within f and beside the running ledger |
| The same 3 start on copies from before the growth | A second history from the copies' height |
| The wiped nodes get the correct `resume_height` | No difference: it did not forbid votes below it |

Two more finds have the same cause. A crash during a disk's first boot marked the intact disk as lost, because the boot id was
stored too late. And the new node of `replace-key` counted as lost, because the old key had entries.

## Cause

A node asked its own ledger whether it had voted before, and counted the quorum in that ledger's committee. An empty or old
ledger always answers no. So a quorum of any earlier committee could vote again, after 10 s without a certificate.

## Fix

The evidence now lives outside the data directory (rules V6 and R3).

- **The vote record**, `node.votes` beside the secret key, is a copy of the latest vote. It is synced after the database and before
  the vote goes on air. Each voting state lists the records that a crash can leave beside it. A later record shows an old copy:
  the node first catches up to the recorded height, and the recorded votes bind it there. With an earlier record, none, or no voting
  state, the disk is lost, and the node votes only after its boot entry has committed.
- **The founding marker** covers a backup of the key's directory from before the first vote. Only a key's first `genesis join`
  writes it, which the record of `keygen` shows. A later tester restored a backup from between those two commands and forked again, so
  the record names its own inode and creation time, and a copy gets no marker. The marker is in the data directory, so it is lost with the votes.
- **`resume_height`** holds neither below that height nor below the recorded vote, and the recorded lock binds the node again. A
  height that is too low therefore stalls the ledger instead of forking it, wherever the records have survived.
- **An image of the whole machine** has a matching record. Such a node withholds its early vote for 120 s if any beacon claims a later
  rotation, and for 30 s if any member claims two more blocks. Unproven claims must expire, or one liar could prevent every restart. Meanwhile the others send it blocks, or [proofs of the later committees](bug-unknown-committee.md).
  One proof forbids early votes until it has caught up.

| Rejected | Why |
|---|---|
| The committed height beside the key, without a sync | It misses a rollback within one height, and a power cut loses it. |
| Treating every old copy as lost | With one rolled-back, one wiped and one silent node of seven, `tests/data/outages.toml` halted on 4 of 6 seeds, although the record had every vote. |
| Trusting the record beside an empty data directory | After a lost disk the manual restores the key's directory from a backup, so the record may be old. |
| A counter of boots | It misses a copy that was made while the node ran. |
| Writing the record before the database, or with it | A crash in between looks like a rollback by one vote, at every node of a power cut. |
| Replacing the record by a rename | Two syncs of file system metadata for each vote. Two slots with checksums survive a torn write with one. |
| Running without a record if its directory is read-only | The installation would have no protection, unnoticed. The node refuses to start and names `ReadWritePaths`. |

## Later votes in a certificate

The first argument for the remaining cases assumed that the old nodes hear of no later block. They forked on weaker terms: they fetched the blocks of an
intact laggard, or of an archive, and then voted at *that* height. Those blocks had their own signatures, which their records lacked.

Such a certificate now makes the disk lost, and refutes a `resume_height` below it. A node checks each block that it commits before its recovery point, a checkpoint's
proof, and at a boot its last 32 blocks. Any two quorums share more than f members, so one certificate leaves no quorum of old nodes in that committee. The
cost is a stall until `resume_height` is stated, where a quorum of images used to resume from a node that did have every block: nothing shows that it had.

## What no design can prevent

A fork now needs all of these:

1. A quorum Q of some past committee consists of hostile nodes, and of nodes that have lost votes without a trace. That is an image of the whole machine, a backup of both
   directories from before release 0.3.0 or from [just before a crash](bug-vote-record-file-systems.md), or a lost record with a `resume_height` that is too low.
2. Before it votes, no honest member of Q gets a certificate with one of its lost votes, or a proof of a later block.
3. No unproven claim reaches them either, or its proof does not follow in 30 s (120 s for a rotation). A claim of a single block causes no wait.

Take a run with 1 and 2 in which Q hears no claim. Compare it with a power cut at the moment of the images, after which only Q starts. Each node has
the same bytes and receives the same frames in both runs, so it acts alike. After the power cut it must commit, or a valley could
never restart without an operator. So it commits in the first run too, and that is a fork. Wall clocks do not help, since a
power cut may last as long. With a claim, the second run has one liar instead, who must not halt the ledger for good. So some timeout is
necessary; its length, and the exemption of one block, are choices of this design.

Likewise, let more than f nodes lose both their data directory and their record. If the last block is only at a depot that is
off, the others see the same as if that block had never committed. Waiting for every depot would let one destroyed depot halt the
ledger for good. So an operator states the height, and a false statement can fork.

The argument assumes that a node's only memory is its disks. A monotonic counter in hardware, such as a TPM's, would end the first case; the product assumes none.

## Tests

`crates/consensus/tests/safety/vote_record.rs`, `crates/node/src/tests/vote_record.rs`, and the fault search with `--size disks`.
With the old rule planted (`own_ledger_as_evidence`), that search finds a second history on 167 of 300 seeds. With the fix it finds none on 4,000.
`old_images_do_not_fork_from_the_height_of_an_intact_laggard` covers the certificates. The two cases that cannot be prevented are expected failures in `crates/sim/tests/rejoin.rs`.

A model acting as tester passed the check of an archive's certificates with one that ended in a change of the committee, where the search stopped.
Stopping at a change of the node's own depot was passed by a second tester, with a block that changed three weights. The search now stops only where the
key may be new: it has never voted, its depot changed, and the link key rotated (`an_archive_that_ends_with_a_change_of_a_weight_exposes_an_image`).

A tester followed the manual's steps for `resume_height` with a `node.toml` that had an `[options]` table, and the node refused the duplicate table.
The manual now names that case. No test runs those steps.
