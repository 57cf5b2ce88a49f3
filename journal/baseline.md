# The baseline

The tag `baseline` is commit `b3d8b8b0d77f20e269fc89f04faa56b75db8c98e`, the first on which 150 real processes commit a
block. The first release was [measured against it](#against-ee8cf87).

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

## Against ee8cf87

The two versions ran alternately on the same workloads, with seeds 1 to 3. "Current" is `ee8cf87`. Seconds:

| Scenario | Version | p50 | p99 | Maximum | Block interval |
|---|---|---|---|---|---|
| `quiet` | `baseline` | 5.7, 5.9, 5.8 | 8.2, 8.2, 8.2 | 11.0, 8.8, 8.8 | 4.4 |
| | Current | 5.6, 5.6, 5.6 | 7.7, 7.8, 7.8 | 8.2, 8.1, 10.7 | 4.1 |
| `burst` | `baseline` | 8.7, 8.4, 9.1 | 14.5, 12.7, 14.2 | 38.0, 17.7, 24.7 | 6.6 |
| | Current | 8.0, 7.9, 7.9 | 11.6, 11.5, 11.5 | 15.9, 17.0, 15.3 | 6.0 |
| `silent` | `baseline` | 8.3, 8.7, 8.4 | 12.3, 14.6, 13.4 | 18.0, 39.5, 27.5 | 6.3 |
| | Current | 8.2, 8.3, 8.3 | 12.4, 12.4, 13.0 | 17.4, 18.9, 19.6 | 6.1 |
| `sudden_crash` | `baseline` | 9.0, 9.0, 9.4 | 17.2, 17.7, 17.8 | 20.1, 29.2, 28.3 | 7.1 |
| | Current | 8.7, 8.6, 8.9 | 15.9, 15.1, 16.0 | 23.3, 19.9, 21.4 | 6.7 |

The simulator plays the 780 s of `burst`, seed 1 with BLS, in 38, 40 and 51 s of wall time, 15 to 20 times faster than
channel time. `baseline` takes 44, 52 and 55 s, so the ranges overlap. Those runs alternated on an otherwise idle AMD EPYC
virtual machine, and use one core.
