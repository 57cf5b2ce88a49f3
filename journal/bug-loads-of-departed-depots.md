# Two bugs when a sender takes back a load from a departed depot

Found by review. Both have a test in `loads`, and that of the second is expected to fail.

**A false answer lowers the departed depot's stock.** The sender states whether the receiver's last count included the load. Take two runs in which a depot counts 100,000 kg with a waybill of 500 kg open, and is then suspended.
In one the load had arrived, and 500 kg of other goods were missing; in the other it had not arrived. The ledger is equal in both, and the same entry is true in the first and false in the second.
A rule that ignores the answer leaves 500 kg too much in the first run. So only a second witness could decide, such as a new operation for officers. The harm is at most the waybills that were open at the depot's last count, and a count corrects it.

**After `move-stock`, the return waits for a count at the destination.** The load is then in a member's stock. Taking it from there on the sender's word would give the false answer above power over a member.
Booking the return without that shows the goods at two depots until the count. The refusal is the only one of the three that gives no wrong stock, and it names the count that ends it.

## Second reading

A model acting as second reader agrees that no rule can tell the two runs apart. Both arguments assume that the sender is the only witness, so they do not show that no fix exists.
Officers are trusted, and already state a fact about a count in `move-stock`. With their statement about the load, the first bug would need a false officers' quorum, and the second return need not wait.
That needs a new operation, which nobody has tried. The first harm also reaches a member: `move-stock` then moves too little, until the destination counts.

## The fix of the first

The two runs show that no rule which books at once is right in both. One that waits is. From rule version 5, the answer "counted" is rejected with `load_at_departed_depot` while the departed depot holds those goods,
so no depot's word lowers another's stock. The return is booked by the receiver once it is resumed, or by the sender after `move-stock` and a count at the destination, as in the second bug.

**Cost.** An honest sender waits too, and until then the load shows at the receiver and on its waybill. A return with that answer that is pending when rule version 5 starts is rejected.
The test is `false_answer_of_a_sender_leaves_the_stock_of_a_departed_receiver`. The tests of the former rule now run under rule version 4.
