# Cases in which `import` booked or skipped rows without a question

Found by models acting as testers. The tests are in `crates/records/tests/import/accounting.rs`.

| How it showed | Fix | Test |
|---|---|---|
| A subtotal without a label, but with an id and a date, was booked | It stops the import only while the row is not booked, so a growing log needs `--sections` once. It is a question, unless the row is a document of its own, as described below. | `a_subtotal_with_an_id_and_a_date_stops_only_the_import_that_would_book_it` |
| A redated sheet with a further correction was booked twice | It is compared with an earlier sheet if they share three quarters of their rows | `a_redated_sheet_with_a_corrected_figure_is_not_booked_beside_the_original` |
| Under `--source-by id`, the only figure of a stocktake sheet moved, and the old count stayed | A sheet that shares no figure with another of its stocktake prompts the question `source` | `the_only_figure_of_a_stocktake_sheet_is_not_moved_without_a_question` |
| An omitted row returned with several corrections, and was booked again | A new row of that kind is asked about if it has the omitted row's date, or one before its booking | `an_omitted_row_that_returns_with_several_corrections_is_not_booked_again` |

**Cost.** One question for a second team's copy of a stocktake sheet under `--source-by id`, for a sheet that is typed late and mostly equals another, and for a late row beside a kept entry.

## Questions in place of guesses

The first fixes left further cases to a guess. Where the file has two readings, `import` now asks at the first such file.

| How it showed | Fix | Test |
|---|---|---|
| A subtotal of equal rows, with an id and a date, was booked | The question `possible_totals`, for equal rows as for others. A booked row is not asked about again. | `a_row_of_a_log_or_of_a_stocktake_sheet_may_equal_the_sum_of_others` |
| Under `--source-by date`, a second sheet with every row of the first lost those rows | The question `second_sheet`, if the name is new too. One answer holds for the layout. | `a_second_sheet_that_breaks_the_rule_and_repeats_every_row_is_not_skipped` |
| An omitted row returned without a date and with several corrections, and was booked again | The question `unmatched_entries` lists the omitted entries of its kind, until the answer `final` | `an_omitted_row_that_returns_without_a_date_is_asked_about` |
| A count was ordered against a scan by the scan's submission, on the host's clock | The node stores the time of each outcome. An entry has the interval from the earlier of two clocks to its outcome, and a count within it is asked about. | `a_count_between_the_submission_and_the_outcome_of_a_scan_is_asked_about`, `event_time_spans_the_wait_of_a_scan_and_the_disagreement_of_two_clocks` |
| The product's own sheet was refused for a lot named `TOTAL`, or a depot's name with `; -` | A lot that the depot holds is no label, and a depot's name is also read without the apostrophes that the writer adds | `a_stocktake_sheet_may_have_a_lot_named_total_and_an_escaped_depot_name` |
| A supplier or a delivery note that a later version filled in was dropped | Only an entry that this release did not import may lack those of its row | `a_supplier_or_a_reference_that_a_later_version_fills_in_is_a_change` |
| A scan was given on paper in a stall, and committed in the next ration period. Its tally row left it there. | A scan that committed in a later period or month than its row's differs from that row | `a_tally_row_corrects_a_scan_that_committed_in_the_next_ration_period` |
| A tally row had 0 for an item of its scan, which stayed booked | Each line of a matched scan needs a figure if the sheet has its column | `a_tally_row_corrects_a_scanned_item_for_which_its_cell_is_empty` |
| A typed delivery was booked again from a row with the next day's date | A reference and a quantity match within 31 days, except in other sheets of the same layout, which may repeat an order's number | `a_typed_delivery_note_is_recognized_under_another_date` |
| A tally row was booked beside its scan, which had waited on its device past midnight | An entry may be of the date on which its device made it | `entry_that_waited_on_its_device_overnight_may_be_of_the_previous_date` |
| `export register` did not read back: LibreOffice made a date of the card `MAR-12`, and a suspended household's size 0 was refused | Such a card gets an apostrophe, and the size 0 is accepted for a household that is suspended or merged | `provisional_households_are_fed_listed_reviewed_and_reported` |

Asking about every renamed sheet that only gains rows had been built and removed before: 33 of the 500 histories of `random_edits` met it. They now meet it at most once for each layout.
Pairing an undated row with the omitted entry, as a changed row, was rejected: a script that passes `--changed-rows skip` would drop new rows.
The question about omitted rows first also covered a row with the date of the entry's booking. An existing test refuted that, because an export that drops yesterday's rows and adds today's met it.

**Cost.** One question for a load without a party that equals five or more rows above it, and one for the first renamed and extended sheet of a layout. Seven bytes for each stored submission.

## Further cases

Each showed on real nodes, and did not without its trigger.

| How it showed | Fix | Test |
|---|---|---|
| A delivery of 1,000 l after five of 200 l met the question about subtotals, and was refused as the log's last row | A row is an entry if it has a date, a party or a reference, and an id that no other row has but five others resemble | `a_row_with_its_own_id_a_date_and_a_party_is_no_subtotal` |
| The rows under the title `Imefutwa`, which is Swahili for cancelled, were booked | Every title is asked about, unless it is read. The node remembers it for the layout, with any numbers, months and weekdays. | `a_title_that_cancels_the_rows_in_unknown_words_stops_the_import`, `no_unknown_value_in_a_column_a_row_or_a_title_is_dropped_without_a_word` |
| The column `Maize/Rice (kg)` was booked as rice | The text before a slash is skipped only if it can be a form's group, as for fields, and is no item | `a_column_that_names_two_goods_is_not_read_as_the_second` |
| A spreadsheet in a US locale stored the expiry `03/08/2030` as 8 March, and left `25/08/2030` as text. Both were booked, even under `--date-order day-first`. | A date cell up to the 12th is refused if its column has such text | `date_cell_beside_a_date_that_stayed_text_is_refused` |
| A typed transfer, or a confirmation of part of a waybill, was booked again from a row of the next day. So was a receipt whose note was spelled `dn 4711` for `DN-4711`. | The goods and the waybill match within 6 days, since a weekly truck may reuse its reference. Only a reference's letters and digits count. | `a_typed_transfer_or_confirmation_is_recognized_under_another_date` |
| A sheet got another date and other figures, and was booked beside the original | A file that keeps its name and gets an earlier date is compared without its quantities | `a_backdated_file_with_other_figures_is_not_booked_beside_the_original` |

**Cost.** One question for each new wording of a title, so a sheet that names another village asks again. One for a sheet that is typed into the file of a later one and has its items and parties.

**Failed.** Comparing a file of the same name under a later date too, until that name had served for two sheets. `a_month_of_daily_sheets_has_one_question` refuted it: daily sheets that are typed into one file met a second question.
A date of its own does not show that a row is no subtotal either, since a week's subtotal may have Sunday's.

## What no comparison can decide

**A file that breaks the user's answer.** After the user has stated that every file of a booked date is a version, a second sheet with all rows of the first has the bytes and the name of such a version.
A sheet that is mostly rewritten, and gets a later date or a new name, equals the next sheet, and a row that returns with a later date and other fields equals a new event. A subtotal with an id and a date equals an entry if it sums under five rows or has a party too. In a log without parties, 1,000 l after five times 200 l has the bytes of a subtotal, so it is asked about.
Any rule treats both alike, so only a question about every ordinary file would find them. The expected failure is `a_redated_sheet_with_mostly_other_figures_is_not_booked_beside_the_original`.

**One clock alone.** An entry of a program that sends no time of its own has only the host's. If that clock was wrong by hours and was corrected while the node was down, nothing records it.

**A workbook whose dates were all swapped.** If none is after the 12th, no text remains to show it.
