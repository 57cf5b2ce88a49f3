# Measuring the links of a whole valley from one depot

**Decision.** Each node counts the owner frames that it hears, and all nodes flood those counts in owner windows (rule G5). The analysis runs at whichever node is asked.

## Problem

A technician has one depot's console and no other network, and needs the survey most when nothing commits. The protocol's link matrix (D5) does not serve: it
takes its samples from plans, has four classes, and reaches only a node's neighbours. Relaying it would also let liars forge what the leader acts on.

## Options

`crates/sim/examples/measure_survey.rs`, `ridge` with 150 depots, seed 62001. The figures are the depots whose measurement has reached node 0 after 15 minutes,
at 0.7 entries/s, and without a quorum (60 depots are off).

| Variant | Of 150, running | Of 90, no quorum |
|---|---|---|
| Four bits per link, in the spare bytes of every second heartbeat, renewed every 32 rotations | 105, none from the side valley | 42 |
| A frame of its own with three bits, so one frame per depot; renewed every 64 to 256 rotations; more frames yield in a long stall | 137 | 89 |
| And more copies of a measurement with few links | 137 | 90 |
| And neighbor lists yield too (chosen) | 150 | |

The first guess was that heartbeats are plentiful. At the gateways, the only nodes that matter, they are not: those repeat neighbor lists instead.

Its cost, as the median p99 without and with the frames, on the same seeds from 91001: `ridge` 19.8 and 20.5 s (8 seeds, of which the same two miss the deadline),
`ridge_hilltops` 8.8 and 8.7 s (8), `counter` 7.8 and 7.7 s (3). `docs/performance.md` has the final speed, which is lower than in this table. That build also had
other changes to the rounds and the owner windows, and the cause was not traced.

## Wrong answers that the tests found

- Two depots that were switched off kept the good link between them, from their last measurements, and were told to raise their antennas. A measurement now
  counts only while frames of its depot still reach the asking node, over any number of hops.
- A sender that had just started was rated over 16 rotations, and so seemed weak. The level for 1 to 15%, which the protocol cannot use anyway, now means "heard too briefly".
- With missing measurements, a verdict is given only if it holds whether the unknown links are dead or good. So one missing measurement leaves every depot that is off `unknown`.

## Limits

Parts are unsigned: a signature does not fit beside 150 levels. Liars can forge the measurement of any depot that the asking node does not hear well, and so hide or
invent a problem there. They cannot raise a link whose other end has reported directly, and no rule reads the result. The file for `sim` has no distances and no power of dead links,
so delays and hidden interference are not measured. A side valley gets few frames through its gateways, and had at most 105 of 150 measurements after 30 minutes.
