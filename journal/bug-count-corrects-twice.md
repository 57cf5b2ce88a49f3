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

- Deciding by `reason_code`. A supervisor also writes `found` for a surplus that a wrong issue caused, and its reversal
  would then apply twice, which 0.2.0 prevented. Any threshold on the size fails for a mistyped last digit. So three finds
  that asked for an unasked reversal or return behind an unrelated difference (6 of 10 kg, 2 of 1,002 l, 2 of 2 l) get a
  rejection that names `ignore_later_counts`.
- Comparing readings over the whole history. The stock of an item that is issued one by one takes every value in every
  supply cycle, so nearly every count would be ambiguous. The console sends `after_sequence`, and needs no window.
- Rejecting a reversal behind a count that matched. Booking an issue again for the right card is common, and the
  reversal is wrong only if two errors cancelled exactly.

**Tests.** `counts.rs` and `book_quantities.rs` have each find. `physical_stock.rs` plays 300 histories of 250 steps against
a model of the shelf; under rule version 2 most of them end with wrong stock. It found two holes in the first form of this
fix: a matching count that replaced a difference across a reversal, and a late issue that fell back on an expired lot.

**Cost.** More refusals, each with a way through. Checking a count through `POST /v1/predictions` behind 4,000 entries of
the last 7 days took a median of 2.5 ms (21 requests, dev profile, loaded host), and 0.6 ms with `after_sequence`; release
0.2.0 took 0.5 ms. Every movement of a counted item now rewrites its history, which version 2 did for 35 days after a
difference; that was not timed.
