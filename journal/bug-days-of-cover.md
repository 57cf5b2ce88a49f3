# Days of cover used the wrong dates

Found by models acting as testers.

| Trigger | Result |
|---|---|
| Officers set a date back | 600 of 700 l were missing: 793 days of cover for 113 |
| A reversal within the 30 days, of an issue before them | A daily issue of 0 for 300 l |
| A checkpoint, or the upgrade from 0.1.0, on a day with issues | 499 days for 0.33 |

## Cause

`daily_issues` booked everything under the date of its block, and counted the rest of a day after a gap as a whole one.

## Fix

A late issue is booked under `issued_on`, and a reversal under the date of its issue. `issue_dates` has that date for
every depot, with one row for each run of equal dates. Rows after the ledger's date move to it. After a gap, the average
starts with the first whole date, and so it does after that upgrade. Executing every block in the migration was rejected
for its duration; `restore` does it.

## Tests

`days_of_cover_*` in `crates/node/src/tests/reads.rs`
