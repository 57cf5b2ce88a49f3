# Nobody owned the answer to "may these goods be handed over?"

**Found by** models acting as testers, on unchanged processes and in Chromium.

| How it showed | Fix |
|---|---|
| A scan that was withdrawn and served offline read as applied, so its household got two rations | The withdrawal is stored with the scan's id, and the verdict reads it |
| `submit` exited with 0 for a waiting scan with `--offline`, and for an issue with a pending reversal | It follows the node's verdict |
| **Hand over offline** survived a reversal, a replaced card and further scans. A lot on hold turned green once it was empty | The console polls the same verdict for every card |
| **Given on paper** lived in one browser, so another phone handed the goods over again | The node stores it. An unsent scan is sent as a dated issue |
| **Mark as given** took the date of the press, ignored a count, and withdrew a scan that it could not replace | One request with `replaces_id` records both entries or neither, under the scan's date |
| A decision on a phone without Wi-Fi was dropped once the scan had committed | The node accepts it later; a clerk's late withdrawal becomes a flag |
| A scan that was given on paper took the next period's ration, and a row with another quantity could not be booked | The question `repetition` offers to replace the scan by the row |
| A wrong offline card, or an absent phone's scan, blocked its household | **Withdraw** on the card and under **Entries** |
| Two tabs were both green, a reversed card refused its household, and a basket per person ignored a pending split | Each is a small change in the console's queue |
| An interrupted `submit` had not printed its id | It prints a generated id before the first try |

**Cause.** A withdrawal was known only to a preview that each block discarded, and each client derived its own verdict from different fields.

**Fix.** `decide_handover` is the only place that decides. A decision is a submission that names its scan by id, so it shares the sync, the idempotence and the restore of every other submission.
The console's `card-checks.js` and `issued-lots.js` are deleted, and so is most of `revalidation.js`.

**Tests.** `goods_that_clients_were_told_to_hand_over_or_gave_on_paper_are_booked_exactly_once` polls every scan after each block while a second device decides about it. `tests/console/decisions.test.js` has the screens.

**Options that were dropped.**

- A column on the scan's own row needs a second kind of write, and has nowhere to go if the withdrawal reaches a replacement node before its scan.
- Replacing every scan that was given on paper by a dated issue would ask for its lot and its order against counts at each press, in the middle of an outage.
- Letting a clerk withdraw a committed scan would let clerks reverse any issue.

**Cost.** Database version 7, and up to two index lookups for each reply. A scan after a reversal now issues again, as it always did on another device.
A withdrawal that is not an offline entry, and the mark **Given on paper**, are on the node's disk only. [A lost disk](bug-decision-lost-with-disk.md) makes their scans `unknown`.
