# Rounds of 300 depots

## Roofline

A quorum of 200 votes takes 2.2 s at nine per slot. With the requests, batches and plans, a round needs about 3 s, and an entry that
just misses a proposal waits for three: 9 s. A round took 4.1 s, and p99 was 15.5 s, because a quarter of the entries that arrived early in a poll missed the next block too.

## Options

Seeds 61001 and 61002, with 210 to 235 s of load at 25 entries/s and stand-in signatures. p99 is from acceptance, and leaves out the start.

| Change | Round, ms | p50, s | p99, s |
|---|---|---|---|
| Inline proposals, votes of 51 bytes | 4,114 | 11.28 | 15.6 |
| Votes of 50 bytes | 4,118 | 10.99 | 15.9 |
| Also parity and owners' aggregates | 3,848 | 10.21 | 14.15 |
| Also twice the waits before a depot contends | 3,862 | 10.24 | 13.75 |
| Or three times the waits | 3,819 | 10.29 | 13.63 |
| Twice the waits, and 25 contention windows instead of 12 (chosen) | 3,887 | 10.26 | 13.45 |

The short vote was expected to save 280 ms, with eight votes in a slot instead of seven. It saves 74 ms of idle time, because
statuses had filled the gaps, and these two runs spent as much more on laggards. The statuses now follow the votes, so their requests are more recent: entries that arrive 2 to 2.5 s before
a proposal miss it in 10% of the cases instead of 25%. A vote that names a relay keeps its 51 bytes. At 320 depots the owner's window is too long for an eighth vote.

On the untuned seeds 81001 to 81010, `counter_scale` has a median p99 of 13.5 s. Three seeds exceed 14 s, and the worst has 16.1 s.

## What remains

Votes and owner windows are two thirds of the round. In one run, two leaders competed from 33 to 55 s after the cold start.
