# Design study: seven protocols as Monte Carlo models

## Problem

The channel carries 6,250 bytes/s, and a frame with one BLS signature costs about 70 bytes, so fewer than 90 signatures
fit in a second. A commit needs two quorums of 100. With one signature per slot and 49 silent nodes, the wait for one's
slot plus two phases is 446 of the promised 450 slots before any frame is lost. The literal design could therefore not
work, and it was not obvious what would. Seven candidates were modelled before any product code was written.

The models work at frame level, and a node acts only on frames that it received. Signatures are byte counts, erasure
decoding counts equations, clocks are perfect and CPU time is zero. All are in `experiments/`. For `token` and `separate`, the `silent`
rows were rerun after formatting and match `final.txt` digit for digit. The other figures are the study's, not rerun.

## Options

150 nodes, quorum 100, 40 entries/s of 7 bytes, 30% independent loss, on seeds not used for tuning. Latency is p50 / p99
in seconds. "Late" means over 450 slots. The first four rows used different load skews, so they compare only roughly.

| Model | Mechanism | Slot | No faults | 49 silent | Failure mode |
|---|---|---|---|---|---|
| Literal ring | One signature per slot | 50 ms | 6% late | p50 25, 77% late | Two phases exceed three rotations |
| Peer repair | Signed batches, sliding-window coding | 50 ms | 12.7 / 17.3 | 15.3 / 20.6 | A third of the airtime repairs signatures; 5 to 8% late under spam, pollution or a leader crash |
| Polled | The leader streams blocks and polls for votes | 50 ms | 16.1 / 22.2 | 16.1 / 22.2 | Depends on one radio: 42% late after a leader crash, 100% with fading links |
| Fountain | Relays to the leader; all nodes fountain-code the block | 97 ms | 21.4 / 31.5 | 21.7 / 32.8 | Busy depots and spam |
| `separate` | Batches and votes signed separately, parity per block | 100 ms | 15.8 / 20.7 | 16.7 / 22.3 | 2.7% late under equivocation (cause not found); leader duty cycle 16% |
| First token | One signature for votes and entries; the token is their sum | 100 ms | 8.9 / 11.8 | 12.6 / 17.2 | 68% late when equivocators also vote |
| `token` | The same, plus equivocation proofs, tags, admission, and no windows for silent nodes | 100 ms | 10.5 / 14.1 | 10.3 / 13.6 | Spam and collusion, below |

`token` sustains 60 entries/s but not 70, and its busiest node transmits about 5% of the time. Under faults:

| Case | p50 / p99 s | Maximum, slots | Late | Refused |
|---|---|---|---|---|
| 49 transmit but never vote | 14.6 / 19.7 | 256 | 0 | 0 |
| The leader and 48 others crash | 11.7 / 23.9 | 346 | 0 | 0 |
| 49 silent, fading links | 10.4 / 13.5 | 179 | 0 | 0 |
| 49 send wrong parity | 11.6 / 18.5 | 250 | 0 | 0 |
| 49 spam | 14.6 / 27.2 | 489 | 1 entry | 15% |
| 49 equivocate | 11.3 / 26.5 | 417 | 0 | 0.1% |
| 49 equivocate, slot owners collude | 14.7 / 33.8 | 566 | 0.05% | 5% |
| Mixed attack | 13.4 / 24.1 | 440 | 0 | 1.4% |
| 30% of frames reach nobody | | | 1.2% | |

Each mechanism's own gain, measured by removing it (* on the first token model):

| Removed | Effect |
|---|---|
| Several blocks in flight * | p99 up by 2.3 to 2.7 s |
| Extra windows for busy depots * | p99 35 s |
| A new owner order every rotation * | 26% late when 49 adjacent owners are silent |
| Skipping silent nodes' windows | p99 with 49 silent goes from 13.6 to 19.9 s |
| Skipping dead successors at a leader change | 42% late with 8 dead successors |
| The queue limit | 16% late under spam |
| Salted tags | 1.4% late under equivocation |

The models omit catch-up (a laggard gets its state at no cost; without that, collusion left about 7% of entries
uncommitted), hostile leaders, vote counting across forks, the rewind at a leader change, babblers, restarts and terrain.

## Voting rules

An exhaustive search over two conflicting chains, at 4, 6 and 7 nodes and pipeline depth 2, found a fork in three variants:

- Quorum 2f+1 at n = 6. Hence quorum floor((n + f) / 2) + 1, which is 100 of 150.
- Finalizing the child of a block that is not notarized.
- A wiped node that votes beside f hostile ones, even if it only votes above the heights that its peers report.

## Wrong guesses

- A 50 ms slot suffices. No model with that slot kept the 450-slot promise under faults.
- Ranked proposers are cheaper than leader terms. With "propose only if no better block was heard" they deadlock.
- A rebooted node may vote above the heights that a quorum reports. The search found a fork.
- An aggregate in every vote window beats individual votes. It was slower: p50 17.7 s against 15.3 s.
- Low-degree XOR repair is enough. It resists pollution, but at least 39% of entries were late.
- Equal quotas are fair. They cannot serve a depot at 3 entries/s while 49 spammers claim as much; a guaranteed rate with
  max-min shares above it can.

## Decision

The study recommended `token`, for the best p99 with 49 silent nodes. The product does not implement it: `token` misses
the latency goal by 2 s and the capacity goal by half, exceeds 450 slots under spam and collusion, and has no design for
catch-up. The product keeps the study's main result, that signatures dominate airtime and one signature should
authenticate both a vote and the voter's entries, and gives every block a plain certificate. `docs/protocol.md` specifies it.
