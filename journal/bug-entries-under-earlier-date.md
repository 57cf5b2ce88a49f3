# Entries accepted in a stall executed under an earlier date

Found by models acting as testers, on real processes.

## Symptom

With every clock right, a stall across midnight issued expired lots, charged a ration to the old period so that the household
collected twice, and dated a count the day before, so that a shortage was booked twice.

## Cause

The first blocks after a stall can precede the date reports, and a node's own report waited behind an older one or a full queue.

## Fix

A node answers 503 to an entry whose result depends on the days between the ledger's date and its own (`date_gate.rs` in
`crates/replica`). This holds under every rule version. Rejecting such entries in the rules was the alternative; it would have
turned the seconds after each midnight into final rejections, and stopped a depot with a wrong clock for good.

The cost is that these entries get 503 from midnight until the ledger's date follows, and for about 35 s a day at a depot whose
clock is ahead. On four processes at the end of a period, the last 503 came 2.8 to 3.8 s after midnight, in three runs.

## Entries that were already pending

A model acting as tester then found two ways past the gate.

| Trigger | Cause | Fix |
|---|---|---|
| The entry was accepted before midnight, and the stall outlasted the day | The gate ran only at admission | The core holds the queue from the first overdue entry that depends on the date |
| The depot's clock was 5 minutes ahead, and the stall began before the true midnight | The node had concluded for the whole day that its clock was wrong | A stall ends that conclusion |

A hold alone would deadlock when most depots have one, since each date report waits behind its depot's held entries. So the report
overtakes the queue, as a boot entry does. Inserting it at the head of the queue would not be safe: an uncommitted block may have the old
head, and the next batch would repeat that entry. Nothing else is sent until the report commits, and it is sent only when no own entry is in flight.

Only entries that have waited through a stall, a restart or 60 s are held, so an ordinary midnight delays none. At a depot whose clock is
wrong, a hold lasts for the gate's timeout. A batch that a leader collected before midnight cannot be withdrawn, and a block that is locked
at a power cut must commit with the result that was signed. Its entries show the earlier `date`; `count_that_is_in_a_block_at_a_power_cut_*` is the expected failure.

Testers found four faults in the hold:

| Symptom | Cause | Fix |
|---|---|---|
| After a restart with 3 of 7 clocks wrong, a new receipt was accepted and took 281 s | It queued behind a count that was held for the long timeout | A running node refuses new entries behind a hold. An entry that passed the gate on the same date is held for 30 s at most. |
| With stopped clocks and right devices, a pending issue took an expired lot | The hold ignored the devices' dates, which admission uses | It uses them too, also before the node has caught up |
| After that fix, one device that was a day ahead stopped every entry of its depot | That hold had no timeout | It has the gate's. If the device was right and the ledger still lags then, the pending entries execute under the ledger's date. |
| An issue behind a pending reversal or return took the expired lot that those restored | The state had no such lot, so neither entry seemed to depend on the date | A reversal or return depends on it if its execution adds an expiring lot |

A fifth remains: a device that is right, alone for over 30 s, looks like the wrong one of the third row. The pending issue then applies, and its reply has `expired_lot`.

## A block that was signed before midnight

No rule can move it to the new date: a node that is off may have committed it, and its signed root covers the outcomes. It is also
indistinguishable from a block that committed before midnight and reached this depot afterwards. Its date is that of the submission, which is right for
a count and for a ration. The harm was that the reply allowed the handover of a lot that had expired in the meantime.

The reply now has `expired_lot`, from the entry's undo record, the corrections of expiry dates since (which a tester found missing) and the later of the ledger's date and the depot's, and `submit` fails with it.
It was missing for baskets, which have another kind of undo record (`basket_names_its_expired_lot`).
The issue stays booked until a supervisor reverses it. The test is `issue_that_committed_before_midnight_*` in `crates/node/src/tests/dates.rs`.

## Test

`entry_that_is_pending_across_midnight_*` in `crates/sim/tests/replica.rs` (20 runs; 600 once), the tests in `date_gate.rs`, and `only_entries_whose_result_changes_depend_on_the_date`.
