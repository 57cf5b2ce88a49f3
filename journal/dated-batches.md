# A batch commits only under a date that its depot has checked

## Problem

A depot checks the ledger's date before it sends an entry (rule D4), but the entry could still execute under another one.

- A batch whose signature named no parent was valid for ever. A depot that was cut off signed one, the date was set ahead, and the
  batch committed on reconnection. A household that had collected got a second ration.
- A block's own reports, or a `set-date` in it, changed the date under the block's other entries.

A simulation of 7 nodes, in which 6 clocks jump by 30 days during a stream of counts, shows both. Without a check of the date at the depot, seed 1
fails without any fault. With only the signature's date removed, the depot must be heard before it receives again: seed 2 fails after a cut of 40 s.

## Options

| Option | Result |
|---|---|
| Hold dated entries while the node is cut off | Tried earlier. A node needs 25 s to notice, and the hold broke `every_entry_commits_under_false_appeals`. |
| The ledger rejects the entries of a depot that has not reported the new date | Not built. It rejects the slowest third of the depots at each midnight, or needs a second report per depot and day. |
| A signature covers the date after the block | Not built. A confirmation is signed without the block, so each midnight would bring an amendment and its penalties. |
| A signature covers a last date, which the depot chooses | Not built. It needs a bit in each batch and a set in each proposal, and helps only a depot that lags across midnight. Its clerks learn no result before it has caught up anyway. |
| The date changes at the end of every block | Not built. The stored date of a block would differ from the one under which its entries executed, every day. |
| **A block with dated entries defers a change to the start of the next block** | Chosen. The date of a block then follows from its parent. |

A vote or a signature on the parent's hash thus covers the date already. The core offers dated entries only for the dates of the
replica's last review, which replaces the replica's own check after each commit. The other signatures cover the date explicitly. The
verifier computes it, so nothing is added on air. Boot entries, reports and operations are undated, and so reach a leader from any height.

A deferred change needs one more block. If a review finds the same height as the last one, the node repeats its report. A queue that the
unreviewed date blocks is put on hold, because only then may that report overtake it: a `set-date` under load could otherwise stop every depot.

## Cost

With a midnight at 70 s and clocks 12 s apart, the entries from 55 s to 85 s took 2.0% longer in sum than without one (7 nodes, seeds 1 to 10).
With 150 nodes at 75 entries/s and seeds 71001 to 71003, the longest wait within 40 s around the midnight was 16.7 to 16.9 s, against 15.4 to 17.2 s
without one, and the median 10.3 to 11.6 s against 10.0 to 10.4 s. Both comparisons include the airtime of the reports, which is not new.
A hostile leader gains nothing: it cannot choose a date, and it could always ignore a batch.

## What remains

A block that is locked when a stall begins must commit afterwards, and so may a signed batch that a leader has kept. The ledger's date is
then still that of the submission, so no binding helps. The reply names a lot that has expired since.

## Reports

Reports rebuild the register from operations, date reports and card replacements alone. Those blocks lacked the clerks' entries, so a change
that the ledger had deferred came a block early, and on four processes 10 issues were away from home instead of 7. After a card replacement it
came only with the next such block. The replay now has a placeholder for the omitted entries, and executes the block after a deferral.

The test of that last step passed without it. A ledger that had started under rule version 4 looked as if each block were the first of version 3,
so the replay executed every height. It skips them again.

My first placeholder was a reversal of entry 0, and the replay did reverse a depot's first entry if that was a split or a replacement. Seed 29 of a
random comparison with the ledger showed it; seeds 0 to 299 now agree. The replay also sweeps fewer unregistered cards than the ledger, so it
rejected a replacement onto the card of a reversed registration, and reported 1 person instead of 6.
