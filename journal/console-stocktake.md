# Stocktakes and stated times in the console

**Problem.** A model acting as tester got a wrong stock from the console of release 0.3.0 in seven ways, on real nodes. Each
time the console had not asked for a fact that only the user knew.

| History | True stock | 0.3.0 showed | The missing fact |
|---|---|---|---|
| Count 21,000 L; issue 200; receive the 1,000 that the count saw | 20,800 | 21,800 | When the goods arrived |
| A truck unloads 500 kg; count 100,200; confirm its waybill | 100,200 | 100,700 | That the count includes the truck |
| Count a loss of 250, then write it off | One loss | Two | When the goods were lost |
| Receive a depot's truck, then confirm its waybill | Once | Twice | Where the goods came from |
| In a stall a receipt of 650 waits; count 21,450 | 21,450 | 22,100 | That the receipt precedes the count |
| Count 20,200 on paper; supply 150; type the count | 20,050 | 20,200 | When the count was taken |
| A truck brings a new lot | Once | Twice | The lot had no row to count |

`tests/console/counts.test.js` has each history, and `month.test.js` an ordinary month. The month first met a needless question about a repeated supply, because its days passed in seconds of the node's running time; the test now turns the node off overnight. The options below were compared by
reasoning about these histories, not by measurement.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The default of Now and Earlier | None. It costs one tap in each dialog. | Now as the default reproduces the first and third history for anyone who overlooks the field. |
| A ticked waybill | The tick opens the usual confirmation, dated at the cut-off. The counts then list it in `counted_sequences`. | Counts first, then a confirmation with `is_counted`: if one count is refused, the confirmation states something false. Confirming in full on Submit cannot express a partial arrival. |
| Where the sheet lives | In the browser, with its cut-off on the printed page | At the node it would need a table, an owner and an expiry, for two numbers that paper holds. |
| The difference in the review | The movements of the node's prediction | See below. |
| A missing digit | A difference above a quarter of the book needs a tick. It never changes what is booked. | A required reason on each row slows down an ordinary count, and is chosen without a look at the number. |
| A lot with two expiry dates | The request lists `expected_lots`, and the ledger compares them with a trial execution. | The browser had a copy of the order in which lots are taken, which ignored pending entries. A date in the entry's lines costs airtime for a rare case. |
| Back in a half-filled dialog | The dialog opens again until Cancel is pressed. | A stored draft needs code in each dialog. |

## Wrong first attempts

- **Differences from the sheet's own book.** The review first subtracted the book at the cut-off. That is wrong once a document
  that precedes the cut-off is booked after it, and a sheet that is typed in on another device has no book at all. Asking the
  node for the book as of an old entry fixed only the second case. The prediction fixes both, so the questions now come before the review.
- **Only printed sheets could be typed in later.** A supervisor who had counted without a sheet could then only press Start
  count, which is the sixth history again. The entry number is now optional.
- **"Now" was taken literally.** A clerk types a delivery minutes after it is unloaded, and a cut-off can fall in between. The
  sheet therefore lists such entries for a tick. A question about each would have been asked in every ordinary month.

## Silent input

Two more faults had one cause: the dialog ignored a part of its input. "Goes back" was ignored when the quantities left no
remainder, and a truck's line without a quantity was dropped. The label "Arrived" invited the first, since a load that goes
back has arrived too. The dialog now asks what the depot keeps, and both dialogs refuse input that they would not book.

## The overview

Days of cover divide the stock by the last 30 days' issues. An empty depot issues nothing, so after a month the depot in most
need showed "No issues". Showing every stock of 0 as a shortage would flag each food depot for medicines that it never held.
The ledger keeps a stock record once a depot has held an item, and the overview now uses that to tell the two apart.
