# A false near grid cuts off depots of a side valley

**Found by** a model acting as tester, with the new strategy `near_grid` in the simulator. The liars send their owner frames and beacons 1.5 ms late, with the hop count of a source.

**How it showed.** In `ridge` with seed 1 and 25 such liars, five depots had late entries, four of them in the side valley. Five nodes of that valley ended 10 to 31 blocks behind, and accepted entries had not committed after 300 s.
At 31 nodes with five liars, no accepted entry waited over 22 s in seven runs. In an eighth, one waited for 63 s, and for 46 s if those five were silent.

**Cause.** Not traced. A remote node ranks grids by their sources (rule T12), and any member can claim to be one. The move under a lease is not the cause: another run at 150 nodes had the same figures with and without it (289 s, against 55 s beside silent nodes).

**Test.** The expected failure `side_valley_meets_the_deadline_under_a_false_near_grid`. No fix was tried.
