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

## Test

The tests in `date_gate.rs`, and `only_entries_whose_result_changes_depend_on_the_date`.
