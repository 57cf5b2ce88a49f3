# Sheets and pending entries

A sheet's `after_sequence` includes the pending entries. Tests on real clusters found two wrong stocks and one needless question.

| History | True stock | Ledger | Now |
|---|---|---|---|
| 4 receipts pending, sheet, lost disk, 4 write-offs, count | 20,357 l | 20,420 l | The question `previous_disk` |
| An issue pending, sheet with its goods in the store, commit, count | 19,937 l | 19,997 l | The question `counted_entries` |
| Sheet, a receipt that stays pending, count | | A question | None: its number at acceptance orders it |

The store records where the entries from another disk end. A sheet at or beyond that number asks, unless this disk accepted one of its
entries before the sheet's date. The node keeps in memory which entries were pending when each sheet was opened.

Rejected without measurements:

- A sheet that waits for the pending entries. Nobody could start a count in a stall.
- A sheet that omits pending issues. That guesses the other way for a program that books goods which have left.
- Asking after every boot. Depots that are off at night would get the question at each stocktake.

Two cases remain in the known issues: a restart forgets the sheets, and a copy of the disk that lacks no committed entry looks current.
A sheet that carries the boot's id and the number of pending entries would end both. It needs a new field in the API, the file and the console.
