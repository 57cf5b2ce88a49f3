# Rotations during many faults make healthy depots late

**Found by** a model acting as auditor, on 150 real processes with no hostile node. This bug is open; [later remedies](catch-up-stream.md#rotations) make it rarer.

**How it showed.** At 40 entries/s, a node failed about every 3 s, and officers changed the link key several times. Blocks took 10 to 20 s.
Entries of healthy depots waited for up to 155 s with 25 faulty nodes, and 264 s with 49, on a host with a load of about twice its cores.
Three nodes without a fault missed a rotation, and lagged for up to 180 s. Safety held, and every entry committed.

## Which ingredient

Simulated with the audit's kinds of entries for 360 s, and with crashes, pauses, wipes, rollbacks, and cut, deaf, mute and flapping radios.
Every third depot never fails, and is measured. A run misses if an entry takes over 45 s. The rows share seeds 31 to 38, and have the
leader's queue of laggards (rule S1), which the audit's binary lacked.

| Beside the faults | Misses of 8 | Mean of the longest wait, s | Late entries | Time per block, s |
|---|---|---|---|---|
| No operation | 2 | 39 | 0.4% | 6.9 |
| One rotation before the first fault | 1 | 37 | under 0.1% | 6.6 |
| Four rotations | 7 | 56 | 1.5% | 9.1 |
| Four rotations, and no proofs in owner windows (K8) | 7 | 60 | 1.2% | 8.9 |
| A replaced key, a suspension, a resumption, a weight and a rotation | 8 | 75 | 5.5% | 10.2 |
| The same, with only issues to cards of five digits | 3 | 59 | 2.6% | 8.1 |

Without faults the entries fit the channel: on two seeds a block took 3.1 s and an entry at most 15 s, or 3.6 s and 19 s with the operations.
At two thirds of the rate of faults, each kind alone gave 3.8 to 6.7 s per block. With a signature check of 8 ms and a sync of 100 ms,
as a stand-in for an overloaded host, the whole mix gave 10 to 16 s and waits of up to 171 s, on four seeds.

## Causes

These are a model's reading of the leaders' plans and of the code.

1. **The faults use up the spare capacity.** About 90 depots have a batch in a block. One that fails between its batch and its vote forces an
   amendment, which happens to about every second block. With the finalize poll of rule E6 such a block takes three polls. Complaints end each term after 43 s,
   and for its first 22 s a new leader has a lease of about 9 s, of which the laggards' segments take 3 s.
2. **A rotation adds to that.** Its envelopes for all members are incompressible, and its block can have no child in the same poll. Each node that misses it,
   or is down at that time, first needs the key, and then lacks more blocks.
3. **Nodes have then accepted more than commits in time.** A depot queues 150 entries and more until a plan states a share (F2), and
   a new leader starts without one. The share then falls to 6 to 40 bytes per block, so the busiest depots wait longest. Nearly all late entries were at depots within one block of the ledger.
4. **A missed rotation.** The node notices after about 10 s, from beacons. It can ask for the key only in its own slot, once in 15 s, and a request for
   proofs takes one in four of those slots. Nodes that were deaf for 12 s from the commit caught up 34 to 83 s later, with no other fault. By then they
   lack over three blocks. In the audit they then stayed at one height while the leader served wiped nodes, which rule S1 now addresses. Under the whole mix, a healthy node still lagged for up to 82 s.

## Failed remedies

All ran with the five operations. None is kept. Forms of the three in this table looked good on seeds 11 to 30, and did not hold on the new seeds 31 to 46.

| Variant, for 40 s after an amendment | Misses of 16 | Mean of the longest wait, s | Late entries | Mean number of nodes not ready | Longest lag of a healthy node, s |
|---|---|---|---|---|---|
| Unchanged | 15 | 81 | 7.0% | 15 | 82 |
| The service leaves time for all current requests, not for a proposal like the last | 15 | 69 | 5.5% | 17 | 162 |
| Also no second budget after the near laggards | 15 | 93 | 5.9% | 22 | 167 |
| The pace follows the whole round, not half of it | 16 | 73 | 4.0% | 15 | 148 |

| Variant, on tuning seeds only | Misses | Mean of the longest wait, s |
|---|---|---|
| Unchanged, seeds 1 to 4 | 4 of 4 | 71 |
| All depots sign after an amendment, and the budget counts 20 bytes for each instead of 44 | 3 of 4 | 79 |
| No finalize poll for an overdue block | 4 of 4 | 62 |
| Only near laggards are served while a share is stated | 4 of 4 | 74 |
| No service while a quorum votes | 4 of 4 | 110 |
| Unchanged, seeds 11 to 18 | 7 of 8 | 73 |
| A depot refuses entries beyond its guaranteed rate once its oldest has waited for 20 s | 7 of 8 | 66 |
| The budget counts half of the batches' overhead | 8 of 8 | 60 |

Time that the laggards lose does not help the blocks for long, since the laggards accumulate. No remedy was tried for the request of the key:
its slots are shared with the proofs on which rule R2 relies.

**Tests.** `crates/sim/tests/mixed_faults.rs` has two expected failures. They require safety, the recovery of every node, the commit of every accepted entry at the healthy depots,
a wait of at most 240 s and a catch-up within 120 s. The first draws a similar mix, with partitions in place of failed radios; on seeds 1 to 8 its longest waits were 50 to 152 s.
The tables come from a variant of it that is not kept.
