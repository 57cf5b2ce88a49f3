# `ready` while nothing of the depot could commit

Models that acted as testers found three ways, on unchanged processes.

| Trigger | Cause | Fix |
|---|---|---|
| A dead transmitter | The state followed only the certificates of others. | `stalled` once entries have waited for 45 s while the ledger ran and took none of this depot's |
| A sync that never returns | The state followed the core, which advances in memory. | After 20 s without a completed write: `stalled`, refusals, and no frames, so that the others name the depot |
| A new slot grid without a quorum | Joining a grid counted as a certificate, for 19 s. | A recovered node counts from its last real certificate. |

A depot without an entry still reported `ready` with a dead transmitter. A certificate holds only a quorum's votes, so the absence of a node's vote shows
nothing, and a bulletin names only one of its sender's four best neighbours. But a poll invites the nodes that its leader has not heard to the open windows (J1).
A node is now `stalled` once it has been on that list for 60 s and 14 rotations, of a leader that it receives well, and no certificate has had its vote meanwhile.
That needs no new frame. In the simulator the state changed after 71 s with 4 nodes, 90 s on an idle ledger of 4 or 31, and 234 s with 150; it was `ready` again within 11 s of the repair.
A hostile leader can cause the state falsely during its term, which refuses no entry. No fix is possible without a new frame: if no bulletin names the node, it receives
the same frames as with a dead transmitter. `a_node_stays_ready_while_its_leader_falsely_lists_it_as_not_heard` is the expected failure.

A later tester blocked a sync under load for minutes. The node went on committing in memory, and its queue of writes exceeded 64 MiB.
It now commits nothing from those 20 s on, and catches up afterwards.

Tests: `crates/sim/tests/rejoin.rs`, `crates/consensus/tests/safety/diagnosis.rs`.

## A recovered depot stayed listed as `disk_lost`

A model acting as tester saw that for over five minutes, on 150 processes at peak load. Only a bulletin carried the flag, and under load owner windows carry votes and appeals.
A block with the depot's entry or vote now clears it, and a later bulletin sets it again. In one simulated run with 22 of 150 nodes wiped, 316 pairs of observer and
recovered depot had the flag after 45 s, and 3 after 345 s; now none has. The test is `a_peer_is_no_longer_listed_with_a_lost_disk_*`.
A vote likewise clears `deaf`, and a node that is catching up no longer advises switching off a depot that later blocks may have resumed. Both were that tester's leads.
