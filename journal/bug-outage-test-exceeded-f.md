# The outage test could exceed f

**Found by** CI: `cluster_run_applies_every_outage_and_writes_a_record_that_checks` failed once on a loaded host, where `scenario check` counted 20 failures. The test did not print them.

**Cause.** Of its seven nodes, one is rolled back and one wiped, and a partition follows within seconds. A third fell silent at 65 s, for good. If neither lost disk had committed its boot entry by then,
only four nodes could vote, and the ledger rightly stalled. The simulator shows that in 1 of 200 seeds with syncs of 400 ms. The number of failures fits such a stall, but the failed run's record is lost.

**Fix.** The silent node returns at 125 s, and the run lasts 155 s instead of 130. All other faults and the workload are unchanged. If either lost disk has recovered by 80 s, the intact depots' entries
must commit by 125 s, while the node is still silent. In any case they must commit by the end, and the returning node must now catch up too. A failed command's output is in the test's message.
All entries of the intact depots committed in 500 simulations of the new scenario, half of them with slow disks.

**Cost.** 25 s of real time.

**A second cause.** In 1 of 200 other seeds five nodes could vote, but the two sides of the healed partition followed rival trials for 65 s. In that trace the five are split three to two.
The trial with three votes has a majority, so it does not resign, and runs for up to 23 s. The other side starts its next trial before that one ends, so each side is bound when the other's claim arrives.
On d5e1cc6d, none of 2,000 seeds showed it: half had syncs of 400 ms, and in the others the intact depots' last entry committed by 103 s. No change aimed at this cause, so it may only have become rarer.
