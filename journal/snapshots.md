# Catching up from a snapshot

**Problem.** A wiped node needed every block: over 400 MB after a year, at about 700 bytes/s. The state is a few megabytes. Its
transfer lasts hundreds of blocks and many leaders, any of which may lie, and the receiver must not guess about its own
depot's entries. The certified snapshot is called a *checkpoint*, because `state.snapshot` already names the restart cache.

## Holding one state still

| Option | Verdict |
|---|---|
| A server freezes a clone of its ledger on request | Rejected. The next leader has another height, a false laggard triggers the work, and the clone grows to a second copy of the state. |
| Fetch ranges of the live state, then repair them | Rejected. Each block changes leaves all over the trie. |
| **Every node writes the state of every 4,096th height to a file** | Chosen. A request costs one file read. All nodes have the same bytes, so any leader continues. |

The latest two are kept, so a download has at least 4,096 blocks. The interval is an option only so that short simulations
have checkpoints.

## Verifying before the end

One hash over megabytes would let one wrong segment waste an hour.

| Option | Verdict |
|---|---|
| A list of segment hashes in the header | Rejected. Every voter would compress the state before it votes. |
| Self-contained segments with a Merkle range proof | Rejected by estimate: about 24 hashes, 16% of a segment. They could arrive in any order. |
| Subtrees below a size, with the branches above them | Rejected. A branch's hash does not cover its size, so a server can split a small subtree. That verifies, and shifts every later offset. |
| **Preorder units that end by a budget** | Chosen. The receiver recomputes where each unit ends, so a valid stream has one layout. |

The units must arrive in order. A laggard that comes later is served first until it reaches the others, as with blocks.

## Compression

The state of `generate_year_of_history`, 11,194,607 bytes:

| Code | Bytes |
|---|---|
| `zstd -19` on pieces of 8 KiB, without hashes | 5,832,630 |
| `zstd -3`, whole file | 5,678,094 |
| `zstd -19`, whole file | 4,654,172 |
| Arithmetic code that mixes three contexts per field, with the hashes | 3,401,932 |

Size was the second reason for writing a coder. The first is that offsets must mean the same at every node: zstd's output may
differ between releases, and its decoder accepts padding. The coder's parameters were the first guess and are not tuned.

## Committee changes

A certificate under the last known committee is not enough. Honest nodes sign finalize votes for blocks that may never commit,
and after a change those few can be a quorum of the old committee. So each proof has the parent header, which names the
committee that really signed. Changes are addressed by height and not as part of the stream, because their certificates differ
between nodes.

## Who serves

Only the leader. A hostile relay as origin could forge a unit's length, which shows only up to 128 KiB later. This also keeps
relays with a gap out of the transfer. It costs the leader duty cycle while a download runs.

Reports and serve steps carry one integer, a height or a value above 2^33. So the serving policy, its credit and its fairness
are the same code for blocks and checkpoints.

## Own entries

The checkpoint has the depot's next sequence number. If that is unchanged, nothing is in doubt. A node that crashes with
entries on air would always find it changed, so each offer starts with up to four blocks, which resolve them.

## Findings

- A property test of wrong bytes showed that a forged length can reach past the stream's end, so the unit never completes and
  never fails. Offers now state the stream's size.
- The fault search ran 400 seeds with an interval of 8 and the break-even size divided by 8, to force checkpoints. It found no
  violation. Two seeds failed because a node with an intact disk answered `unknown`, 67 times in one of them. In the one that
  was traced, entries had committed just after a pause ended, at a height in the gap. A recovered node now gives up only as
  many entries as the gap has; the search was not repeated.
- With `slotledger sim`, `blackout` and `garbage` have the same `frames.csv` with and without the change.
- At a constant 40 entries/s the download ran at 300 bytes/s instead of 580, and the node had not caught up with the blocks
  after 4 hours. That run was stopped.
- Four processes with a state of 5 MB peaked at 36 MiB, and the one that installed the checkpoint at 38 MiB. A year's state was
  not measured that way. A laggard holds its old and its new state at once.

## Not done

- Filling a gap by radio.
- A node whose leader has a gap gets a checkpoint even if it lacks few blocks and a relay has them.
- A hostile strategy aimed at checkpoints. Scripted tests cover forged proofs, streams and lengths.
- If the link key changes between the checkpoint and now, and had changed before, the node returns to the earlier key and needs
  an archive. Catching up by blocks across two changes has the same fault.
