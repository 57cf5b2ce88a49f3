# Blocks were executed before their signatures were verified, and a stale sum could stop a node

**Found by** a model acting as tester, by reading.

**Signatures.** A voter executed a proposal's block, and then verified its batch signatures. It now verifies them first, which costs nothing.
The test is `a_block_with_a_forged_signature_is_not_executed`. A leader can still have unsigned batches executed, because only the votes authenticate those.

A served block cannot be treated alike. Its certificate signs the header's hash, whose `entries_hash` covers each entry's outcome and a salt from the state.
Sending the header would prove that some block is committed, but not that these rows are that block. It would take a second signed hash in every vote, and no stored certificate has one.
A forged segment costs one block's execution, because the first mismatch ends it.

**Sums.** The result of a vote summation was matched to the plan by its start. A signed plan can replace a forged continuation with the same start, and
the result then removed aggregates that the new tally did not have, which panics. It is now matched by the plan's identifier.
The test is `a_sum_for_a_forged_continuation_does_not_apply_to_the_signed_plan_with_the_same_start`.
