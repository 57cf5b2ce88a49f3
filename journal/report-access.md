# Reports over a year of history

A report must take under 5 s on a year: 22.1 million entries in 3.9 million blocks and 995 MB. The monthly report reads
only summaries. A recall needs one lot's movements from the whole year. Distribution and exceptions need every entry of a
month, and each household's size and home depot at that time, which depend on every earlier registration and card replacement.

| Option | Verdict |
|---|---|
| Execute the blocks again | Exact, but generating the year took 12 minutes |
| Sizes and home depots from the closing state | Wrong: a birth in December would change January's report |
| Indexes of lots and households in each summary | Not built. It needs a new format that `verify` must check, and a scan anyway for archives of 0.1.0. |
| A cache beside the archive | Not built. The first report is as slow, and an auditor must trust the cache. |
| Scan movements, and decode entries only in blocks that can matter | Chosen. A block's entries have a length prefix, so skipping them is free. |

An applied entry without movements marks a block that may change the register. Sequence numbers need the entry counts of
skipped blocks, so those are decoded only when a number is asked for.

## Measurements

CPU seconds on a month of that history, with the dev profile and three threads. The machine was loaded, and equal runs
differ by up to 50%: the monthly report, whose code did not change, went from 0.46 to 0.24.

| Version | `distribution` | `exceptions` | `recall` | `stock-card` |
|---|---|---|---|---|
| First | 8.4 | 10.2 | 4.8 | 2.7 |
| Second | 3.0 | 3.2 | 2.5 | 1.5 |

The first version decoded blocks as `verify` does, which encodes every entry again to prove it canonical. I expected that to
dominate, but a quarter of `exceptions` went to turning a register index into the card's text and then into a household. The second
version decodes without re-encoding, looks a household up by its number, and checks checksums on the worker threads. These
were measured only together. Formatting CSV cells without a map per row then took a year's stock card from
13.5 to 15.5 CPU seconds to 10.6 to 13.9, in alternating runs.

Wall seconds on the year, release build, at a load average of 25 to 40 on 32 cores:

| Report | Three threads, six runs | All threads, three runs |
|---|---|---|
| `distribution`, December | 2.8 to 4.9 | 2.1 to 3.7 |
| `distribution`, January, which scans the later months for late issues and reversals | 3.7 to 6.0 | 2.4 to 4.8 |
| `exceptions`, December | 2.5 to 4.3 | 2.2 to 2.7 |
| `recall`, 300,000 rows | 2.9 to 4.8 | 2.1 to 4.2 |
| `stock-card`, the busiest depot's whole year, 590,000 rows | 4.1 to 7.5 | 3.3 to 6.0 |

The last one misses the limit in some runs, because its sequence numbers need every entry of the year decoded.

I expected the decoder to need work, but its profile was flat: no function had more than 7%. The time went to waiting. The
scan read 32 segments into new buffers, then processed them, then read again. It now reads ahead of the workers into the
buffers that they return, and `distribution` sums in hash maps. These were measured only together. Wall seconds in three
alternating runs at a load average of 7 to 11, the earlier version with the `sweep` profile:

| Report | Before | After | After, four threads, one run |
|---|---|---|---|
| `stock-card`, the whole year | 2.9 to 3.1 | 1.5 to 1.7 | 3.3 |
| The same with `--json`, which one thread formats | 4.1 to 4.7 | 2.5 to 2.8 | 4.7 |
| `stock-card`, December | 0.9 to 1.2 | 1.1 to 1.3 | 1.3 |
| `distribution`, January | 3.7 to 4.9 | 1.7 to 2.0 | 2.6 |
| `exceptions`, December | 2.6 to 3.4 | 1.4 to 2.1 | 2.4 |
| `exceptions`, January, which now scans the later months for reversals | 1.6 to 1.7 | 1.7 to 2.4 | 2.7 |
| `recall` | 2.8 to 3.6 | 1.5 to 2.1 | 2.4 |

A separate script recomputed January's 1,057 distribution rows and its 52,630 issues away from home from `export entries`
and the genesis. All agreed, as did December's closing stock with the ledger's balances.
