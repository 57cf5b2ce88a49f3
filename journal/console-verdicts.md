# When the console may say "hand over"

## Problem

Trials of release 0.1.0 at the counter showed HAND OVER for a reversed issue and for a card scanned days later, lost two
of four scans in a reload, and booked a scan as 10,512 tablets. There were three causes:

1. A verdict was stored once and then treated as permanent.
2. A scan was saved only after it had been validated and its household had been read.
3. The console could not tell a scanner from a keyboard.

The options below were compared by reasoning and by browser tests. The time limits are estimates, not field data, and no
physical scanner was tried.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Reversal on another device | Green needs a check with the node in the last 20 s: one request a second for pending entries, and two to four more when the height changes | One request per card: hundreds of cards may be uncleared. Staying green without a connection: that is a false verdict. Turning red: the issue is committed, so the card is white and says why. |
| Second scan of an issued card | Selects it for 30 minutes, asks until 8 hours, and then issues anew; a second scan after the result also asks | Always issuing breaks "scan at the gate and at the scoop". One threshold either issues twice to a slow line or shows an old green. Within the 30 minutes, one rescan of an uncleared card cannot be told from the scoop's scan; it says "Scanned again". |
| Age of a verdict | The device's clock or the ledger's date, whichever says older | The device's clock alone: a phone that was off may restart with its old time. |
| Second scan of a refused card | Predict again, and submit only if the refusal has ended | Keeping the old red is false after a delivery. Submitting each time doubles the airtime of refusals. |
| Saving a scan | A synchronous log in `localStorage`, then IndexedDB; the household's size is read at delivery | IndexedDB alone: a reload aborts waiting transactions. |
| Order of cards | The last scan, recent refusals, then the newest | Oldest first hid a refusal on a phone. Newest first hides it two scans later. |
| Recognizing a scan | Timing: at least half of the key intervals are at most 60 ms, and Enter ends it | A prefix needs every scanner configured. Dropping leftover text would issue to card 514 if a Bluetooth scanner paused inside 51514, so the card asks. |
| `12.000` | Always a question | Deciding by the device's locale, which is often not the clerk's or the paper's. |
| A card on a tally sheet that was also scanned | The sheet records it, and booking warns | Leaving it off the sheet, as first written: the scan may be refused or expire, and the goods would go unbooked. |
| 150 depots on the valley page | One stacked bar per item, then the eight most urgent depots for one item | A heat map of 1,050 cells does not fit a phone, and must be searched for the depot to supply. |

## Mistakes

- The pause before late typing was first measured on `beforeinput`, whose time is that of its dispatch, not of the key.
  The test with explicit key times issued to card 521034. It now uses the key's time.
- While a reloaded page connected, the sign-in field had the focus, so a scan would have replaced the token.
- A node that lost its disk cannot list an entry as reversed. For such ids the console asks for the prediction of a reversal.
- Each verdict searched the whole queue, and every card was rendered. See below.

## Measurements

Main-thread CPU time in headless Chromium at 390 px, on a loaded 32-core machine; one run each, of five scans.

| Uncleared cards | Before: idle, per scan | After indexing reversals and rendering 40 cards |
|---|---|---|
| 1 | 14 ms/s, 37 ms | 9 ms/s, 49 ms |
| 501 | 111 ms/s, 1,155 ms | 12 ms/s, 131 ms |

The two changes were not measured separately. The valley page appears 41 to 64 ms of wall time after its tab is chosen
(six runs), with a substituted reply of 150 depots and 7 items.

## Planted bugs

Five were planted in one run, and each failed its own test: no replay of the log, no use of the ledger's date, green
before the first check, no undo of a scan in a dialog, and no priority for refusals (on the phone only).
