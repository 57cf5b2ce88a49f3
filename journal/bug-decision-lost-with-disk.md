# A decision about a scan was lost with the disk

**Found by** a model acting as tester, over HTTP.

**How it showed.** One device marked a waiting scan as given on paper, or withdrew it with the offline counter closed. The node lost its disk, the scan's
own program retried it, and the node told it to hand the goods over. A marked offline handover that `node.unbooked` queued again read the same.

**Cause.** The node took the retry of an unknown scan for a new one whenever the ledger had no equal entry. That shows that the scan was not booked, but not that nobody decided about it.

**Fix.** `node.offline` records whether the node has ever had a decision, and the ticket of the last one.

| At the start | Retries of scans that were first tried before |
|---|---|
| The data directory covers the record, or the node never had a decision | Are admitted as before |
| It is empty or a backup, and the node has had a decision | The recovery point are `unknown`. A backup's undecided scans end so too. |
| The record is missing or a copy | The recovery point are `unknown` |
| The key is new | The change of the key are `unknown`. Scans that an operator moves from the former node are admitted only if that node has the block of the change. |

`node.unbooked` also keeps the paper marks of its entries. Both new fields fit into the zero padding of `node.offline`, so its format stays 1.

| Rejected | Why |
|---|---|
| Only a second copy of each decision beside the key | On one SD card both are lost together. |
| A question instead of `unknown` | The retrying program cannot know what another device decided, and every client handles `unknown` already. |
| `unknown` after every lost disk | A depot that only scans would lose its waiting scans for nothing. |

**Cost.** One more sync for a decision at a depot without the offline counter. After a lost disk, a clerk scans the waiting cards again. Goods that were given on paper are booked from the tally sheet.

**What remains.** A retry without `first_tried_height` equals a first try. A backup of the data directory that is restored together with one of `node.offline` is an
[image](bug-fork-after-lost-disks.md#what-no-design-can-prevent) as far as its own waiting scans go, unless the offline counter has been enabled.

**A replacement node** got a scan without its mark, or before its withdrawal, and said "hand over". The list from which an operator copies the entries now adds `scan_mark`, and the new node stores it with the scan.
It also refused the listed form of a withdrawal, which has `is_counted`. The test is `listed_scan_takes_its_decision_to_a_node_that_never_had_it`.

**Tests.** `crates/node/src/tests/decisions.rs`.
