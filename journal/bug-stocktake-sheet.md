# The stocktake sheet did not read back

Found by models acting as testers.

| How it showed | Cause | Fix |
|---|---|---|
| Lot `2026-11` came back as `Nov-26`, and doubled the stock; lot `-A1` was refused | Spreadsheets convert codes, and the apostrophe had no inverse | The sheet marks such codes, `import` removes the mark, and a count of an unknown lot is refused while a held lot has no row |
| Another depot's sheet was booked | It named no depot | A column `depot` |
| 930 kg were booked as 930 g, unseen | The sheet had base units | Display units, and `import` prints each difference |
| A lot with two expiry dates was refused | One row for each parcel | One row for each lot |
| A mistyped figure could not be corrected after a late document | The importer could only reverse | A changed row is a recount with the same cut-off |
| One waybill's answer applied to the next | Each confirmation got all options | Only the first waybill with a question gets them |

The tests are in `tests/stocktake.rs` and `crates/records/tests/import/accounting.rs`. A sheet with 14 awkward lot codes was also opened and saved by LibreOffice, as CSV
and as .xlsx. It read back rightly in English locales. In the German one, `OKT-26` became a date, and the import was refused with that lot's name.

## A large sheet never finished

3,000 counts after 15,000 later entries booked nothing in 120 s, because each count read every entry since the cut-off, in each prediction and again in its submission.
The node now keeps a summary of 32 bytes for each of up to 50,000 entries, and a count reads only those with its goods or at a change of date. The same sheet took 28 s on a loaded host.
Caching whole entries was not tried, since it would need several times the memory and still copy each entry for each count.
The test is `counts_get_the_entries_of_their_goods_and_dates_without_reading_the_others_again`.

## Long files and registers

A file of over 20,000 rows booked its first part before its question. It now asks first. A register proposed every unchanged household, and two rows of one household
overwrote each other. It now proposes its changes, and refuses such rows. The tests are in `tests/records/imports.rs`.
