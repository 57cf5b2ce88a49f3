# A lost delivery that was entered anew doubled the goods that it had supplied

**Found by** a model acting as tester.

**How it showed.** A delivery of 500 kg was pending, the offline counter handed over 200 kg of it, and the disk was lost. The resent handover found no stock and raised it by 200 kg.
A supervisor entered the delivery anew, and the stock was 500 kg for 300.

**Cause.** Only a tag or the height of a first try showed that a delivery preceded a shortage. A new entry has neither, and is equal to a real second delivery.

**Fix.** While such a shortage is part of the stock, the node asks the question `shortage` about a delivery of those goods. It does not ask if the delivery's date follows the shortage's booking, or if it arrives "now" over 14 days later.
A count ends the shortage, and so the question. Taking every next delivery for the lost one would lose 200 kg whenever the lost one is never entered again, or is entered second.

**Test.** `lost_delivery_that_is_entered_anew_after_its_handovers_gives_the_physical_stock`.

**Cost.** One request field, `precedes_shortage`. A depot whose offline handovers never exceeded its stock meets no question.

## Two wrong stocks with true answers

Found by a model acting as second tester.

| How it showed | Fix | Test |
|---|---|---|
| `import` gave one answer to every delivery of a file, so none was true if only some had arrived | `--shortage-lines` names those | `only_the_named_deliveries_take_a_shortage_back` |
| A retry with `"precedes_shortage": false` took the shortage back, because a cut-off node's height is the same before and after its handovers | The stated answer overrides the height | `retried_delivery_that_denies_preceding_the_shortage_takes_nothing_back` |

The browser test is "asks whether a delivery that is entered anew has supplied the offline handovers".

## At the open offline counter

The counter did not ask, since a tag orders an offline arrival against the handovers. The tag of a delivery that is entered anew is later than theirs, so the stock stayed too high.
The counter now asks the same question, and its entry carries the answer, also in the copy that a device resends. The test is `lost_delivery_that_is_entered_anew_at_the_open_counter_gives_the_physical_stock`.
