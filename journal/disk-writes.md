# What a node writes to its SD card

## Problem

The goal is under 1 GB a day at 60,000 entries a day. An earlier figure, 2.6 GB, matches the file data alone. With the file system's journal a node wrote 4.9 GB.

## Measurement

`scripts/measure_disk_writes.py`, one run each, `sweep` builds on an overloaded machine. Single entries arrive at random around the clock, 6% of them at the measured node.
That makes more blocks than visits at opening hours do: about 43,000 a day with 34 nodes.

| Build | At the device, per day | File data |
|---|---|---|
| Before | 4.85 GB | 2.53 GB |
| With the three changes below | 1.47 GB | 1.13 GB |
| The same, mounted with `lazytime` | 1.28 GB | 1.11 GB |
| With the changes, 150 nodes and 25,000 blocks a day | 1.29 GB | 0.70 GB |

A first run of the new build gave 2.73 GB. It ended while the new write-ahead log was still growing, so that each sync also committed the journal. The script now waits for that.
With 150 nodes the log grows more slowly, so that row may still include some of it.

## Changes

They were measured only together. The gains are computed from a trace of the system calls.

| Change | Gain | Cost |
|---|---|---|
| SQLite calls `fdatasync`. The bundled build called `fsync`, which commits the journal for the modification time. | 12 to 16 kB per transaction, about 1 GB | None: `fdatasync` also stores a changed length. |
| Pages of 1 KiB, not 4, and a checkpoint after as many bytes as before | A transaction changes 2 to 11 pages: 1.4 GB | Deeper trees and more slack in each page; a year of history was not measured again. A database of an earlier release keeps its pages until `restore` rebuilds it. |
| The vote record moves to a new file every 50 s, not after 100 times a move's duration, which was 5 s on a fast disk | About 1 GB on a fast disk; nothing at 200 ms per sync | A backup that is written over the record after a crash is trusted up to an age of 55 s on every disk. The manual promised a minute before, too. |

## What stands in the way

Each vote dirties a block of the log and a block of the vote record, and a log frame that crosses a block boundary dirties two. With 34 nodes there are about two votes
per block, so votes alone take 0.9 GB. Going lower needs one aligned block per transaction: a redo log in front of SQLite, from which reads would have to be served too.

## The same syncs in every build

The flag `HAVE_FDATASYNC` stood in `.cargo/config.toml`, which `cargo install` ignores for a package or a git URL. No manifest can set a dependency's compile flags, and SQLite's
`xSetSystemCall` does not cover syncs. `synchronous = NORMAL` with a sync of our own would show readers a transaction before it is durable. So `storage/vfs.rs` replaces the sync of the log.
The rare syncs of checkpoints and of `notes.db` call `fsync` again. `strace` shows only `fdatasync` on the log for a packaged build, one from a git URL and the Debian package; the daily total was not measured again.
