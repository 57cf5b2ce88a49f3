# The console booked or displayed other values than the user's

**Found by** a model acting as tester, in Chromium against seven nodes.

| How it showed | Cause | Fix |
|---|---|---|
| A write-off or a confirmation on one expiry date of a lot was booked on its other date. | A request names only the code, and the ledger takes the earliest date first. | Write off, Supply, Transfer and Confirm refuse a choice that the ledger would book otherwise, and name the way through. |
| "10", a pause and a quick "45" became card 45. | Two quick keys have the timing of a scan, which replaces the field. | If the earlier text was just typed, the field stays invalid until the user chooses one of the two. |
| One old waybill with two items counted as two. | The overview counts lines. | The tile counts distinct waybills. |
| The reversal of a return listed each quantity twice. | Only a return itself was known to have both movements. | Any entry with goods that leave lists those alone. |
| The warning about a tally row had no date. | | It has the earlier entry's date. |
| The column "oil (L)" had the note "500 ml per household". | The note used its own unit. | It uses the column's. |

**Tests:** `tests/console/displayed-values.test.js`, and the tally row in `duplicates.test.js`. Each fails on 0.2.0.

## Offline handovers and holds without stock

A model acting as tester found that **Households** showed 0 kg collected after an offline handover, since it read only the ledger. It now adds the card's pending offline handovers
(`tests/console/offline.test.js`). A held lot that had run out had no row, and so no **Release** button. `GET /v1/lots` for one depot now lists such holds (`tests/console/holds.test.js`).
