# A rejected scan left its paper handover unbooked

**Found by** a model acting as tester.

**How it showed.** A depot was cut off, and a waiting scan was marked as given on paper. Officers suspended the card meanwhile. The ledger rejected the scan, and 0 of 10 kg were booked until a supervisor entered the tally row.

**Cause.** A mark only silenced the verdict. The entry stayed a scan, which the ledger judges by its state at the commit.

**Fix.** The ledger already books and marks a dated issue that was valid at its acceptance, under the officers' policy for late issues. The node prepares that entry with the mark, at the scan's position in the queue,
and stores it as the mark's `entry`, which was an unused copy of the scan. If the scan is rejected, the node submits it. A clerk gains no right, since a scan that the node knew to be invalid gets no such entry.
No rule and no format changes.

**Tests.** `scan_that_was_given_on_paper_is_booked_although_its_household_has_moved` was the expected failure. `offline_search/paper_issues.rs` has a suspension, a restart, two scans of one card, a collection elsewhere, a tally row, a withdrawal, a count and a restored backup.

The audit accepts a paper issue only for a rejected scan of a marked card, and its model books it like a late issue.

**Cost.** Each mark executes the queue before its scan once. Each review reads the marked scans that are pending. Neither was timed.

**Options that were rejected,** by reading the code:

| Option | Why not |
|---|---|
| Send the dated issue in the scan's position | After a lost disk or a new key, a retry of the scan would not equal the committed entry. A tally row of another date would no longer be compared with it. |
| Withdraw and replace every marked scan | It triples the entries of an outage, and each withdrawal pauses the queue. |
| Submit a `late_issue` | A clerk could then book goods to any suspended card. |

**What remains.** The tally row still has to book the goods in these cases, and the verdict says so:

- The dated issue breaks a rule, and officers allow no late issue to the household. Booking regardless would let one faulty depot exceed any allowance. The expected failure is `scan_that_was_given_on_paper_is_booked_after_a_collection_elsewhere_without_late_issues`.
- The scan was marked on a later day or after its rejection, or was moved to a replacement node.
- A count, a change of the household or another handover at this depot leaves a question that only a person can answer.
- The node restarts in the few seconds between the rejection and its next review.

## Bugs of that fix

A model acting as tester showed these on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A card is scanned twice, and the second scan is marked. Its tally row with `replaces_id` booked the goods again, and its withdrawal left them booked. | The first scan books the goods, and nothing linked the second to it | The second scan's decision names the first, as it would a paper issue. A correction of the second is refused with that id. | `correction_of_a_marked_scan_must_name_the_earlier_scan_that_books_its_goods` |
| A backup from between a mark and its withdrawal submitted the paper issue | The backup lacks the withdrawal | No paper issue follows a scan from before a known loss of decisions. Looking for the rejected withdrawal among the later entries was tried first, and did not stop it. | `scan_whose_withdrawal_may_be_lost_with_a_disk_gets_no_paper_issue` |

**Open.** If a person marks both scans, each counts as a handover, and a row with `replaces_id` for the second books beside the first.
