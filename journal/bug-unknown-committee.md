# A member that cannot catch up after changes of the committee

Models that acted as testers found these on unchanged processes. Each kept a node out for good, and halted the ledger if the quorum needed it.

| Trigger | What the node did |
|---|---|
| The other depots got new keys while it was off, or before it lost its disk | It verified no beacon or key grant, and advised checking its antenna. |
| Two depots were once suspended, and the others later got new keys | It stopped in the middle of the history, in a committee without a running key. |
| It missed a rotation and a suspension, and the suspended nodes kept running | It adopted their link key, which the members refuse. |
| It returned while a depot led whose key it did not know | It dropped that leader's offer of a checkpoint. |

## Cause

A node trusted only the committee at its own height. The blocks with the present keys come under the present link key, which only
the holders of those keys can grant.

## Fix

Rule K8. The owners send the certified changes of the committee in cleartext, to any member that asks. The link layer
then works with the latest proven committee, until the ledger gets there. A change is public keys, weights and two headers, about
600 bytes, and takes 6 s. Earlier releases count the new frames as invalid, so the radio format stays 3.

| Rejected | Why |
|---|---|
| A grant that carries its sender's key | Anybody could then make a laggard transmit its entries under a key that he knows. |
| Preferring the latest epoch in K4 | It helps only while two keys of the old committee are left. |
| Leaving the laggards' own windows unused while they wait | For three old images on a grid of their own, the first proof came after 27 to 81 s (40 seeds) instead of 30 to 98 s (60 seeds). |
| A fixed share of slots for a node outside its own ring | On the others' grid its frames collided with the owners', and it never got a proof. It now uses its slot in the claimed ring. |

The fault search found that last case (an added depot with an empty disk), and a panic when the proven leader had no key in the ledger's committee.

## Cost

Anybody with a radio can make the owners spend half of their non-urgent windows
and an eighth of the urgent ones on proofs. A forged beacon of a later rotation [delays the restart](bug-false-rotation-claim.md) after a power cut to 120 s.

## Tests

`crates/sim/tests/rejoin.rs`.
