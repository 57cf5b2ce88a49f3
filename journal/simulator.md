# The simulator and the fault search

## Problem

Every latency figure and most fault tests come from simulation, so the simulator must run the product's own core, replay
exactly, and be fast enough for thousands of seeds. A 150-node run has about 80 frames a second, each handled by about
105 receivers.

## Decisions

**One thread and one event queue.** Events are ordered by time, then by kind and node, so no counter or hash order can
change a run. A node's timer, sync and submit events are only wake-ups: the handler checks what is due. Nothing has to
be cancelled at a crash or a pause, and a new timer is queued only if it is earlier than the queued one.

Handling a frame's receivers on several threads was not built. The search gets its parallelism from seeds. Only the
24-hour run would gain.

**Nodes share verification results and block executions, and nothing else.** Sharing decrypted frames was considered and
rejected after a profile of a quiet 150-node run: BLAKE3 had about 12% of the time, and the rest was spread over the
core's frame handling, the clock's line fit and the allocator. The simulator's own functions had under 5%. Fat LTO with
`target-cpu=native` took a 500 s run from 11.0 to 9.6 s of CPU (one run each) and tripled the build time, so it is not used.
`Settings::isolates_ledgers` turns the sharing of executions off, because a node's heap cannot be measured while its
state belongs to 150 nodes.

**The client's retry rules are a state machine without I/O** (`DepotClient`), which `cluster run` drives as well. It sends
`first_tried_height` on every retry, also after a definite refusal. That can only cause more `unknown` answers.

**Two checkers.** The one inside the simulator sees unsynced commits and certificates, which no record has, and stops at
the first violation, so the log ends at the cause. The one on the record also judges real clusters.

**Signature windows are counted, not converted.** The first version divided latency by the 10.6 ms of a vote, which gave
p99 = 1,489 in `burst`. That counts time spent on entries and proposals as if votes had been possible. The figure now
counts the vote windows that leaders planned, and one owner window per slot.

**The search's extra loss is independent per receiver**, on top of the channel's own model, because the channel's loss is
fixed for a run. Its workload is drawn before its faults, so that clients also submit to nodes that are down. In half
of the seeds all issues go to two households, so that retries after a lost disk meet entries with equal bytes.

## What the search found

No seed has broken safety. Each of these stalled the ledger or a node for ever.

| Rate | Cause | Fix |
|---|---|---|
| 23 of 3,000 | A node that missed height 1 had no voting state, looked wiped, and never voted | The genesis exception lasts until the ledger has an entry of the depot |
| 5 of 10,000 | Endless polls and appeals filled every owner window, so two grids without a quorum never heard each other's beacons | Half of the owner frames are beacons after 20 s without a commit |
| 7 of 10,000 | Transfers were sized by the leader's loss and always came from a relay, so a node with worse links never decoded one | More redundancy after each failure, and service by the peer that the node hears best |
| 2 of 1,500 | An idle depot's window had one byte, too few to report its height | The smallest window holds a height |
| 22 of 4,000 | `garbage` nodes reported great heights under other nodes' indexes; every honest node believed that it lagged, and none stood for election | A beacon outside its window counts only with a valid signature |
| 1 of 10,000 | False `StaleRound` reports made every leader skip to its round limit, and a rebooted node stayed below it | A leader leaves half of its term's step unused |
| 1 of 100 large | High common loss turned forwarding off, so in a valley the 15 depots with dead links to the leader were never heard | Relays forward whenever a pass includes a depot that the leader has not heard for two rotations |
| Large seed 117 | Under common loss all relays lacked the same symbols of a full body. Too few nodes voted for the leader to learn of that loss. | After a mass decoding failure the origin sends the repair |
| Large seed 148 | Six nodes rebooted between their notarize and finalize votes and lost the body. Every later leader counted them as holders, and 49 hostile nodes withheld. | A leader without a quorum resends an inherited body when a voter reports `NotReady` |

Wrong guesses and failures:

- More redundancy alone cured only 3 of the 7 seeds of the third row. The link matrix showed why: the only relay had
  96% loss to the laggard, and the leader, which it heard well, never transmitted a symbol.
- Seeds are poor regression tests. Any change to the core or to a strategy changes every later random draw, and most of
  the failing seeds passed again for no reason. The regression tests are therefore small scenarios, each run once with
  its fix removed to see it fail.
- Two attempts to reproduce the split grids as a scenario passed without the fix, so that test asserts the beacon rate.
  No small scenario reproduced the one-byte window, so it has no test of its own.
- The round limit has a unit test in `rounds.rs` instead of a scenario. In 72 runs with f `garbage` nodes and a rebooted
  voter, the longest stall was 706 s with the old limit and 380 s with the new one, but none was permanent: a false
  `StaleRound` reaches the leader in only some terms.
- Rebooting all nodes at 20 times across a block did not reproduce large seed 148. Rebooting one, while f others fall
  silent at the same instant, does.
- The search on `28cefb4` passed 9,999 of 10,000 small seeds and 99 of 100 large ones. `ee8cf87` passes fewer. Between them
  `garbage` gained the false lead that causes the small stalls. For the large seeds, reverting four changes one at a time
  (forwarded windows, the distrust of hints, the deadline's debt, the known height) cured neither seed 7 nor seed 9.
- Serving from the laggard's best peer after three failures changed 50 failures in 160 small valley runs to 49. Doing so
  after one failure passed 99 of the 100 large seeds, all but seed 7. It has not run on the other scenarios and is not applied.

## Measuring memory

The simulator's resident memory says nothing about a node, since it holds 150 disks and the run record. `node_memory`
counts the bytes that a node's crash frees. Its first version gave one figure, which rose by 30 KiB per 1,000 entries and
could not be told from a leak. It now keeps a clone of the ledger across the crash, and so measures the core alone.
