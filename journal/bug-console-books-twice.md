# The console booked an event twice

**Found by** a model acting as tester, in Chromium against seven nodes.

**Cause.** Each check for an earlier entry took missing evidence for "there is none".

| How it showed | What was missing | Fix |
|---|---|---|
| A rescan issued again while an emptied node caught up. | The node reported the genesis date, which counted as days since the scan. | A stale date is ignored. A date or a clock that went back makes the visit uncertain, never an earlier one. |
| Scans at the gate and at the scoop, on two devices, issued twice. So did "Issue again" after a lost disk. | Only the device's queue was searched. | Before its first try, a scan asks the node for the card's issues, with and without ids, and displays the one that it finds. |
| By reading: that search cannot see into a gap of the history. | The entry itself. | At a node with a gap, a collection of today at this depot that no entry explains makes the scan ask. An item without a limit leaves no such trace. |
| A rescan after a refused second basket issued the first basket again. | Only the card's last entry was examined. | All of the visit's entries are. |
| A tally row that was entered again during an outage was booked twice. | A failed check was skipped for good. | The dialog also compares with the queue's applied entries, and the check runs again before the first try. |
| A dialog that was closed while the node hung was booked all the same, and so was its repetition. | The queue was read before the wait. | A closed dialog records nothing, and the queue is read after the wait. |
| Two devices received the same load five seconds apart. | An entry counted as seen once the page's total included it. | An entry with an equal line counts for 30 minutes. |
| Entries said "No entries." after a lost disk. | The page never listed entries without ids. | It does, and the node finds them by number too. |

A later tester got past the first fix in six ways, each of which now has a test:

| Hole | Fix |
|---|---|
| "Issue what remains" after a refusal at the limit repeated the rest of another device's basket. | The remainder of a scan is checked like the scan. |
| A dialog's check ran only before the first try, which may never reach the node. | It runs before each try. |
| A scan repeated that day's tally row. | A late issue of the scan's date counts. |
| A tally row in a gap of the history was booked again. | A row that is dated up to the end of a gap is questioned. |
| A tally row with a lot did not resemble a scan without one. | A line without a lot may be of any. |
| A check at the commit compared tickets, which start again after a lost disk. | The [check is a condition of the try](bug-console-check-race.md). |

**Failed attempt.** The age of an entry without id came from `submitted_unix_ms`, which for such an entry is the start of its date. From
08:00 UTC on, the issue counted as an earlier visit's. The end of its date now counts.

**Rejected:** an id derived from the card, so that the node merges the two scans. Both devices would say HAND OVER.

**Tests:** `tests/console/duplicates.test.js`; those of the reported faults fail on 0.2.0. Two older tests drop the replies of
`/v1/entries` to lose a submission's reply. They now let the search by card through, without which nothing is submitted.

**Cost:** two reads before each try of a scan.
