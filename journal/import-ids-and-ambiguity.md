# Import: ids for rows without one, and ambiguous cells

## Ids

Importing twice must change nothing, and the node deduplicates by id alone. Many files have no id column.

| Id of a row without one | Same file again | Rows appended | Next month's file has an equal row |
|---|---|---|---|
| Random | Applied twice | Applied twice | Correct |
| Hash of the row and its occurrence number | Correct | Correct | Silently dropped |
| File name and line number | Wrong after a rename or a new title row | Correct | Conflict, or silently dropped |
| Hash of all parsed entries, and the entry's number | Correct, however it is saved | Applied twice | Correct, unless the whole file is equal |
| `--id-prefix` and the entry's number | Correct | Correct | Correct with a new prefix |

Households draw the same ration every month, so equal rows are the normal case and the row hash would lose real issues.
The hash of all entries is the default and `--id-prefix` the option for growing files. A file with any invalid row is not
imported at all, so correcting a row never changes the ids of rows that are already in the ledger. KoboToolbox's `_uuid`
is ignored because it changes when a submission is edited.

## Cells

Three samples (entries, counts, a register) were rewritten in 184 ways, as spreadsheets and people save them. The first
version had these faults:

- A register's totals row (`Total,104269,14`) became household 104269, because the totals rule required the key column
  to be blank. This was the only silent misread. A row that starts with a totals label and names no item is now skipped
  with a notice.
- Exponent notation was always refused. `1.04233E+05` and R's `1e+05` are exact and are now read; `1.23E+05` is how a
  spreadsheet rounds a card number, and is still refused.
- A line break or NUL after a unit passed a dry run without a catalog.

Inferring the decimal mark or the date order from other rows was rejected: sheets are pasted together from several
sources, and a wrong guess is a factor of 1,000. Without a catalog, a dry run cannot tell that `rice.` is no item; the
real import and `--genesis` do.

The `csv` crate needs two guards: its line numbers point before skipped empty lines, and an
unterminated quote silently swallows the rest of the file. Lines are counted from byte offsets, and a sentinel row detects
the quote.

A dry run of 100,000 rows took 0.60, 0.69 and 0.73 s with JSON output, against a limit of 2 s, so it was not optimized.
