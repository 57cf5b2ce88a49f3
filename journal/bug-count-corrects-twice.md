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
| A confirmation of goods that a count had seen, in either order | Refused if the surplus is over half and at most twice the quantity |
| Against that first form: a confirmation of two lots, or of a waybill that was booked late; a delivery that had been passed on made a count ambiguous | Lots are compared singly, the day before the waybill counts too (7 days refused ordinary deliveries), and only arrivals after the latest reading count |
| A count behind the reversal of a return | That movement is a reversal under rule version 3 |
| A matching count behind a late issue | Refused like any other. Behind a reversal it passes, since that is often booked again. |
| A book quantity from a gap in the node's history | The gap is a possible reading, and the undo log and the horizons tell what it may hold |
| A book quantity that recurred under a wrong date | The 7 days are counted across jumps |
| A pending reversal that admission took for rejected, but that applied | It conflicts whatever its predicted outcome |
| A count under a date that lagged by one day, or beyond a midnight | The lag lasts from the restart of half of the depots to the next jump |

**No rule can apply an unasked reversal behind an unrelated difference.** Three finds ask for that. A build that skipped counts
with `reason_code` `found`, and without `entry_error` also differences up to half, passed all three and the finds that oppose them. On
real processes it then gave wrong stock for each of these histories, whose requests up to the reversal are the same, field for field.

| Requests | The find's history | The other history | That build's stock in it |
|---|---|---|---|
| Send 100 l, confirm 98, count +2 `found`, `return` | The 2 l are still on the truck | They are the 2 l that were found | 19,904 for 19,902 |
| Issue 10 kg, count +6 `found`, `reverse` | The household brings 10 kg back | It took 4 kg, which are booked next | 100,002 for 99,996 |
| Confirm 1,002 l, count -2, `reverse` | 2 l are lost, and the whole confirmation is wrong | 1,000 l came, which are confirmed next | 20,998 for 21,000 |

The direction of a difference tells nothing either, because a loss can outweigh the goods. So both histories get a rejection
that names `ignore_later_counts`.

**Open.** In each case ordinary work sends the same entries, and would be refused.

| Case | Tried |
|---|---|
| A reversal or a return behind a count in which two errors cancelled, as when a thief books a false issue | Rejecting it behind any standing count passed every find, and was withdrawn: a depot that counts daily could correct no wrong card without an override |
| A receipt of goods that a count has seen | The rule for confirmations was withdrawn for receipts. Nothing shows that their goods predate the count, so it refused a first count of 500 followed by a delivery of 500. |
| A confirmation behind a surplus of another size, or behind one of release 0.1.0, whose size is not recorded | Without the upper bound, `book_quantities.rs` exceeded its limit of a third of the counts refused |
| A late issue behind a count in which two errors cancelled, if that is of its day, of release 0.1.0, or of 0.2.0 and in a gap | Refusing it works, and also refuses the afternoon's paper issues after a correct count in the morning |
| A count under a date that lagged by one day, which the clocks then corrected | Taking the first midnight after a restart for that correction works, and refuses the next day's paper issues after every upgrade or short power cut |

**Tests.** `arrivals.rs`, `counts.rs` and `book_quantities.rs` have each find. `physical_stock.rs` plays 300 histories of 350 steps against
a model of the shelf and of the households' collections; under rule version 2 most of them end with wrong stock. It found two holes in the first form of this
fix: a matching count that replaced a difference across a reversal, and a late issue that fell back on an expired lot.

**Cost.** More refusals, each with a way through. Checking a count through `POST /v1/predictions` behind 4,000 entries of
the last 7 days took a median of 2.5 ms (21 requests, dev profile, loaded host), and 0.6 ms with `after_sequence`; release
0.2.0 took 0.5 ms. Every movement of a counted item now rewrites its history, which version 2 did for 35 days after a
difference; that was not timed.
