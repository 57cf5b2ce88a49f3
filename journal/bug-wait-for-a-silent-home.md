# Households waited for a silent home depot longer than necessary

Found by a model acting as tester, and by review.

| Case | Cause | Fix | Test in `handovers` |
|---|---|---|---|
| The offline counter refused a home household whose scheduled smaller size had come due | Its preview applied the operation, and then enforced the hold against the depot itself | The preview's own new holds do not block | `offline_counter_serves_a_household_whose_scheduled_size_is_smaller` |
| A merge from a cut-off depot blocked the whole receiving household | A hold did not tell shares apart | In rule version 5, an issue applies if it leaves the whole shares of the persons who came by the household's last merge | `receiving_household_of_a_held_merge_collects_its_own_shares` |

## What remains

The persons who have left a silent home still wait; `moved_household_collects_while_its_former_home_is_silent` is expected to fail.
Under `home_depot` no rule can avoid that. Take two runs in which the former home hears nothing after the move: in one it serves the persons offline, and in the other it does not.
Every other node has the same inputs in both. If the new home serves them in the second run, it does so in the first, and they collect twice. Officers who prefer that risk can choose `any_depot`.

A model acting as second reader agrees. The argument covers each period that the former home can still serve, and the wait ends with the last of those.
Serving the persons and deferring a second ration would replace the promise of `home_depot` by that of `any_depot`.
