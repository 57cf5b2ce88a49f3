# One returning node made entries late at 700 entries/s

Found by a model acting as tester. All figures are simulated, at 150 nodes with stand-in signatures.

## How it showed

One node is off for 60 s at 700 entries/s. In 6 of 6 runs, 2 to 20% of the entries were late, and the node lacked a block for up to 80 to 210 s.

## The limit

The node lacks about ten blocks with 100,000 bytes. Lent time carries 3,260 bytes/s to one receiver at 30% loss, so the transfer takes 31 s of the channel.
A catch-up in 90 s therefore needs over a third of the channel, and one in 60 s over half. Coding cannot hide it in the new blocks, because the laggard needs those too.

## Causes and fixes

| Cause | Fix | Gain | Test |
|---|---|---|---|
| A segment held a whole block, and was served even if the lease had no time left for the poll | Slices, whose symbols add up. The lease and the age of the entries limit them (S11). | The first five rows together: 0.1 to 2.7% late in three runs, with the old admission | `a_large_block_is_served_in_slices_after_the_certificate_of_the_tip` |
| Symbols had the short size that a jammer requires | Three symbols a slot instead of five, on a clean channel | Computed: 9% less airtime | None of its own |
| A restarted node holds its first missing block as its tip, and was sent all of it | Only the certificate (S13) | 0.2 s instead of 3 s | `a_laggard_without_the_tip_gets_its_block_after_the_certificate`, `only_its_own_certificate_commits_the_tip` |
| A segment that followed the tip was verified once, committed nothing, and was dropped | It stays in the queue | Not measured alone | `segment_after_the_tip_is_kept_until_the_tip_commits` |
| Owners sent symbols that complete no large block, instead of parity and votes. A heartbeat during a transfer counted as its failure. | Owners leave large blocks to the leader. A report counts only after the last symbol. | Not measured alone | None of its own |
| An offline node had a status window in one poll of five, and a slice ended with its first block | A window in each long round, and full slices | First service after 6 s instead of 23 s. The lag fell from 116–129 s to 97–101 s. | None of its own |
| Depots went on accepting 700 entries/s, so blocks and rounds grew | Admission subtracts 0.3 of the slice from the next collection, and slices last up to 4.8 s | The lag fell to 71–85 s. Throughput fell from 620–660 to 570–620 entries/s. | None of its own |
| The recovered node complained at once about its stored entries, and ended the term | Their timeouts start with the recovery | One change of leader less in the traced run | `timeouts_of_stored_entries_start_with_the_recovery` |

Each row's figures are from three tuning seeds. The new admission and the cheaper large rounds arrived between the fifth row and the sixth, and ended the late entries of those seeds.

On nine new seeds, 900001 to 900006 and 900009 to 900011, eight runs have no late entry, and one has two, of 47 s. The longest lag is 73 to 88 s in eight, and 116 s in one, which was not traced.
The node accepts entries again 79 to 96 s after its return, and 132 s in that run. The ledger commits 583 to 621 entries/s, and 403 to 443 in the worst minute.
A restarted leader lagged for 58 to 61 s in four runs without a late entry, whose load ends 20 s after its return.

## Rejected

- **Slices of 5.2 s without the shorter collection:** a lag of 83 to 93 s, but late entries in 3 of 3 runs.
- **Slices of 5.4 s:** a lag of 72 to 85 s, and 2.6% late in one of three runs.
- **Two symbols a slot** carry 4% more, and need as much more margin. **Owners' windows** would add 15%, but their symbols have another size. Both are computed.

## What stands in the way

The worst minute stays near 400 entries/s. When rounds grow from 6 to 12 s, the two blocks in flight commit 12 s later, which the minute loses on top of the service's share.
A change of leader also repeats the unfinished slice, since the new leader has no log of it.

## Abuse

A liar gets a slice instead of a whole block for each strike, and 1 s once it has four. It cannot avoid strikes by changing its position within a transfer, because a step back counts as before.
`FalseLaggards` and `FalseReports` play that. A forged certificate segment costs its receiver one signature check, one at a time, which is less than a forged block costs. It commits only through the check that served blocks pass.
A hostile leader's `symbol_bytes` only selects the key of the segment cache, whose builds have a rate limit. So no tactic was added.
