# Resending skipped a handover, booked one twice, or created stock

**Found by** models acting as testers, on unchanged processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A handover was resent before its delivery, and the stock was 500 kg instead of 300 | The handover raised the stock by its shortage, for good | Rule version 5 records the shortage. An offline arrival that a later tag has overtaken takes it back, unless a count lies between them. | `every_order_of_resends_gives_the_physical_stock` |
| A node from an image reused a tag, and another household's resent handover read `booked` | A tag was the entry's only identity | A resent entry gets a new tag if this disk has another entry with its own | `handover_is_booked_although_an_image_has_reused_its_tag` |
| A repeated `submit --offline` made `resend` skip a handover | The repeat recorded its id as `unknown` | The node records no such offline repeat. If the id is taken nevertheless, `resend` uses another. | `repeat_after_a_lost_disk_leaves_its_id_to_the_resent_entry` |
| A tally row that was booked before the resend charged one handover twice | Only scans waited for the resend | Late issues wait too | `tally_row_waits_for_the_resent_handovers` |
| Visitors waited for the resend too | A resent withdrawal could hit a new issue at the position of its scan | A withdrawal never takes a submission of this disk for its lost scan. So only the households that the depot may have served offline wait. | `household_of_another_depot_is_served_while_resends_are_awaited` |
| `resend` stopped at a question, and printed options that it lacked | It took no answers | It takes them for the first entry that asks, and goes on with the others | `a_resend_takes_the_answer_to_its_question` |
| With the disk and a device lost, the handovers were gone | Only those two had a copy | The node appends each offline entry to `node.unbooked` beside its key, and queues the missing ones at its next start | `a_handover_survives_the_loss_of_the_data_directory_and_of_its_device` |

**The option that was dropped.** The node could collect the resent entries, and queue them in tag order at `confirm-resent`. That needs a stored state outside the queue, and does nothing for a device that turns up later.
Settling in the ledger needs neither. It is complete: in the true order no prefix of the tags has a negative stock, so the overtaken arrivals cover every shortage.

**An image of a whole machine** has an old record too, so the node cannot tell it from a power cut. It now awaits a resend once a block has a client's entry that it lacks, or a device resends a proven entry from at or after the height of its boot.
Before either, its inputs equal those of a correct run.

**What remains.** The handover keeps its `shortage` mark in the report. A delivery that was pending without a tag takes nothing back if a person enters it anew after the handovers, or if its retry states no height.
If every copy is lost, the history equals one without the handover, and no fix is possible.

**Cost.** One more synced write for each batch of offline entries, and a record for each depot and item that has had a shortage.

## After blocks were given up

A model acting as tester found that no device could resend a handover whose tag had a height above the resumed ledger's, and that the node answered 503 for one from `node.unbooked`. Both checks took such a height for a lag or an invented tag.
A recovered node now accepts it with its proof, and the counter skips the booked tags when the ledger reaches that height again. The test is `handover_from_blocks_that_were_given_up_is_booked_*`.
