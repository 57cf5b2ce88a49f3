# Ten models of leader change

## Problem

Release 760bd8c kept the 450-slot promise in 55 of 100 randomly drawn scenarios, one hostile leader could shut depots out,
and 14 nodes could halt the ledger. Eight combinations of fixes to that design levelled off at 31 to 35 of 48 seeds, so
replacements were modelled first. The models are in `experiments/`. The figures are their authors', not rerun here.

## Options

150 nodes, 30% loss; times are p99. "Held" counts `random` runs without a late entry.

| Model | Idea | Result |
|---|---|---|
| `enforced` | Leases renewed by votes, terms of two minutes, voters shorten the term of a leader that omits claims | Held 490 of 500; `counter` 9.0 s; `proposer_hunt`, `eclipse`, `covert` 41, 33, 60 s; 300 entries/s |
| `chained-voting` | One vote finalizes a block and notarizes its child | Model-checked; shows that the voting rules of `data-path` are unsafe |
| `data-path` | Rows of 2.2 bytes and a faster schedule, under an honest leader | `counter` 7.9 s; 700 entries/s |
| `handover` | Any complaint ends a term after 12 s | Liars force a draw every 12 s: held 90 of 100; `covert` 136 s |
| `certified` | A lease needs 100 endorsements | Two dissenters and 49 liars depose an honest leader; `counter` 13.7 s |
| `accountable`, `status-pass` | A leaderless status pass elects and deposes | Held 49 of 50 with agreement assumed, but 74 of 100 when built per node; `covert` 112 s |
| `lease`, `rotating` | A new proposer every round | A third of the rounds always fail: 35 to 52 s |
| `fixed` | Leaderless rounds of fixed length | Two blind vote passes take 4.2 s, and a backlog never drains |

## Decision

`enforced`, with the rules of `chained-voting` and the rows of `data-path`. Its known weak points are a coalition that
knows the order of successors (a stall of 655 s), a leader that floods (208 s) and its assumption of list decoding.

The wrong guess was to model agreement about the leader as given: `accountable` looked best until each node had to
learn the outcome from lossy frames.
