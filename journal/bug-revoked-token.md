# A revoked token stayed valid after one failed reload

Found by a model acting as tester: `token revoke` ran while the node had no free descriptor, and the token went on
booking write-offs.

## Cause

The node recorded the file's version before it read the file, and kept its tokens after any error.

## Fix

The version is recorded only after a read. While the file cannot be read, requests get 503. If it is invalid, only the
previous tokens that are still in its text stay valid, so a typo elsewhere neither stops the counter nor undoes a revocation.

## Test

`revoked_token_is_refused_whatever_happens_to_the_reload`
