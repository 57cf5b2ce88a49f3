# The console in a stall

A model acting as tester found these. Each was reproduced in Chromium against four real nodes. The options were compared by reasoning.

| History | Result | Cause | Fix |
|---|---|---|---|
| A truck is confirmed as Now after the cut-off, and ticked while pending | 20,795 L for 20,395 | The tick had no sequence number and was dropped. The console expected a question, but the node orders such an entry by its number at acceptance. | `counted_ids` |
| A receipt is pending, or a load is taken back, after the cut-off | No checkbox | The list needed committed movements, and the search without a card omitted returns | `predicted_movements`, and an index key for returns |
| A row is superseded by a count that the page has not displayed | "This would be recorded as well", and no refusal | The repetition check ran first | For a count it runs last |
| A phone's wrong clock passes midnight while a receipt waits | The receipt was dated yesterday, and today's count absorbed it | Only the device's clock dated it | See below |
| Earlier, with today's date, in a stall past midnight | The input refused the date | Its limit was the ledger's date when the dialog opened | One input for all dialogs, limited by the latest of the ledger's, the depot's and the device's date |
| The card `..` | "No route" | A browser resolves `.` and `..` in a path, even if they are percent-encoded | The console refuses those two; every other text reaches the node's parser |

## Naming a pending entry

- **Its predicted number** was rejected: a boot entry or a date report may overtake it between the review and the submission, and the number then names its neighbour.
- **Waiting for the commit** was rejected: nobody could submit a count in a stall.
- **Its id** is stable. Admission translates it under the same lock as the preparation, and removes the number from the answers of any question.

## Dating a waiting entry

The first idea was to use the depot's own date at the entry's creation. That fails, because a signed-in device is the depot's first source: the wrong phone would confirm itself.

The entry's age and the ledger's date that the device last saw give a range, which is usually one date and needs no clock. Within a longer range, the device's and the host's
clock decide if those that show today's date agree; a stated time replaces both. Otherwise the node asks. An undated entry was rejected as the fallback: it applies
without a question after a count that states that everything was booked, and the supervisor cannot know what waits on a phone.
