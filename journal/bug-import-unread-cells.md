# The importer dropped cells that changed the stock

Found by a model acting as tester, with files for real nodes. Each import exited with 0.

| How it showed | Cause | Test in `crates/records/tests/import/` |
|---|---|---|
| `Size: 25 kg` beside a quantity, or a remark under `Name`, was dropped | A list of harmless column names, and notices for cells that a kind does not use | `no_unknown_value_in_a_column_a_row_or_a_title_is_dropped_without_a_word` |
| `never arrived` was booked after one `--ignore-other-columns` | The answer covered every later value | `an_answer_covers_the_shown_values_of_remarks_and_any_value_of_names` |
| A row with the status `✗` was booked | Symbols were removed before the comparison | `only_rows_with_a_completed_status_are_booked` |
| `Households served,40,1500` was booked, and a row without its card was dropped as a total | Labels decided, not figures | `a_total_is_told_by_its_figures_whatever_its_label` |
| The first of two dated titles won | Only the first label was read | `two_dated_titles_must_agree` |
| `Cases` was no unit | The singular was guessed as `cas` | `the_plural_of_any_pack_is_a_unit` |
| An expiry typed as `12/29` became a day of this year | The cell's format was ignored | `expiry_that_shows_no_year_is_refused` |
| A receipt lost its supplier | No such column | `the_rows_of_one_document_share_its_id` |
| `Depot 2` selected index 2 beside a depot named `Depot No. 2` | The default name ignored the given ones | `a_default_depot_name_selects_no_index_if_another_depot_has_that_number` |
| `1 t` was a pack named `t` | A pack preceded the metric unit | `a_pack_overrides_neither_a_metric_unit_nor_another_pack` |

Two ordinary files were refused too: one with a year of two digits, and one whose rows of kind `issue` share an id.

## Fix

The list of harmless names is gone. Each value under the header is read or is part of one question, and the node remembers the values that the question showed.
A column that is filled throughout with different values is remembered as a whole, since otherwise each new name would be a question.

A title is asked about too, unless it is read: see [the later cases](bug-import-open-cases.md). The other text in a totals row whose figures are sums is not.
Word lists remain for titles and totals. For a title they only word the question and make its answer hold for that exact text, and a labelled total is skipped only if its figures are sums or it has none.

## Cost and failed options

A layout with a column of names, row numbers or signatures now has one question. So has a footer.

Refusing every last row that equals the sum of three rows above it stopped 8 of the random histories, whose rows were all true. A row with a card is now in
doubt if it sums five rows, or two if its card looks like a count. Tiny files can still meet that error, and `--sections` answers it.

In three alternating runs on a host with a load of about 100, an import of 20 issues took 0.47 to 0.62 s before and 0.55 to 0.63 s after. One of 5,000 issues took
58 to 63 s before and 57 to 69 s after. The later build was less optimized, so these figures show only that the cost is not large.
