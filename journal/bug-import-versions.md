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

## Left

A file without ids and dates that is corrected in every row, renamed and imported on a later day has the same bytes and meets the same ledger as
the next day's delivery. No rule separates them. On the same day it is now questioned, if only its quantities differ. That also questions a second delivery note
of the same form and goods on one day. Without the condition on the columns, the rule refused an ordinary pair of files.
An entry whose source was lost with a disk, or that an earlier release booked under the file's own id, looks like a scan or a row of
any other file, so its removal from the file goes unnoticed. An import that submits nothing leaves no trace of its name.

## Cost

A source takes 90 to 200 bytes on its node, and never goes on air. Reading the whole history takes about 55 µs for each submission:
with 40,000 of them, repeating a file of one row took 2.2, 2.2 and 3.3 s, against 1.1, 1.2 and 1.3 s with release 0.2.0, which read
20,000 (alternating runs on a loaded machine; the new command was a dev build). A file that drops old rows, such as an export of the last week
or a file of corrections alone, now needs `--changed-rows`.

## Tests

`crates/records/tests/import/random_edits.rs` fails on release 0.2.0's planner at its first seed.
It runs 2,000 seeds. Also `versions.rs` and `dates.rs` beside it.
