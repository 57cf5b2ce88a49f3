# Damage to the log's last transaction lost a confirmed entry

**Found by** a model that checked the argument about [undetectable losses](bug-losses-that-no-node-can-detect.md).

**How it showed.** The power failed after a node had accepted an entry, and then a bit flipped in that transaction of `ledger.db-wal`. The node refused to start, and `restore --accept-loss` dropped the entry.

**Cause.** `ledger.db-count` showed that the transaction had existed, but the log had its only copy.

**Fix.** The count file also gets the log's frames of each transaction that has a submission, over those of the previous one. The client already waits for that file's sync. A start and `restore` write the frames back
if the log has the same salt and other bytes. A committed frame never changes under one salt, so that cannot alter an intact log.

| Rejected | Why |
|---|---|
| Copy the submissions, and queue them again | The rest of the transaction, such as abandoned tickets and blocks, would need rules of its own. |
| Mirror the whole log | It would about double the log's writes, to repair transactions that other nodes can replace. |

**What remains.** Damage to another transaction of the log, or to its header, is named and needs `restore --accept-loss`, like damage to a row of `submissions`. The node has one disk.

**Test.** `confirmed_entry_survives_a_power_cut_and_damage_to_the_last_transaction`.

**Cost.** No further sync. Each group of new entries writes its frames twice, which raised a node's writes from 27 to 45 kB for each entry, blocks and votes included.
The median time to accept an entry through HTTP was 10.1 ms before and 9.9 ms after. Five kinds of read took 0.65 to 2.4 ms before and 0.67 to 2.9 ms after, which includes the [second lookups](bug-hidden-rows.md) and other changes.
That is one run of 500 entries, one at a time, with alternating requests to two clusters of four on a loaded host, in the profile `sweep`. No SD card was measured.
