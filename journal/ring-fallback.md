# A new depot that only one node has committed

Seed 9085 of the fault search stopped the ledger for good. One node had committed the block that adds a depot, two others had lost
their disks, and the rest needed that node for a quorum. It had moved to the larger ring, so its owner frames collided with the
others' and it ignored their plans. They could not follow it, since one member alone must not move them (K4).

The search met this once in 10,000 seeds. A directed test meets it every time: it cuts off the first node that commits for 20 s and
crashes f others (`crates/sim/tests/rotations.rs`). Cells are the seconds until all have the block, over 8 seeds; runs end at 400 s.

| Version | 4 members | 7 | 16 | 40 |
|---|---|---|---|---|
| Before | 23 to 63; 4 never | 82 to 311; 2 never | 8 never | 8 never |
| The node uses the smaller ring, counting the peers of one rotation | 13 to 46 | 9 to 29 | 12 to 84 | 109 to 311; 2 never |
| **The same, counting those of four rotations (K7)** | 9 to 55 | 11 to 21 | 12 to 55 | 40 to 123 |

At 30% loss one rotation shows hardly more than f of the 2f peers, so the first version kept switching back.

Returning to the earlier key as well would need no grants, but would bring a revoked key back. So the lone node must grant its key in
its own slots until a leader has it. With 151 members that took 260 to 500 s for a new depot and 343 to 466 s for a plain
rotation (4 seeds each). It needs exactly as many other faults as leave the rest one vote short.
