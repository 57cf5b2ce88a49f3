# A side valley of a small ring is late under burst loss

**Found by** the fault search, with `--size rings --seed 46`.

**How it showed.** Two of 19 depots lie behind two gateways, at 21% burst loss. Both miss a proposal, and then lag for 40 s although the leader serves them three times. One depot's entry misses the deadline.

**Cause.** Not traced beyond that, and nothing was tried. The seed passed before the protocol's latest fixes, which move every run. On the seeds 1000 to 1399, one run misses before them and one after.

**Test.** `side_valley_of_a_small_ring_meets_the_deadline_under_burst_loss` is the expected failure.
