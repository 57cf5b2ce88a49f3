# A leftover `resume_height` let the founders fork a grown ledger

**Found by** a model acting as tester, on unchanged processes. Four founders of 13 depots started with empty disks and `resume_height = 0`, and committed a second block 1.

**Cause.** Any `resume_height` turned off the trusted committee of rule R7, because its operator might have given up blocks. The setting expires relative to the disk's height, so it is valid again on an empty disk.

**Fix.** The trusted committee always holds. The steps for giving up blocks already delete `node.committee`.

**Test.** `leftover_resume_height_does_not_let_wiped_founders_fork_a_grown_ledger` in `crates/sim/tests/small_rings.rs`.
