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

## Results of release 760bd8c

All runs used a shared AMD EPYC server. Each result names the commit that it was measured on.

`burst` with BLS signatures plays its 780 s in 59 to 63 s on one core, 12 to 13 times as fast as channel time. The three
runs, with seed 1 on `ee8cf87`, wrote byte-identical records.

### Fault search

| Size | Commit | Seeds | Safety failures | Liveness failures |
|---|---|---|---|---|
| 4 to 16 nodes | `ee8cf87` | 0 to 9,999 | 0 | 9 |
| 150 nodes | `ee8cf87` | 0 to 99 | 0 | 4 |
| 150 nodes | `7f3f16a` | 100 to 249 | 0 | 2 |

None of these liveness failures is fixed.

| Seeds | Effect | Cause |
|---|---|---|
| Small 281, 622, 4779, 5739, 7227 | No block commits | A deposed `garbage` leader sends directives back to back and never hears an election. It takes 60% of the airtime, which amounts to continuous jamming. |
| Small 1072, 5463, 5928, 7947 | One or two nodes do not catch up; the others commit | In a valley, a node that loses over 30% of its peers' frames misses blocks faster than it is served while spam keeps them full. |
| Large 7, 8, 9, 25 | Up to eight nodes do not catch up; the others commit | In a valley, the leader keeps serving a laggard itself, although the laggard keeps failing to decode. |
| Large 166, 193 | Up to five nodes do not catch up; the others commit | Under common loss and spam a block takes 13 to 16 s, which leaves almost no time for serving. |

### Other liveness limits

These come from directed scenarios. The ignored tests in `regressions.rs` reproduce the first.

- **Valleys.** With 7 nodes, one of them spamming and two returning from a 90 s outage, 50 of 160 runs had an entry
  uncommitted 240 s later (`9f395cb`). With 60 nodes and common loss, 2 of 8 had (`ee8cf87`).
- **A stall can outlast its cause by minutes.** With f `garbage` nodes, and a quorum that needs a node that rebooted during
  the stall, the next block came up to 380 s after that node's return (72 runs at 10 and 13 nodes, `c754036`).
- **A backlog drains slowly under common loss.** Each new leader may underestimate that loss and miss its deadline with a
  full block. After an outage of all nodes, the backlog was committed within 126 s in 12 of 12 runs at 150 nodes. In 1 of
  32 runs at 40 and 80 nodes it was not within 200 s (`25698cd`).

### Long runs

These templates in `scenarios/long/` have 150 nodes and 30% loss. They ran with seed 1 and stand-in signatures, and pass
`scenario check --level promise`. Every entry commits, and no operator acts.

| Template | Commit | Result |
|---|---|---|
| `hour_partition`: two halves for an hour | `ee8cf87` | Every node is at the newest height 63 s after the partition ends. |
| `hour_absence`: one node is off for an hour at 40 entries/s | `ee8cf87` | The node is at the newest height 23.3 minutes after its return; the peak load lasts for the first 10. The other depots' entries take at most 19 s. |
| `day`: 24 hours, two bursts, 116 faults | `28cefb4` | 61,573 entries in 15,449 blocks. Latency outside a depot's own faults: p50 7.8 s, p99 15.7 s, maximum 21.2 s. The slowest recovery takes 744 s. |

`day` takes 36 minutes on one core. The release build panics on any unintended integer overflow, and none occurred. The
run passes 2^32 microseconds 20 times, and wraps the 16-bit start time of directives and the 8-bit collection number. It
does not reach the wrap of the 24-bit reported height or the 32-bit slot number.

### A node's memory

```sh
cargo run --release -p slotledger-sim --example node_memory -- scenarios/long/day.toml --stand-in-signatures
```

Every two hours this crashes a node that has run since the start, and counts the heap bytes that are freed. It leaves out
SQLite and HTTP, which [operations.md](../docs/operations.md) covers. Measured on `e70a332` with the change in `c754036`:

| Hours | 2 | 4 | 6 | 8 | 10 | 12 | 14 | 16 | 18 | 20 | 22 | 24 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Protocol core, KiB | 40 | 41 | 40 | 48 | 41 | 34 | 49 | 41 | 44 | 43 | 40 | 80 |
| Ledger state, KiB | 116 | 148 | 181 | 222 | 983 | 1,008 | 1,033 | 1,058 | 1,645 | 1,669 | 1,693 | 1,720 |

The core's heap shows no trend for 22 hours. The last sample is 80 KiB, for a reason that was not examined.
The ledger state grows with the entries, above all in the bursts at 8 and 16 hours. The simulator's own
resident memory reaches 877 MiB in `day`, since it holds 150 disks and the record of 8.5 million frames.

## The fault search under leases

| Size | Commit | Seeds | Safety failures | Liveness failures |
|---|---|---|---|---|
| 4 to 16 nodes | `b572ea3` | 0 to 19,999 | 0 | 4 |
| 4 to 16 nodes | `337dde9` | 20,000 to 29,999 | 0 | 2 |
| 150 nodes | `9ec3020` | 0 to 99 | 0 | 6 |

| Seeds | Cause |
|---|---|
| Small 9085 | One node alone had committed a new depot. Fixed: see [ring-fallback.md](ring-fallback.md). |
| Small 3365, 13474, 15189, 24386 | In a valley under spam, a node with weak links is served by senders that it does not hear, or not at all. Seed 28803 ends alike. |
| Large 14 | Under spam a depot's share is 12 bytes per block, so an officers' operation of about 3 kB takes many minutes. Seeds 50, 66, 69 and 90 end alike. |
| Large 16 | With f withholding nodes and common loss in a valley, a block takes 12 to 15 s, too long for three operations in a row. |
