# `import` put rows on the wrong side of a count, or in the wrong period

Found by several models acting as testers, on real processes.

| Trigger | Cause | Fix |
|---|---|---|
| A row older than a pending count, or than one of release 0.1.0 | An unknown difference was taken for none | It counts as a change |
| An old count replaced a newer one that was typed or had an id | Only derived ids had dates | Each entry has its stated date, or else that of its booking |
| An interrupted file that ends with a count could not resume | Its own rows were dated by their booking | The same |
| A count overwrote a return, a reversal or `move-stock` | These name no item | Entries are compared by their movements, and operations by their heights |
| A node with a gap checked nothing, and answered `unknown` for new rows | The gap was ignored | Rows up to the gap's last date are refused, and later ones are new |
| A date in an unknown column, a plain title or an ambiguous cell | It served only the ration period | It orders the row too |
| A movement between two bins, a bin on hold, a recount of one bin | The other bin became 0 | A count needs each bin that its file names |
| A convoy's second row moved before a count | Rows merged before the check | Refused |
| Issues to blocked cards became late issues | The periods came from the cards' allowances | They come from the catalog and the genesis |
| A form's upload time hid the date of the handover | Other dates were checked only without one | They are checked beside an upload time too |
| A backdated issue took today's lot; a future row was booked | Not checked | Refused |
| A basket across two periods was refused | Each line decided its own lateness | One late line makes the basket late |
| A `return` took an incoming waybill of the same number; a `receive` named one by number; old confirmations were refused | Each kind resolved waybills its own way, before the ids were compared | One resolver, whose error counts only for a new row |
| A count's `book_quantity` lacked a backdated row, which then applied twice | Only late issues were compared with the figure | The import computes the stock on the count's date with those rows, and the figure must be one of that day's. A first version undid a reversal without its target. |
| An undated row crossed a booked count of its file | The checks needed a date | The line orders it |
| A count erased a depot's first receipt | Any first undated receipt was taken for opening stock | The exception is gone |
| An issue took a lot that arrived on an earlier line of its file | Only booked arrivals were seen | The file's arrivals count too |
| A booked count forgot its title's date, and refused later rows | The source had only the earliest reading | It has the latest too. Taking that from an ignored column was a mistake: a dispatch date moved a receipt before a count, and `Date received` on a count sheet the count. In a file with a column `kind`, that column dates the counts too. |
| A closed waybill with the same reference blocked a confirmation, and its own file | The ambiguity was an error of the parser | The row's date rules out later loads and settled ones, and the error counts only for a new row |
| A row without its lot was rejected in the middle of a file | Only the ledger checked it | It is an invalid row |
| A count row of one lot exempted a confirmation from a typed count of another | Any count row of the item gave it `after_sequence` | Each standing count must be earlier, or counted again by a row |
| A count could be refused in the middle of a file whose confirmation and issues restore its `book_quantity` | The node sees that figure on both sides of the confirmation | The count waits for the row before it, and names that as `after_sequence` |
| A sheet that has each date once booked the rows under it past a later count | A blank cell had no date, although a ditto mark had the earliest | It takes the date above it as a hint, which orders the row and is no part of its id. Refusing the blank would refuse files that are booked already. |
| `Date:` under the last row, and a transfer's ambiguous date, skipped the checks of dated rows | Only titles above the header, and for lots only readable dates, counted | Both are hints too |
| `--ignore-later-counts` did not reach a receiver's return | The ledger had only begun to check that kind | It does |

## Dates outside the row

A model acting as tester found that a date which is written once was lost on a cancelled row and in a column such as `Delivery date`, and
that a footer's date counted only after the label `Date:`. Each check had listed the cells that may hold a date.

- A row without a date now takes the last one above it, from any row, in any column that may date the event, and past ditto marks.
  A count does not take a receipt's `Delivery date`, since that cell is blank in every count.
- A date in a row that books nothing is a hint, unless a word names the form or another event and none a signature. If no word says
  what it dates, a title's date outranks it, and `book_quantity` must be right for today too. The first version took every such date for
  the rows': a tester's `Scale calibrated` then refused a count, and hid a receipt from the check of `book_quantity`.
- A day and a month without a year are a hint too.

## Within one date

Models acting as testers found these on real processes.

| Trigger | Cause | Fix |
|---|---|---|
| A count at 07:00 overwrote that day's later scans and rows | The time was dropped | A row and its source keep it. A scan has the time of its submission; an imported row without a time has none. A count without a time stays the day's last event, or each evening's stocktake would be refused. |
| A count between two deliveries found the first, and both were booked | Only the file's whole change was compared | So is each sum of its first deliveries. Issues are not, since a loss of whole rations equals such a sum. |
| Last week's confirmation took a new load of the same truck | The date was checked only among several listed waybills | Also for a single one, if the depot has settled an unlisted waybill of that sender since. Refusing every later waybill would refuse those that a sender books late. |

## Cost

A tester of the times found that `4:30` for the afternoon refused a journal in true order, that a receipt which was typed after a count
got the wrong remedy, and that `book_quantity`, titles and forms such as `7am` ignored times. All are fixed.

West of UTC, a local time without an offset looks earlier than it was, so a count or a row can be refused until it has the offset.

A count with a blank date under a dated row is refused if its goods have moved since that date, until it has a date of its own.

The node's list of operations does not name the depots of a `move-stock`. So every depot refuses a count that is dated before one,
until the row has `book_quantity` or the import `--ignore-later-counts`.

## Tests

`crates/records/tests/import/dates.rs`, `tests/records/commands.rs`

## Other files and typed counts

A model acting as tester found these on real processes. `dates.rs` and `tests/records/imports.rs` test them.

| Trigger | Cause | Fix |
|---|---|---|
| Yesterday's sheet was imported between a typed count's reading and its booking, and applied twice | The node took an imported issue for a movement after the count | Its search treats such a row as a late issue. Imported counts are exempt, since the import knows their dates and would otherwise stop in the middle of a file. Pending rows are compared by their goods. |
| Two teams' files named different bins, and the second replaced the first | Bins added up within one file only | A source has the hashes of up to 8 bins. Later than the next day, other bins are taken for moved goods. |

A second tester broke these fixes:

| Mistake | Correction |
|---|---|
| Imported rows that cancel out refused a count from the present stock | Left (`imported_rows_cancel_out`). Doubting only the rows after the latest reading was tried and undone: a typed receipt of equal quantity then hid a row, which applied twice. |
| The batch number of an item without lots was a bin, so the next batch refused a daily count | Only a column `bin` is compared between files |
| `05:30` was dropped as a possible afternoon | A leading zero shows the 24-hour form. An afternoon written `02:30` after `09:00` is thus refused as out of order, as a tester saw. |
| A word such as `next` or `tel` discarded a footer with the count's date | A footer is split at such a word after a date, and each part is judged alone |
| A `return` that the node refuses stopped a file midway | It is predicted before the first submission, as a confirmation is |

**Left.** A count without a time is the same input whether it was taken before or after its day's scans, and the stocktake at closing time must
pass (`untimed_count_overwrites_its_day`). Without `after_sequence`, so is a typed count before and after the rows of its date
(`count_behind_row_of_its_date`): the documented use of `book_quantity` is to keep the entries since the reading.

Reports date an imported issue by its booking unless its ration period has ended (`earlier_month_in_present_period`,
`earlier_month_without_period`). Only a
`late_issue` has a date on the ledger. Booking an earlier month's rows as late issues was tried and undone: a row over the limit then
applied. For unrationed items alone, a tester showed a second ration in a basket, a clerk's refused file, an exhausted cap and conflicts with counts.
