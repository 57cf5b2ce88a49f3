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

An issue that commits after more than 8 hours, just before its card is scanned on another device, still counts as an earlier
visit, because a submission has no time of commit.

**Tests.** `tests/console/check-scope.test.js`, and the replaced card in `register.test.js`.

**Cost.** For up to 8 hours after the last date of a gap, each scan of a basket without a limit needs "Issue again".
