# A revoked token stayed valid after one failed reload

Found by a model acting as tester: `token revoke` ran while the node had no free descriptor, and the token went on
booking write-offs.

## Cause

The node recorded the file's version before it read the file, and kept its tokens after any error.

## Fix

The version is recorded only after a read. While the file cannot be read, requests get 503. If it is invalid, only the
previous tokens that it still grants stay valid, so a typo elsewhere neither stops the counter nor undoes a revocation.

The first fix searched the file's text for each secret. A model acting as tester commented a token out, and it stayed valid.
The node now parses the invalid file without its malformed lines, and compares the secret and the role. The TOML parser's
own error recovery was tried first: it ends at a key without a value, which locked out every later token.

## Tests

`revoked_token_is_refused_whatever_happens_to_the_reload`, `invalid_configuration_keeps_only_the_tokens_that_it_still_grants`

## A revoked token returned with a backup

The marker of a revocation was only in the data directory, so a lost data directory and a restored `node.toml` made the token valid again. A second marker is now beside the key
(`revoked_token_does_not_return_with_a_backup_after_a_lost_data_directory`).

If both are lost, the node has the same bytes as one whose token was never revoked, and tokens never go on air. It could only void every token of a restored configuration.
That would lock out the devices that must resend their offline entries, so the manual asks the supervisor to check the list instead.
A second reader notes that this is a choice of the design: an entry with a hash of each revoked token would survive in the ledger. That needs a new kind of entry, and is not built.
