# Serving laggards

## Problem

A depot that misses one block cannot submit until it has that block, so its entries wait three or four blocks. A request
cannot be checked, and ten liars ask in every collection. Serving a block takes about 1.3 s of everybody's time.

## Options

| Option | Result |
|---|---|
| Serve every request | `garbage`: half of the entries late. |
| Only the time by which blocks fall short of 9 s, and at least 1.4 s | Liars took all of it, in every block. |
| At least 0.7 s | Blocks 0.6 s shorter under attack, but an honest laggard waited two blocks for its turn: 47 s. |
| Nodes that have voted until now need no credit | Kept. They must vote again to earn it, and share a credit of their own, because 49 liars that took turns raised the maximum from 25 s to 81 s. |
| The same, whatever height they report | Liars claimed four blocks and used up that credit: 3 of 8 `garbage` runs were late. A report below what the node had at its last answer now earns nothing: 0 of 8. |
| Among those, the highest height first | Wrong: a liar one block behind always won, and an honest depot waited 268 s. The lowest goes first, and its segment covers the others. |
| Serve an excluded depot at once, without its report | Saves its entries a block. Under attack every excluded depot lies, so only after a first offence. |
| Serve before the proposal | Saves a block too, but delays that proposal. Only when entries are already late. |
| Serve whoever says in a poll that it is behind | Liars cost three transfers of 2.7 s within one finalize poll, and the leader was deposed. A node that answered at this height is not believed. |

A node that misses a commit under a slow leader sees the deadline pass within seconds, before reports convince it that it
lags. It then ignored the very transfer that it had asked for. It now listens to such a transfer without transmitting.

[snapshots.md](snapshots.md) covers long absences.

## Across rotations

The audit found laggards that needed minutes after a suspension and a resumption. In the simulator, 16 of 150 nodes were cut off for 55 s at 120 entries/s, with one rotation
in that time and one after it. They were ready 84 to 148 s after their return (seeds 1 to 3), against 58 s without rotations (seed 1).

- **Each rotation leaves a laggard without the link key** for up to 24 s, until an owner grants it. It misses the proposals and segments of that time. One that misses more
  than the others falls out of their stream, and needs 40 to 50 s more.
- Three of four rounds after a rotation serve no far laggard (rule S11).

**Not kept.** Three times the service for 48 blocks after a rotation, while blocks are small: the median node needed 82, 84 and 104 s instead of 93, 84 and 133 s. Its cost to entries was not measured.

**A bug on the way.** A laggard that could read no plan for 6 s forgot that it lagged, and accepted entries. It now stays `catching_up` while both its last plan and a beacon's rotation
are above its height. Requiring more than f signed beacons instead left gaps of 1 to 3 s, since beacons are rare.
