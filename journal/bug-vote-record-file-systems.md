# The vote record on other file systems, and backups written in place

**Found by** a model that read the fix for [restored backups](bug-hard-linked-key-backup.md), and then ran four real nodes with their keys on loop mounts.

| Case | Before | Now |
|---|---|---|
| ext4 with 128-byte inodes, which has no creation time. `node.votes` is deleted and copied back, beside a data directory as old. | The copy got the same inode number, and three nodes forked. | The id has the inode's generation too. |
| A backup of a running node is written over the file after a kill, on any file system | Three nodes forked. | The record moves to a new file while the node runs, and at a clean stop. |
| Neither a creation time nor a generation (FUSE; NFS on most kernels) | The inode number alone decided. | The node does not start, and names the cause. |
| FAT and exFAT, whose inode numbers change at each mount; a key on tmpfs beside a data directory on disk | Every power cut would have been a lost disk at every depot. | The same |

The check precedes the database's migration, so a refused node can still run the previous release. Two ids are compared in the fields that both have, since a new kernel may start to report creation times. `keygen` refuses nothing: officers keep keys on USB sticks.
FAT, exFAT and NFS were not mounted; their rows follow from the drivers' known behaviour, and the tests use their type numbers.

A move costs three syncs. It follows a changed record after 5 s, or after 100 times the last move's duration, up to a minute. So the storage
thread spends at most 1% on it at 200 ms per sync. Without that limit, a model acting as tester forked a ledger with one sync of 3 s and a backup from 75 s
before the crash (`slow_move_delays_the_next_by_at_most_a_minute`). **What remains** is a backup from within that interval before a crash.
The interval later became a fixed 50 s, because the moves [wore the disk](disk-writes.md).

A full disk under the key suspended the moves without a limit, and two models acting as testers forked a ledger with it. Only a new inode makes an earlier backup a copy, so the node now stops once it
has failed to move the record for a minute (`a_disk_that_stays_full_*`). It already refused to start with that disk.

| Rejected | Why |
|---|---|
| A move for each vote | It doubles the syncs. |
| A second file that each vote renames, without a sync | Files vanish under a running `cp -a` or `tar`, which then fails. |
| The modification time | `cp -p` restores it. |

**Tests.** `crates/node/src/tests/persister.rs`, and the tests of file ids in `crates/node/src/tests/vote_record.rs`.

The inode generation changed the record's layout within version 1, so the record of an earlier development build counts as missing, and its disk as lost, until
`resume_height` is stated. No release wrote that layout, so it has no migration.
