# `import` dropped text that changed a row's meaning

**Found by** models acting as testers, on real nodes. Each import exited with 0.

**Cause.** Each check recognized one spelling, and treated whatever it did not recognize as harmless.

| How it showed | Now |
|---|---|
| The second page of a tally file got the first page's date and depot. | A title between data rows is refused unless the first page has it too. |
| `Rice` over `25 kg bags` booked 2 kg for 2 bags, and `--column Kg=quantity` 12 g for 12 kg. | Only a note "per household" or "per person" is cut from a name. A mapped name gives its unit wherever it stands. |
| "All quantities in 25 kg bags" and `Lot: C2` were ignored as titles. | Any word of a title that is another unit of the item, a pack or a multiplier makes a bare number an error. So does a title's lot. |
| `#indicator+kg+num` booked grams, and `#x_void` under a French name was ignored. | Attributes are a set, and a hashtag's words count like the name's. |
| `1E+11` became card 100000000000. | A card whose exponent form may have lost digits is refused, and so is a 16-digit number that ends in 0 in a workbook. |
| `412 007 310` was a number for `import` and a printed card for the API, so a suspension missed it. | It is refused until `--grouped-cards` decides. Separators that nobody types still mean a number. |
| A delivery from the supplier `Total`, and the bin `Forward store`, were dropped as totals. | A complete row is a total only if it sums several rows and has no id, date or supplier of its own. |
| A `receive` with the status `shipped` was booked. | That status completes only what leaves the depot. |
| 18:30 at -06:00 counted for the day before its date in UTC, which gave a second ration. | The offset is applied. |
| `--date-order` overrode `Expiry (mm/dd/yyyy)`. | The header wins. |
| An unquoted `1,200` before a blank last cell booked 1. | A longer row is refused if a figure may continue in the next cell. |
| A misspelt item's column was ignored if its first cell was a dash. | All of its cells are examined. |

A later tester found two faults in the first fix. A unit in a section's title or a footer, and a depot without a colon, were still
ignored, and the expiry date of a blank count was taken for a title's date. Titles now count wherever they stand, and that column is exempt.

**Rejected:** reading a spaced card as the API does, with no question. A register that a spreadsheet had formatted would have been
registered a second time, as printed cards.

**Tests:** `crates/records/tests/import/misreadings.rs`.

**Later finds** of a model acting as tester, tested in `misreadings.rs` and `dates.rs`:

| How it showed | Now |
|---|---|
| Totals by item under one label `TOTALS`, and a `Subtotal` of one row in a column of remarks, were booked. | A row after a totals row that equals its item's sum is refused, and so is such a subtotal. Ignoring it under a heading dropped a real row after `Carried forward`, and exempting rows with a value in an ignored column booked totals that had a category. |
| The title `17/01/27` or `Sunday 17 January` between a tally's rows was read as a card, and `Tally of 2027-01-16` ignored. | Each is refused. |
| A register's `n/a` or `NaN` became a card. Found with generated variants of five samples, whose 308 files showed no other misreading. | Refused |

Another model acting as tester found these. `misreadings.rs`, `workbooks.rs` and `versions.rs` test each, beside similar files that must pass.

| How it showed | Cause | Now |
|---|---|---|
| Totals by item were booked under `Sub-totals`, after a grand total, above rows in bags, or with a cancelled row in their sum | Only the first row after a total was compared, by its bare number | `item_totals.rs` replaces that rule. It compares the whole run of parsed rows, by kind and item and in base units. |
| A `return` with the word "total" in a remark was dropped | A row without an item was a total, and no figures equalled no figures | Its waybill is its key, and a row without a figure is no sum |
| A count's total with a blank bin was added to the bins | A blank bin was a bin | Refused if it equals their sum |
| Two stacks with `Date received` beside a column `kind` were two successive counts | The dates differed | In a file without receipts they are one count, and refused |
| The titles `Lot AX-7` and `Stock count Lakeside` were ignored | Only a whole cell or a label with a colon was read | Their words are. A depot's name counts only among the words of a heading, since depots are named after places. |
| Issues under `29/01/27`, `29 January` or `Distribution January 2027` took the next ration | The check needed a year of four digits | It reads those forms, in a cell only if they fill it |
| A row that stood twice under its id became two lines of a late issue | Lateness makes any issue a basket | The same goods twice need a stated basket or transfer, and rows that differ |
| Two loads on `05/02/2027` and `09/02/2027` were one waybill | Unreadable dates were equal | Their readings are compared |
| A lot that a workbook stores as a month or with an exponent got another code | The value was read | Refused |
| A delivery note's number changed with the text after it, or without its leading zeros | All words after the label were the number | It ends before a date, a revision or a separate word of four letters. Testers found that ending it at the first space cut `DN 2027 / 001`, and ending it at any word `WFP/2027/FOOD/0012`. |

596 generated variants of five samples, as CSV and as workbooks, showed no misreading. Fullwidth digits, letters and brackets, and a row that repeats the
header's units, were refused and are read now. The errors for an .ods file and for a table on a later sheet did not name the remedy.

A tester of these fixes found one regression and three gaps:

| How it showed | Now |
|---|---|
| The next household's standard ration after a `Total` was refused | A total shares its household, recipient, counterparty, lot and bin with its rows |
| Totals by supplier or day were booked | Rows that add up to all rows above, on their dates, are refused if they are fewer or under a heading. So is any row under `Totals by`. |
| `29 January 10:00` and `Depot 2 goods issued` were ignored | Only a possible year hides a day and month, and no word after `Depot 2` hides that |
| A blank unit under `bags` booked kilograms, and the remark `not delivered` was ignored | Both are refused |

Three of those corrections went too far, as the next tester showed. A total may omit the lot of its rows, and under a heading have any reference.
Without a heading only a whole section can be the totals by group, since multiples of a pack often add up. `Depot 2` counts before any word, unlike
`at depot: 2 trucks`. A last tester found that the first form of these repairs missed a grand total after the groups, `Depot 2:` and `DN-5100(corrected)`,
and took the series `V13` for a revision.

Letting the title `Team 2 February 18` and the remark `Not received in full` pass was tried and undone: a tester then booked
`2 February, 25 households` under the wrong period, and `Not delivered due to rain` as a receipt.

## Evidence instead of patterns

Models acting as testers found these. Each earlier repair had traded one wrong booking for one wrong refusal.

| How it showed | Failed before | Now |
|---|---|---|
| Totals by supplier without a heading were booked if a row followed them | Comparing the section's leading rows refused a second truck | Those rows must also each equal the sum of the rows that share their value in one column |
| A `Total` without a figure between two delivery notes was taken for a heading | | It ends a section if it also stands under the last row, or if the next row has a new document number and the section had one of the same form; any other text was too little, since a total may have `DN-7/8` or `2 trucks`. Without either, only rows that may be sums are refused. |
| `DN-5100 9-Jan-27` and `DN-5100/2027-01-09` were other notes than `DN-5100` | Cutting at any month took `DN/2027/JAN/002` and `003` for one note | A source also has the hash of the number without its suffix, in 35 bytes. A stem is compared with whole numbers only, never with another stem. |
| `Never arrived at all` was booked | A list of two-word phrases | A negation counts up to two words before an event, and a word of failure in a column of remarks, unless the subject is paperwork or packaging. Refusing any negation that a list did not exempt was tried: it refused 60 of a tester's 87 harmless remarks, and booked `Food not received`. |
| Two stacks with `Date received` were successive counts in any file with a receipt | Refusing all such counts refused a journal | The receipt must lie between them, by line and by date |
| `Lakeside/Depot 3`, `Relief Cooperative Depot 2` and `Depot 3 - February` booked at depot 0 | | Slashes and dashes separate words, and `Depot 3` counts after any word except one such as `from`, also beside the depot's own name |

Two further testers found each rule too wide and then too narrow. `GRN/DEPOT/003`, `Shell fuel depot 2` and `no shortage all received` were
refused, and `Fuel Depot 3`, `Stock_Depot_3_2027`, `not supplied` and `rice stolen` were booked. All are test cases now. The rule for remarks still
rests on lists of words, so other forms may be on either side.

A further tester had `rice in transit to depot 1` and `family lost ration card` refused. They pass now. That repair booked `rice missing` and
`absent; to be collected by Friday`, as the next tester showed, and both are refused again. That tester also found dates hidden by a semicolon or by parentheses,
which now separate words, and a return that was predicted without its file's reversal, which is no longer predicted.
No fix was tried for two refusals: a form's date in a signature line (`form_date_in_signature_line`), where splitting at `Form` had hidden a count's date,
and a return behind its own file's opening count, which stops the import midway (`return_behind_count_in_file`).
A last tester showed that the new separators let a second date hide that of a count or of a tally sheet, and joined words of two clauses into a date; both are repaired.
Three side effects stay, because the bugs that they replace were worse or as bad: `rice awaiting inspection` is refused (`harmless_remark_after_item`), so is
`team 2 (January round)`, and any reversal in a file turns off the prediction of its returns. No fix was tried for dates such as `07Jan2027` (`unread_footer_date`).

**Left.** A remark such as `truck is at the port` differs from `truck left at noon` only in its meaning (`denial_without_negation`). The wider
rule above refused `still at the port`, and with it `still in good condition`. Two stacks around a receipt are, byte for byte, a journal with two counts,
which must pass (`stacks_around_a_receipt`).
