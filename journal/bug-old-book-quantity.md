# An old book quantity that recurs repeats a count

Recorded by the project. The ledger shows 100,000, a count finds 100 missing, the stock returns to 100,000, and eight days later a count
sheet from before all that is entered. Its figure was taken for the later reading, so the 100 were subtracted twice.

## Failed attempt

Readings of the last 35 days, instead of 7, were compared if a standing count had found the same difference. That refused the sheet above.
A model acting as tester then showed that it also refuses a current count of a tank that is refilled to one level and loses the same
2 l each time, so it was undone.

## Why it stays open

The same request and the same history also come from an ordinary count that was taken a minute ago and found a new loss: where goods are
replenished, figures and differences recur. Only the submitter knows, and states it with `after_sequence`, as the console does.

The expected failure is `book_quantity_that_is_older_than_7_days_and_recurs_does_not_repeat_a_count` in `crates/ledger/tests/ledger/book_quantities.rs`.
