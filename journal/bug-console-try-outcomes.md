# The console misjudged what became of a try

**Found by** a model acting as tester, in Chromium against four nodes.

| How it showed | Cause | Fix |
|---|---|---|
| A second tab marked an entry "Not recorded" that applied. | It decided from its old copy of the entry. | It decides in the transaction that stores the result. |
| An entry whose tries got 412 and 422 was "Outcome unknown". | Any earlier try counted as open. | The queue counts the tries that the node has not refused. A 503 stays open, since a read after the admission can cause it. |
| After a lost disk, an applied confirmation or count was "Not sent" and could be cancelled. | It resembled itself without its id. | Such an entry is `unknown`, as a scan is. |
| "Send in my name" ended a supervisor's saved entry with 403. | The button ignored the role. | A clerk is not offered it. |
| One scan that got 503, because its lot expires under a disputed date, held all later scans of the device. | The queue was sent strictly in order. | Later entries pass a scan that gets 503, and pass any other such entry if they have other items. The first fix let only scans pass, and a tester got one past its own card replacement. |

**Tests.** "sends a later scan…" and "keeps the order…" in `tests/console/faults.test.js`, the last three of `tests/console/check-scope.test.js`, and "does not offer to cancel a receipt…" in `duplicates.test.js`.
