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

The second is still open if the earlier count had other unbooked documents. The entry would have to record which count first included it, and the node asks only about the last.
The figures cannot replace that fact: a delivery after the first count gives the same entries as one before it, with an equal loss and a later surplus.
A question would need the superseded counts of the document's date. The state has only the last, and a search of the history for each late row makes a large import quadratic. It is not built.
