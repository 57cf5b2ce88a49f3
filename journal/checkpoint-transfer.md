# Checkpoints under leases

A wiped node must get the state of 200,000 households within 90 minutes. With counter traffic and nine-digit cards, 30 days give a
stream of 5.2 MB, not the 2 MB of consecutive cards. Figures are from `measure_catch_up 30 checkpoint`: 150 nodes, 30% loss, one seed,
0.7 entries/s and ten minutes at 40 more.

| Version | Result |
|---|---|
| The budget for blocks, 2.4 to 4.8 kB per round | 0.5 kB/s; 3.6 MB after two hours |
| With the four changes below | 1.3 kB/s, 0.8 at peak load; recovered after 75 minutes |
| The same after elections by bids | 1.1 kB/s; 84 minutes |

The changes were measured only together. A log of the leader's choices showed each cause:

- A transfer that advances gets 12 kB per round. A round then takes 7 s instead of 2 to 3, and the other depots' entries wait that much longer.
- The leader often missed the laggard's report, and repeated five segments. It now continues from where it stopped, and repeats only
  the first missing segment; the laggard keeps up to 64 later ones.
- The step from an offer to a download counted as a regression, after which the node was served in every third round.
- After a minute without progress the node asked for offers for a whole minute. The first offer that lists its checkpoint now ends that.

The roofline is 2.5 kB/s: 48 symbols for a segment of 2,400 bytes, five per slot. A leader learns a new kind of position only
from the laggard's own slot, which cost 35 s twice at the start. An offer has its sender's certificates, so one node sends all of its symbols.

## A smaller stream

Two new seeds took 85 minutes, which left no margin. The model of bytes could not predict households, whose records are packed bits,
and it coded the card of a visit again in each of its undo records.

| Code | Stream | Recovered after, seeds 11 to 14 |
|---|---|---|
| Three contexts per varint | 5.21 MB | 85.3 and 84.5 minutes (11 and 12 only) |
| Households field by field | 3.64 MB | |
| And each later record against the one before it | 3.24 MB | 54.3, 55.2, 55.0 and 57.7 minutes |

A household now takes 10 bytes. The cards in undo records still take 0.7 MB; their rank among the households would save an estimated
0.3 MB, and needs an index at both ends. Encoding and decoding each take 2 to 3 s, as before. A state of 400 very regular households grew by 7%, since three models have to learn.

A decoder that accepted both codes would let a hostile server shift every later offset. So the radio accepts one, and a node
converts its files when it opens them. The new code starts at the first household of rule version 2, so the streams of release 0.1.0
keep their bytes.

## Ten wiped nodes at once

The leader serves the nearest laggard first. A node that lost one segment kept only the latest 32, so it fell out of the transfer, and
the blocks after the checkpoint were sent once for each node.

| Version | 30 days, seed 15 | 2 days, seeds 1 to 4 |
|---|---|---|
| Before | 135 minutes | Unfinished when stopped, at 30 to 35 minutes |
| A laggard keeps 2 MB of overheard blocks | 96 minutes | 19.7, 20.0, 19.8 and 27.5 minutes |
| And 2,048 segments of the stream instead of 64 | 96 minutes | The same, but 22.3 for seed 4, in which one node fell behind early |

The download itself runs at 0.7 kB/s with ten nodes, and at 1.1 with one.
