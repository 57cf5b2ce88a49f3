# Offline handovers that were booked late went unchecked

**Found by** review. In each case a second ration was booked as `unchecked_allowance`, and was not deducted.

| Trigger | Cause | Fix | Test in `handovers` |
|---|---|---|---|
| A depot had no entry for weeks, and was then cut off | Only the periods within 14 days of its last entry were kept, although a depot without entries follows the ledger | The periods within 366 days are kept | `handover_of_a_depot_that_had_no_entry_for_months_before_its_outage_is_checked` |
| Officers changed a limit meanwhile | Any change of a ration declared the older collections lost, even those that were kept for the depot | Only a change of the period, or a correction of the date, does so for those | `handover_that_is_booked_months_after_a_change_of_the_limit_is_checked` |
| The household had been split months ago | Any move ever made counted as one that the state might have lost | The state keeps the date of a household's last deleted move | `late_handover_to_a_household_that_was_split_in_an_earlier_period_is_checked` |

**What remains.** The depot is silent for over three months, and the period's length changes or the household moves in or after that period. Keeping every move while any depot is silent would stretch the limit of 32 changes per family over a year in the whole valley.
The expected failure is `handover_that_is_booked_months_after_a_change_of_the_period_is_checked`.

**Failed.** Keeping the awaited collections valid across a change of the period made that test pass, but the check then uses the new periods for old dates.
After 30 days had become 60, a household with one ration in each of two former periods had the second one deducted. `handover_within_its_former_period_is_not_deducted_after_the_period_has_doubled` guards against that. A fix needs the former periods in the state.
For the same reason, such a handover is marked as over the allowance beside `unchecked_allowance`, although nothing is deducted.

**Cost.** The households of a depot that never returns keep up to a year of collections, instead of one or two periods. One date for each household that has moved.

## A registration that a wrong date applied

A set-back took the registration back, but recorded its depot as a former home, which admitted earlier paper to the unregistered card. The offline counter needs that record, since it may have served under the wrong date.
The record now has the height for the counter, and apart from it the last date on which the home was due, which a set-back leaves as it was. The test is `paper_is_rejected_on_a_card_that_only_a_wrong_date_has_registered`.
