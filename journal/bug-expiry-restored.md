# A reversal restored a mistyped expiry date

Found by models acting as testers, on real processes.

## Symptom

After `correct_expiry`, the reversal of an issue, write-off, count or transfer brought goods back with the old date, and
expired medicine was issued. Reversing the correction left its date on goods that had arrived since.

## Cause

Undo records and waybills hold copies of parcels, with the date at that time.

## Fix

Rule version 3 keeps each depot's last 256 changes of expiry dates (`rules/expiry.rs`) and applies those after the original
entry to what comes back: reversals, both kinds of return, and a confirmation that is reversed and repeated. The first log
is built from the undo log, so corrections under version 2 count. Beyond the log's horizon the entry is rejected.

Goods of the same code from another depot keep their date, as before. A first attempt gave all of a lot the old date when a
correction was reversed; that expired doses which had held the new date all along.

## Test

`expiry.rs` in the ledger's tests.
