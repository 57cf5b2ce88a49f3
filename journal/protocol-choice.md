# The protocol: a leader that lends out the channel

## Problem

A frame with one BLS signature takes 10.6 ms, so the 200 votes of a block take 2.1 s of pure airtime whatever else is
done. [The design study](design-study.md) left two candidates, and neither kept the promises: `token` (p99 14.1 s,
60 entries/s, late entries under spam and collusion, no catch-up) and `separate` (p99 20.7 s).

## Options

| Design | p50 / p99 s at 40 entries/s | Why not |
|---|---|---|
| `separate` (model) | 15.8 / 20.7 | A signature per batch and fixed windows. |
| `token` (model) | 10.5 / 14.1 | A token sums signatures on different messages, so verifying it takes a pairing per record, and a block has no plain certificate. One equivocator invalidates a whole sum. |
| Outside engines on a fixed schedule | 15.0 / 23.0 | The windows of idle nodes are wasted, and a lost frame waits a rotation. |
| Leader-scheduled, signed batches (built; `always_sign_batches`) | 13.7 / 37 to 41 | See [batch-authentication.md](batch-authentication.md). |
| Leader-scheduled, votes authenticate batches (built, first version) | 10.0 / 15.1 | Chosen. |

The study's "polled" model had failed because everything depended on one radio. Here the leader only signs a plan. Relays
repeat it and recode its data, slot owners aggregate the votes, and the owner's 15 ms of each slot stay out of its reach.

Chained voting, in which one vote finalizes a block and notarizes the next, was computed and not built. The cycle falls
from 6.2 s to about 4.2 s, but an entry then needs two cycles after its collection, so the worst wait stays near 12 s.
Entries riding on the previous block's finalize votes save 0.6 s per cycle and are collected 0.8 s earlier: no gain either.

## What each change gained

`burst`, stand-in signatures. T is the mean block time; p99 is close to 2T. From the third row on, figures are means of
seven seeds, and the standard error of p99 is about 0.1 s.

| Change | T s | p99 s |
|---|---|---|
| First version | | 15.1 |
| Forwarding within the collection's plan, and the busiest depots last | 6.25 | 13.1 |
| No false alarms of common loss, two more symbols and an echo per body | 6.32 | 12.40 |
| Owners vote in their own windows, with tokens in the last 6 (notarize) and 3 (finalize) slots | 6.17 | 12.17 |
| The same with 4 and 2 slots | 6.18 | 12.04 |
| Four forwarded copies instead of six (measured on the row before last) | 6.09 | 11.98 |
| Those two together | 6.13 | 12.10 |
| Owners' chunks in their own windows, Rice-coded grants and batch lengths, and planning the next step before a poll ends | 5.87 | 11.81 |
| A seventh echo of the proposal's directive | 5.87 | 11.68 |

The three changes in the row before last were measured only together. From the layout, they save 0.06, 0.09 and 0.06 s.

At 300 nodes, sizing frames by the ring took p99 from 27.2 s to 22.9 s, together with testing non-endorsers sooner. The
owner's window is longer there, so only one 252-byte frame had fitted in a slot instead of two.

## What gained nothing

| Try | p99 s, against 12.10 to 12.17 |
|---|---|
| Grants of 2.0 standard deviations instead of 1.3 | 12.32 |
| 2.2 deviations, and no repair pass for under 1.2% of the entries | 12.41 |
| 0.8 deviations and larger repair passes | 12.20 |
| One round of forwarding and larger repair passes | 12.07 |
| One closing token fewer in each poll | 12.16 |
| Two spare voters instead of three | 12.22 |
| Symbols of 84 or 66 bytes instead of 111 | 12.31, 12.09 |
| Shorter sets in directives | No measurable change |

Sending the owner's vote from the plan's timer raced with the slot's own timer. Both frames went out, collided, and p99
rose to 13.5 s. The slot's timer now always runs first.

## Not built

- **Overheard chunks as known symbols.** A node has heard about 79% of a body before it is proposed. But it must first
  learn the batches' lengths, which takes a transfer of its own. That leaves about 0.07 s per block at 40 entries/s, and
  0.75 s for a full block. One depot that sends different chunks to different nodes would force the present path.
- **Coded collection**, in which relays' combinations repair the leader and all others at once: about 0.55 s per block, and
  half the cost per byte. Nobody can tell a depot that equivocates from a relay that pollutes, so it needs the present path
  as a fallback. It is the largest remaining gain.
- **A finalize poll without a directive**: 0.11 to 0.14 s. Nodes that hear different notarizations would compute different
  windows.
