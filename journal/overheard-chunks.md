# Large blocks from overheard chunks

## Problem

At 300 entries/s a round took 7.2 s, and p99 was 29.5 s with almost no margin. Each row was on air 3.3 times: in its depot's
chunk, in the forwarding for the leader, and 1.65 times in the proposal, although most nodes had already heard it.

## Roofline

A receiver gets 70% of the frames. After the chunks, every node lacks 30% of them, and the unluckiest of 150 about 40%. Parity for that
takes 0.65 transmissions per byte, so 1.65 in all, or 0.35 ms per byte. With 2.9 s of votes, plans and frame headers, a round at 300 entries/s
would take 3.7 s.

| Milliseconds per round at 300 entries/s | Before | After |
|---|---|---|
| Chunks | 1,300 | 995 |
| Forwarding and its lists | 790 | 576 |
| Proposal | 1,800 | 633 |
| Plans | 310 | 559 |
| Votes, statuses, aggregates, summaries | 1,610 | 1,483 |
| Owner windows, idle time, repairs | 1,390 | 1,170 |
| Round | 7,200 | 5,416 |

Both columns are seed 61001; the first is read from a trace and rounded. Shorter rounds have smaller blocks, so every row shrinks.

## Design

A batch has about 35 bytes and a symbol 82, so a node seldom knows a whole source symbol. But the code works on each byte position by
itself. A node that knows where its chunks lie in the proposal solves each of the 82 columns for that column's unknown bytes, and needs as many
symbols as its worst column has unknowns. The proposal, its symbols, its checksum and its repair stay as they are. The only new data on air is the
manifest, about a byte per batch. The leader simulates 24 receivers to size the transfer.

| Rejected, without building it | Why |
|---|---|
| Relays' parity over all chunks, as for small blocks | It is nearer the roofline, by an estimated fifth. But one wrong frame spoils the collection, and its 4-byte symbols give a thousand unknowns. |
| A checksum per chunk in the manifest | It doubles the manifest, and does not help against chunks that only the leader receives. |

## Gains

One run of 180 s each, seed 61001, stand-in signatures.

| Change | Result |
|---|---|
| The manifest | At 300 entries/s the round falls from 7.2 to 5.6 s, and p99 from 29.5 s (600 s of load) to 22.2 s. |
| Forward frames of 163 bytes instead of 90 | At 420 entries/s forwarding takes 784 ms instead of 911, and p99 is 22.7 s. |
| Six spare symbols in both plans, surer repairs, and a lease that counts on the manifest | Measured only together: p99 21.7 s instead of 22.2, and the maximum 27.6 s instead of 32.6. A node that misses a plan needs the whole block, which had starved the busy depots for a round. |
| A budget of 10,500 bytes instead of 8,500 | Worse, and not kept. At 500 entries/s, p99 from acceptance rose from 37 to 72 s. Laggards are served too slowly. |

The leader's duty cycle falls from 11% to 6%, so its terms are longer.

Together, `counter_capacity` has a median p99 of 20.4 s on the untuned seeds 81001 to 81010. The worst is 22.4 s, and no entry took over 32.9 s.

## Failures

- **Wrong chunks.** Under `false_chunks` one round takes 3 s longer, and leaders then send whole proposals. With 49 such depots that did not spam yet, p99 at 300 entries/s was 23.3 s.
  At 40 entries/s, with spam, it is 28.7 s in two runs, against 18.3 s under spam alone. No entry was late; the longest took 40.8 s.
  A single member that reports missing symbols in each round has the same effect, so under attack the capacity is what it was before.
- **A pause without an attacker.** In seed 61002 a quarter of the nodes failed to decode one proposal, and the pause of 10 minutes raised p99 to 30 s. That
  round had repeated the grant of a signing depot. The likely cause is that it lagged in the first pass, and so sent other bytes in the second. A repeated grant now drops the
  depot's earlier chunks, and the first pause is 15 s.

## What remains

420 entries/s pass and 500 do not, against the model's 700. The budget then ends at about 3,300 entries per round of 7.2 s. More needs the
relays' parity, a larger limit on a block's stored bytes (E2), and a faster service of laggards. At a sudden 700 entries/s, busy depots accept
entries before the fair share is known, and those wait for up to 76 s.

[capacity.md](capacity.md) continues from here.
