# Faults of the importer's own fixes

Found by a model acting as tester, with files of its own at a cluster of four nodes. Each test is in `crates/records/tests/import/accounting.rs`, and failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A receipt of two lines was sorted and imported again. `import` called it changed, and `--changed-rows skip` booked one line twice. | The first line had the document's bare id, so a line's identity depended on the order. | Lines are also compared by their id and their goods. | `the_lines_of_a_document_are_recognized_in_any_order` |
| A figure on a stocktake sheet was corrected, and then moved to another row. The stock fell back to the first, mistyped figure. | A correction is a recount, and only the last count was reversed. | All standing counts of that row are reversed. | `a_figure_that_leaves_a_corrected_stocktake_sheet_takes_its_earlier_versions_with_it` |
| The item of a count with the id `stocktake-1` was corrected, and the wrong item's count stayed. | The prefix of the id alone made it a recount. | The id must also end with the count's goods. | `a_count_whose_own_id_starts_like_a_stocktakes_is_reversed_when_its_item_is_corrected` |
| Transfers with one `Reference` to two depots were refused, and one that release 0.4.0 had imported looked changed. | That column had become a second name of `waybill`. | It is asked about again, as is a receipt's reference that is too long. | `a_reference_that_is_no_waybill_or_fits_no_entry_is_asked_about` |
| The answer for the remark `DN-17` also covered `cancelled(9/1)`. | Any text with a digit and no space counted as a number. | Its words are kept. | `a_new_remark_is_asked_about_even_if_a_digit_adjoins_its_words` |
| A receipt from the supplier Total was skipped because it equalled the two before it. | The supplier counted as a label. | With a kind, the row is an error. | `a_receipt_from_a_supplier_named_total_is_not_skipped_as_a_sum` |
| A log with five receipts of 200 l and one of 1,000 l was refused. | The check for totals without a label ignored what else the row had. | It omits rows of a stocktake sheet or of KoboToolbox, and inner rows with an id and a date. | `a_row_of_a_log_or_of_a_stocktake_sheet_may_equal_the_sum_of_others` |

The last fix has a cost: a subtotal without any label that has an id and a date of its own was booked. See [the later fix](bug-import-open-cases.md).
