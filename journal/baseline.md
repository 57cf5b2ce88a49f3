# The baseline

The tag `baseline` is commit `b3d8b8b0d77f20e269fc89f04faa56b75db8c98e`, the first on which 150 real processes commit a
block. Later versions are measured against it; [docs/performance.md](../docs/performance.md#against-the-baseline) has the
comparison, seed by seed.

## Figures

Simulated at 150 nodes with BLS signatures, on the templates in `scenarios/`. Seed 1, in seconds. `benchmarks/performance/reproduce.py`
builds the tag and repeats all rows but `burst_zipf`.

| Scenario | p50 | p99 | Maximum | Entries | Late | Block interval |
|---|---|---|---|---|---|---|
| `quiet` | 5.7 | 8.2 | 11.0 | 865 | 0 | 4.4 |
| `burst` | 8.7 | 14.5 | 38.0 | 24,623 | 0 | 6.6 |
| `burst_zipf` | 8.8 | 14.6 | 35.4 | 24,625 | 0 | 6.6 |
| `silent` | 8.3 | 12.3 | 18.0 | 24,613 | 0 | 6.2 |
| `sudden_crash` | 9.0 | 17.2 | 20.1 | 23,284 | 0 | 7.1 |

All five keep the promise of 450 slots on that seed.

## What the tag lacks

The baseline was meant to be the first commit that does the whole main job. The tag is earlier than that in two respects:

- It predates the test that builds two conflicting commits with quorum 99 (cbfe682).
- Its latency was never measured on real processes. The first full runs, at the later 97962e5, missed the 450 slots, and
  the first that kept them were at 9c94e2a ([cluster-runner.md](cluster-runner.md)).

Its tail is also less stable than three seeds show: a node that missed one block could depose the leader, which gave maxima
of up to 50 s in `burst` at 97962e5.
