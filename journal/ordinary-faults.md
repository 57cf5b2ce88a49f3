# Deadlines under ordinary faults

**Decision.** Retries estimate which nodes are off (rule A3), and transfers are sized for frames that reach nobody (D2, D6).

Figures are seeds with a late entry, then the median p99 in seconds, with stand-in signatures. Seeds 31001 and up chose no
variant here. *Short* runs are shortened templates. The last column includes the [side valley](side-valley.md) rules.

| Template | 0.3.0 | First of three changes | All three | Final |
|---|---|---|---|---|
| `mass_crash_common` | 8/10, 49.5 | 0/10, 25.4 | 0/10, 24.8 | 0/10, 25.2 |
| `mass_crash_valley` | 2/10, 31.9 | 2/10, 30.0 | 0/10, 28.3 | 0/10, 27.8 |
| `mass_crash_valley_common` | 10/10, 79.0 | | | 7/10, 38.9 |
| `rolling_outage` | 1/10, 20.8 | 0/10, 20.2 | 0/10, 19.9 | 0/10, 20.1 |
| `counter`, short | 10.1 | 10.1 | 10.1 | 10.1 |
| `valley`, short | 17.4 | 16.9 | 16.0 | 15.9 |
| `covert` | 7/10, 51.1 | 9/10, 71.6 | 7/10, 71.8 | 4/10, 40.8 |
| `random` | 4/40, 20.0 | | | 4/40, 17.6 |

In `mass_crash_valley_common`, late entries fell from 25.8% to 2.5%. The lag in `rolling_outage` did not improve (83 and 82 s).

| Guard, 6 seeds | 0.3.0 | Final |
|---|---|---|
| `garbage`, short | 2, 30.0 | 0, 26.0 |
| `mixed`, short | 2, 31.2 | 0, 24.2 |
| `eclipse`, short | 3, 53.5 | 0, 26.1 |
| `equivocate`, short | 4, 48.5 | 2, 21.6 |
| `spam`, short | 0, 24.9 | 0, 22.6 |
| `babble_aimed`, short | 0, 20.5 | 0, 20.4 |
| `time_lie`, short | 12.3 | 12.9 |
| `common_loss`, short | 0, 20.6 | 0, 21.6 |
| `hostile_proposer` | 0, 26.3 | 0, 28.0 |
| `withhold`, short | 0, 22.2 | 2, 28.4 |
| `proposer_hunt` | 6, 55.4 | 6, 63.4 |

**Possibly worse, cause unknown.** The last five rows rose. On 20 more seeds, `withhold` had 2 misses and 25.8 s, and the
comparison with 0.3.0 was not finished. With 31 nodes and 60 seeds, late entries rose from 0.7% to 2.7% under `drop_batches`
(worst p99 126 and 257 s), from 7.0% to 9.1% under `flood`, and from 8.7% to 9.2% under `chain_trials`. Under `flood`, each
version has one run that ends with a node one block behind, and both leave entries uncommitted.

**Abstainers.** With 49 covert nodes, retries polled only a subset of the honest nodes. Variants, on 20 seeds from 1001:

| Variant | `covert` |
|---|---|
| 0.3.0 | 12/20, 49.0 |
| The three changes | 12/20, 59.9 |
| Discount excuses and serve laggards earlier (rejected) | 53.5 |
| Poll all nodes if over `f / 3` abstain (chosen) | 10/20, 47.0 |

**Tests.** Any protocol change moves the late seeds. So 15 templates are judged by the median of five seeds, and each has an
expected failure for the deadline. Every run must be safe and complete, and meet the limits on stalls, lag and throughput. Seeds 1 to 6 of
`covert` have a p99 of 30 to 74 s, so the earlier limit of 60 s on seed 1 held by chance, and the median's limit is 80 s. Under jammed bids,
30 seeds have a median longest wait of 56 s with this release and with 0.3.0, and about one run in 40 exceeds 110 s.
One bad seed passes: seed 3 has 24% late entries and a wait of 216 s in `counter_mixed` (1 of 10 other
seeds misses), 10% in `ridge_hostile` and 3.5% in `mixed`. The medians of late entries were 6.1% in `proposer_hunt`, 3.8% in
`covert`, 1.3% in `babble_periodic`, 0.4% in `eclipse`, and at most 0.03% in the others.

**A rare stall with 49 silent nodes.** Seed 52003 of `counter_silent` has a p99 of 31.6 s, from one stall of 30 s that 0.3.0 lacks on
that seed. That looked like a regression, and is not: on seeds 53001 to 53040, a wait exceeds 20 s in 3 runs, against 4 with 0.3.0, and
the longest is 47 s in both. The cause was not traced.
