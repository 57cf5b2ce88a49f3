# The console's queue

## Problem

A commit takes seconds and a clerk has a line of people, so many entries are open at once on a phone that may reload,
lose its Wi-Fi or lose power. No entry may apply twice, and no unconfirmed entry may look confirmed. The options below
were compared by reasoning and by the fault tests in `tests/console/faults.test.js`; nothing here was timed.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Storage | IndexedDB with strict durability: the id is on disk before the first try, and the check for a duplicate card is atomic across tabs | `localStorage` has no transaction and no sync. Web Locks would add the former but need HTTPS, which a depot lacks. |
| Waiting for commits | One long poll for the oldest pending entry, because a depot's entries commit in order | One long poll per entry: a browser opens six HTTP/1.1 connections to a host, so the seventh scan could not be sent. Polling each second adds half a second on average. |
| Verdict | One card per entry, with the card number as large as the verdict | One large panel for the latest result: a clerk who has just scanned the next card would read it as that card's verdict. |
| Allowance check before submitting | The node's prediction, shown as a warning while the entry is submitted anyway | Refusing on the prediction: a pending reversal or receipt can make it wrong, and the auditor would not see the attempt. |
| Quantities | A number and an explicit unit, multiplied as decimal text | Free text: `5` for an item counted in grams would issue 5 g. |
| Second scan of an open card | Selects it | Issuing again: scanners bounce, and the ledger accepts both issues if the allowance covers them. |

## Mistakes

- "Reversed" was first derived from the reversal's own card, so clearing that card turned the issue green again. It is
  now stored in the issue's record.
- Clearing a card moves the next one under the finger, so a double tap would clear an unserved household. A second
  clear within 500 ms is ignored.
- The first screenshots showed `1 l oil`, which reads as eleven. Litres are now `L`.

## Planted bugs

Three bugs were planted in one run, and four tests failed: omitting `first_tried_height` (the lost-reply and lost-disk
tests), removing the duplicate check, and removing the double-tap delay.
