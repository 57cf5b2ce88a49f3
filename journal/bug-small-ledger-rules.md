# Five small faults in the ledger's rules

Found by models acting as testers. Each fix needs rule version 5, except the second, which is in the node's admission.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A mistyped card got a ration, although supervisors had registered every household and officers had confirmed them | Only an officer's own registration made the register required | Confirming a new card does too, unless officers have chosen otherwise | `confirmed_registration_makes_the_register_required_from_its_date` |
| An offline confirmation was stored, committed before its sender's waybill and was rejected | The counter accepted any confirmation | It refuses one whose waybill the node lacks, and says to book it after the outage | `offline_counter_refuses_to_confirm_a_waybill_that_its_node_lacks` |
| A lost load turned up after its replacement was sent, and a second request stayed open | A surplus passed only to earlier requests | It also passes to the later ones that precede its waybill | `load_that_turns_up_passes_its_replacement_to_a_request_that_preceded_that` |
| A count gave a lot the mistyped expiry date of a reversed receipt | The reversal recorded the lot as emptied, with that date | Such a count needs `expires_on` | `count_takes_no_expiry_date_from_a_reversed_receipt` |
| An offline basket without lots would be rejected in a shortage | The adjustment needed a lot | It takes the depot's lot that expires last | `offline_issue_without_lots_is_booked_in_a_shortage` |

Keeping an offline confirmation in the queue until its waybill commits would block every later entry behind a mistyped one. Booking it at once and matching it later would let the sender's entry change the receiver's stock.
The refusal costs a depot that is cut off the booking of loads that were sent during the outage. It could not issue those offline before either.
