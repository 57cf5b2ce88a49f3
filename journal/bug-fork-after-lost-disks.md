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

## What no design can prevent

Let a quorum of some past committee return to the state that it had at one moment, *with all of its storage*, and hear no node
that knows of a later block. Compare that with a power cut at the same moment, after which only this quorum starts. Each node has
the same bytes and receives the same frames in both runs, so it acts alike. After the power cut it must commit, or a valley could
never restart without an operator. So it commits in the first run too, and that is a fork. Wall clocks do not help, since a
power cut may last as long. Fewer such nodes suffice together with hostile ones: each counts toward the f of that committee.

Likewise, let more than f nodes lose both their data directory and their record. If the last block is only at a depot that is
off, the others see the same as if that block had never committed. Waiting for every depot would let one destroyed depot halt the
ledger for good. So an operator states the height, and a false statement can fork.

Both need the vote record to be lost, or rolled back in its own file: a [copy is no evidence](bug-hard-linked-key-backup.md). Keeping the key's directory on another device than the data directory makes
that independent of a disk fault.

## Tests

`crates/consensus/tests/safety/vote_record.rs`, `crates/node/src/tests/vote_record.rs`, and the fault search with `--size disks`.
With the old rule planted (`own_ledger_as_evidence`), that search finds a second history on 167 of 300 seeds. With the fix it finds none on 4,000.
The two cases that cannot be prevented are expected failures in `crates/sim/tests/rejoin.rs`.
