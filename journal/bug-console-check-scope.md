# The console's check looked at the wrong entries

**Found by** a model acting as tester, in Chromium against four nodes, with libfaketime for the clocks.

**Cause.** The check took what one search returned at the time of the try for all that had happened around the entry.

| How it showed | Fix |
|---|---|
| 210 imported rows hid an equal receipt and a count. | The search pages back to the entries that the page had shown. |
| A receipt or a scan that waited on its device was booked twice. | The 30 minutes and the 8 hours count back from when it was saved. A scan is not sent after 8 hours even if it had a try. |
| After a stall of 9 hours, a scan repeated the issue for which it had waited. | An issue that was pending at the scan always counts. |
| A gap of the history hid receipts, counts and issues of items without a limit. | A gap above the page's height is a question, and so is a scan for which the state has no evidence. |
| A tally row and a scan of one day in Vanuatu both applied. | The sheet's date is local. |
| A confirmation without a waybill, or an issue to the replaced card, was missed. | An absent waybill matches any, and the search follows this depot's replacements. |
| "Submit it anyway" and "Issue the new basket" overrode entries that nobody had seen. | The question names them, and an override covers only the displayed entry. |
| Last week's imported issue stopped today's scan, any later scan questioned a tally row, and midnight turned each green card white. | The row's date, the scan's time and the device's clock rule these out. |
| A count was refused while the 20 newest entries were pending. | The search for `after_sequence` pages too. |

A second tester found these in that fix:

| How it showed | Fix |
|---|---|
| The old card's issue was missed on the same device or behind a pending replacement, and a reversed replacement was followed. | Only the scanned card's own queue entries are exempt, and a replacement counts while it stands. |
| "Not sent" named an entry that had been reversed since. | A held entry is checked on. |
| An entry that 0.2.0 had saved had no check. | It gets one. |
| Scans and imported rows of other days questioned a tally row. | A scan's local time and a row's own date decide. |

A third pass closed four cases that had been left open, and one that a new tester found:

| How it showed | Fix |
|---|---|
| A forward step of the node's clock made an issue or a receipt look old. | The node compares its wall clock with the time since boot, and a search reports the step. It counts while the ledger's date is the entry's, because a resumed virtual machine also steps. |
| A forward step of the device's clock let the same card collect again. | The node's time must agree that the uncleared issue is old. The test of a rescan after three days had aged only the device, and now ages both. |
| The ledger's date jumped by three days between two scans, after a weekend without power, and the card collected twice. | The date overrules the node's clock only across a restart, which a search reports. The test of a device whose clock stood still now gets the reply of a restarted node. |
| A gap hid an item without a limit beside one with a limit, and a dialog's entry that the page's total included. | Both are questions. |
| A replacement at another depot was not followed. | A search lists the household's former cards. |

A tester of those fixes found these, of which the first two were partly new:

| How it showed | Fix |
|---|---|
| After a node's clock was set back, every repetition passed. hyper renews its `Date` header only once the clock is past the cached time. | The node writes that header itself. |
| After a clock that was a month ahead was corrected, old issues stayed recent. | A backward step always counts, and across a step of 8 hours or more the ledger's date overrules the clock. With any step, a correction of 5 s let a card collect twice. |
| After a step of the device's clock, the first of two uncleared baskets was issued again. | No entry that the device takes for an earlier visit's is exempt from the node's check. |
| At a node that was cut off, a card that another depot had just given out got one person's ration, or a second one. | Such a scan waits until the node has caught up. |
| A tally row missed a scan from before a correction of the node's clock. | Both checks use the corrected time. |
| An issue to a replacement card was missed once the replacement was reversed. | The search follows this depot's withdrawn cards while no household has them. |

Three of the open cases were then closed:

| How it showed | Fix |
|---|---|
| An issue to a card that another depot gave out and withdrew was missed, because the state links such a card only to its predecessor. | A collection of today at this depot that no entry explains is a question, also without a gap. Two older tests that age an entry now age its collection too. |
| After a step of the device's clock, a card whose issue was reversed was issued anew. | The node's time must agree that the reversed issue is old. |
| A node restarted with a clock that was days ahead, and every issue looked old. | A clock that has left the ledger's date since the issue is not believed. |

A tester then entered a tally row under a replaced card, beside the scan of its successor. The search of a tally row now follows replacements forward too.

**Open.** Each has an expected failure.

- A step of the node's clock of up to two days still hides an issue if the node restarts, as does any step with which the ledger's date advances between the scans, and so does a stall of over 8 hours that
  ends just before the scan. No monotonic clock survives a restart of the host, and taking every issue of the ledger's date for recent would
  question each second handover of a day.
- After a night without power, a node's stopped clock makes yesterday's issue recent, so the clerk is asked. Bounding the age by the
  device's clock was tried and undone: a third tester showed that a scan from just before the date advanced was then issued again.
- An item without a limit leaves no collection in the state, so its issue to another depot's withdrawn card is still missed. Finding that card takes a scan of the register.

**Tests.** `tests/console/check-scope.test.js`, the replaced cards in `register.test.js`, and
`step_applies_only_to_earlier_submissions_of_this_process`, `search_names_the_first_ticket_since_the_node_started` and
`date_header_is_read_from_the_clock_for_each_reply`. No test sets a real clock; the testers' scripts did, with libfaketime.

**Cost.** For up to 8 hours after the last date of a gap, each scan of a basket with an item without a limit needs "Issue again".
Until that date ends, each dialog asks once. Both take a gap with entries of the node's own depot. Each scan reads its household once more.
