# `import` booked an edited row twice, or kept a removed one

Found by several models acting as testers, on real processes. Each import exited with 0.

| Trigger | Result |
|---|---|
| A date corrected into an earlier ration period; the same file after the upgrade from 0.1.0, a stall or a lost disk; the same id at another depot after the period's end | Booked twice |
| A deleted line whose id the next line inherits; `--retry-rejected` after the entry was typed; a random id of digits only | Booked twice |
| An edit in the third version of a growing file, in `_v2` after `_v1`, in two cells, in a waybill's reference, in a tally row with an id, or beyond the newest 20,000 submissions | Booked twice |
| KoboToolbox's second copy of an upload, listed first or in a repeat sheet | Booked twice |
| A slow clock at the node | A scan or a pending entry was not recognized |
| A known id with another date; a reused reference; a corrected expiry, lot or date, or an equal count, after the reversal | Dropped |
| A cancelled row with `--id-prefix`, a struck-out quantity, bins or a lost disk | Stayed booked |

## Cause

The import asked only whether a new row resembled an earlier entry, with one rule for each kind of edit. It never asked what had
become of the earlier rows. It also could not: the node knew neither the file nor the date of a row with an id.

## Fix

- Each submission has a `source`: the hashes of its file, its name and its content, its date, and the files with which its own
  shared a row. Those links make "version of" transitive. The ids are unchanged, and those that earlier releases derived yield a partial source.
- Every standing entry of an earlier version needs a row. That finds any edit. Similarity only chooses the row that a message names
  and that `--changed-rows skip` ignores. Cancelled rows and retried ids take the same path, so `cancellations.rs` is gone.
- The import reads all of the depot's submissions. The searches by card, item and neighbourhood are gone.
- A source also has the hash of the entries that the user kept without a row, so a growing file is asked about them once.
- An entry without a stated date may be of any day from its submission to its commit. The node's clock only widens that range.

| Rejected | Why |
|---|---|
| The date in the id | Users look entries up by their ids |
| A journal in the state directory | A second laptop lacks it |
| Accepting a file without ids that starts with an earlier file | It drops Tuesday's first row if Monday's file was just that row |
| Questioning every row that differs from an earlier one in quantity | It questions each second delivery |

The property test found four mistakes in the first version. Cancelled ids did not relate files. A name related only one version.
A reversed entry claimed a row with another id. And the file hash was taken as proof of an unchanged file, although it omits
the columns of cells.

A second tester found regressions in that version, which `versions.rs` and `dates.rs` now test:

| Mistake | Correction |
|---|---|
| Any date in a title or an ignored column was taken for the row's, so a changed one brought a reversed row back | Only a labelled date identifies a sheet, and no such date is a correction. Others only order rows. |
| A reversed entry without a stored date counted as corrected by any other date than that of its booking | Only by another stated date or ration period |
| A row with its own id claimed a missing entry, and `skip` dropped it; a new row claimed a cancelled one's entry | Two ids name two events, and cancelled rows claim first |
| A kept entry was no longer compared | It is only no longer reported |
| A tally's `1/rice` matched the id `1` of any file | Only of a tally with that column |
| Dates in UTC changed the derived ids of release 0.2.0 | Ids keep the written date |

A third tester, and the property test once it ran 100,000 seeds over several days, found these:

| Trigger | Cause | Fix |
|---|---|---|
| Equal rows of several dates, with `skip`: half were booked twice | The oldest row took the newest entry, and left none for the newest row | Pair equal dates first, then the oldest rows with the oldest entries |
| A row that was skipped for a typed entry, then corrected, cancelled or reversed | Nothing recorded the link | The file's other sources hold as many links as fit, and a note on the importing host all |
| The same, or a renamed file, when the import submitted nothing | No source existed | The note |
| A row removed after a lost disk, or after an earlier release booked it | The entry had no file | The note has each row's id, source and sequence number. Without it, an entry in the same block as a row's, or within 0.1 s, needs a row: an import waits for its commits, so two share neither. |
| A known id with another date in a title, an ignored column or an unreadable cell: dropped | Only `Date:` was compared, and all unreadable dates were equal | A hash of those dates, except in a title such as `Exported` |
| `--changed-rows skip` on an export of the latest rows dropped a new id | It was taken for the edited id of a row that had left | That also needs `--matching-rows skip` |
| The next dated sheet, imported the morning after, was questioned | Its date was compared with the booking date | With the stated one, unless half of its rows are equal |
| A count whose bins or units release 0.1.0 ignored was booked again | The sum equals none of its entries | It is questioned if each row equals one |
| A renamed correction with a date in a title, or with a delivery note's number | Neither was compared | Both are |
| The ids of `submit` gained the prefix `@N-`, so a typed entry was no longer compared | The pattern of random ids | It allows the prefix |

A fourth tester broke several of those fixes:

| Mistake | Correction |
|---|---|
| A link only named the entry's file, and each pairing rule had to allow for it. Five did not: linked rows were questioned again, brought reversed entries back, and made the next file look like an edit. | A link has the row's id, source and content, and the entry is presented to the planner as if that row had booked it. The planner has no rule for links. |
| One hash of all ignored dates made a known id a conflict when a payment date was filled in, a date was reformatted, or the title was `Report date:` | Each column is compared alone, by its readings |
| `Receipt log 2027` was a document's number | A year or a date is none |
| The next sheet with a title `Date:` was questioned if one row recurred | It passes if at most half do |

A fifth tester found that two of those corrections went too far. A log's appended rows were judged as a sheet of their own, so only a file
with one version counts as an earlier sheet. Note 2041 was taken for a year, so only this year and the last are, and not after `No.`.

A second property test repeats each import with the same random options. It found that a repeat could book a row that `--changed-rows skip`
had ignored, because the ignored entry's file was not recorded, or because `book` left it an equal entry. It also found unchanged files that
were refused after an entry was kept or a twin booked, and an id that a link had hidden.

## Left

A file without ids, dates and document numbers that is corrected in every row, renamed and imported on a later day cannot be recognized.
`receive,diesel,45` on Tuesday under a new name, after `receive,diesel,40` on Monday, is the same input whether it corrects Monday's delivery
or records Tuesday's, and the latter must pass without a question. On the same day it is questioned, if only its quantities differ and its
columns are the same. Without the condition on the columns, the rule refused an ordinary pair of files. Any equal ignored cell as evidence was
rejected, because a price or a row number repeats each day.

On a host without the notes, a removed row that had a block to itself is the same on the ledger as a scan or a file of one row. The
node's notes do not help, since a lost disk takes them along. For an earlier release's entries, the interval of 0.1 s now chains from row to
row, so that all of many removed rows are named and not just the outer ones.

| Attempt | Result |
|---|---|
| An entry of the same submitter in the block before or after a row's also needs a row | It notices the removed row of the expected failure, and refuses an unchanged file whose next block has another import. It cannot notice a row that was appended on a later day. Undone. |
| A renamed file that differs in its quantities alone is questioned on any day | It notices the correction, and refuses the next day's sheet of each undated form. Undone. |

## Cost

A source takes 140 to 300 bytes on its node, and never goes on air. Reading the whole history takes about 55 µs for each submission:
with 40,000 of them, repeating a file of one row took 2.2, 2.2 and 3.3 s, against 1.1, 1.2 and 1.3 s with release 0.2.0, which read
20,000 (alternating runs on a loaded machine; the new command was a dev build). A file that drops old rows, such as an export of the last week
or a file of corrections alone, now needs `--changed-rows`.

A note takes about 200 bytes for each booked row, which are read only after a lost disk. With 20,000 submissions, repeating a file of one row
took 1.7 s in each of three runs, against 1.7, 1.3 and 1.4 s before the notes (alternating runs of dev builds on a loaded machine).

Each of the 20 pairing passes was disabled in turn. All were needed; three lacked a test, and have one now.

## Tests

`crates/records/tests/import/random_edits.rs` fails on release 0.2.0's planner at seed 3.
It runs 2,000 seeds, or `SEED_COUNT`. Also `versions.rs` and `dates.rs` beside it.

## Later finds

A model acting as tester found these on real processes. `tests/records/imports.rs` and `misreadings.rs` test them.

| Trigger | Fix |
|---|---|
| A tally row was booked beside that day's scan of the household's old or new card | The import asks the node for the other cards, with two reads for each card on the smaller side, and compares the scan under the row's card. Repeating a file of 300 issues beside 300 other scans took 0.36 to 0.42 s instead of 0.09 to 0.15 (dev builds, loaded machine). |
| A lot `0241107` that a spreadsheet stored as 241107 was counted as a second lot | A new lot that equals a held one as a number is refused |
| A convoy without room for the submitter's name stopped the import after earlier rows | Predictions check that too, and the import asks for one if an entry is near the limit |
