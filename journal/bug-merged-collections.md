# Merged collections gave wrong allowances

Found by models acting as testers, on real processes.

## Symptom

Beyond 40 collections, or after the upgrade from 0.1.0, `undo-depots` returned other depots' issues or none, a reversal refunded
an issue that officers had cleared, and a shorter period counted old collections. Undoing two depots in turn left a stolen
card valid. The daily cap of households counted a repeated issue twice, and missed one after a late issue of that day.

## Cause

A sum kept only its last depot and date, and was then treated as one collection.

## Fix

Rule version 3 merges within a depot and keeps each sum's range of dates (`rules/compaction.rs`). It merges across depots only
beyond 80 usages. A depot's share of such a sum, or of one from an earlier version, comes from its undo log. An operation that
would split a sum, or needs an evicted part of that log, is rejected with a date that works.

The seeded model found several faults in the first attempt, such as sums across a correction that was later undone, and a depot's
sum that spanned a collection which another sum held. A household's record can now be about twice as large.

In one run each of `measure_state 30` on a loaded host, all of version 3 took 12.3 µs per entry against 10.4 with `registered`, and
11.5 against 10.9 with `hostile`. Memory did not grow.

A tester found that a rejected `undo-depots` named dates that split another household's sum. It now names the nearest two that split none.

## Test

`sums.rs` and `rations.rs` in the ledger's tests.
