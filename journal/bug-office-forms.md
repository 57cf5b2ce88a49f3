# The console's office forms booked twice, dropped an entry or ended with a wrong stock

Found by a model acting as tester, in Chromium on seven nodes of 0.4.0. The tests are in `tests/console/documents.test.js` unless a row names another.

| How it showed | Cause | Fix |
|---|---|---|
| One delivery note was booked as "Now" and as "Earlier". | The search for repetitions compared dates first, and never the reference. | An equal delivery note matches on any date. A recent equal entry matches if only one of the two states a date. |
| Back or Escape during "Checking…" dropped the entry (`duplicates.test.js`). | It was saved only after the prediction. | It is in the queue's log while the node is asked, and only Cancel closes a submitted form. |
| A waybill in two loads left no true way through a stocktake. A tick did not confirm the rest of a partly confirmed one. | The browser kept its own list of waybills, and tied all confirmations to one checkbox. | The list is what the node has in transit after its queue. Each confirmation is an entry with its own checkbox. |
| A lot that was counted as 0 could not be written off. | Only the rows of lots in stock had the button. | The item's row has it, and the node asks which former lot it was. |
| "6 drums", overtyped with "1200", booked 240,000 l. | A typed unit changed the unit list for good. | It ends with its text. |
| A mistyped year made a delivery vanish into a count. | Nothing showed the count's effect before Submit. | The form stops at a date that is 28 days old, or that contradicts a count at which everything was booked. |
| The later expiry date of a lot could not be written off or sent. | An entry named only the lot's code. | From rule version 5, the node adds the chosen dates as a fact when the default order would take others. |
| Take back and Fill used figures that others had changed meanwhile. | The forms did not compare them again. | They stop and state the present figure. |
| Tokens, Valley and Radio links showed old data as current. | Each waited for its own slow poll. | They follow the status feed. |

Asking about every equal entry whatever its date was rejected: a week of equal daily supplies, typed in one sitting, would meet a question in each row.
An equal reference of a transfer is not enough either, because it may be a truck's number.

The cost of the log: if a second tab opens while the first is frozen in a check, it queues the entry, which is then sent without the form's warnings.
