# Recovery paths dropped accepted entries of an intact disk

**Found by** models acting as testers, on unchanged processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `restore` on an intact disk ended every pending scan as `unknown`, and exited with 0 | It always deleted `node.offline`, so the next boot took the disk for a backup | It compares the record with the old database before it adds blocks. It deletes the record only if that database is behind, is incomplete, or meets another disk's entries. | `restore_requires_a_resend_only_if_the_old_database_lacks_entries` |
| A checkpoint after a restart dropped 21 receipts, of which the gap had one | Before its recovery point, a node took every gap for another disk's | Up to the gap's first boot entry, the depot's entries are the head of this disk's queue. Only that many are dropped, unless a client's entry follows a boot entry. | `intact_disk_gives_up_only_the_entries_that_a_gap_holds` |
| A depot that upgraded after the counter was enabled refused every household | No earlier release wrote `node.offline`, and a missing file meant a loss | The node and `restore` create it before they migrate such a database | `data_directory_of_a_release_without_the_offline_counter_awaits_no_resend` |
| The list for a replaced node had 50 of 80 pending entries | The default limit, without any sign | Without a limit the list reaches the oldest pending entry, and every list has `has_more` | `list_without_a_limit_has_every_pending_entry` |
| A restart disabled `previous_id`, and a delivery was booked twice | The last ticket with a source was only in memory | Until this boot has one, the node asks its store | `entry_is_accepted_only_directly_after_its_previous_id` |

**What the state must show.** The list of generated entries does not tell a boot entry from a date report or an acknowledgement. With it alone, one such entry between two receipts still cost the whole queue.
Rule version 5 therefore records each depot's last 16 boot entries. Under version 4, any generated entry that a client's entry follows counts as a boot entry.
The installation also stored `is_last_sender = false` whenever the gap had own entries, so a restart directly after it lost the position of the next block's entries. It now stores the queue's value.

**An old backup of an earlier release** would pass for current with the new record. So a node that finds another disk's client entry in the blocks since its boot awaits a resend, whatever its record says.

**Cost.** One small record per depot in the state. A list without a limit can have 10,000 entries.
