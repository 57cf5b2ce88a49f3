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

## Review of owner windows, hints and checkpoints

The figures are for 150 nodes, 49 of them hostile from 150 s, 40 entries/s and stand-in signatures. The review found no
wrong commit, forged entry or panic.

### A permanent stall

A leader claims the next height while its coalition overstates heights in the owners' windows. A node believes that it
lags once 13 of the last 24 reports say so, and then obeys a deposed leader and does not stand. The leader only has to keep
honest reports off the air. With `garbage` and seed 1:

| Ring size in the directive | Effect | Longest stall before the fix | After it |
|---|---|---|---|
| 149 | Honest nodes collide with the true owners | Until the run's end | 109 s |
| The one from 150 to 320 in which liars own most of the next slots | Every node adopts it | Until the run's end | 102 s |
| 150 | Owners send chunks instead of beacons | 46 s | 60 s |

Every hostile leader ran the attack in these trials. In the second row the remaining stall is four of them in a row, each
replaced after 11 to 25 s. The fix: a node uses a plan's owner window only in its own slot and before the deadline, and
adopts the leader's ring only once more than `f` nodes report a greater height.

### Strategies that had lost effect

| Strategy | Cause | Repair |
|---|---|---|
| Aimed babbler | It predicted the next directive from the last gap between plans, which early decisions make differ by step. | One gap per kind of step |
| All | An appeal, complaint or term that displaced a plan's owner window was held to that window's size and dropped. | It gets the owner's whole window. |
| Stalling leader | Large proposals and serving no longer extend the deadline, and a proposal in round 0 condemns its leader. | See below |

### Attacks that exceed three rotations

The limit is 45 s.

| Attack | Scenario | Slowest entry with it | Without it |
|---|---|---|---|
| One likely voter per block claims a lag of four blocks, and is served without credit. It names a colluding best peer. | `garbage`, seeds 1 to 3 | 60, 74 and 86 s | 38, 47 and 38 s with only the false peers |
| False best peers | `garbage`, seed 2 | 47 s | 28 s |
| A stalling leader shows a notarization just before its deadline, and leaves a false hint | `withhold`, seeds 1 to 3 | 51, 26 and 20 s | 40 s with seed 1 |

### Found by reading, without a trial

- 49 overstated heights and one honest node that is really ahead are more than `f` reports. A leader that shows a
  certificate to one node only could then be obeyed past its deadline.
- A condemnation lapses when a third of the nodes are heard in lent time, but those frames' senders are unauthenticated, so one
  node can supply them all.

## Strategies for the enforced-lease core

The sections above concern the first core. For the second, a strategy is a list of tactics, because the prototypes showed
that combinations do the harm. The core's `LeaderPolicy` replaces the suspension of its timer: a hostile leader edits
plans before they are signed, and pads them with heartbeats to delay. Spam is still written into the chunks.

Figures are p99 / maximum seconds at 150 nodes, with the leader and 48 others hostile, on one seed.

| Finding | Found by | First version of the core | After elections by bids |
|---|---|---|---|
| Unverified votes counted as support for a trial (`impersonate`) | Reading; fixed before it ran | 123 / 152 | 39 / 48 |
| Hostile candidates ignore the backoff and have two draws (`usurp`) | Reading | Entries never commit | Backoff removed |
| One plan with a later height stops all candidates (`false_height`) | Reading; fixed before it ran | 28 / 36 | |
| A release after the lease's end makes a leader its own standby (`succeed_self`) | Reading | One node halts the ledger | 27 / 30 |
| A bulletin with height 2^64 - 1 panics every receiver | `garbage` | Panic | Fixed |
| Jamming the bid windows lets the coalition win every lottery (`jam_bids`) | Reading | | Halt, until grid time named a candidate |
| `eclipse` | | 299 / never | 47 / 59 |
| `covert` | | Entries never commit | 102 / 121 |
| `flood` | | 90 / 106 | 120 / 172 |
| `never_finalize` | | 147 / 170 | 57 / 68 |
| `split` | | 115 / 133 | 52 / 62 |

Wrong guesses:

- `usurp` first did no harm, which looked like a strong protocol. Its members waited a random time to avoid colliding, and
  so lost to the honest candidates. Hence the planted bugs that remove a defence: they also showed that `false_activity`
  ignored vacancies after a silence.
- 256 random cases and 8,900 fuzzed ones of `tampered_cluster` missed the overflow that one scripted extreme value found
  at once. Its bulletins now start from heights around 0 and 2^64.
