# A count's correction applied twice

**Found by** models acting as testers, on real processes, and in part recorded as guesses in `count-conflicts.md`.

| Find | Cause |
|---|---|
| A reversal or a late issue behind 8 more counts; a tenth pending count | The log of 8 read as complete |
| A late issue, a recount or a transfer's reversal behind a count of 0.1.0 | Only the log was read, and it starts empty |
| A count dated by a stalled or mistyped ledger date | The log had neither the depot's date nor later corrections |
| A count that waited 8 days in a stall | Execution skipped a count that had become too old to replace |
| A reversal across a count of at most half its size; a late issue on the day of a surplus | The size or sign of a difference was taken for its cause |
| A book quantity that recurred, or that preceded a late issue or a reversal | The search stopped at the first match, and looked only at counts |
| The reversal of a count that a second one had confirmed | Counts without a change were not logged |
| A valid count refused after `move-stock` by another depot, or behind 50,000 entries | The node stores only its own entries' movements, and the search had a fixed length |

**Fix.** Rule version 3 has a `CountHistory`. It logs every count with its date and the epoch of date corrections,
keeps a horizon for evicted corrections and for those of versions 1 and 2, and records moved stock. It is derived from the
old records when it is read, so admission uses it under every version. Sequence numbers and dates decide; where they
cannot, the entry is refused, and the request can state the answer with `ignore_later_counts` or `after_sequence`. A
reversal is rejected at execution, so its statement is part of the entry. The search takes pending entries by their
movements, and goes on for 7 days to compare all possible readings.

A count between a restart and a jump of the date may be as late as the new date, because a power cut stops clocks without
a chip. The first form missed that, as a tester showed, and had two faults of its own: a count took any date that its depot
had reported, and an evicted count still blocked entries after its reversal.

**Rejected.**

- Comparing readings over the whole history. The stock of an item that is issued one by one takes every value in every
  supply cycle, so nearly every count would be ambiguous. The console sends `after_sequence`, and needs no window.

**Later finds**, by a model acting as tester and by the histories of `physical_stock.rs`.

| Find | Fix |
|---|---|
| A sender's return behind a count whose shortage hid the returned goods | Any difference rejects it |
| A late issue behind a matching count that was evicted, or of an earlier release | Every evicted count leaves a horizon, and the node searches its own entries from before the upgrade |
| A confirmation of goods that a count had seen, in either order | Refused if the surplus is over half the quantity |
| Against that first form: a confirmation of two lots, or of a waybill that was booked late | Lots are compared singly, and the day before the waybill counts too (7 days refused ordinary deliveries) |
| A count behind the reversal of a return | That movement is a reversal under rule version 3 |
| A matching count behind a late issue | Refused like any other. Behind a reversal it passes, since that is often booked again. |
| A book quantity from a gap in the node's history | The gap is a possible reading, and the undo log and the horizons tell what it may hold. If the log starts after the gap, it may hold anything (seed 114,488). |
| A book quantity that recurred under a wrong date | The 7 days are counted across jumps |
| A pending reversal that admission took for rejected, but that applied | It conflicts whatever its predicted outcome |
| A count under a date that lagged by one day, or beyond a midnight | The lag lasts from the restart of half of the depots to the next jump |

**Confirmations.** A model acting as tester, and the late deliveries in `physical_stock.rs`, found seven more ways past the check.

| Find | Fix |
|---|---|
| A surplus of several waybills, or of a whole one that is confirmed in parts, exceeded the upper bound | A count records whether goods were in transit. The bound holds only for a waybill that was booked after it. |
| Several lines of one item | The bound applies to their sum |
| The waybill was still pending at its sender, with the count before or behind the confirmation | What no waybill covers has the ledger's date, and a pending confirmation counts whatever its predicted outcome |
| A surplus of release 0.1.0, or one that 0.2.0 had evicted | It has any size. Its date is at most that of the depot's next issue, and only waybills from before the upgrade are compared. |
| The book quantity recurred after the confirmation | The two readings are ambiguous, also in a gap, where the undo log has the confirmation. An earlier fix had allowed this for receipts, which are no longer checked. |
| A count that matched a surplus, which was then reversed and booked as a confirmation | The surplus includes what the count would add again |
| A waybill under a wrong date followed the wrong correction | Each sender records which corrections precede its waybills |

**A count that waited while officers moved the stock** restored it at the suspended depot, or erased it at the other, as a model acting as tester
showed. An entry has no time of admission, so a count without `book_quantity` that would undo a move is rejected, until one has started from the
stock after it. Rejecting every such count would refuse the ordinary one that follows a move. A tester passed the first form with an earlier pending
count, and with pending issues that left under half of the stock. The same tester showed that a receiver's `return` and `move-stock` are arrivals too,
which a count may have seen in either order. Both now have the checks of a confirmation; a move, which has no waybill, looks back 7 days.
It ignores a surplus of up to 1% of the stock, because one weighing difference that matched a remnant rejected the whole move. A count that was
pending during the move is checked at execution. The first form rejected such counts without an end, as a tester showed. The second passed
one whose book quantity was near the present stock, but issues of over half the moved quantity bring the stock back to the figure from before
the move, and the goods were booked twice. No figure shows when a count was made, so its entry now records `ignore_later_counts`, and the first
count after a move needs that for a surplus of about the moved quantity. So does any within 7 days, because a tester passed the check with an
earlier pending count that matched. The same tester passed the move's own check with an opening count, which now counts, and with the goods of
three depots, which exceeded twice each one's quantity; the upper bound now comes from all suspended and removed depots. A count records
whether such a depot held its goods. Only then does an opening count block the move, because depots open with similar stocks. Letting such a
count block it beyond 7 days, for as long as its undo record lasts, was built and undone: as a tester showed, one long-suspended depot made an old opening count
block every later move, and the count could not be reversed once goods had been issued. The tester's further lead was right too: after its resumption, the source could
reverse an entry or book a paper issue that a count at the destination had already corrected.

**A book quantity that the ledger never showed**, such as one in the wrong unit, applied its difference until the goods had their first
correction, as a model acting as tester showed. It is now refused.

**The sender took back goods that the receiver had counted**, and both depots held them, as a model acting as tester showed. The sender's
`return` and `reverse` now run the check of a confirmation at the receiver. A faulty receiver can block neither, because the sender can state
`ignore_later_counts`. The first form rejected the immediate reversal of a mistyped transfer behind an earlier surplus of that day, as the
reference model showed; a waybill now records such a count, and a reversal ignores it. For the other order, the sender's entry leaves a
record at the receiver, and a count within 7 days is rejected if its surplus is about that quantity.

A second tester broke that first form in six ways:

| Find | Fix |
|---|---|
| After a lost disk, a retry applied again if only one try had recorded `ignore_later_counts` | Orphans are compared without it |
| `import --ignore-later-counts` stopped at a return under rule version 2 | The field is dropped there |
| A surplus that a recount had removed, or a return that was reversed, still blocked | Later shortages are subtracted, and the reversal deletes the record |
| An earlier count deleted the record | It stays for 7 days |
| A surplus of two loads exceeded the upper bound | That includes the goods in transit |
| A count before the waybill passes its reversal | None: see the table below. Refusing it was the first form. |

A third tester broke those fixes. Small shortages added up to a removed surplus, so now one count must remove it, and only for the sender, who cannot
reverse the count. The receiver's return stays rejected behind a recount, which has the same entries as a loss. That recount is also looked up in the undo log, a reopened waybill keeps its preceding count, and the source of two moves is compared with
the right one. The same tester confirmed goods that an opening count had seen. Admission now refuses that, and a return, if the count added at most twice the goods in
transit. A larger one has the same entries as an ordinary opening stock. The check is partial: it reads only the last 8 counts, and covers neither a `reverse`
nor a count that commits after the return. Those need the opening stock in the horizons and a check at execution, which was not built.
That check first refused the sender's return after the receiver's recount too, as a tester showed; it now passes. So does a return behind an unrelated
shortage of over half of the load, which has the entries of an inexact recount.

**A lag of one day.** The clocks' correction of it had the entries of a midnight. Taking the first midnight after every restart for it
refused the next day's paper issues after each upgrade. But a node knows the difference: after a correction, its clock or device shows a
day that began before the node's last estimate. It now reports that in an entry of its own kind, and more than f of those make the step a jump.

## What no rule can decide

The ledger and the node are functions of the requests and their dates. Each row has two histories with the same requests, field for field
and on the same days, up to the entry in question. So every rule gives both the same result, and no applied result is right for both.

| Requests | History A | History B | Result |
|---|---|---|---|
| Send 100 l, confirm 98, count +2 `found`, `return` | The 2 l were still on the truck: stock +2 | They are the 2 l that were found: +0 | Rejected |
| Issue 10 kg, count +6 `found`, `reverse` | The household brings 10 kg back: +10 | It took only 4 kg: +0 | Rejected |
| Confirm 1,002 l, count -2, `reverse` | 2 l are lost, and the goods go back: -1,002 | Only 1,000 l came, and go back: -1,000 | Rejected |
| Issue 50 kg, matching count, `reverse` | The goods come back, or go to the right card: +50 | The issue was false, and hid a theft: +0 | A |
| Matching count, `late_issue` of that day | The goods left after the count: -50 | They left before it, and a false issue hid that: -0 | A |
| Count +500, `receive` 500 | A first count, and then a delivery: +500 | The count saw the delivery: +0 | A |
| Send 500, count +200, `confirm` | 200 were found, and then the truck came: +500 | The count saw the truck, and 300 are lost: +0 | A |
| Count +500, two days later send 500, `confirm` | 500 were found, and then 500 were sent: +500 | The waybill was booked late: +0 | A |
| Count +20,000, 8 days later suspend a depot with 20,000, `move-stock` | The surplus has another cause: +20,000 | The goods came long before the suspension: +0 | A |
| Count +5 of 100,000, `move-stock` of 5 | A weighing difference: +5 | The count saw the remnant: +0 | A |
| Count +500, send 500 that day, `reverse` | 500 were found, and the transfer was mistyped: +500 at the sender | The waybill was booked late, and the goods came back: the receiver must lose them too | A |
| Count -100, refill, 8 days later count -100 from the first level | A new loss: -100 | An old sheet of the first loss: -0 | A |
| Restart, count, a midnight, `late_issue` of the new day | The power was off for a minute: the issue follows the count | It was off for ten hours, which no clock shows: it precedes the count | A |

`reason_code` does not separate them: whoever counts does not know the cause of a surplus, and writes `found` in both. Neither do lots,
heights or the order of entries, which are equal. `histories.rs` plays the first three pairs. Applying the entry and judging
by what follows does not help: history B needs no further entry in any of the three.

A refusal is the only result that is never wrong, and costs history A one field. The first three rows get it, because a count that differs is
a sign of an error. Three finds ask for A there. A build that gave it, by `reason_code` and a threshold, passed them, and gave history B on
real processes 19,904 l for 19,902, 100,002 kg for 99,996 and 20,998 l for 21,000.

In the other rows A is daily work, and B needs a second error or a late booking that nothing shows. Refusing them was built for each, and
withdrawn: a depot that counts daily could correct no wrong card, a first count blocked the next delivery, and a tank that is refilled to one level
could not be counted. They stay open.

Three cases of the upgrade lack their evidence:

- A late issue behind a matching count in a gap of the node's history, which has two errors that cancel too. A count of 0.2.0 is now found in the undo
  log. One of 0.1.0, or an evicted one, has left nothing in the state, which equals that of a depot that never counted.
- A late issue behind a count under a date that lagged under 0.2.0, whose state has neither restarts nor jumps. It equals the state after a count on the
  right date and an outage, whose paper issues are the ordinary ones.
- The undo record of a matching count of 0.2.0 has no lot, so it blocks the reversal of any earlier count of its item. That is a refusal with a way through.

**Tests.** `arrivals.rs`, `cancelled_arrivals.rs`, `counts.rs` and `book_quantities.rs` have each find. `physical_stock.rs` plays 300 histories of 350 steps against
a model of the shelf and of the households' collections; under rule version 2 most of them end with wrong stock. It found two holes in the first form of this
fix: a matching count that replaced a difference across a reversal, and a late issue that fell back on an expired lot.

**Cost.** More refusals, each with a way through. Checking a count through `POST /v1/predictions` behind 4,000 entries of
the last 7 days took a median of 2.5 ms (21 requests, dev profile, loaded host), and 0.6 ms with `after_sequence`; release
0.2.0 took 0.5 ms. Every movement of a counted item now rewrites its history, which version 2 did for 35 days after a
difference. Four processes of each release committed 20,000 entries of two items, 4% of them counts and half with lots, in 260 and 317 blocks.
`restore` then took 0.22 to 0.28 s of processor time with release 0.2.0, 0.65 to 0.78 s with this code on the same archive, and 0.81 to 0.93 s on the archive
of rule version 3 (five alternating runs, dev profile, load average 50). So rule version 3 costs about 8 µs per entry there, with its further blocks.
