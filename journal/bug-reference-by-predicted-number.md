# A withdrawal or reversal named its target by a predicted sequence number

**Found by** models acting as testers, on unchanged processes.

**How it showed.** After `restore`, a withdrawal reversed a real handover. After a restart, the reversal of a pending 70 kg delivery reversed one of 500 kg.
The feed and the block named another household's issue as the target of a withdrawal, and a count subtracted a withdrawn scan. A scan that moved to a replacement node lost its withdrawal, and a late resend reversed nothing.

**Cause.** Boot entries, date reports and dropped entries shift the pending ones. Only the ledger corrected the number, for generated entries, and each reader had to repeat that correction.

**Fix.** No predicted number goes on air any more.

- The node refuses a `target_sequence` that has not committed.
- A withdrawal names its scan by id. `PendingQueue` holds it, and the entries behind it, until the review has given it the number under which that scan committed. If the scan is not in the ledger, it gets a number that no entry has.
- A scan that committed from a lost disk is found by the predicted position, but only among entries that are no submissions of this disk.
- The migration links the pending withdrawals of release 0.4.0 to their scans. Its committed ones are corrected where they are loaded.

Rule version 5 only adds that a withdrawal with an exact number may reverse an offline issue.

**Tests.** `withdrawal_reverses_only_its_scan_after_lost_disks_backups_and_checkpoints` gives each event its own quantity, and compares the chain's movements with what people did.

**Cost.** A backlog pauses at its first withdrawal until the scan has committed and the next review has run, which is at most 5 s and one block.

Two cases in which the scan stayed booked have [their own entry](bug-withdrawn-scan-stayed-booked.md).
