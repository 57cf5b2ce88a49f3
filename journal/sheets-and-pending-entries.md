# Sheets and pending entries

A sheet's `after_sequence` includes the pending entries. Tests on real clusters found two wrong stocks and one needless question.

| History | True stock | Ledger | First fix |
|---|---|---|---|
| 4 receipts pending, sheet, lost disk, 4 write-offs, count | 20,357 l | 20,420 l | The question `previous_disk` |
| An issue pending, sheet with its goods in the store, commit, count | 19,937 l | 19,997 l | The question `counted_entries` |
| Sheet, a receipt that stays pending, count | | A question | None: its number at acceptance orders it |

In the first fix, the store recorded where the entries from another disk end. A sheet at or beyond that number asked, unless this disk accepted one of its
entries before the sheet's date. The node kept in memory which entries were pending when each sheet was opened.

Rejected without measurements:

- A sheet that waits for the pending entries. Nobody could start a count in a stall.
- A sheet that omits pending issues. That guesses the other way for a program that books goods which have left.
- Asking after every boot. Depots that are off at night would get the question at each stocktake.

Two cases remained: a restart forgot the sheets, and a copy of the disk that lacks no committed entry looks current.

## The sheet identifies its entries

| Option | Verdict |
|---|---|
| The node stores each sheet | A restored disk loses that record too. `/v1/balances` gives the same number, and the console polls it. |
| A second field | A program that omits it gets the wrong stock. |
| A long number that encodes the entries | Spreadsheets round it. |
| `after_sequence` is text while entries are pending: `814-P3-7F2A1C` | Chosen. Clients copy it as before. |

The text has the number of the clients' pending entries and a checksum of the last one's id and acceptance time. Its bytes would not
do, since the test's lost and later receipts are equal. If the entry at that position has another checksum, every entry since is in doubt.
The question `previous_disk`, the stored end of foreign entries and the sheets in memory are gone.

## `book_quantity`

Asking about each entry that could have been pending asks about the first entry after every figure. The node instead remembers its last
ticket whenever it shows the stock, and asks unless it showed the figure only before it accepted the entry. I first exempted issues at the
counter; seed 11 of the count model refuted that. One case is left: this node shows the figure before the entry, to nobody while it is
pending, and the person who counts reads it at another depot's node meanwhile. Those requests equal an ordinary count's.

## A departed receiver

Its sender's answer takes the load from its stock. Recording the answer for a later `move-stock` would show a wrong stock until then.
The price is that a hostile sender can lower a departed depot's stock by a waybill that was open when it departed.

## Found by review and by a tester

| History | Result | Fix |
|---|---|---|
| An awaited issue follows the count, and is reversed later | The stock lacked it | The cut-off moves before that issue |
| An entry is booked between `counted_entries` and its answer | `is_counted` covered it too | The answer lists its entries, or beyond 64 their last ticket |
| A boot entry overtakes the queue between a question and its answer | The answer named other entries | It names pending entries by ticket |
| A sender cancels 64 waybills | It evicted the receiver's record of a stock move or of a returned load | Separate limits, and a question about evicted loads |
| A sheet from an old disk that has not caught up | The entries that it lacks were added again | Entries without a submission are in doubt |
| A figure is read while a count is pending | The newer count was refused as older | `newer_count` |

The first five came from reading the code. The last came from random histories on four processes, with stalls, kills, restored disks, lots,
reversals and overlapping sheets. After the fix, six such histories of 200 steps and seeds 20,000 to 21,199 of the model gave the physical stock.

## A second tester

| History, on five processes | True stock | Ledger | Fix |
|---|---|---|---|
| A departed receiver has counted a load, officers move its stock, and the sender takes the load back | 200,000 kg | 200,500 kg | The return is refused until the destination has counted |
| `move-stock --is-counted false` waits for an approval, while the goods arrive and are counted | 200,000 kg | 300,000 kg | The statement names the destination's next entry, and covers no later count |

Taking the load from the destination's stock would let one member lower another's. Refusing the move while a load is in doubt would give
each sender a veto. Refusing the return for good would leave its waybill open.
