# A rejected operation could be applied later

Found by models acting as testers, on real processes.

## Symptom

A supervisor copied the fragments of a rejected `release-lot` from a block, submitted them after the recall, and ended it.

## Cause

The rollback of the rejected entry also restored the nonce.

## Fix

Under rule version 3 an authorized operation uses its nonce whatever its outcome, and `admin status` lists the cause.

The state has no trace of an operation that an earlier version rejected, but it can only have the nonce of the upgrade. So at that
nonce the ledger rejects an operation that was due before the upgrade and whose validity entries, the date or scheduled operations
can change. `admin propose` marks a new one with the upgrade's height. Skipping the nonce would have voided every proposal that was
being signed, a whole register too. An operation that the earlier version lacked is rejected at that nonce too.

## Open

A proposal for a later date or height has no field that shows when it was signed. If a program of its own wrote one that release 0.1.0 rejected
as too new, it equals a new one byte for byte, and any depot can submit it while its nonce is unused. `admin propose` writes none.
Rejecting every such proposal at that nonce would also reject the first operation that officers schedule after each upgrade.

## Test

`rejected_operation_never_applies_later`, `operation_that_rule_version_2_rejected_never_applies_later` and
`operation_that_was_rejected_as_too_new_never_applies_later`.
