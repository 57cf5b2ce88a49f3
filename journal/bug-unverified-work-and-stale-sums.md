# Blocks were executed before their signatures were verified, and a stale sum could stop a node

**Found by** a model acting as tester, by reading.

**Signatures.** A voter executed a proposal's block, and then verified its batch signatures. It now verifies them first, which costs nothing.
The test is `a_block_with_a_forged_signature_is_not_executed`. A leader can still have unsigned batches executed, because only the votes authenticate those.

A served block is still executed first. Its certificate signs the header's hash and the state root, and a segment carries neither.
A forged segment costs one block's execution, because the first mismatch ends it. From rule version 5, the depots' shares of work bound that block.

It could be verified first, with today's certificates. The segment would need the header's hashes (160 bytes a block without the parent's) and one bit for each entry's outcome.
The salt follows from the parent's state and the rows, so the receiver could compute `entries_hash` without executing them. That changes the frame and slows every catch-up, and was not built.
The first guess, that it needs a second signed hash in every vote, was wrong.

A second look found no cheaper way, all on paper:

| Option | Why not |
|---|---|
| Send only the hashes that need an execution | The state root and the effects' hash remain, 64 bytes a block, with the outcomes and the root of the card tree. A served block at peak load has about 300 bytes, and many laggards already miss their time. The notarized tip needs the same. |
| Prove the salt's seed, a running hash of all entries, once per segment | The sender would need the state after an old block, and the path is longer than the hashes of several blocks. |
| Execute nothing for a while after a mismatch | One forger would then stop the catch-up, since no segment has an authentic sender. |

Any of them would leave a member the same means, since a laggard also executes the unsigned batches of every proposal that it overhears. Only the depots' shares of work bound both.
`a_served_block_with_a_forged_certificate_is_not_executed` is the expected failure.

**Sums.** The result of a vote summation was matched to the plan by its start. A signed plan can replace a forged continuation with the same start, and
the result then removed aggregates that the new tally did not have, which panics. It is now matched by the plan's identifier.
The test is `a_sum_for_a_forged_continuation_does_not_apply_to_the_signed_plan_with_the_same_start`.
