# Held entries keep the correction of the date off the air

**Found by** a model acting as tester, on four processes.

**How it showed.** Officers mistyped `set-date` during a distribution, or the ledger resumed after an outage of 100 days. Every depot had a pending
issue, and `admin publish` of the correction was refused at each of them.

**Cause.** A depot's entries commit in order. Pending entries wait for the right date (rule D4), and the fragments of `set-date` would wait behind
them. Only a date report overtakes the queue.

**Fix.** While it doubts the ledger's date and has dated entries pending, a node sends a change of the date with the prefix byte 7, alone and ahead of the queue. Rule version 5 counts such a message as a generated entry, also if
it is rejected. Counts and withdrawals already skip those, so the numbers by which they name pending entries stay right. The message is an ordinary submission with an id, and
it resolves by its content, since the ledger applies no message of officers twice.

| Rejected | Why |
|---|---|
| Let ordinary fragments overtake the queue | They would shift the cut-offs of pending counts, and give a wrong stock. |
| Overtake only once a review has held the queue | Built first. A correction that arrived during the stall, or just after it, was queued behind the entries, which the test showed. |
| Let every operation overtake | `move-stock` has movements, which a count would have to order. A change of the date fits in one fragment. |
| Let the depots' reports move the date back, or by over 92 days | A fault that is common to the clocks would then move the date without any officer. |

**What remains.** The ledger remembers a depot's last 32 generated entries, so more
failed corrections than that at one depot would shift its pending counts.

**Tests.** `date_is_corrected_while_every_depot_holds_an_entry`, and `only_a_change_of_the_date_overtakes_and_the_ledger_records_the_shift_whatever_its_outcome`.

## Held entries kept rule version 5 from starting

**Found by** a model acting as tester, on four processes. Officers mistyped the date under release 0.4.0, which left 35 to 38 held entries at each depot, and all depots then upgraded.
The ledger stayed under rule version 4, where no depot can send the correction.

**Cause.** A node announced its rule version only while nothing was held.

**Fix.** A hold that has no date report carries the announcement instead. Rule version 4 already counts an announcement as a generated entry, so it shifts no pending count or withdrawal, and no released rule changes.
Rule version 5 then starts, and `set-date` overtakes. Letting `set-date` itself overtake under the old rules was rejected, since they count it as an ordinary entry.

**What remains.** The ledger does not record a rejected announcement. So a depot whose pending proposals leave no room for one sends none while it holds entries.

**Test.** `change_of_the_date_overtakes_held_entries_under_rule_version_4`.
