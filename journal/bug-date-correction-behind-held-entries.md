# Held entries keep the correction of the date off the air

**Found by** a model acting as tester, on four processes. It is open.

**How it showed.** Officers mistyped `set-date` during a distribution, or the ledger resumed after an outage of 100 days. Every depot had a pending
issue, and `admin publish` of the correction was refused at each of them.

**Cause.** A depot's entries commit in order. Pending entries wait for the right date (rule D4), and the fragments of `set-date` would wait behind
them. Only a date report overtakes the queue.

None of these options is built; they were judged from the code.

| Option | Verdict |
|---|---|
| Let fragments overtake the queue | A count's cut-off and an open stocktake name pending entries by their future numbers, which are corrected only for generated entries. A fragment would shift them, and give a wrong stock. After skipped blocks it would also be taken for the head of the queue. |
| A kind of fragment that the ledger counts as generated, sent as a date report is | It should be correct, and is the next thing to try. It needs a new entry form, and a result by `id` for an entry that is outside the queue's order. |
| Let the depots' reports move the date back, or by over 92 days | A fault that is common to the clocks would then move the date without any officer. |

**Meanwhile.** A supervisor states the ledger's date at one depot until its queue is empty, and then the true date. On real processes, officers could
then correct the date in both cases, and every queue drained. That depot's pending entries are judged under the wrong date.

**Test.** `date_is_corrected_while_every_depot_holds_an_entry` is the expected failure.
