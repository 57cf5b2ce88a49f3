# The offline counter

## Problem

A depot that was cut off showed Wait for ever, and clerks fell back to paper, where nothing checks an allowance. Serving without a
quorum is safe only if no other depot can serve the same persons meanwhile, whatever officers and other depots do.

## How a change waits for the home depot

| Option | Verdict |
|---|---|
| Defer the operation until the acknowledgement | `undo-depots` must not wait for the depot that it undoes. A register of thousands of rows would apply in parts, and reports replay operations at their own position. |
| Give each change a later effective date | A connected depot, the usual case, would delay every move by 14 days and a period. |
| **Apply the change at once, and hold the persons** | Chosen. Only the ordinary issue waits. Every path that changes a home or moves persons ends in one of two functions, so a later operation cannot forget the rule. |

A hold follows persons through splits and merges. Shares within one household are not told apart, so a merge holds the whole receiving
household. Undoing that merge releases it. An acknowledgement names the height that the node had, and not its own position: a node may
be heard while it hears nothing, and would otherwise acknowledge changes that it has never seen.

## How an entry is marked

A new kind would have needed its own code in counts, lots, reversals, reports and searches. An offline entry is instead an ordinary
one with a tag among its facts. The tag is announced by a combination of bits that no encoder wrote before, so no other entry grows.
It costs 8 bytes with the date: an issue takes 12 bytes instead of 4, and a basket of three items 17 instead of 9.

The tag is the height of the node's state and a counter. The ledger books it once, which makes a resend after a lost disk or a checkpoint
safe without ids on air. The height also tells which splits and merges the depot had not seen.

A withdrawal cannot name its scan's sequence number, because the node's own entries may overtake the scan. It names the scan's
position in the queue and its card. Naming the scan's content would have doubled its size and matched equal scans.

## Detecting a lost disk

The vote record does not suffice: a node that is cut off casts no vote, so a rollback within one outage would go unnoticed, and the
counter would serve the same households again. `node.offline` has the highest ticket. It costs one more sync for each batch of
submissions, and only while the counter is enabled.

## Measurements

With 3,000 queued baskets at a real node, each took 2.3 ms of CPU from the first to the last, the process peaked at 35 MiB, and the queue
committed in 72 s among four depots. The search detects each of eight removed rules within its first 13 seeds: the holds of a move, a split and
a lifted policy, the acknowledged height, the tags, the overdraw's mark, the 14 days and the rollback check.

## Wrong guesses

| Guess | Found by | Rule now |
|---|---|---|
| After a checkpoint, each skipped sequence number was one entry of the queue | The search: a date report had overtaken the queue, so a handover was dropped as `unknown` | Generated entries are counted apart, and an unbooked handover is always kept |
| Any unbooked offline entry can be sent again after a checkpoint | The search: a rejected withdrawal shifted the targets of later ones | Only handovers are |
| A handover divides evenly among the persons whom the depot saw | The search: one of them had collected before, so the others kept an allowance | What one household cannot bear goes to the others first |
| The awaited depot itself may go on serving | The search: its waiting scan spent the shares of merged persons whom it had then served offline | A hold binds every depot |
| The monotonic clock can wait for the radio | The browser test: with a dead radio, nobody could state the date | It starts with the process |
| A reversal's encoded target is its true one | The browser test: a search for the card stopped the node with a corrupt index | The index and its check both resolve the target |

## What an independent test found

Each was found by reading the code, and then reproduced on four node processes. The seeded search had missed them: its clocks are always
right, its ration never changes, and no depot stays away for long.

| Wrong guess | Wrong answer | Rule now |
|---|---|---|
| The hold on overdue entries protects every handover's date | A resent entry is new to the queue. While the ledger's date lagged, a handover of 2 April was booked on 26 March, and the household collected again in April, unreported | The resend is refused until the ledger has its date, or the depot's own date equals the ledger's |
| A household keeps the charge of persons who have gone back | After a merge and its reversal that the depot had not seen, a ration per household was charged to both households | They take back what they brought, as with a ration per person |
| The committed state shows which cards await a resend | An issue right behind a queued replacement or split applied | The state after the queue counts too |
| Tickets only rise | They start again on a new disk, so a backup of the former one passed for complete | `node.offline` has the height too |
| The date tells who held a card | A card that officers gave out again, at the same depot, charged the new household | The reassignment's height decides |
| Today's limit and size apply to a past period | A lower ration in April made a handover of March an excess; a greater ration or size hid a true one | The state keeps replaced limits, and a hold keeps the changes of size |
| A period's collections are still in the state | From 14 days after its end, an overdraw went unreported | Such a handover is marked as unchecked. Keeping the collections would let one silent depot grow the state without bound. |

## One division instead of two

The first version divided a handover at its commit among the households that its persons were in by then, and stored a share in each. The
ordinary carry-over then ran over those shares. The two divisions had to agree on every undoing, and a stored correction (`MovedCharges`) made
them agree in most cases. In about 2 of 1,000 histories they did not: seeds 95560, 97545 and 97660 had a false excess, a second ration and an
unreported overdraw. The shares also needed a false date, to sort behind the moves.

| Option | Verdict |
|---|---|
| Refuse a move until the home depot has acknowledged | It needs a second phase for each split, and `undo-depots` would wait for the thief. |
| Correct the division case by case | Three such corrections had not sufficed. |
| **Store the handover in the served household, with its base height as its position among the moves** | Chosen. The carry-over that every other collection uses divides it, so the result is that of a serial history. The second division, its rebalancing and its records are deleted. |

An overdraw then has a definition: a collection that would have been rejected in that serial history. Judging only the present households was
a wrong guess, on paper: a later merge hides the excess, and its reversal brings it back unreported. So each *stage* between two moves is
judged, which needs the order of a collection and an arrival on one date. The excess moves to the next period at the same position. If it
also stayed in its own, a later merge would absorb it, and it would be charged twice.

`offline_order.rs` runs each random history twice, with a prompt and a delayed handover, and compares every card.

## A withdrawal after a lost disk

Seed 95129's wrong stock was the known case: after a lost disk, a visitor's issue took the position of a withdrawn scan of the same card.

| Option | Verdict |
|---|---|
| A bit in the boot entry says that the queue was lost | A restored backup commits its scan after that entry, so its withdrawal would always fail. |
| A generated marker before the first new issue | Generated entries wait for the next review, so issues would have to wait for it too. |
| New issues carry the height of their acceptance | It costs bytes on air for an unknown time. |
| **No household is served until the devices have resent** | Chosen. It replaces the test for the depot's own households, which had already needed one fix. Visitors now wait for the supervisor too. |

Two more paths lead to the same position. A withdrawal that finds nothing consumes its tag, or a second lost disk would repeat it. One from a
device that turns up after the supervisor's statement is not sent.

Of 2,800 further seeds, one failed (210384): a restored backup sent a withdrawn scan again, at a position that its withdrawal did not name. The
search had exempted restored scans, but only in one order of events. A restored disk now ends its scans as `unknown`, and both exemptions are deleted.
Seed 220067 was a fault of the model. It excused an unmarked excess 31 days after the handover, but collections expire 31 days after their own
date, which may be the first of the period. The ledger had marked that handover as unchecked. The model now requires that mark, exactly from then on.

Seed 233200, the only failure of 4,000 more, was a second ration. A node lost two disks, and gave out no ticket on the one between. `node.offline` then
had ticket 0 and height 0, so the third, empty disk passed for complete, and served from a state below the depot's acknowledged height. The record now
takes the height at each change of its state too. The search has no vote record, which would have closed a real counter if the node had voted meanwhile.

An independent test then got a second ration with the backup of a former disk that `restore` had brought up to date: its ticket and its height both
reached the record's. `restore` now deletes `node.offline`, so the next boot awaits a resend, as the manual had said.
