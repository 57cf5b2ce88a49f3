# Authenticating entries without signing them

## Problem

At 40 entries/s about 95 depots have a batch in each block, of 2.6 entries or 11 bytes on average. A signature is 48
bytes, and it is sent by the depot and then forwarded by relays. Signed batches made the collection the longest step.

## Options

| Option | Result |
|---|---|
| Every batch is signed (`always_sign_batches`) | `burst`: p50 13.7 s, p99 37 to 41 s, 451 of 73,900 entries late. `silent`: p50 13.3 s, p99 22 to 41 s. The block budget was not tuned for it. |
| The depot's notarize vote is its signature | p50 8.4 s, p99 12.8 s at the same commit. Chosen. |
| The same, and the notarization's signers decide which batches count | Not built. Two aggregates of one round would notarize two blocks. That is safe, but a hostile leader can lock half of the honest nodes on each, and nothing unlocks them. |

The price is that a block needs particular votes. A depot that withholds its vote forces a second notarize round without
its batch, which costs 1.65 s.

## Defences against withheld votes

| Defence | Result |
|---|---|
| All depots sign after a few offences | 2.0 s more per block, against 1.65 s for the repeated round. Removed. |
| The offender signs for 64 blocks, and four times as long after each offence | Kept. 49 hostile depots that take turns spoil at most 49 blocks in 64, and later far fewer. |
| A node that misses two votes, or does not endorse the leader, signs | Kept. It finds withholders before they offend. At 300 nodes it also marked 48 honest nodes for 20 blocks, so untested nodes are now invited 16 at a time. Applying it only after nearly complete elections left a successor to repeat its first round: a maximum of 48 s instead of 37 s on one `withhold` seed. |
| After many missed votes, the next poll invites everyone | Kept. `withhold` had needed up to ten blocks to find all 49. Triggering it from finalize polls too was a mistake: spammers skip 40% of those, and blocks went from 9.7 s to 12.9 s. |
| The whole body is sent again for one missing depot | Above 1,600 bytes only if the depot seems to have missed the directive and the deadline is far. Liars had cost 2 s per block, and once the leader's term. |
| The same penalty on fading links | One fade made 26 honest depots sign for 64 blocks, and p99 was 25.0 s. With 4 blocks it was 22.7 s. |
