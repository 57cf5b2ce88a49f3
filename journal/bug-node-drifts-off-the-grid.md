# A node that has drifted off the grid stays there

**Found by** a model, in 1,500 simulated runs of 4 to 19 nodes with one ordinary fault each.

**How it showed.** In 3 of 395 runs with a partition, one depot's entries waited for 51 to 80 s after the partition had healed. The other depots committed meanwhile.

**Cause.** The two sides' clocks had drifted apart by under a millisecond. While they merged, one node fitted a wrong rate, or moved to the grid that the others were just leaving.
It was then alone on its grid, and so counted as remote. Frames in lent time have a wider tolerance than samples, so it still verified every certificate.
A remote node with a recent certificate considers no other grid, because that may be a recording. It stayed until it had drifted by 3 to 5 ms and had read no certificate for 30 s. Nobody received its frames meanwhile.

**Fix.** A remote node without any source also considers grids that are too near to be recordings (rule T12). On 900 runs with a partition, the longest wait after the healing is 41 s.

**Test.** `node_that_has_drifted_alone_returns_although_it_reads_the_certificates`. Its first form passed without the fix, because the node moved before it counted as remote.

**Cost.** A liar can draw a node whose gateways have all failed to a near grid. That node had no time to follow anyway.
