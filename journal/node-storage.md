# What a node stores

## Problem

A year has 22 million entries in 4 million blocks, more than half of them empty. It must fit in 2 GB, restart in 5 s and
answer reads in 10 ms, and a vote's sync must never wait behind bulk work. `docs/operations.md` has the measured result.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Rows for entries | A row and an index entry for each would cost an estimated 30 bytes beyond the entry's own 5 to 7, or 0.7 GB a year. | One row for each block, with only the rejections listed. No endpoint needs more; reports read an export. |
| Certificates of empty blocks | Keeping only checkpoints would save about 0.3 GB. | Keep all: the budget allows it, and any height can be proved or served to a lagging node by itself. |
| Where the state lives | In SQLite tables, each block would rewrite scattered pages inside the sync that a vote may wait for. As a blob in the database, an 11 MB snapshot would block the only writer. | In memory, with a snapshot file that its own thread writes. A bad snapshot is ignored and rebuilt. |
| Client ids | A 16-byte hash of the id would save an estimated 0.15 GB at the busiest depot. | The id as text, so that the console can list it. |
| Checksums | SQLite has none for content. A block's hash does not cover its certificate or the wording of its rejections. | A CRC-32 over each value and its key. |

## What went wrong or nearly did

- A process that is killed between a write and its sync leaves a transaction that the next process can read although it
  is not durable. The node would have voted on it or reported its height. Startup now runs a checkpoint, which syncs it.
- SQLite's automatic checkpoint runs inside a commit and discards its own errors, so a full disk or a failed sync of the
  database file would have gone unnoticed. The node now runs checkpoints itself, after it has confirmed a batch.
- A reader sees a transaction a moment before the storage thread publishes its height. A submission therefore counts as
  committed only at or below the published height; otherwise a client could learn a height that the next read refuses.
- An `unknown` answer is stored. Otherwise a second retry without `first_tried_height` would apply the entry again.
- The first test of `restore` expected it to notice a bad certificate in the middle of a transaction. It does not, on
  purpose: 4 million checks at about 1.3 ms take 87 minutes, and the hash chain already proves the entries. The command now
  checks them all; see `bug-unchecked-archives.md`.

## Fault injection

`strace -e inject` made `fsync` return `EIO`, and then `pwrite64` return `ENOSPC`, in a node of a running cluster. It
stopped with the matching message each time, and afterwards restarted and caught up. The test suite gets a failing
write from a file size limit, which needs no extra tool.
