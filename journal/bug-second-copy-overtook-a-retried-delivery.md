# The second copy of a handover overtook the retry of its delivery

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** A depot without rice booked a delivery of 500 kg as an outage began, and handed 200 kg of it over offline. Its data directory was lost. The device sent both again in their order, and the stock was 500 kg instead of 300.

**Cause.** The node had already queued the handover from `node.unbooked`, so it ran short and raised the stock. Only an arrival with an offline tag took such a shortage back. Without that file, one device's order was kept.

**Fix.** The record of a shortage has the height at which the counter accepted its handovers. If the retry of an arrival states a `first_tried_height` that is no greater, its node gives it an acceptance date, and the ledger then takes the shortage back.

**Test.** `pending_delivery_that_is_retried_after_its_handovers_gives_the_physical_stock`.

**The option that was dropped.** The file could hold the pending deliveries too. They have no tag, so any equal delivery in the depot's history would end them as `unknown` during the catch-up.

**What remains.** A delivery that is entered anew, or retried with height 0 as by `submit --id` with a chosen id, has nothing that orders it. The handover has a `shortage` mark, and a count corrects the stock.

**Cost.** A few bytes on such a retry.
