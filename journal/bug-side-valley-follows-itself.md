# A side valley with one gateway drifts off the grid

**Found by** a model, in the trace of a run with two side valleys, in which one valley committed no entry for 140 s.

**How it showed.** The valley's clocks moved away from their gateway's by 8 µs a second. First the gateway stopped hearing the valley's frames in their windows, then the valley
stopped receiving plans, and finally its nodes joined the grid again as strangers.

**Cause.** A remote node took the least hop count whose sources had given 2.5 recent samples. One gateway gives at most two. A node that heard it thus stated the count 1 only while
no better source was known, and took the count 2 as soon as two neighbours stated 1. So the valley's nodes took turns as each other's sources, and those sources outvoted the gateway (rule T11).

**Fix** (rule T10). A node has the count 1 if the long-term qualities of its links from the count 0 add up to 0.4. It then follows only those.

The table has the greatest spread of all clocks in 420 s, in µs. The gateway's links deliver 0 to 70%, and frames are lost beyond 1,250.

| Variant | Seeds | Median | Seeds over 1,250 |
|---|---|---|---|
| Before | 12 | another grid | 12 |
| Failed: 0.7 recent samples suffice | 32 | 305 | 3 |
| Failed: that and a quality of 0.4 | 32 | 455 | 4 |
| Failed: a quality of 0.25, or of 0.55 | 12 each | 569, 406 | 1, 2 |
| Kept: a quality of 0.4 | 32 | 420 | 0 |

A lower threshold on recent samples is more exact on most seeds, but the counts still alternate, and so the loop remains.

**Test.** `side_valley_keeps_the_grid_of_its_only_gateway`.

**Cost.** A liar that states the count 0 is now the only source of the remote nodes that hear it and no honest gateway. Before, that took two liars, or one with extra beacons.
Such a node has no honest majority among its sources, which was a limit already. The strategies `false_hops` and `time_lie` cover the rule.
With 25 `time_lie` nodes beside one side valley, four seeds had no late entry before or after. The median p99 was 18.2 s before and 19.7 s after, in builds that also differ in other changes.
