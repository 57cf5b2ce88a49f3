# Measuring outside engines

## Problem

The goal was a p99 three times lower, and a sustained rate three times higher, than the best existing engine on the same
medium. Neither commonware's simplex nor Malachite has a radio link layer, so the result depends mostly on the one that
the benchmark supplies. A careless adapter would produce any desired ratio. `benchmarks/engines/README.md` has the method
and the current table; this entry has the choices and the tuning runs.

## Two schedules instead of one

The obvious collision-free schedule is fixed time division. It wastes the windows of nodes with nothing to send, and a
lost frame waits a rotation. A leader that polls would do better, but how much better depends on its design. So the
benchmark brackets it: `slotted` is a fixed schedule that could be deployed, and `demand` is an arbiter with zero cost,
the limit that polling approaches. The first run of each, untuned, gave p99 9.2 to 9.8 s and 40 s or more: **the schedule
matters far more than the engine.** Simplex and Malachite end within 3% of each other in latency, because both put the same 200 or
so signatures on air per block.

Unless noted, the runs below are Malachite at 150 nodes and 30% loss, on seed 11 (the table uses 1 to 3), with stand-in
signatures. Each row changes one thing from the chosen settings. Cells are p50 / p99 in seconds. Real BLS gave the same
figures as the stand-in for Malachite (5.89 / 8.66 both), and 5.88 / 8.65 for simplex.

## `demand`, 40 entries/s

| Change | No faults | 49 silent |
|---|---|---|
| Chosen | 5.77 / 8.52 | 6.42 / 9.23 |
| Blocks decoded without overheard batches (redundancy 1.6) | 6.22 / 9.08 | 6.82 / 9.75 |
| Batch in the frame of the second vote | 6.19 / 9.13 | 7.42 / 10.67 |
| 10 acknowledgement bitmaps per collection, not 24 | 5.75 / 11.33 | 6.42 / 12.41 |
| 16 | 5.79 / 9.07 | 6.37 / 9.60 |
| 32 | 5.91 / 8.64 | 6.51 / 9.36 |
| 2 copies of a certificate, not 4 | 5.81 / 8.53 | 6.49 / 9.36 |
| 6 | 5.90 / 8.67 | 6.45 / 9.36 |
| 1 extra block frame, not 3 | 5.89 / 8.58 | 6.45 / 9.24 |
| 5 | 5.89 / 8.65 | 6.52 / 9.35 |
| Requests every 20 ms, not 90 | 5.88 / 8.63 | 6.47 / 9.32 |

A block takes 4.3 s without faults. Of the airtime, votes take 47%, batches 23%, frame overhead 20%, blocks 6%, and
certificates and acknowledgements 5%. About 255 votes go on air per block against the floor of 200.

## `demand`, 450 entries/s

| Change | No faults | 49 silent |
|---|---|---|
| Chosen: no unrequested redundancy at all | 17.4 / 26.9 | 16.6 / 25.4 |
| Blocks decoded without overheard batches | 83 / 153 | 78 / 143 |
| Block redundancy 0.6 | 20.4 / 32.6 | 20.0 / 30.8 |
| Batch redundancy 1.4 | 19.2 / 30.8 | 17.6 / 27.8 |
| 24 bitmaps per collection, not 40 | 17.3 / 28.5 | 17.1 / 32.8 |

## `slotted`, 40 entries/s

| Change | No faults | 49 silent |
|---|---|---|
| Chosen | 14.9 / 23.0 | 16.4 / 24.9 |
| Spare bytes relay missing votes (chosen only with silent nodes) | 15.3 / 26.5 | chosen |
| No vote relay | chosen | 27.5 / 39.9 |
| Silent nodes keep their windows | | 23.4 / 36.9 |
| Blocks decoded without overheard batches (redundancy 2.0) | 18.4 / 27.7 | 20.0 / 30.3 |
| Block redundancy 0.6 and 3 extra frames, not 1.0 and 5 | 15.4 / 26.8 | 23.5 / 44.0 |
| 105-byte windows, not 115 | 14.3 / 24.3, maximum 159 | 15.7 / 25.0 |
| 160-byte windows | 19.4 / 27.2 | 18.6 / 26.8 |
| Simplex, chosen | 15.3 / 22.9 | 16.6 / 25.6 |
| Simplex, pipelined, 165-byte windows | 17.1 / 24.4 | 20.4 / 30.4 |

## The literal ring

Equal windows cap every depot at about 1.5 entries/s, so at 40 entries/s the busiest depots never drain: p50 24 s and
p99 198 s without faults, 33 s and 169 s with 49 silent. At 15 entries/s it gives 21.0 / 39.8 and 29.3 / 43.2. Windows of
230 bytes are 1 to 2.5 s faster at that rate, but leave less room for entries, so the table uses full frames.

## First comparison

slotledger's first working core gave p50 / p99 of 9.9 / 15.0 s and 63 entries/s without faults, and 9.5 / 14.9 s and
71 entries/s with 49 silent. That beat the fixed schedule in latency, lost to it in rate, and lost to the arbiter in both.
The outside systems' rate comes from the link layer: batches and blocks have no size limit, so the fixed cost of two vote
passes is spread over blocks that stretch to 10 s and more.

## Wrong guesses and failures

- Pipelining should help simplex. On one channel the votes of two heights queue behind each other, so it gains nothing.
- Piggybacking should help. It saves 13 bytes per batch, but entries then sit through the rest of the vote pass.
- Forward redundancy should raise throughput. Where a request costs 3 ms, sending nothing unrequested was best.
- The first fixed schedule gave busy depots extra windows in whole frames, rounded down. Depots just under the threshold
  starved and p99 was unbounded. Windows now grow by the byte.
- A lagging node requested one height per window. In the ring it could stay behind for minutes; it now requests three.
- Malachite's own certificate is 100 signatures, about 5 kB or 0.9 s of airtime per copy. The adapter sends their BLS sum.
- Malachite's default quorum is 101 of 150, which with 49 silent nodes needs every vote. It is configurable and set to
  100. Simplex's bundled schemes fix it at 101, which shows in its slightly worse rows with silent nodes.
- Timeouts were to be tuned. With an honest fixed leader any expiry only adds latency, so they are 120 s.
- `commonware-*` 2026.10.0 does not compile with its 2026.12.0 macro crates, which a plain `cargo update` selects. The
  manifest pins them.

## Not tried

- Network coding of votes under `demand`. With 49 silent nodes about 290 votes go on air per block; parity over votes
  could cut that to about 240, an estimated 10% of the latency.
- Adding votes hop by hop for simplex or Malachite. That replaces the engine's vote collection, so it would no longer
  measure the engine.
