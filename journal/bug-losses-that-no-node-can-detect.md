# Four losses that no node can detect

**Found by** models acting as testers. For each, two histories give the node the same bytes and frames, and need different actions. These arguments are a model's. A second model has checked them, and has added [what they do not exclude](#what-the-arguments-do-not-exclude).

## A false `absent`

A node waits only if its own votes may be lost. Let depot D be off. In one history D has a later block, which only nodes that have since lost their disks also had. In the other, D is destroyed
and that block never existed. Every running node has the same state and hears the same in both. The second history must resume on an operator's word, or one destroyed depot would halt the ledger for good.
So the first resumes on the same word, and forks. A running node that has the block, or a certificate with a lost vote, already [refutes the statement](bug-fork-after-lost-disks.md#later-votes-in-a-certificate).

## Damage to the log's last transaction after a power cut

An invalid last frame is what an ordinary power cut leaves, so the node must start from the transaction before it. Only a second synced write could tell damage from a torn write, and whatever follows
that write has the same window. What matters is therefore whether anything irreplaceable is confirmed before such a write.

| The transaction has | Second write before anybody learns of it | After the damage |
|---|---|---|
| A client's entry | `ledger.db-count` | The node [repairs the log](bug-damaged-last-transaction.md) from the copy in that file |
| A vote | `node.votes` | The directory counts as an old copy, and the recorded vote binds the node |
| Only blocks | None | The node fetches them again, and serves no current read until it has caught up |

Syncing the count for blocks too would cost a sync for each, and would turn that repair into a refusal to start. The node now logs that it drops an invalid last transaction.

## A log of release 0.1.0 or 0.2.0 that is cut short

Those releases kept no count outside the log. A log that ends after transaction n has the same bytes whether n + 1 was cut off or never written, and a partial frame is what a power cut leaves.
`truncated_log_of_release_0_2_0_is_named_as_damage` shows it.

## A deleted `node.offline`

Let the data directory have a waiting scan, and the record be missing. In one history only that file was deleted. In the other, the scan was withdrawn and its household served offline,
and then both were lost and the data directory restored from a backup. Committing the scan gives a second ration in the second history, so the node must give it up in both.
It ends as `unknown`, nobody is told to hand it over, and a new scan serves the household.

Binding the database to its inode was considered. A backup that is written over the existing files keeps their inodes, so it would pass for the first history.

## What the arguments do not exclude

| Loss | A fix that remains possible |
|---|---|
| A false `absent` | None. |
| Damage to the last transaction | It is built: a second copy restores a transaction with a client's entry. |
| An old log that is cut short | None, since those releases have written the log. |
| A deleted `node.offline` | Fixed for that one file: it has a second hard link, which costs no sync. The node restores the name only beside an original `node.votes`, since operators delete both after an image. `waiting_scan_survives_the_deletion_of_the_offline_record` shows it. |

## A copied key directory

A copy of both directories of a stopped node has the same bytes as a backup that is restored after a later decision about its waiting scans. The first history needs those scans handed over, and the second forbids it.
With the offline counter, the node gives them up, and `waiting_scan_survives_a_copy_of_the_key_directory` is the expected failure. Without it, the node keeps them, and that is
`backup_of_both_directories_does_not_hand_over_a_scan_that_was_marked_since`. Either choice fails one history. Booking the scan without a verdict fails the first, and also uses up the household's allowance.

A second model has checked this. It holds for a copy of both directories, but not as it stands for a copied key directory beside the *original* data directory, whose files keep their identity.
The attempt for that case was a design, and was not built: at a clean stop, the node writes a new file into the data directory, with that file's own `FileId` and the content of `node.offline`. The next boot deletes it,
and trusts a copied record if the file is the original and the contents are equal. That resists a backup that is written over the existing files. It fails on this pair of histories:

1. The node stops with a waiting scan, and the key's directory is copied.
2. The node stops, the key's directory is backed up, and the data directory is moved aside while a copy of it runs. The scan is withdrawn and its household is served offline. The operator then moves the data directory back and restores the backup.

Nothing touches the original data directory in either, so bytes and file identities are the same. Any rule that keeps the scan in the first history gives a second ration in the second, whereas giving it up costs one new scan.

## Handovers that only a device has

| Case | The correct history that gives the node the same inputs | Expected failure |
|---|---|---|
| An image serves a household again | A power cut at the moment of the image | `image_serves_no_household_twice` |
| A supervisor confirms the resend too early | The absent device has served nobody. The node's list of devices would be lost with their entries. | `premature_confirmation_of_the_resend_serves_no_household_twice` |

Waiting for a resend after every restart would cover the image, but would stop the counter after each power cut until a supervisor has checked every device.

