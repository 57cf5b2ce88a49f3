# What printed cards cost

A card such as `SV-0412-00731` would take 13 bytes on air, and a whole issue about 4. An entry therefore names a registered
card by its index in the register. These measurements check that 200,000 such cards cost no time;
[node-memory.md](node-memory.md) has their memory.

The `counter` scenario ran on the leased core with 150 nodes and BLS, once with its nine-digit numbers and once with each number
replaced by a printed card of a 200,000-card genesis. Scenario files cannot name a register, so a temporary patch to the
simulator made that substitution. Every run passed the checker.

| Seed | Numbers: p50, p99, maximum | Printed cards |
|---|---|---|
| 8101 | 7.49, 10.54, 13.99 s | 7.27, 10.15, 12.98 s |
| 8102 | 7.33, 10.94, 14.12 s | 7.26, 9.97, 13.40 s |
| 8103 | 7.31, 9.73, 13.26 s | 7.17, 9.53, 12.61 s |

An index has 18 bits and a nine-digit number 30, so the printed cards are slightly faster.

| Task with that register and 150 depots | Time |
|---|---|
| `genesis create`, from CSV and from .xlsx, three runs each | 2.2 to 2.7 s, 2.6 to 3.4 s |
| The valley page on a year of history, from the click to the paint in Chromium, 40 times | 32 ms at the median, 52 ms at most |
| An entry search there by card, item or number, 120 times | 19 to 29 ms at the median, 41 ms at most |

## Combining accents

`É` typed as `E` and a combining accent was refused. Normalizing every card to NFC was rejected: a registered card that is
valid but not in NFC would become unreachable, and a genesis with one would get another chain id. Text is normalized only if
it is no card as it stands, and never when an entry or operation is decoded or executed, so stored blocks keep their results.
