# A proposal uses the parity of a collection that followers have discarded

**Found by** `rounds_are_short_on_a_clean_channel`: `counter` with five coordinators, no fault, stand-in signatures. The 97th percentiles of seeds 1 to 3 range from 6.9 to 7.9 s, and two exceed the limit of 7.3 s. Seed 1 has 7.9 s and a p99 of 11.8 s.

**How it showed.** In seed 1, the leader issues a poll with a new proposal at 324.1 s, directly after the previous poll. That is the only such pair of the run. 91 of 93 answers say that the proposal is missing.
The retry uses up the lease, and the next coordinator polls again. The longest wait is 17 s, and the following blocks travel without parity.

**Cause, by reading the code.** `update_coded_round` discards the latest round when a plan follows one with a proposal. The leader builds that plan first, while `Context::chunk_code` still has the old round,
so `create_inline_proposal` attaches parity to it. `handle_inline_proposal` then finds no round, and drops the proposal.

**Fix.** One function, `is_round_open`, now tells both the leader and the followers whether the latest round survives the next plan. It costs nothing.
It is not known whether release 0.4.0 has the bug: its worst p99 of `coordinated` was 13.9 s.

**Test.** `rounds_are_short_on_a_clean_channel` failed without the fix.
