# A request read the database at several moments

Found by models acting as testers, on real processes.

| Trigger | Symptom |
|---|---|
| Late issues beside ordinary ones, `import --late`, or a lookup of an id that is being submitted | The node stopped with "the database is corrupt", and the database was intact |
| Polling the overview or `status=pending` while blocks commit | A reply mixed two heights: 15 in 24,963 reads |
| A count and a late issue within one sync | The late issue was queued behind the count, and the shortage was booked twice |

## Cause

Each SQL statement was its own read transaction. The damage check compares two indexes, so a commit between the two
statements looked like damage. The database is also ahead of the published view for a moment after each block. The
count check read only the synced queue, and awaited before the admission.

## Fix

`Reader::start_snapshot` opens one read transaction. `Shared::query_snapshot` pairs it with the view of the same
height, and waits for the view if the database is ahead. Every handler that reads changing rows uses it.
`http/admission.rs` checks and admits inside one such call, against the pending and the unsynced entries.

Filtering rows by the view's height, as entry replies did, was rejected: the overview's sums have no height.

## Tests

`crates/node/src/tests/concurrency.rs`
