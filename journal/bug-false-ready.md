# `ready` while nothing of the depot could commit

Models that acted as testers found three ways, on unchanged processes.

| Trigger | Cause | Fix |
|---|---|---|
| A dead transmitter | The state followed only the certificates of others. | `stalled` once entries have waited for 45 s while the ledger ran and took none of this depot's |
| A sync that never returns | The state followed the core, which advances in memory. | After 20 s without a completed write: `stalled`, refusals, and no frames, so that the others name the depot |
| A new slot grid without a quorum | Joining a grid counted as a certificate, for 19 s. | A recovered node counts from its last real certificate. |

A certificate holds only a quorum's votes, so the absence of a node's vote shows nothing. A dead transmitter therefore shows only once
the depot has an entry. Until then the other depots name it as not heard, and it reports `ready`
itself; `node_without_entries_whose_frames_reach_nobody_is_not_ready` is the expected failure. No fix was tried: it needs an
acknowledgement that no frame carries, or a periodic entry from every depot.

A later tester blocked a sync under load for minutes. The node went on committing in memory, and its queue of writes exceeded 64 MiB.
It now commits nothing from those 20 s on, and catches up afterwards.

Tests: `crates/sim/tests/rejoin.rs`, `crates/consensus/tests/safety/diagnosis.rs`.
