# The console lost unsent entries, or sent them unchecked

**Found by** models acting as testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rescan in a later visit deleted an unsent scan that was given on paper, and said "Hand over" | Only a refused handover was spared | Every handover that the ledger may lack stays | `decisions.test.js`: "keeps an unsent scan that was given on paper" |
| Clearing the browser's data lost the unsent entries of an open tab | The tab kept a closed database | It opens a new one, and saves its entries again | `faults.test.js`: "keeps the unsent entries of an open tab" |
| A second tab queued a form without its warnings | It replayed every record of the log | A running tab claims its records | `documents.test.js`: "displays the warning of a form that is being checked" |
| A stocktake showed a repeated confirmation twice | A tick kept its goods after their reversal | The page takes them out of the book | `counts.test.js`: "shows a waybill's goods once" |
| Under load, the card of a withdrawn scan vanished after **Wrong card** | By the code, a check saw the withdrawal before its reply, and left the request for a flag | Both paths clear that request | `decisions.test.js`: "corrects wrong cards", which failed once |

**What remains.** Without an open tab, the browser had the only copy of an unsent entry, and a browser gives no other origin access to it. No page can restore that.
A form whose tab is closed, reloaded or frozen during its check is queued without its warnings, because it was submitted.

**Cost.** A tab opens 3 s later if an ended tab has left a record.
