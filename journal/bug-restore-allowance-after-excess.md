# `restore-allowance` was refused for a household over its allowance

**Found by** a model acting as tester, on five processes. No release had it.

**How it showed.** A late issue booked 90 kg against an allowance of 60 kg. Every `admin propose restore-allowance` for that card then failed with
"what card 18 has collected of rice has since changed", although the manual names that operation as the way to cancel an excess.

**Cause.** The proposal states the `used` that the node shows, and the ledger compares it when the operation applies. From rule version 5 the shown
figure includes an excess that is deferred to the next period. The ledger compared the figure without it.

**Fix.** Both call `sum_collected_quantity`. So a further excess after the proposal now outdates it too.

**Test.** `allowance_that_a_late_issue_has_exceeded_is_restored_as_clients_read_it`.

**Cost.** None.
