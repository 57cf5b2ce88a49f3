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
