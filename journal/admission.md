# One admission for submissions, predictions and the simulator

In release 0.3.0 the HTTP module decided retries, preconditions and count conflicts. The simulator called a smaller function below it,
and a prediction ran its own copy of four checks. With questions that would not do: a prediction has to ask exactly what the submission
will ask. `replica/src/admission/` now has one function, `prepare_entry`, that all three reach, and HTTP only maps a `Refusal` to a status.

## A retry without its answers

An answer is resent under the same id. A client that crashes forgets the answer and retries the first body, so both bodies must be one
request. Most answers are not content, and `to_content` drops them. Three are content: a lot, a count's date, and the date that
replaces a delayed `"now"`. Two late issues of different lots are different entries.

| Option | Result |
|---|---|
| Treat the bodies as different | 409 for an honest retry. After a lost disk the node finds no equal entry, asks again and applies twice. |
| Drop these fields from the content | A reused id with another lot gets the first result, which confirms goods that were not booked. Hashes of earlier releases no longer match. |
| Scan the entries without id for a possible match | The scan stops at 5,000 entries and then assumes a match, so a restored node would answer every such request with 428. |
| Fill the retry's absent fields from the recorded entry, and store a second key without those fields for each entry without id (chosen) | Hashes are unchanged, another lot gets 409, and the lookup stays one b-tree search. |

The second key errs towards `unknown`: after a lost disk, a late issue without a lot equals an earlier one with any lot.

## Pending entries and the sheet

A receipt that is pending when the sheet opens has physically arrived, so `after_sequence` counts the queue. The first version assumed that a
queued entry keeps its position. It does not: after a restart the boot entry commits first. With 500 kg pending at the sheet, 30 kg after it
and a restart, the count left 101,028 kg instead of 100,528.

| Option | Result |
|---|---|
| Open the sheet only with an empty queue | No stocktake during a stall, which is when entries stay pending |
| Shift `after_sequence` past each overtaking entry | Wrong for a client that takes the number from a committed entry |
| Store with each submission the number that it would have had (chosen) | Exact, for a few bytes on the node's disk and none on air |

A disk that is lost with pending entries still invalidates an open sheet, since other entries take those numbers.

## Predicting a series

An import must not stop midway at a limit, so the node predicts its whole plan. Passing the earlier rows as the queue would execute them
again for each row. The node instead advances a copy of the ledger by one block for each row.

One node of four, dev profile, on a shared machine; 20,000 entries for each request. Each figure is one run, and the peak includes the rows above
it. The node had 26 to 29 MiB before the first.

| Entries | Reply | Collected: time, peak memory | Streamed: time, peak memory |
|---|---|---|---|
| Issues | 1.5 MB | 0.83 s, 53 MiB | 0.90 s, 34 MiB |
| Dated receipts | 1.5 MB | 0.66 s, 54 MiB | 0.84 s, 34 MiB |
| Counts that each get a question | 13 MB | 0.57 s, 95 MiB | 0.61 s, 34 MiB |

The first version looked harmless because its test sent receipts, whose replies are short. A prediction holds a whole problem document, so
even an empty one is large. The reply is now streamed. Counts of one item with one cut-off each read all the rows between, which is
quadratic: 2,000 take over 4 s. No real sheet counts an item that often, and the node yields to other requests every 5 ms.
Yielding every 50 entries had let a status request wait 431 ms there; now the longest wait was 21 ms.
