# Time across hops

## Problem

On `ridge`, the 15 depots of the side valley never committed. Each hears its 14 neighbours and 2 to 10 depots outside. Rule T2
follows the majority of the senders, so the cluster followed itself, and drifted off the grid at about 70 ppm even after it had joined.

## Choice

Frames state a hop count (T10 to T12), which costs no byte: an owner frame has it in its tag's context, and a beacon in two
spare bits. A node that hears few members follows only senders with a lower count.

The figures are the greatest spread of all honest clocks, in µs, in the link crate's network: 150 nodes, 30% loss on live links,
crystals within ±100 ppm. Windows start to overlap near 300, and frames are lost beyond 1,250. Without liars, 16 seeds of 300 s
stayed within 96 to 152. The table has five seeds of 150 s.

| Attack | One of three hilltops lies | 25 liars, with that hilltop | 25 liars, no hilltops |
|---|---|---|---|
| None | 88 to 161 | 98 to 160 | 93 to 122 |
| Silence, false or escalating grids, lure | 89 to 179 | 99 to 199 | 86 to 155 |
| Frames 400 µs late | 184 to 421 | 233 to 588 | 225 to 582 |
| Oscillating or split shifts of 300 µs | 117 to 341 | 159 to 331 | 126 to 380 |
| A replayed grid, first design | split in 5 | split in 5 | split in 1 |
| A replayed grid, final | 104 to 187 | 102 to 200 | 96 to 133 |
| A forged grid, final | 92 to 163 | 95 to 191 | 96 to 128 |

## What failed

A hilltop hears everyone, so its recording of the channel has more members than most depots hear directly. That split the grid
although a quorum was committing. It took three changes:

1. With a current lease, a node counts only members on its own grid, and a frame on another grid does not replace what it knows
   of a sender on its own. Otherwise a recording makes a side valley look well connected. Alone, this ended none of the splits; that
   it was the whole cause was a wrong guess. It also keeps recordings out of the link estimates.
2. A remote node with a current lease stays on its grid. With 1, this ended the splits under a forged grid.
3. No node with a current lease moves back to a grid that may be a recording. With only 1 and 2, 43 depots, most of them in the main
   valley, still moved: T7 takes f + 1 signers that a node does not hear on its own grid as proof, which on terrain they are not.

Samples from lent windows were in the prototype. They changed its worst p99 on `ridge` by under 1 s, so they were left out.

## Stalls, and sources that shift

The first design left two faults. Both figures are the greatest spread in µs over eight seeds, with one lying hilltop of three.

| Attack | Before | After |
|---|---|---|
| A replayed or forged frame in every slot, 150 s without a lease | split in five seeds of five | 92 to 187 |
| Frames 400 µs late | 190 to 455 | 96 to 168 |
| Oscillating or split shifts of 300 µs | 131 to 366 | 90 to 174 |
| None | 87 to 158 | 87 to 159 |

**The split.** The three defences above ended 30 s after the last lease. Extending "never move back" to the whole stall was
rejected on paper: liars could then hold the survivors of a power cut on their old grid for ever. What tells a recording from a
real grid is who is on it. A node cannot hear the far end of the valley, so a signer that it has never heard on its own grid has been
relayed. And a forger has one signature. So beside a proven grid only signers count, and on an earlier grid only known ones (T7).
The survivors of 110 wiped nodes still move back to their grid.

**The shifts.** The filter limited the weight of a distant sample, but it gets so few that each has a gain of about one half. It
now drops a sample if most of the recent sources are nearer to the line and over 130 µs from that sample (T11). Trusting
coordinators instead was not needed, and would have failed where there are none.

## Open

- A remote node with two sources, or with a lying majority among them, is still pulled by up to 600 µs. Frames are lost beyond 1,250.
