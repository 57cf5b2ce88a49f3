# Hostile strategies

## Problem

The medium's hostile faults need code that attacks this protocol, runs in the simulator and in real processes, and
stays out of the honest path.

## Options

| Option | Result |
|---|---|
| Switches in the core | Not built: hostile code would ship in the honest path. |
| A second, hostile core | Not built: it would repeat the clock, catch-up and scheduling, and break with each protocol change. |
| A filter between the core and the radio | Built first. It cannot delay a leader or propose a second block, because the core's timer keeps issuing directives. |
| That filter, and control of the core's timer | Chosen. A strategy suspends the core while its own plan runs. |

Spam could go through `Node::submit`, but the queue limit would then restrain it and both drivers would need tickets
that no client owns. It is written into the chunks instead, and the strategy signs the vote that the core declines. The
first version decoded each proposal again for that; `Node::ballot` replaced it.

On real processes, restarting a node as hostile would end a leader's term, so the node follows a file instead.

## Do the strategies find planted bugs?

Each bug was planted in a copy of the repository, and `slotledger search --count 300` was run. The table counts the
seeds that ended in a fork or a forged entry.

| Planted bug | Seeds |
|---|---|
| None | 0 |
| The lock is ignored | 8 |
| Both quorums are one too small | 4, with the checker's own count of signers disabled |
| A notarization needs no depot's vote | 14 |
| A depot acknowledges any batch | 10 |
| A node votes twice in one round | 0 at first, then 2 |

The last bug was missed twice. The fork attempt first proposed its second block only in a later round. Then it proposed
it in the same round but after finalizing the first block, so the locks stopped it. It now asks for the second votes
before any lock exists.

## What they found in the protocol

No fork, forged or duplicated entry, or panic. All findings concern liveness. The figures are single runs with seed 1,
150 nodes and stand-in signatures, on the protocol as it was when each attack was written.

| Attack | Effect |
|---|---|
| A leader admits one entry of a depot per block, so the depot never appeals | `hostile_proposer`: p99 119 s |
| Depots take turns to leave a batch unacknowledged, and candidates hold 12 s elections without voters | `withhold`: p99 51 s |
| False laggards, forged chunks and leaders that raise the round | `garbage`: half of the entries late |
| Heights reported in the name of nodes that do not exist: every node believes that it lags, and none stands for election | No block from 160 s until the fault ended at 400 s. Signed beacons ended it. |
| A proposal of 11 kB in round 0 extends the deadline | One leader stalls the ledger for 35 s |
| False complaints, made plausible by a claimed backlog, depose honest leaders | `garbage`: 76 changes of leader, and entries that never commit |

For the last row, each `garbage` role was silenced in turn. Without the false appellants there was no change of leader
and p99 was 26 s. Without any one other role, p99 stayed above 170 s.

## Wrong guesses

- Repeating one invalid proposal was meant to cost 150 pairings each time. Nodes cache verifications: the first took 43
  to 64 ms and a repeat 0.03 ms. Each proposal now has a new signature, and so needs a new transfer.
