# A large basket blocks its depot's queue

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** Beside ten busy depots of 31, a depot submitted ten baskets of six lines with long lot codes. None committed in 150 s.

**Cause.** The leader's largest grant for an entry beyond its depot's share was 176 bytes. A trained row model spends up to 27 bits on
an unseen lot character, so a valid entry can take about 510. The leader's own batch had the same limit.

**Fix.** That grant doubles, up to 704 bytes, each time that it comes back empty. It is still given at the share's rate, but one depot
per round gets it at once: at that rate alone, a basket would wait for eight rounds or more. The leader's own batch falls back to 704 bytes.

**Rejected.** Coding such an entry as raw bytes changes the segments that senders must build alike, and raw bytes need escapes too.

**Test.** `crates/sim/tests/large_entries.rs`. Without the fix, none of ten baskets commits in 45 s in four of its six runs.

**Cost.** A hostile depot can take up to 704 more bytes per block.
