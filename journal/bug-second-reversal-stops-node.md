# A second reversal of one transfer stopped the sender's node for good

Found by a model acting as tester. A transfer was reversed, its receiver reversed a confirmation, and the sender
reversed the transfer again after the first reversal had left the undo log. Rule version 2 applies both. The node
stopped with "UNIQUE constraint failed: reversals.sequence" at every start, also after `restore` or with an empty disk.

## Cause

The table `reversals` assumed one applied reversal for each entry, which the rules do not guarantee.

## Fix

The row keeps the reversal with the lowest height. Such blocks exist and must replay, so the index accepts them
whatever later rules do.

## Test

`second_applied_reversal_of_one_entry_leaves_the_first` in `crates/node/src/storage/activity.rs`
