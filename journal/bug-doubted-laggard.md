# A slow catch-up after a quick restart on an empty disk

A model found it while rerunning the fault scripts on real processes. One of them replaces a node's disk and restarts it at once. In 2 of 3 runs the node had not fetched 14,000 entries after 150 s;
the other took 89 s.

**Cause.** A report of a lag within 10 s after the node was ready counts as a lie (rule B4). The leader then serves it in only one plan
of three. That doubt decays with each round, and an idle ledger has none, while its plans last over 2 s.

**Fix.** While no block is in progress, a doubted node whose position has advanced is served like any other. A liar gains only airtime
that nobody needs.

**Test.** `idle_leader_serves_a_node_that_restarted_at_once_on_an_empty_disk` in `crates/sim/tests/checkpoints.rs` compares it with a
restart after 15 s. Without the fix, its eight seeds took 85 to 125 s, against 71 to 80 s.
