# Laggards lost the link key, and then caught up too slowly

Found by the audit, and traced by a model acting as tester. All figures are simulated, with stand-in signatures.

## How it showed

The audit's schedule had late entries in 18 of 18 simulated runs, 1.4% in all, mostly at returning depots. Two rotations lengthened a catch-up by over a minute.
With about 25 laggards at once, some were minutes late.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| A node could ask for the key only in its own slot, and only once the key had won its election | For three minutes, owners grant a new key unasked to lagging and silent members, and faster around the switch (K3) | `silent_members_get_the_key_of_a_rotation_without_a_request`: 16 nodes need 8 s instead of 39 s |
| A few other laggards counted as a refutation of the new key, so the node switched back and forth | Their number is compared with that key's users (K4) | `two_rotations_delay_a_catch_up_by_less_than_20_s` covers this row and the next three |
| A node that used one later key opened no lent frame under the next | The search skips the key in use | |
| Nodes that were heard a round later than their group waited 30 s for three blocks | A group shares one stream (S12) | |
| A node that had missed a whole transfer got repairs of a sixth, again and again | A failed repair is followed by the whole segment | |
| 2,400 bytes a round are one or two blocks, while the chain grows by one | Up to 7,200 bytes while the waiting entries are young, for a laggard that has advanced or has waited long (S11) | `a_laggard_that_has_advanced_gets_more_blocks_in_a_round` |

In the test with two rotations, the catch-up took 65 s against 32 s without rotations after the first grants, 56 against 27 s with the shared stream and the repairs,
and 43 against 28 s with the faster grants and the larger budget. That is one seed. The rows were not measured one by one.

`tests/audit/simulated_run.py` plays the audit's schedule. On the seeds 900001 to 900018, with [the new refusals](bug-entries-that-cannot-commit.md) and the other changes of this release, 12 runs have no late entry.
The other six have 402, which is 0.24% of all, and the longest wait is 72 s. Of those, 354 were accepted at paused depots 8 to 22 s after the pause, and were not traced.

## Cost

Grants take up to a quarter of the owner windows for three minutes after a rotation while any member is absent, and half for 10 s if one lags.
The first form of the larger budget raised the p99 of `rolling_outage` from 14.7 to 16.2 s, and lowered its p50 from 7.6 to 6.8 s (three seeds).

## Rejected

- **The larger budget for every far laggard without strikes.** Strikes end with each term, so liars had it: the p99 of `garbage` rose from 26.9 to 30.0 s (three seeds).
  The evidence now comes from the reports, which outlast a term. `coordinated_garbage` has a p99 of 18.0 s with the final rule, against 17.8 s without the larger budget on an earlier build.
- **Evidence of progress from the leader's own services.** Under attack a term lasts 14 s, so it hardly ever applied.
- **Half of the owner windows for grants, for a minute.** Beacons take the other half, and a link test's laggard got no block.

## Still open

`crashed_and_wiped_nodes_catch_up_in_time_behind_large_blocks` exceeds the span by 17, 35, 29, 26, 82 and 16 s, and may by 30 s. Without the budget for a laggard that has waited long, that was 31, 42, 61, 49, 32 and 15 s.
In the worst seed a crash forces an amendment in most rounds. A block then takes 10 s, and the entries have no slack to give.

## Abuse

A liar that reports a lag or stays silent gets a key to which it is entitled anyway, and costs owner windows only after the officers' rotation. Grants go only to the ledger's members, as before.
`FalseLaggards` follows the chain at a constant lag, so it earns the larger budget, which the age of the entries bounds.
