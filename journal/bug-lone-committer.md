# Minutes of stall after a rotation that one node alone has committed

The project's own directed test showed it ([ring-fallback.md](ring-fallback.md)). The node uses the new key, which it can grant only
in its own slots, to three members at a time. If the others need its vote, the ledger waits for those grants.

The others hold the block, since a quorum has finalized it. They lack only its certificate, which is no secret. So the node now repeats
that in cleartext (rule K9). Seconds from the end of its partition until all running members have the block, from `measure_completion_s`
in `crates/sim/tests/rotations.rs`:

| Version | 151 members, rotation | 151 members, new depot | Seeds |
|---|---|---|---|
| Grants only | 343 to 466 | 260 to 500 | 4 |
| The certificate on request, in the node's own slots | 276; one not within the run | neither within the run | 2 |
| **The certificate in lent time, one symbol a second** | 13 to 30 | 15 to 34 | 4 |

With 4 to 40 members it takes 0 to 15 s. `lone_committer_of_151_members_passes_on_its_block_within_a_minute` is the test.
