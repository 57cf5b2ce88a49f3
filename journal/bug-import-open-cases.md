# Cases in which `import` booked or skipped rows without a question

Found by models acting as testers. The tests are in `crates/records/tests/import/accounting.rs`.

| How it showed | Fix | Test |
|---|---|---|
| A subtotal without a label, but with an id and a date, was booked | It is an error, but only while the row is not booked, so a growing log needs `--sections` once. The first version also stopped a delivery of 1,000 l after five of 200 l, so the summed rows must differ, or the row must count them. | `a_subtotal_with_an_id_and_a_date_stops_only_the_import_that_would_book_it` |
| A redated sheet with a further correction was booked twice | It is compared with an earlier sheet if they share three quarters of their rows | `a_redated_sheet_with_a_corrected_figure_is_not_booked_beside_the_original` |
| Under `--source-by id`, the only figure of a stocktake sheet moved, and the old count stayed | A sheet that shares no figure with another of its stocktake prompts the question `source` | `the_only_figure_of_a_stocktake_sheet_is_not_moved_without_a_question` |
| An omitted row returned with several corrections, and was booked again | A new row of that kind is asked about if it has the omitted row's date, or one before its booking | `an_omitted_row_that_returns_with_several_corrections_is_not_booked_again` |

**Cost.** One question for a second team's copy of a stocktake sheet under `--source-by id`, for a sheet that is typed late and mostly equals another, and for a late row beside a kept entry.

## What no comparison can decide

**A second sheet of one date that repeats every row of the first.** Under `--source-by date`, its bytes and its new name are also those of the first sheet with a row added, which is what the user has stated such a file to be.
Any rule treats both alike. Asking whenever a sheet of one date only gains rows under a new name was built and removed: 33 of the 500 histories of `random_edits`, whose users keep their rule, met the question.
The same holds for a sheet that is redated and mostly rewritten, and for an undated row that returns with several corrections. Each equals a file of new events.

**A title in unknown words.** To the importer, a title that cancels the rows in a language that it does not know is the same as the name of a village. So it either asks about every unknown title, or about none.
A file with a plain title must read like a clean one, which leaves printing it. Asking only about a title that is new for its columns would miss the first file, and would stop each sheet that names another village or month.
