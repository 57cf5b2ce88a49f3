# Days of cover used the wrong dates

Found by models acting as testers.

| Trigger | Result |
|---|---|
| Officers set a date back | 600 of 700 l were missing: 793 days of cover for 113 |
| A reversal within the 30 days, of an issue before them | A daily issue of 0 for 300 l |
| A checkpoint, or the upgrade from 0.1.0, on a day with issues | 499 days for 0.33 |
| Officers undo a mistaken set-back | No issues at all: the first fix had moved the rows to the mistaken date for good |
| A late issue from before the first issue | 2,970 days for 99: the days between counted as observed |

## Cause

`daily_issues` booked everything under the date of its block, and counted the rest of a day after a gap as a whole one.

## Fix

A late issue is booked under `issued_on`, and a reversal under the date of its issue. `issue_dates` has that date for
every depot, with one row for each run of equal dates. Each date is stored with the number of corrections before it, and a read
applies the later ones, as the ledger does for collections. The average starts with the first block that has an issue. After a gap, or a
set-back under rule version 1, which leaves no record, it starts with the first whole date, and so it does after that upgrade. Executing every block in the migration was rejected
for its duration; `restore` does it.

## Tests

`days_of_cover_*` in `crates/node/src/tests/reads.rs`

## Days without stock

A depot that was out of an item and is resupplied had its issues divided by all observed days: 55 days of cover for 10 in `valley.test.js`.
The average now omits each date that opens and closes without usable stock and has no issue, as stock-out adjustment does in medical logistics.
`opening_stocks` has that stock for the last 96 dates. A block that advances the date carries the stock before it, and a dated entry corrects the dates since.

| Rejected | Why |
|---|---|
| Only days with issues | A monthly distribution would read as one day of cover |
| The days from the last issue to the resupply | It also drops the stocked days before a theft or an expiry |
| Reconstruction from the movements | Movements have no expiry dates or recalls |
| A small remainder counts as no stock | It guesses from a quantity |

A depot that hands out everything in a few days and then waits for the next truck now shows the rate of those days, which errs towards a shortage.
A supply with `occurred_on` was also booked under the date of its block, and now has its own.
