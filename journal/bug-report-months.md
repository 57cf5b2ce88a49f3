# Reports put goods into the wrong month, or served undone issues

Found by models acting as testers.

| How it showed | Cause | Fix | Test in `crates/records/tests/` |
|---|---|---|---|
| The reversal of an undated entry left two months wrong | Only a stated date passed to a reversal | It has its target's resolved date | `reversal_of_an_undated_entry_corrects_the_month_of_that_entry` |
| A late delivery of 15:00 was charged to the count of 08:00 | A movement was taken to precede a count of its date | Not if that count stated that every document was booked | `late_document_follows_a_count_of_its_day_that_found_all_documents_booked` |
| A counted `move-stock` was in two depots | Only its arrival had the count's date | Its departure has it too | `counted_stock_move_leaves_its_depot_when_it_arrives` |
| `distribution` counted a thief's undone issues | Only reversals were subtracted | They are omitted, and listed as `undone_issue` | `issues_that_officers_undid_serve_nobody_and_are_exceptions` |
| A transfer that stated a later date than its arrival arrived before it left | Only an undated transfer was bounded by its arrival | A dated one is too | `transfer_that_states_a_later_date_than_its_arrival_leaves_on_that_of_the_arrival` |
| `exceptions` omitted an offline entry that the ledger had rejected | A harmless resend is rejected too, and an archive has no reasons | It is listed once as `rejected_offline_entry`, unless a copy with its tag and content has applied | `exceptions_list_each_offline_entry_once_that_the_ledger_has_never_booked` |

## A superseded count with unbooked documents

The second bug remained if the earlier count had other unbooked documents, because the node asked only about the last count.
The figures cannot replace that fact: a delivery after the first count gives the same entries as one before it, with an equal loss and a later surplus.

From rule version 5, the state keeps the dates of the last 32 counts of each depot and item that have stated unbooked documents. A document of such a date meets the question `counted_goods` about that count, as it would have before the next count.
The entry carries one bit for each reclassification if any answer is no, and only the reports read it. A search of the node's history instead of that record would have made a large import quadratic, so it was not built.
The test is `late_document_follows_a_count_of_its_day_that_had_other_unbooked_documents`. A document still precedes a count of its date that an earlier rule version booked, or that 32 such counts have followed.

## Two more, found by a model acting as second tester

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A late delivery corrected February's count, and its reversal January's, so January closed 400 l too high | The reversal took any count of its target's date | It takes only one that its target could have corrected | `reversal_of_a_late_document_corrects_the_same_count` |
| `distribution` counted the issues between the approval of a scheduled `undo-depots` and its due block, although the ledger refunded them | The reports used the position of the approval | They use the position at which the replay of the register executes it | `scheduled_undoing_covers_the_issues_up_to_its_due_block` |
