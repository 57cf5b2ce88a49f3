# A disk that may be old waits for every member

**Problem.** Two forks remained after the vote record. Each had a test that was expected to fail.

- A quorum restores both directories from a backup of release 0.2.0. That has the same bytes as a first start after the upgrade.
- More than f nodes lose their data and their records, and the operator's `resume_height` is too low.

In both, some member has the later blocks, and is merely off or out of range. No node can tell, but a person can.

**Decision (rule F1).** Such a node votes early only once it has heard every member at no greater height, or the operator has named
that member with `--absent`. A new ledger has founding markers, and a directory of 0.3.0 has a record, so neither waits.

| Option | Result |
|---|---|
| Treat an old directory as a lost disk | Every upgrade from 0.2.0 would need a `resume_height` at more than f depots. |
| Wait for every member after any power cut | It would also cover images of whole machines. At 99% availability, 78% of valley-wide cuts would need an officer (1 - 0.99^150). |
| Each node hears each member itself, as first designed | It cannot finish where links are dead: 5% of the pairs in the valley topology, and more on a ridge. Not built, since the topology alone refutes it. |
| A waiting node sends its whole set of heard depots | 19 bytes in a bulletin at 150 nodes |
| **A waiting node sends one range of heard depots, from another index each time** | At most 4 bytes, and only while it waits. The range shares a byte with the flag for a lost disk, so other bulletins are unchanged. |

With 40 of 60 disks wiped and one depot off, every waiting node lists exactly that depot within 180 s of its restart. That held in the full, valley
and ridge topologies, with three seeds each (`crates/sim/tests/rejoin.rs`). A range also covers the absent depots, so the operator
states them at one node.

**Three traps.**

- The first start rewrites the voting state in the current format. The second start would have trusted it. The state now keeps its
  origin until one of its boot entries commits.
- The first start also writes a vote record. Restoring the backup again, beside that later record, would have counted as a confirmed disk.
- A node that was isolated or lagged would vouch for what it had heard long before. It now forgets the heard depots, and counts only
  recent bulletins.

**Cost.** An upgrade from before 0.3.0 changes the radio format, so a depot that still runs the old release is not heard. Commits
resume at the last upgraded depot instead of at the quorum. Counting a depot with the old format as heard was rejected: its
height is unknown, and it is the likeliest holder of the later blocks.

## Signed heights

The unsigned ranges let one hostile member take the defence away: it claimed to have heard the depot with the later blocks, or sent
a heartbeat in that depot's empty slot. The rule is now named R6, since the block budget is also named F1.

| Option | Result |
|---|---|
| Believe a range once more than f members claim it | Built and refuted. In the valley, 11, 2 and 5 of 40 waiting nodes still awaited a running depot after 180 s. On the ridge all did, and the ledger did not resume. It also left the forged heartbeat. |
| Ask each technician whether the directory is a backup | It breaks the documented upgrade, which needs no step. Not built. |
| Pairwise MACs on each waiting node's nonce | Fresh, but 22,500 tags need about nine minutes (computed), and cross no dead link. Not built. |
| A notarization by every member | Fresh, and it has the relays of a poll. The leader would need a second kind of poll for a rare case. Not built. |
| **Each member signs the height, and owners pass on sums** | Chosen. All sign one message, so a frame carries many signatures, and a receiver only needs the union of the signers. |

Sums that overlap cannot be added, so a node sends its own signature alone in half of its frames until a peer repeats it. At first it
did so in all of them: no node ever repeated another, and the median node of 150 in a valley still lacked 12 signatures after 450 s.
Each frame also requests one missing member, which the next owners answer.

With two thirds of the disks wiped and one depot off, all waiting nodes awaited exactly that depot after 60 s (valley, 60 nodes), 120 s
(ridge with three hilltops, 60 nodes) and 150 s (valley, 150 nodes). That is one seed each, sampled every 30 s.

**Cost.** `--absent` no longer spreads from one node, since that was the same hole.

The first version signed the last block's hash. A member with a partly downloaded checkpoint then blocked an upgrade for good: it could not
sign a block that it lacked, and only a running ledger serves checkpoints. A laggard now signs the height that more than f members report.

A member that withholds its signature must be named as absent, and a false `--absent` forks as a false `resume_height` did.

That signature had no nonce, so a hostile member could replay an earlier stall's. [height-challenges.md](height-challenges.md) has the fix.
