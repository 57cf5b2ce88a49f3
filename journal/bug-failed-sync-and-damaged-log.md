# The node trusted the page cache, and took a damaged log for a short one

Found by a model acting as tester, on real processes with a preloaded library that fails file operations. Power cuts and
failed syncs were models; no real device was tried.

| Trigger | Symptom |
|---|---|
| A failed sync of the log, a restart, a power cut | One request applied twice, or the database was corrupt for good |
| One flipped bit in `ledger.db-wal` | Eight accepted entries were gone, without a log line |
| A torn page in the 128th checkpoint of the log | The node did not start, and its advice destroyed the database |
| A killed first start, a restart, a power cut | The data directory was gone |
| One failed read; a restart on a full disk | "The database is corrupt; move the directory aside"; "disk I/O error" |
| `cp` over the database of a running node | It went on confirming entries |

## Causes

Checked against the source of the bundled SQLite 3.55.0.

- After a failed sync, Linux keeps the pages readable and marks them clean. The startup checkpoint copied their transaction
  into `ledger.db`, and after the cut the shorter log was replayed over it.
- `walIndexRecover` ends at the first invalid frame and reports nothing. A clean stop left up to 250 rows in the log.
- The generation was a varint, so its cell moved at 128, and the torn page hid it.
- Only the parents of directories that the same call had created were synced.
- `unixRead` turns `EIO` into `SQLITE_IOERR_CORRUPTFS`, and `sqlite3ApiExit` turns that into `SQLITE_CORRUPT`.
- The check for a replaced file compared inodes only.

## Fix

- Startup writes the log again and syncs it, before SQLite may copy from it. It also syncs every ancestor directory.
- Each transaction increments a counter, which is copied to `ledger.db-count` after the sync. A database below that count is
  refused, which covers a flipped, truncated or deleted log and an old file. The copy is synced with each new entry and
  before each checkpoint. Syncing it always would double the time of every vote.
- Startup also refuses an invalid frame that a later transaction follows. That covers votes after a power cut, and the
  directories of earlier releases. On its own it misses the last transaction and a missing log.
- The counters have a fixed width. A clean stop empties the log. SQLite's checkpoint at close is off, because after a
  failed sync it would skip the dropped pages and delete the log.
- Errors are classified by `errno`, and no message advises discarding a directory.
- The writer compares the size and time of both files with those after its own last write.

The seeded test found two more. `execute_batch` drops the error of `PRAGMA journal_mode`, which commits after its row, so
a failed sync left the database without a log. And `restore` failed on the rollback journal of a killed first start.

## What remains

A power cut followed by damage to the log's last transaction looks like a torn write. If that transaction holds only votes
or blocks, the database is rolled back like an old disk. One with a client's entry is [repaired](bug-damaged-last-transaction.md). Damage to a page of `ledger.db` is found when it is read.

## Tests

`crates/node/src/tests/disk_faults.rs` passed on seeds 0 to 3,199, with about two pairs of consecutive faults in each. Without
the rewrite, its 200 random seeds still pass, since the window is one sync wide; the test that enumerates the syncs fails.
`storage.rs` has the torn page, the damaged frames and the overwritten files.

## Cost

One more page in each transaction, and one more sync for each group of new entries. On four processes, three alternating runs
of 100 submissions each: the median time to HTTP 202 was 2.1, 2.2 and 2.7 ms before, and 2.9, 2.4 and 2.7 ms after. The new
figures include the other changes since release 0.2.0, and the machine was loaded. An SD card pays one of its own syncs.

A tester measured that a vote then waited for up to three syncs in series, which the simulator counts as one. So the count file now syncs
on a thread of its own, and only the client's reply waits for it. `slow_host` (200 ms a sync), with the simulator changed to count them:

| Syncs that the storage thread waits for | p99 s | Maximum s | Seeds |
|---|---|---|---|
| One, as simulated | 12.6 | 16.8 to 18.0 | 2 |
| Two for a vote or a new entry | 20.3 to 51.1 | 30.6 to 62.7; two seeds miss the deadline | 5 |
| **Two for a vote** | 13.4 to 13.7 | 16.7 to 19.2 | 5 |

The last row leaves out the reply's own wait, and assumes that two syncs at once take no longer than one.

A log of release 0.1.0 or 0.2.0 that is cut short opens without its last submissions. No fix is possible: those releases kept no count, so the files equal those after an
earlier power cut. `truncated_log_of_release_0_2_0_is_named_as_damage` is the expected failure.
