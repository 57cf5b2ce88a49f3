# Registration at the depot

## Problem

A displaced family could not be registered without two officers, so it could not be fed, and food that was given could not be booked. Officers
split a household by two `set-household` operations, and the new card started with a full allowance: four members collected again.

## How collections follow persons

A collection is changed later by a reversal, a late issue of an earlier date, `restore-allowance`, `undo-depots`, a correction of the date, a
new period length and the summing of old usages. A carry-over has to be right after each. The options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| Store a carried quantity at the split | Each of the seven must update it, through any number of later splits. A late issue from before the split misses the new card. |
| Divide the usages between the two records | Reversals must find their parts again, ordinals collide in a merge, and a split copies up to 80 usages. |
| One pool for related households, in which the excess flows along the splits | It needs no order, but a newborn's share appears on the wrong card, and two new cards each show the same remainder. |
| **Store only the move (k of n persons), and derive the carry-over on each read** | Chosen. No code that changes usages knows of splits, except that no sum may span one. |

The derivation must know which usages precede a move. Dates decide, and within a day the ordinal that usages already have: the move stores the next
one. A late issue of the move's date counts as earlier, because the other guess lets those who left collect again. Only a household that stores its
first card looks for moves, so an ordinary issue does no further lookup, and no issue has another bit on air. At most 32 changes connect one family.

Undoing a merge by the even share would charge the wrong persons: A has collected, B has not, and each ends with half. So persons go back with what they
brought, or with the excess over the limit of those who stay. If the household was already over its limit by a late issue, they take that excess too.
Telling it apart needs the order of a late issue within its day, which nobody has stated.

## What officers review

The design spoke of provisional households. Invented persons could then be merged into a confirmed household and escape a revocation. So the *change*
is provisional, undoing one undoes those that rest on it, and officers sign each change's number, cards and size. With cards alone, a depot could
reverse a registration of 2 and repeat it with 15 between the proposal and the approval.

Merging has its own kind. As a split onto an existing card, a mistyped number would have joined two strangers. Sizes and home depots stay with the
officers, since a supervisor who can raise a size creates shares without a new card to review.

## Wrong guesses

| Guess | Found by | Rule now |
|---|---|---|
| A registration is reversible unless the card's own record has usages | An example: its persons had collected on a split card | Any carried quantity blocks it too. |
| A same-day late issue has the epoch of the move | The reference model, on a seed beyond the default 16: the date was set back between the two | Corrected dates are compared. |
| An officers' size is always their intent | A tester: a size of 7 waited for approvals, 3 of 6 persons were split off, and the approval made 10 | `set-household` carries the number of changes that its author saw. Comparing nonces alone would have refused every size after a split until another operation had passed. |
| Undoing a split just adds its persons back | A tester: officers had already restored the size by hand, and `undo-depots` made 9 of 6 | Such a size rises only after the review. |
| A merged card is like a suspended one | A tester: a late issue dated after the merge charged nobody | It follows the persons. |

A correction of the date does not take back a dated `undo-depots` that undid changes. `set-date` refuses to apply one early, as for a change of members.

## Figures

| | |
|---|---|
| On air | A registration is 5 bytes with a six-digit card and 16 with 13 characters; a split of two numeric cards is 8. The design estimated 12. |
| First scan to **Hand over** in Chromium, four real nodes, with one refused size on the way | 3.8 to 7.8 s in 8 runs |
| Registration to the commit of its issue, 150 simulated depots, of which 49 register 28-character cards as fast as they can | At most 30.3, 31.8, 27.3, 28.5 and 25.0 s (seeds 1 and 72001 to 72004; 5 or 6 households each) |
| The same 49 without a daily limit | The card quota stops them after 86,666 changes. The snapshot grows by 6.7 MB, and an honest depot still registers 900 households. |
| Property test, seeds 5000 to 5199 | 49,214 issues, 4,102 splits, 5,439 merges and 10,801 reversals; no share twice, and none lost in 1,549 complete periods. With half the carry-over it fails at once. |

## A card that is registered again

Another random stream of the reference model found a wrong charge. A confirmed or revoked registration leaves no stored change, so a card that an undone
split had emptied still seems to have sent its persons back. Once it is suspended, a late issue to it follows them. The state cannot tell such a card
from one that was never registered again, so admission cannot refuse the entry. Rule version 5 records the reopening; see
[bug-past-handovers.md](bug-past-handovers.md).
