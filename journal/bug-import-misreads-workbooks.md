# `import` read a workbook's stored values, not what it shows

**Found by** models acting as testers, with workbooks in the form that XlsxWriter and LibreOffice save. All but the panic exited with 0.

**Cause.** A cell was read without its merge, its formula's state, its visibility and most of its number format.

| How it showed | Now |
|---|---|
| `drums` merged over two rows gave 403 l for 1,000. A merged `Cancelled` or lot held for the first row only. | A merged cell fills its data rows. A merged quantity is refused, since it may be for each row or for all. |
| A value merged across two columns held for the first only, and a value that LibreOffice keeps under a merge was booked. | A merge over a column that is read is refused, except in a title. Covered cells are blank. |
| A label `Date:` or `Depot:` merged over two columns lost its value. | The value is the next cell that has one. |
| 12500 in `0.0," kg"` was booked as 12,500 kg, and 500 under a conditional format as 500 t. | A format that scales, hides or has a condition is refused in a column that is read. |
| `"LOT-"#` turned lot 41 into `41LOT-`. | `#`, `?`, `General` and `@` are placeholders, and a format with a prefix or leading zeros is a code. |
| A formula with XlsxWriter's placeholder 0 counted the stock as 0. | With `fullCalcOnLoad`, a result of 0 is refused like an absent one. A totals row may have either. |
| A hidden row was booked. | Hidden and filtered data rows are refused, and so are a tally sheet's hidden items. |
| A date cell below -1.07e11 panicked inside calamine. | It reads as `########`, which is an error only where it is read. |

calamine reports neither hidden rows nor `fullCalcOnLoad`, so `xlsx_display.rs` reads them with quick-xml.

The first fix caused a new bug, which a later tester found: an unlabelled sum beside a merged item got that item, and doubled the count.
A row that has only figures of its own is now refused if they are the sums of the rows above it. That in turn dropped a row that
lacked its card beside a merged date; it is a total only if it sums two rows or more.

**Rejected:** skipping hidden rows. A filter that was left on would drop real rows. Filling merged cells before the header is found: a
name that is merged over the row of units would hide that row, and the file's hash, which is in the ids of earlier imports, would change.

**Tests:** `crates/records/tests/import/workbooks.rs`.

**Cost:** two more passes over the sheet's XML. A formula whose true result is 0 needs a recalculation if a library wrote the file.

**Strikethrough.** A model acting as tester booked a struck-out row beside its correction, and `50 500` for a struck `50` before `500`.
Only number formats were read, and no fonts. A struck cell that is read, a row's first cell and a title with a digit are now refused, since
people also strike out what they have finished. calamine reports a cell's font but not those of its text runs, so `xlsx_display.rs` reads these.
A conditional format cannot be evaluated, so one with strikethrough is refused unless the sheet has a column of statuses. Test: `text_in_strikethrough_is_refused`.
