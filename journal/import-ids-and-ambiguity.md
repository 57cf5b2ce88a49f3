# Import: ids for rows without one, and ambiguous cells

## Ids in 0.1.0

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

## Ids after 0.1.0

Every line of that table has a wrong cell, and the default's were hit in use: an appended row booked the whole file again,
February's count of 0 was taken for January's, and one KoboToolbox submission had two ids in two exports. The hash also
covered base units, so a new pack size changed every id. The mistake was to look for an id that decides. A file
with the rows 40, 60 and 10 after one with 40 and 60 is undecidable, and the only right answer is a question.

| Way to notice the overlap | Verdict |
|---|---|
| A journal of imported files on the laptop | Fails on a second laptop |
| Row hash as the id, and refusal if some rows are known and some not | Cannot tell an interrupted import from an edited file. Resuming "book them anyway" would book twice. |
| Known rows form a prefix, so assume an append | Drops Tuesday's 40 l if Monday's file was just that row |
| `row-CONTENT/DATE/OCCURRENCE/FILE`, and a query by id prefix | Chosen. The same file resumes; the same content under another file hash is a question. The client stores nothing. |

The file hash covers the name and the ignored cells too, because "Month: February" may be all that differs. The content
hash uses a pack's name and not its size, and omits lots and reasons, which a later version of a file may add.
KoboToolbox's `_id` is the id, since default exports have it and edits keep it; its UUIDs and the ids of 0.1.0 are aliases.

The import reads the node's newest 20,000 submissions, which also shows ids that a spreadsheet rewrote (`0041` to `41`),
and looks up older ones by id. At a node with 20,504, a one-row file took 0.6 s and a repeat of 20,500 rows 37 s, bound by the
limit of 2,000 requests a second; their first import took 127 s.

A node that lost its disk has no ids. `import` now claims that each row may have been tried at height 0, so an equal entry
without an id gives `unknown`. The cost is that such a node asks about a later equal delivery too.

## Edited files

That design looked only for rows that were present twice. It booked a file again whose id column was removed, and after
`--matching-rows skip` it booked a row whose quantity had been corrected beside the wrong one. The missing half of the rule:
an earlier row that the file no longer has may have become one of its new rows. The import now pairs new lines with
unclaimed earlier lines, like a diff. It pairs lines and not entries, because ids also group rows into baskets and convoys.

| Evidence that the entry came from a version of this file | A new row is questioned if it |
|---|---|
| None, but one side has no id | Is equal |
| None, but it is an imported issue to the same card on the same day | Differs in quantity |
| None, but both are imported rows with one date | Differs in quantity |
| None, because the node lost the entry's id | Differs in one field |
| The same file name, or the same submitter within two minutes of an equal row | Differs in one field |
| The same submitter within two minutes of a row with a known id | Is equal under another id |
| Its file shares a row with this one | Is any new row |

A changed row has its own option, because the user who answers `skip` for 500 unchanged rows has not decided about it.
Questioning every row that differs from any earlier one in quantity alone was rejected: it questions each second delivery
of diesel, and users then pass `book` by habit. So a renamed file without ids that shares no row, no card and no date with the
original is a new file. `receive,diesel,45` after `receive,diesel,40` is the same bytes and the same ledger whether it
corrects the first delivery or records a second one. Counts are questioned only in a file that shares rows, since a
second count adds no goods. Beyond the newest 20,000 submissions, the import searches by card, or by item among the entries
without a card, which needed a search key and database version 3.

## Lost ids, scans and cancelled rows

After a lost disk the import saw no earlier entries, and the node compares exact content only, so a corrected row was booked
beside the wrong one. Executing the history in the client would take minutes for a year. Giving the lost entries tickets in
`submissions` would race with admission. They have a table of their own (database version 4), which `without_id` searches.
Their file is unknown, so each counts as a row of a file with the same name. The cost: undated rows at that node are
questioned for good. A time limit was rejected, because it only moves the hole.

A tally row was never compared with a scan, on the theory that paper is another channel. That holds for another day. On the
same day the row may be a scan that the clerk also wrote down during a stall, or a second collection, so it is a question.
A scan is dated by its submission, since it commits after the stall. A wrong first version let one such match mark the clerk's
neighbouring scans as rows of the file, and questioned other households' rows as their edits.

A row that KoboToolbox's reviewer rejected after the import got a notice and stayed booked, with exit code 0. It is an error now.

## Unknown columns

Refusing every unknown column breaks each file with a name or a note; ignoring them shipped the wrong lot. More synonyms
fix only the examples. An unknown column is now listed, and refused if its name suggests a field that no other column
holds, or if its values are units, kinds, lots in stock or cancellations. The test of values works in any language.
A totals label alone does not decide either, since Total sells diesel: a row that could be an entry must be a sum.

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

A second run, with 257 variants of four samples, found one misread: `2.5E-01` became 2.5 of the unit `e-01`, which only a dry
run without a catalog accepted. It also showed that a row of units under the header was refused. Both are read now.
Reading a workbook by its values alone was a wrong first guess: the format `0 "kg"` holds the unit, `00000` a lot's leading
zeros, and a typed `07/2027` is stored as 1 July.

## Rows that cross a count

A tally sheet of Monday, booked after Wednesday's count found its goods missing, took them from the stock twice. The ledger
cannot know why a count differed, so such rows are refused; [count-conflicts.md](count-conflicts.md) has the rule.
