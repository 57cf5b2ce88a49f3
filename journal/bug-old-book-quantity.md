# An old book quantity that recurred repeated a count

Recorded by the project. The ledger shows 100,000, a count finds 100 missing, the stock returns to 100,000, and eight days later a count
sheet from before all that is entered. Its figure was taken for the later reading, so the 100 were subtracted twice.

## Fix

Readings of the last 35 days, instead of 7, are now compared if a standing count found the same difference, from whatever book quantity.
The node then answers 422, and `after_sequence` is the way through. The cost is that refusal for a monthly count without
`after_sequence` that has last month's difference and a figure that the ledger also showed before that count.

## What stays open

A sheet with another difference, or one older than 35 days. The same request and the same history also come from an ordinary count that
was taken a minute ago and found a new loss: where goods are issued one by one and replenished, every figure recurs.
Only the submitter knows, so the choice is between refusing every such monthly count and taking the recent reading.
The console states `after_sequence` itself.

## Tests

`book_quantity_that_is_older_than_7_days_and_recurs_*` in `crates/ledger/tests/ledger/book_quantities.rs`; one is the expected failure.
