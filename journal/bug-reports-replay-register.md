# Reports disagreed with the ledger about households, months and reversals

**Found by** models acting as testers, who compared the reports of real nodes' archives with the nodes' replies.

**Main cause.** `distribution` and `exceptions` rebuilt the register with their own copy of the rules. It replayed registrations of
0.1.0 under version 2 (9 persons for 3), ordered operations that were due together by commit instead of by date (2 persons for 7), and
gave a card another id once it was registered (2 households for 1). Rule version 3 would have added five more differences.

**Fix.** The copy is deleted. `RegisterHistory` runs the entries that can change the register through the ledger's executor, and records each
card that they write. It skips stock entries, so it sets the nonce before each operation and renumbers the targets of reversals.
One difference remains: a scheduled `undo-depots` that the ledger dropped because of collections applies here, since this state has none.

**Abandoned attempt.** Patching the copy needed each height's rule version, which an archive does not store, and the conditions under
which `set-date` reschedules an operation. Executing every entry would take as long as exporting the archive.

| Also found | Fix |
|---|---|
| A late issue had the household's size at its booking. | It has that at the end of its date. |
| A late issue under a date that was set back, or from before the genesis month, was in no month. | It counts in the earlier of its own month and its booking's. A month before the genesis has a report if it has handovers. |
| `last_counted_on` showed the date of a count's reversal. | `monthly` reads the blocks of its counts and reversals. Reading them only if the totals show a reversal failed: that of a matching count has no movement. |
| `exceptions` missed the later reversal of a sender's `return`, and `--summary` added an undone loss in transit to the stock. | Later blocks with transfers are scanned too, and that loss counts as 0. |

**Cost:** the register is built from the genesis once more. On the year of docs/performance.md, `exceptions` and `distribution` take about twice as long.

**Tests:** `crates/records/tests/report_history.rs`. Its seeded test compares the reports with the ledger after random operations, dates,
replacements and upgrades from each rule version. `report_totals.rs` compares the totals of all five reports with a model that reads only
the exported entries.

## Later finds

A model acting as tester found these on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| After officers set the date back by mistake and undid that, three months showed 60, 0 and 0 kg for 10, 20 and 30 | Every set-back counted as a correction | `Ledger::correct_block_dates` follows the ledger's own verdict. An archive stores no number of corrections, so it matches them with the changes of the date. |
| That fix missed a set-back under rule version 1, and one to the date that had ended an overshoot | The first has no record, and the second matched a record that no block shows | A jump to the old date undoes the first, and that record is passed with its undoing |
| `persons` had the size at the first booking | Handovers were in ledger order | They are in the order of their dates |
| `recall` gave a receiver's return the number of the waybill that it closed | Only a transfer took its own number | So does that return's `transfer_out` |
| A replacement that `undo-depots` could withdraw only after a later reversal showed as standing | The nonce had to be of the same step | It is kept with the card until then |
| Officers who reached the old date again by way of a second wrong one emptied months. Of 516 generated sequences, over 70 still did so after a first fix for successive forward jumps. | The ledger judges each change alone | If the old date returns within an unbroken run of officers' changes, the dates in between were mistakes. The ledger's verdict on rations is unchanged. |
| `exceptions` listed the goods of a `move-stock` under the depot that submitted it | Rows took the entry's depot | They take the movement's, and both depots' reports have them |

`report_totals.rs` had missed the first, because its model took each set-back for a correction too. Its histories now mark the mistaken
ones, and also have flags, corrected expiry dates and `move-stock`.
