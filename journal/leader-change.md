# Replacing leaders, and keeping honest ones

## Problem

A change of leader costs an entry about 15 s, and a third of the successors are hostile. So a deadline must be short, to
bound a hostile leader within 45 s, and must never depose an honest one. Most late entries in every scenario came from the
second failure: an honest leader was slow, its successor knew nothing and was slower, and elections collided.

## Deadlines

| Option | Result |
|---|---|
| 8.9 s per block and 12.9 s saved, with extensions for a large proposal, serving and a repeated round | A hostile leader claimed every extension. Nodes that had not decoded the proposal did not credit it, and left an honest leader in mid-block. `babble`, `burst_loss` and `common_loss` had a p99 of 53, 72 and 249 s on one seed. |
| The same budget, enforced only at a commit, with a hard limit 6.5 s later | Worse: `withhold` p99 60 s on two of three seeds. Nodes learn of a commit at different times, so a minority stopped obeying, which is fatal when all 101 honest votes are needed. |
| 11.3 s per block and 19 s saved, no extensions | No honest leader was deposed, but a stalling one made entries 54 to 70 s late. |
| 10.5 s per block, 16 s saved, 19 s for a new leader, and 4 s more once a block is notarized | Chosen. A successor commits a notarized block at once, so that extension costs little. It must be repaid, or a slow leader takes it in every block. |

## Elections

| Fault | Effect | Fix |
|---|---|---|
| Nodes that declined an election took its votes for a live leader's plan | They declined the next ones too, for up to 20 s | Endorsements are no sign of life |
| Owners that had voted in the election did not relay its term | The old leader ran on, and the two jammed each other for 13 s | They relay it |
| Appeals filled the owners' windows | The same | The term goes first |
| Nodes that had condemned the leader were 30 turns ahead of the others at its deadline | 4 to 7 s of colliding elections | The turns restart at the deadline |
| A rebooted node's round limit stayed a constant distance below the round | A permanent stall, in 1 of 10,000 seeds | Leaders leave half of each step unused |
| 49 overstated heights and one honest node a block ahead made every node think that it lagged | They would obey a deposed leader for good. Found by reading. | A lag excuses a leader only while the confirmed height rises |

The first block after a stall takes only the older half of each queue. With the restarted turns, that took the maximum of one
`hostile_proposer` seed from 52 s to 38 s; over 14 seeds the maxima barely moved.

A stalling leader's false hint made three honest successors resign in turn (maximum 67 s). A deposed leader's hint is now
dropped, and a leader resigns only on what it has measured itself.

## Complaints of throttling

An appeal proves that a few entries were omitted, so a censor admits one entry per block instead. Only the entries
themselves would prove more, so a complaint is believed on overheard evidence, which differs between nodes.

| Rule | Result |
|---|---|
| A claimed backlog is evidence | Liars deposed 76 leaders in one `garbage` run. |
| Only a backlog for which the leader granted no further window | No false deposition in seven runs. But a real victim was believed by 70% of the nodes, too few to elect: p99 157 s on one seed. |
| Also believe any depot if two others were shortchanged | All seven `garbage` runs failed. |
| The same with four others whose missing entries were overheard | Kept. A few nodes still believed an equivocator, stopped obeying and fell behind: 5 of 14 `hostile_proposer` runs were late. |
| A complaint needs five owners to pass it on | Kept: 1 of 14. |
| Hostile owners pass on each other's complaints | Late runs came back, in 5 of 10 `garbage` seeds. The root cause was elsewhere: a node that committed late compared the next height's chunks with that block, and saw up to 29 depots shortchanged. |
| Condemnation lapses after 6 s, or after 3 s | A censor jammed the elections for that long and stayed. It now lapses only when a third of the nodes are heard to obey. |

## What cannot be met

Nothing distinguishes a hostile successor before it acts, and a leader owns the lent time until its deadline. One hostile
leader costs the previous block (6 s), the deadline (16 s), an election (3 s) and a first block (11 to 15 s). A second adds
22 s. To fit two in 45 s, the deadline would have to be about 9 s, and honest blocks under the same attacks take 10 to 16 s.
An election in the owners' windows cannot be jammed, but 76 endorsements take 113 slots. Pausing the deadline while too few
nodes are heard was rejected, since 49 silent nodes and a stalling leader produce exactly that.

## Remote leaders

New genesis keys changed the order of leaders, and `valley` seed 1 then started with two at the ends. Maximum latency in
seconds; each row includes the one above it.

| Change | Seed 1 | Seed 3 |
|---|---|---|
| None | 387 | 53 |
| Resign even if serving a laggard has already announced the commit. A remote leader nearly always has laggards. | 85 | 53 |
| After a resignation, one collection with over 34% loss suffices | 53 | 39 |
| The first leader resigns after three collections with over 37% | 55 | 80 |
| A leader that resigns reports poor links, so that its successor sizes for them | 23 | 46 |

The other six of seeds 1 to 8 stay under 31 s. A threshold of 34% for the first leader made it resign under `burst_loss`
(48 s). Correlating misses between collections was tried before the first row's bug was found, and was dropped.
