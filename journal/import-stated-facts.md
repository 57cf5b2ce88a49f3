# The importer asks, and no longer guesses

## Problem

Release 0.3.0 decided by word lists whether a column or a remark mattered, took dates from titles and footers, and ordered rows against
counts by their quantities. Thirteen known issues and six reports were left, and each repair had added a list or a threshold.

## Decision

The importer reads, maps, plans and submits, in that direction. Where only the user knows a fact it returns a question, and the node
predicts all rows before the first is submitted. Lines are compared, and not entries, because a scan, a tally row and each earlier release
group the same goods differently.

| First design | What refuted it | Now |
|---|---|---|
| After a lost disk, list the entries "of the file's items" | The removed row may be the only one of its item | All entries without a source, nearest first |
| Only a row without an id is compared with the console's entries | A delivery note with an id may also have been typed | Any row, unless both sides have row ids |
| A changed file is a log or the next sheet | A corrected sheet is neither, and the answer was remembered | A third answer, `correction`, which is not remembered |
| One answer for all matching rows | With mixed truths or a wrong pair, no answer was true | `--new-lines`, `--booked-as`, `--counted-lines`, `--counted-entries` |
| An undated row is not compared with scans of an earlier ration period | 5 of 4,000 short histories booked an issue twice | It is compared with all |
| Equal rows take their entries oldest first | A correction that made two rows equal took the other's side of a count | Other cells, such as a row number, break the tie |
| A correction needs no question of its own | An undated replacement was applied behind a count that had rightly stated that everything was booked | It asks |
| A host's notes are enough after a lost disk | They lack what other hosts have imported since | The host copies its links to the node, and doubts rows whose other cells differ |
| `--dry-run` fails on an unknown column | It cannot know the node's remembered answer, and books nothing | It prints the question |

## Evidence

`random_edits.rs` plays 60 actions on a real ledger: rows are appended, mistyped, corrected, removed, reordered and renamed, beside console
entries and counts, on two hosts and with lost disks. Its first run failed 229 of 1,000 histories. About half were an unhandled question of
the node, and some were the model's own bookkeeping of equal rows. Now 5,000 pass. The model's user avoids the three limits in the manual.

The first day of 40 histories was replayed against the executable of 0.3.0. In 11 its stock differed without a message, 10 of them after a
count. In 17 the true answer needed an option that it lacks, 6 were refused under the nearest option, and 6 agreed.

## Cost

The machine was shared, at a load of about 50. The new executable was an optimized development build. Times are in seconds, on four nodes.

| Import | 0.3.0 | Now |
|---|---|---|
| Dry run, 20,000 rows of CSV | 0.19, 0.16, 0.18 | 0.29, 0.28, 0.21 |
| Dry run, 20,000 rows of .xlsx | 0.43, 0.36, 0.38 | 0.46, 0.42, 0.36 |
| 20 rows | 1.75, 1.71, 1.66 | 1.31, 0.94, 1.27 |
| `--plan` with the prediction, 20,000 rows of CSV and .xlsx | | 5.3, 6.2 |
| 20,000 undated issues from CSV, one run | 73 | 201 |
| The same file again | 10.1 | 11.6 |

The large import was 2.7 times slower. An imported issue is no longer live, so it carries its time on air, and such entries went
on air uncompressed. The row codec now treats the facts like the submitter's name, as a prefix that the rows of a batch share.
15,000 issues then took 128 s against 90 s (one run each, side by side, a dev build against a release build, at a load of 70 to 116).

The node still used 70 s of CPU against 19 s. The likely cause, which was not profiled, is that each admission executes the whole queue
again. The preview could be kept in the view and extended by each entry.

## A corrected date, and a second equal load

A file with other dates was taken for the next sheet unless its quantities recurred, so a quantity decided. A file with equal fields was
taken for the same sheet, whatever its other cells said.

| Option | Result |
|---|---|
| Ask if any row recurs | Misses a sheet of one row. Asks daily where a standard load arrives daily. Not built. |
| Ask if the file was saved again since its import | Every second download of one file would ask. Not built. |
| Ask if the file's first date is not later than the day on which the earlier sheet was booked | Chosen. 30 daily sheets ask 0 times if each is imported on its day, and once if on the next morning. |
| Hash a row's unread cells, its time and the text around the table, but not the spelling of its fields | Chosen. A first version hashed each cell of a tally row apart, and the random histories found a wrong stock. |

A sheet that equals another in every cell cannot be told from a repeated command. `--source-kind sheet` therefore books it only under a new
name, which a repetition finds again.

## The last three guesses

Three cases were documented as limits, and exited with 0 on a guess. Each now asks.

| Case | Rule | Cost |
|---|---|---|
| A correction under another name, with no date in common | The test for a source's own sheets, a first date no later than their booking, also applies to other sources with the same columns | One question for a second file of one day, or for each sheet of a backlog |
| A correction after the answer `sheet` | That answer holds for one file. It used to be a promise to reverse before correcting, with an exception for the next morning. | 30 daily sheets without ids ask 0 times if each is imported on its day, and 29 times instead of once if on the next morning |
| A second sheet that equals the first | A file without ids whose rows are all booked asks, unless its source is a log or it has only counts | A script that repeats such an import passes `--repeated` |

The next morning cannot be spared: the sheet of the 9th and the sheet of the 8th with its date corrected are the same file. Ids end all three questions.

The third question first met every repeated command, which broke the scripts that retry an import. It now spares a file whose inode has not changed since this machine
imported it. A depot that imports one untouched file for each standard load reads "0 applied", as in every release, and must pass `--source-kind sheet`.

The random histories no longer state `--source-kind correction` unasked for files without ids. Dropping it for files with ids too failed 4 of 500, where
a correction kept no id. A question there would meet every new sheet with ids, so that case is a limit in the manual.

## The removed tests

The rewrite had removed or renamed 140 tests. Those whose trigger still exists and that no other test covers came back as 32 tests. With
the earlier reproductions on real nodes, they showed five wrong answers:

- A row that inherited the number of a reversed line under `--id-prefix` was booked twice.
- A waybill that was typed at the console was sent again by a row without an id, on another day and with another quantity.
- An undated sheet whose rows were all cancelled passed as the next sheet, and its entries stayed.
- A date in a totals row was dropped without a question.
- So was a column that had values only in cancelled rows.

5,000 new random histories (seeds from 61001) found a sixth in 2 of them. An undated row was corrected after the day of a count whose sheet
was imported later still, and the replacement moved the counted stock. The count now names such entries. 12,000 histories pass.

The tests of word lists for remarks, of dates that were guessed from prose and of document numbers stay removed, with their rules.

## Size

`crates/records/src/import` shrank from 8,266 to 7,323 lines, and misses its goal of 6,500. Two deletions had a price:

| Deletion | Lines | Price |
|---|---|---|
| The special cases for rows under a totals row | 160 | Eight files of the tests that were accepted are refused. Their rows add up to the subtotal by chance, or follow a last total without a figure. |
| The ids that releases 0.1.0 and 0.2.0 derived, and a count's time from the row above | 100 | One question for such a file |

The remaining 820 lines would take nearly all of the following, by estimate. Each would refuse or ask about files that are read today.

| Feature | Lines |
|---|---|
| Number formats and strikethrough of workbooks | 150 |
| Times of day in cells | 120 |
| Bins | 110 |
| The host's notes for a lost disk | 95 |
| KoboToolbox | 90 |
| A waybill's reference | 70 |
| A dry run without a catalog | 70 |
| HXL | 45 |

## One rule for sheets and versions

The sections above left four guesses, and 29 questions a month for sheets without ids that arrive a day late. Each attempt had asked whether a file
*resembles* an earlier one. But the sheet of the 9th and the sheet of the 8th with its date corrected are the same bytes, so no test of the file can
be both silent and right. Something must be stated, and the only choice is how often.

**Files of one source are versions of each other, and files of two sources are different events.** The user names the source of one file, or states once per
layout what a correction keeps: an id, a date, the name, or the columns. Without either, every file but the depot's first asks, unless it shares an id.

| Option | Result |
|---|---|
| Ask for every file | Right without any promise, at 29 questions a month. It stays as the answer for one file. |
| The file name alone is the source | Exports reuse one name, and browsers number the copies of one sheet. Not built. |
| Ask at the depot's first file too | A retry would never meet the question, but the first `import FILE` would fail. The question joins the one about unread columns instead. |
| Spare files with ids, or with only counts | A retyped sheet keeps no id, and a count of the wrong item stays. No exception. |
| A rule per layout | Chosen. 30 daily sheets ask once, whether they are imported 0, 1 or 3 days late. A file that breaks the stated rule needs `--source`. |

Deleted with it: the comparison of shared quantities, the test of a file's first date against booking dates, the words that mark a version in a file name,
the file's inode time, the hash of titles, and the guess which entries without a source a file may correct. Only two prompts remain between sources of one layout:
a copy of a whole file, and an equal row of the same date.

The random histories now retype ids, change columns and names, and reuse a sheet as the template of the next, also unchanged. Their user passes `--source` unasked only
for a file that breaks that user's own rule. They found a source whose name changed between an import and its repetition, which asked twice (1 of 4,000). They also found a wrong stock
(1 of 500) once the ledger doubted goods after a retracted entry: `is_counted` then held only for those goods, and not for an item that the correction added to a basket.
Such a row now names the counts.

## Size, again

7,360 lines became 6,499. Each deletion turns a silent inference into a question or a refusal with a remedy.

| Deletion | Lines, about | Price |
|---|---|---|
| The heuristics for sheets, and the importing host's notes | 300 | After a lost disk every host asks what only other hosts did before. Any file asks about the entries without a source until the answer `final`. |
| The sums that told totals by item from a second section | 120 | A file without ids that repeats goods and a date under a total needs `--sections` |
| The position of partly struck text; number formats with text between the digits; times such as `7am`; the relevance of a struck cell | 130 | The workbook is refused, or the time is asked for |
| Content hashes that survive a new pack size, the ids of 0.2.0, the UTC dates of 0.3.0, aliases of KoboToolbox's ids | 140 | One question for such a file |
| Choosing among waybills by the dates of their confirmations; recognizing a sum of bins by its figure | 45 | The row must name the waybill's number, or its bin |
| Duplication, and the answers `stop` | 125 | None |

HXL names, rows of units, merged cells, exponents and timestamps stay: deleting them would refuse files that have only one reading.

## What a tester found in the source rule

Each history ran on real nodes with true answers, and ended with a wrong stock and exit code 0.

| History | Cause | Change |
|---|---|---|
| A second sheet gets `--source`, and the first then gains an equal row (rules `date` and `columns`) | The rule selected both sheets | A stored rule that fits two sources asks. Choosing the oldest was rejected: a log that starts again under `--source` would be booked twice. |
| `--source mon` for `mon.csv` under the rule `date`; `--source inbox/mon.csv`; the offered name of `mon.csv.csv` | Each was an unused name | No `@DATE` in names, a path gives its file's name, and a name with an extension is offered as its hash |
| Release 0.3.0 booked `receipts (2).csv`, and the rule is `name` | That release hashed `receipts` | The file's hash has the whole name |
| An excerpt omits rows, and a later file cancels or corrects one | `skip` held for every later file | It holds neither for a row that is present by its id, nor once an omitted row is back |

If the corrected row is the only omitted one, it equals a new row of a log that has started again, so that case stays open. Asking about every omitted row in every
version was rejected, because `reverse` would then undo a whole history for one correction.

Times such as `7am`, formats with text between digits, strikethrough in unread cells and the choice among waybills by date have one reading, and are read again, for 135 lines.
A blank bin beside named ones stays refused, because it may be a total that was added wrongly. A new pack size still asks once.
