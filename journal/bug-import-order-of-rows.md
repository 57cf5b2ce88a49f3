# The importer put rows on the wrong side of a count

Found by models acting as testers. The cause was that an entry had one time and one side, and that a doubtful time was dropped or trusted.

| How it showed | Fix | Test in `crates/records/tests/import/accounting.rs` |
|---|---|---|
| A basket between the counts of its two items had no true answer | Each count gets its own answer | `each_line_of_a_basket_has_its_own_side_of_a_count` |
| Bins of 08:00 and 16:00, or two loads with one reference, got the first time | An entry keeps the range of its times | `an_entry_between_the_times_of_two_bins_is_asked_about`, `rows_on_both_sides_of_a_count_do_not_form_one_entry` |
| `2:30` was dropped, and a corrected time looked unchanged | An error beside a count; times are compared | `a_time_beside_a_count_is_never_dropped` |
| KoboToolbox's upload time dated a count | It dates no row | `the_upload_of_a_count_is_not_its_time` |
| A second file's bin replaced the first | A question for a second count of one date | `a_second_file_with_a_count_of_one_date_may_be_another_bin` |
| A host clock that was hours slow ordered a scan | The clock's times are not used while the date rests on a statement, or after the clock was set | None yet; shown on real nodes |
| A tally row was booked beside a scan that had waited for days | The node reports the ledger's date at the acceptance | Shown on real nodes |

Still open: a scan that waited in a stall is ordered by its submission, although its goods left after its commit. The node stores no time of day for a commit.

# Corrections that were booked twice

These were recorded as known issues.

| How it showed | Fix | Test |
|---|---|---|
| The omitted row of a kept entry returned with another date | It is compared with kept entries that were booked on its date or later | `the_only_row_that_an_excerpt_omitted_is_corrected_when_it_returns` |
| A correction kept no id of a file that release 0.2.0 had imported | Older entries of its items are asked about | `a_correction_that_keeps_no_id_of_a_file_of_an_early_release_is_asked_about` |
| A sheet's only date was corrected under `--source-by date` | A sheet that repeats another's rows is asked about | `a_sheet_whose_only_date_is_corrected_is_not_booked_beside_the_original` |

Asking about a repeated sheet of one row failed: an existing test has two such ordinary receipts. A second sheet that has every row of the first still equals a new version.
