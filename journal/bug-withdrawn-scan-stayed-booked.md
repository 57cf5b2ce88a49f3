# A withdrawn scan stayed booked

**Found by** models acting as testers. In both cases nobody was told to hand the goods over, but the stock and the allowance stayed charged.

## Behind a long backlog

**Cause.** The undo log keeps about 2,000 entries, so it had dropped the scan when the withdrawal executed.

**Fix.** If a pending scan is over 16 KiB of entries, or 1,024 small ones, ahead of its withdrawal, the node sends a cancellation in its position: a reversal of a number that no entry has. Every rule version rejects
it, and the later entries keep their numbers. The submission keeps the scan's content, and either form resolves it, since the scan may have been on air before.
The threshold is in bytes because large baskets shorten the log. It was 100 entries at first, which made a withdrawal read as `rejected` where the undo log would have applied it.

| Rejected | Why |
|---|---|
| Let the withdrawal overtake the queue | It would shift the entries that a queued count names. |
| Keep the undo log during a backlog | Up to 10,000 records for each depot do not fit in a node's memory. |
| Refuse to serve until the scan is decided | It closes the counter for a clerk's omission. |

A second tester found that the cancellation of a scan which a tally row had replaced freed the allowance for a second scan of that card, whose verdict was "hand over".
A scan whose goods were given is therefore never cancelled. Its row is refused anyway if the withdrawal would come too late (`second_scan_is_rejected_although_a_distant_row_replaces_the_first`).

The scan may have committed as the outage began, without its node's knowledge. It is not cancelled either if a count of its item lies before the withdrawal, because another outcome of the scan could get that count rejected.
So from rule version 5, the last 32 scans that offline entries evict from the undo log stay reversible, in about 1 kB for each depot (`distant_withdrawal_reverses_a_scan_that_committed_as_the_outage_began`).

**Still open.** Entries that are not of the offline counter, such as an import of over 2,000 rows during a stall, evict the scan for good. The ledger cannot tell those from a busy day, so that is the general limit on reversals, which `entry_of_any_age_is_reversible` shows.

## In a checkpoint's gap

**Cause.** The scan had committed in skipped blocks, so the node lacked its number. Only a withdrawal with an offline tag had a position by which to find it.

**Fix.** Every other withdrawal stores that position in its decision. The node adds the generated entries since, and takes the result if the undo log has an issue to that household there.

**Tests.** `withdrawal_reverses_its_scan_after_thousands_of_other_entries`, `distant_withdrawal_takes_effect_across_a_restart_with_its_scan_on_air` and
`withdrawal_with_the_counter_closed_reverses_only_its_scan_in_a_gap`.
