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

## Retuning for counter traffic and the row codec

The tables above used single entries of 7 bytes. For `counter` and `counter_silent` with the row codec, one pass of coordinate
descent started from those settings (Malachite, seed 11). Latency hardly needed it. The fixed schedule's throughput did:
the busy depots now move, so windows sized to each depot's mean load must be larger for all (170 bytes; p99 70 to 40 s at
150 entries/s). The throughput settings that were kept lie between the two best rows. Simplex shares them, and keeps its
old latency overrides for silent nodes. The literal ring was neither retuned nor measured again.

| Schedule | Silent | Entries/s | Changes | p50 / p99 s |
|---|---|---|---|---|
| demand | 0 | 1000 | none | 20.11 / 31.22 |
| demand | 0 | 1000 | collection_statuses 28 | 19.97 / 31.77 |
| demand | 0 | 1000 | collection_statuses 60 | 20.33 / 31.76 |
| demand | 0 | 1000 | block_redundancy 0.2 | 19.79 / 30.96 |
| demand | 0 | 40 | none | 4.96 / 7.10 |
| demand | 0 | 40 | collection_statuses 16 | 5.03 / 7.71 |
| demand | 0 | 40 | collection_statuses 32 | 5.05 / 7.22 |
| demand | 0 | 40 | extra_block_frames 1 | 5.02 / 7.26 |
| demand | 0 | 40 | block_redundancy 1.0 | 5.01 / 7.14 |
| demand | 0 | 40 | certificate_copies 2 | 5.02 / 7.24 |
| slotted | 0 | 150 | none | 17.94 / 70.01 |
| slotted | 0 | 150 | window_bytes 170 | 23.09 / 39.68 |
| slotted | 0 | 150 | window_bytes 220 | 32.84 / 50.31 |
| slotted | 0 | 150 | window_bytes 170, depot_share 1.5 | 21.85 / 51.71 |
| slotted | 0 | 150 | window_bytes 170, depot_share 4.0 | 27.56 / 38.96 |
| slotted | 0 | 150 | window_bytes 170, depot_share 4.0, leader_share 1.2 | 26.67 / 37.71 |
| slotted | 0 | 150 | window_bytes 170, depot_share 4.0, leader_share 2.2 | 27.85 / 39.55 |
| slotted | 0 | 150 | window_bytes 170, depot_share 4.0, leader_share 1.2, block_redundancy 1.0 | 27.18 / 38.16 |
| slotted | 0 | 40 | none | 13.49 / 20.67 |
| slotted | 0 | 40 | window_bytes 90 | 205.46 / inf |
| slotted | 0 | 40 | window_bytes 102 | 15.88 / inf |
| slotted | 0 | 40 | window_bytes 130 | 14.56 / 20.93 |
| slotted | 0 | 40 | depot_share 2.0 | 13.52 / 21.86 |
| slotted | 0 | 40 | depot_share 5.0 | 13.77 / 19.79 |
| slotted | 0 | 40 | depot_share 5.0, leader_interval 8 | 14.48 / 20.86 |
| slotted | 0 | 40 | depot_share 5.0, leader_interval 16 | 13.45 / 19.69 |
| slotted | 0 | 40 | depot_share 5.0, leader_interval 16, block_redundancy 0.7 | 13.47 / 19.35 |
| slotted | 0 | 40 | depot_share 5.0, leader_interval 16, block_redundancy 1.4 | 13.43 / 19.27 |
| slotted | 0 | 40 | depot_share 5.0, leader_interval 16, block_redundancy 1.4, extra_block_frames 3 | 13.35 / 19.41 |
| slotted | 49 | 150 | none | 21.69 / 62.55 |
| slotted | 49 | 150 | window_bytes 170 | 23.10 / 39.86 |
| slotted | 49 | 150 | window_bytes 220 | 73.31 / 102.23 |
| slotted | 49 | 150 | window_bytes 170, depot_share 1.5 | 22.31 / 41.35 |
| slotted | 49 | 150 | window_bytes 170, depot_share 4.0 | 28.53 / 39.80 |
| slotted | 49 | 150 | window_bytes 170, depot_share 4.0, leader_share 1.2 | 30.39 / 43.10 |
| slotted | 49 | 150 | window_bytes 170, depot_share 4.0, leader_share 2.2 | 26.81 / 37.51 |
| slotted | 49 | 150 | window_bytes 170, depot_share 4.0, leader_share 2.2, block_redundancy 1.0 | 27.13 / 37.50 |
| slotted | 49 | 40 | none | 13.94 / 20.47 |
| slotted | 49 | 40 | window_bytes 90 | 18.11 / 36.61 |
| slotted | 49 | 40 | window_bytes 102 | 14.23 / 25.56 |
| slotted | 49 | 40 | window_bytes 130 | 15.34 / 22.39 |
| slotted | 49 | 40 | depot_share 2.0 | 13.80 / 20.54 |
| slotted | 49 | 40 | depot_share 5.0 | 14.15 / 20.66 |
| slotted | 49 | 40 | leader_interval 8 | 13.89 / 21.19 |
| slotted | 49 | 40 | leader_interval 16 | 14.32 / 20.80 |
| slotted | 49 | 40 | block_redundancy 0.7 | 13.66 / 20.38 |
| slotted | 49 | 40 | block_redundancy 1.4 | 13.88 / 21.25 |
| slotted | 49 | 40 | block_redundancy 0.7, extra_block_frames 3 | 14.19 / 23.01 |
