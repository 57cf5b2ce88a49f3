# Counts by stated facts

**Problem.** Rule versions 2 and 3 guessed whether a count had seen some goods: from a surplus of over half a delivery, twice
the goods in transit, 1% of the stock, and windows of 1, 7 and 35 days. Each pass of fixes added a threshold. Release 0.3.0 still
had nine known issues on counts and lots, and it refused ordinary work, such as any reversal after a count of -1. Two histories can send
identical requests and need different stocks, so no rule over quantities can be right. `count-conflicts.md` has the earlier attempts.

**Decision.** People state times, and the node asks where those leave an order open. `docs/ledger.md` has the rules.

## Where the decision is made

| Option | Verdict |
|---|---|
| Admission decides, and the entry carries one bit for each line | The lots that a line draws, and the last count, can differ at execution. Entries of an earlier release would need a second rule. |
| Execution decides from the stated facts, and admission finds the questions by executing the entry after the queue | Chosen. There is one rule. An entry that meets an unanswered question in its block is rejected, which covers the upgrade and races with other depots. |
| New fields in each entry kind | Changes every match on `Entry`, and the kinds' bytes. |
| A prefix, like the submitter's | Chosen. `"now"` takes 1 byte, a date 3, a date with an answer 4, a count 5, and one with a cut-off 9. An issue at the counter is unchanged. The row codec sends such an entry as raw bytes. |

The movements after a cut-off are only in the node's history, so admission sums them. Pending entries may get another outcome than
predicted. The count carries its difference if pending entries only follow it, and the sum of the later movements if they only precede
it. Either is then exact. With both kinds pending it carries both numbers, and is rejected unless they agree.

## Rules that differ from the design

- **An issue to a household takes `occurred_on` too**, and `"unknown"` is a value. Otherwise an imported issue is either "now", which is false,
  or a late issue, which officers must enable.
- **A sheet's `after_sequence` includes the pending entries.** With only committed ones, a receipt that waits in a stall looks later than the count.
- **A pending entry after a cut-off asks** unless it is an issue or its date decides. A program may have taken the cut-off from the last reply.
- **The reversal of a replaced count does not ask.** It moves no goods, so there is one true answer: the stock stays.
- **Two counts whose order is unknown ask** (`newer_count`). "Equal cut-offs" is only true of exact ones: two sheets of one date have the same
  range, with movements inside it.
- **The sender's return has two questions**, about the receiver's count and about its own. One load can be in both, so one `is_counted` cannot answer both.
- **`move-stock` can name the counted items.** One flag would also drop the items that the destination last counted months ago.
- **A date wins over `is_counted`.** One answer for a basket must not override a line whose count is on another date.

## What the physical model found

`tests/ledger/count_model/` has two depots, rice and two lots, late documents, trucks that turn back, void and real reversals, five forms of
count, stock moves, and outages in which date reports overtake the queue. Its shelves share no code with the ledger. I had taken the
first version of the rules for exact. The model found five wrong results in it:

| Seed | Cause | Fix |
|---|---|---|
| 13 | The receiver's return changes no stock, so the time at which the ledger showed `book_quantity` ran across it | A return and a matching count end that time |
| 20 | Two counts of one date had "equal cut-offs", and the older replaced the newer | `newer_count` |
| 1,028 | A count named a pending receipt by its predicted number. A date report overtook it, and its reversal did not ask. | The count numbers pending entries among the clients' entries only, and the state keeps each depot's last 32 generated ones |
| 2,909 | A stock move was placed by sequence number alone, on a day without entries | It is placed by its date too |
| 4,760 | One count used up the mark of a returned load, and a second count from before the return did not ask | A count asks about every load that went back since its first date |

Three of the five lay beyond the 150 seeds that the test runs by default. After the fixes, seeds 5,000 to 14,999 gave no wrong stock and no false
refusal in any of three profiles. The table is for 2,500 of those seeds, with 40% of the documents late.

| Requests with `occurred_on` | Entries and counts | Questions | Per 100 |
|---|---|---|---|
| None | 401,970 | 164,014 | 41 |
| Half | 401,970 | 122,482 | 30 |
| All | 402,391 | 81,165 | 20 |
| All, none late, and no exceptions (3,000 other seeds) | 588,715 | 0 | 0 |

The last row does not count the statement of each stocktake. Its counts never meet a pending receipt, which would ask. Under rule version 3,
50 of 50 histories with late receipts and write-offs end with a wrong stock, and none without late documents. Release 0.3.0 checked neither kind
at admission, so the deleted checks would not have helped.

## Limits

- A count keeps 16 ranges of the entries between its cut-off and itself that it has seen. Beyond that, a reversal may ask where it need not.
- A node without its history cannot tell whether an entry was booked between the `book_quantity` of an earlier version's count and that count, so the question about its reversal includes that case.
- `sheets-and-pending-entries.md` has the later changes for pending entries and departed receivers.
