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

**Open.** Each has an expected failure.

- A forward step of the node's or the device's clock makes an issue look like an earlier visit's, and so does a stall of over 8 hours
  that ends just before the scan. A submission has only the wall clock's time. Taking every issue of the ledger's date for recent would
  question each second handover of a day, and no monotonic clock survives a restart.
- After a night without power, a node's stopped clock makes yesterday's issue recent, so the clerk is asked. Bounding the age by the
  device's clock was tried and undone: a third tester showed that a scan from just before the date advanced was then issued again.
- A gap hides an item without a limit in a basket that also has one with a limit, and a dialog's entry that the page's total includes.
  A gap has only a date, so asking would question every such entry for a day.
- A replacement at another depot is not followed, because no read names a card's predecessor. The household's limit still holds.

**Tests.** `tests/console/check-scope.test.js`, and the replaced card in `register.test.js`.

**Cost.** For up to 8 hours after the last date of a gap, each scan of a basket without a limit needs "Issue again".
