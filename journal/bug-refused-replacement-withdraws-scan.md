# A tally row that got 429 still withdrew its scan

**Found by** a model acting as tester, on four unchanged processes. A `late_issue` with `replaces_id` was refused at a full queue. Its scan was reversed anyway, so the stock was 5 kg too high.

**Cause.** The request becomes two entries, the scan's withdrawal and the row, and the core checked the room for each separately. The withdrawal could take the last of it.

**Fix.** `Mempool::check_room` accepts the entry that directly follows a withdrawal. So the withdrawal's check decides for both.

**Cost.** The queue can exceed its limit by one entry, also after a withdrawal that nothing replaces.

**Test.** `entry_that_replaces_a_scan_is_accepted_with_its_withdrawal_at_a_full_queue` in `crates/consensus/tests/safety/batches.rs`.

## The same with 503 at an open offline counter

A model acting as tester sent such a row during an outage, on four unchanged processes. The withdrawal was an offline entry, which the core never refuses, and the row got 503. The scan was reversed, and nothing booked its goods.

The withdrawal is now an offline entry only if its replacement is one, and the core judges both at one time
(`withdrawal_is_exempt_from_the_admission_of_the_core_only_if_its_replacement_is`).
