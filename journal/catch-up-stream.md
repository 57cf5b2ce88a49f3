# One stream for all laggards

**Decision.** The leader remembers which segments it has served, and from which height each laggard has been listening. It serves no
block twice, and repairs a failed segment with a few symbols (rules S10 to S12). Every block keeps its own certificate.

## Problem

In `rolling_outage`, twelve depots return every 45 s after 90 s without power. They lagged for 64 to 82 s more, and everybody's p99 doubled.

## Roofline

| At 40 entries/s | |
|---|---|
| A served block, of which the certificate is 103 bytes | 430 bytes per 2.6 s |
| Needed per second of absence | 165 bytes |
| Lent time, in symbols of 86 bytes at 30% loss | 3,000 bytes/s |
| A gap of 100 s, for any number of laggards | 5.5 s of the channel |
| The same with the margin for 12 receivers, in segments of 2,400 bytes | 6.9 s |

So `rolling_outage` needs 12 to 15% of the channel. A trace showed about 40%, in every round until the faults ended:

- A segment was sized so that 6% of its receivers failed. With twelve, every second segment failed for one of them. The leader then served
  that segment and all later ones again, in other cuts, so the symbols that had arrived were useless.
- It served up to its own height, although laggards keep the proposals that they overhear.
- The overheard proposals were useless after each amendment, because only a plan carries the certificate before it.
- A returning depot got four signed grants for one boot entry.
- A returning node's old heartbeat could make a node that was off *remote*. Each plan then had a backbone, and a poll took 3.9 s instead of 2.1 s.
  A resumed depot without the link key had the same effect.

## Options

| Option | Result |
|---|---|
| One certificate for a run of blocks | Not built. It saves 24% of the bytes, or 3% of the channel, against the 27% that the repetitions wasted. Every node must answer `GET /v1/blocks/{height}` with that block's own certificate, so it would have to fetch the others later, for the same bytes, and store blocks without one meanwhile. |
| Laggards report the end of their gap | Not built. The leader knows the height of their first report, so no new field can be falsified. |
| Every node keeps the log of segments, for its own term | Not built. A hostile leader could announce segments that it never sends. A new leader loses at most one segment's symbols. |
| No service for far laggards right after an amendment | p99 16.2 to 15.4 s, but the lag 34 to 39 s (4 short runs). Rejected: a smaller budget makes the same trade. |

