# A rejected operation could be applied later

Found by models acting as testers, on real processes.

## Symptom

A supervisor copied the fragments of a rejected `release-lot` from a block, submitted them after the recall, and ended it.

## Cause

The rollback of the rejected entry also restored the nonce.

## Fix

Under rule version 3 an authorized operation uses its nonce whatever its outcome, and `admin status` lists the cause. The
upgrade does not skip a nonce, since that would void proposals that officers are signing; an operation that version 2 rejected
stays replayable until the next one.

## Test

`rejected_operation_never_applies_later`.
