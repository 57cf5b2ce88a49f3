# The cost of amendments

**Decision.** An amendment carries no further block. The leader amends as soon as that is certain, and collects the next block again afterwards (rule B3).

## Problem

A depot that fails between its unsigned batch and its vote forces an amendment. That window is about 2.2 s of a round of 2.6 s, so twelve nodes that fail together
nearly always cause one. It cost three passes for confirmations (1.4 s) and a poll (1.9 s). An oracle without amendments gained 10 s of p99 under churn.

A trace showed that the entries which waited longest were not in the amended block or the next, but in the one after. The passes for confirmations had used up
the round's passes for batches, so the requests in the amendment's own poll got no grant.

## Options

The first three are arguments, not measurements.

| Option | Result |
|---|---|
| Finalize the block without the missing batches at once | Unsafe or not live. A leader can make two aggregates with different missing depots, and lock half of the honest nodes on each variant in round 0. |
| The amendment's vote also notarizes a child | Each height needs its own certificate, so the child commits no earlier than if the next poll named it, unless votes have two signatures. |
| Merge the next batches into the amended block | They need authentication in that poll. Under churn about every second one fails again, so the first entries would wait for a geometric number of polls. |
| Collect again after the amendment, with larger grants for depots that have accepted more | Kept. p99 from 16.2 to 15.6 s. |
| Amend after one pass if several depots are silent and one is almost surely off | Kept. p99 from 16.2 to 15.4 s. |

The figures are means of four tuning seeds of a short `rolling_outage`, each change alone. Both together, with smaller changes of [the stream](catch-up-stream.md), gave 15.3 s.
In the case with rotations, six seeds showed no gain from the two: 2 runs were in time, against 4 without them.

The extra poll remains, so this is a small part of the oracle's gain. The voting rules are unchanged.
