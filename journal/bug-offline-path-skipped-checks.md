# The offline counter skipped checks of the common admission

**Found by** models acting as testers, on unchanged processes.

| How it showed | Cause | Fix |
|---|---|---|
| One phone that was a week ahead gave a second ration | The depot's date is that of the latest device, which only the ledger's reports overrule | The counter is closed while another unrefuted source shows an earlier date that the ledger has not passed |
| A stored confirmation overtook its transfer, and was rejected | The counter accepted every confirmation, whatever its preview said | It refuses what the preview rejects, and checks `expected_lots` |
| A basket of seven lines was refused as having nine | The counter makes one line for each lot | Such a basket keeps its lines, and rule version 5 draws the same lots |
| The retry of an issue from two lots applied twice after a lost disk | Retries were compared line by line | They are compared by item totals, with or without `is_offline` |
| A retry without the answer to the question `lot` got 409 | The comparison overlooked that `is_counted` implies an unknown time | It uses the stated facts |
| While resends were awaited, a clerk reversed a committed issue with an invented tag. A late device needed a supervisor, and did not say so. | A tag is a few plain numbers, so only the role and the wait could protect it | A pending reply has `offline_proof`, a keyed hash of the entry. With it, a clerk may resend at any time. Without it, a reversal or a late resend needs a supervisor. |
| A clerk's prediction replaced the supervisor's date | `current_date` was accepted without a question | Only a date that a question has offered counts |

**Tests.** `online_and_offline_admission_agree_and_a_retry_after_a_lost_disk_applies_once` runs each seeded request in two equal worlds, and compares the verdicts and the lots.
`counter_is_closed_while_one_device_is_ahead_until_the_date_is_stated` and `answer_states_nothing_unless_a_question_has_offered_its_date` have the dates, and `clerk_cannot_reverse_or_exceed_an_allowance_with_an_invented_tag` has the proof.

**The option that was dropped.** A confirmation could wait in the queue for its waybill, but every handover behind it would wait too. The counter could not hand out those goods anyway, since its preview lacks them.

**Cost.** A truck that left after the outage began is confirmed once the radio returns. One wrong phone closes the counter until it is set or a supervisor states the date.
