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
