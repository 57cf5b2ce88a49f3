# Cheaper large rounds

**Problem.** At 700 entries/s a round took 8.4 s, so any fault made entries late. A longer round collects more entries, so each 100 ms that a block of a given size saves
shortens the round by over 200 ms. This continues [capacity.md](capacity.md).

## Where the time goes

150 depots, 30% loss, 700 entries/s, stand-in signatures. Each column is the mean of the seeds 900001 to 900003, which chose nothing. The last also has other changes of that day, to admission and leases.

| Milliseconds per round | Before | Row model only | All changes |
|---|---|---|---|
| Chunks | 2,704 | 2,208 | 1,786 |
| Relays' parity and repairs | 1,767 | 1,422 | 896 |
| Votes | 1,348 | 1,348 | 1,332 |
| Both plans | 572 | 561 | 491 |
| Proposal | 338 | 338 | 0 |
| Statuses, aggregates, summaries, certificate | 246 | 243 | 275 |
| Owner windows and idle time | 1,482 | 1,290 | 973 |
| Round, s, each seed | 8.44, 8.22, 8.71 | 7.27, 7.47, 7.49 | 5.70, 5.76, 5.80 |
| p99, s, each seed | 27.5, 25.8, 27.1 | 22.9, 23.5, 23.6 | 18.2, 18.3, 18.5 |

At 1,000 offered entries/s, with blocks of 16,000 bytes, these seeds commit 923, 944 and 941 a second. A byte takes at least 0.32 ms, so with 1.95 bytes per entry
the channel's limit is 1,600 entries/s, in endless rounds.

## Rows

The generator's entropy is 1.9 bytes per entry. `measure_rows` gave the figures for `counter`, and tests in `crates/row-codec` the last three.

| Change | Bytes before | After |
|---|---|---|
| [The end of a long batch](bug-row-model-end-of-batch.md), and a quantity that is not repeated excludes the previous one | 2.14 per entry, in a run | 1.97 |
| 6,000 training entries instead of 1,500 | 1.97 | 1.94 |
| Each batch learns the values that the model does not expect: untrained model | 3.21 | 2.77 |
| The same, with a trained model and 16 recorded rows per batch instead of 32 | 1.94 | **1.95** |
| The same, and facts as a step from the previous row: offline basket of 3 lines, under a model that has seen none | 13, in a run | 5.6 |
| The same basket as three offline entries, which repeat the card | not measured | 6.5 |
| A lot of the recent blocks is one symbol: basket of 6 lots of 20 characters | 58, in a run | 7 |

A step is a number that is added at one offset of the previous facts. So the codec needs no knowledge of offline tags, and a rising reference or date is as cheap.
A lot that no recent block has still costs its characters. On a loaded host, coding a row took about twice as long as before.

## Parity and the proposal

Own gains, from traces of seeds 1 and 2 at blocks of about 9,000 bytes.

| Change | Gain |
|---|---|
| The proposal travels inline and names its chunks, as a small block's does. The rows' lengths follow from the chunks, so it needs no manifest. | The poll's plan and the proposal take 200 ms instead of 620. |
| A frame covers a *band* of the chunks, whose Rice code takes an eleventh of it, instead of having a bit for every chunk. Symbols have 8 or 11 bytes instead of 11 or 15, and 16 relays send instead of 8. | Measured only together: parity takes 0.56 of the chunks' time instead of 0.65. An owner's frame carries 64 bytes instead of 45. |
| A margin of 3.5 measured deviations instead of 4.4 | 0.50 instead of 0.56. The round falls from 6.0 to 5.75 s. |
| [Repairs by parity](bug-parity-shortfall.md) | 80 to 320 ms instead of 1 to 5.5 s |
| A block may hold 28,400 coded bytes instead of 20,500, with longer symbols where it needs them | None in a steady state. It lets one block take the backlog of a fault. |

The planned margin was 3.7 deviations, but a log of each node's surplus showed 4.4: owners sent more than assumed, and a relay that has decoded needs almost no band. The owners' share
now also follows the last 64 owner windows. A crashed node counts as online for 50 s, which had left 2.1 deviations after the crash of 49.

**Costs.** A decoding has about 500 unknowns instead of 270, and takes a quarter of a loaded simulation's time. A band wastes a few equations: the median node decodes with 70 spare bytes, and the worst percent with 250 to 400.

**Other scenarios.** Two seeds each unless stated, before and after. The later build also lacks the early commit, which by itself adds about 0.2 s.

| Scenario | p99 before, s | After |
|---|---|---|
| `counter`, mean of 8 seeds, both without the early commit and with the first two changes of the rows | 7.52 | 7.56 |
| `spam` | 16.1, 15.4 | 14.5, 13.9 |
| `garbage` with coordinators | 17.5, 19.2 | 19.3, 19.0 |
| `flood`, six seeds | 53, 35, 11, 29, 46, 41 | 91, 57, 11, 24, 44, 50 |
| One node with `false_parity`, 600 entries/s | 66, 53 | 46, 40 |
| 49 nodes with `false_parity`, 400 entries/s | 29, 62 | 41, 33 |
| 10 nodes with `false_chunks`, 400 entries/s | 76, 80 | 46, 53 |

`flood` is worse on three seeds, and slightly better on two. In the trace of its worst run, hostile nodes won several elections in a row. Six seeds cannot tell that from an effect of these changes.

## Abuses

| Mechanism | Tactic |
|---|---|
| A proposal that names chunks | `false_parity` as leader names wrong ones. The nodes then need the proposal's symbols. |
| A report of missing parity | `garbage` reports the largest. It costs no more than a report of missing symbols, and only 3 frames once the node has lost its credibility. |
| A band | `garbage` and `false_parity` send wrong frames, and a property test arbitrary bands. A false band is wrong parity. |
| A further plan with parity | Silent or crashed relays cause it. It comes at most once per collection, and a hostile leader could waste that time anyway. |
| Tables of a batch, known lots | `spam` trains the model with random and with equal rows. A batch's tables affect only that batch, and both kinds are bounded. |

## Rejected on paper

| Option | Why |
|---|---|
| An owner sends its own chunk in its window | It saves a frame of about 48 bytes, and the window's parity is worth more. |
| The leader's batch as a chunk | It saves 20 ms for an average batch, and its entries would be older. A batch above 1,500 bytes falls back to a manifest. |
| Chunks of 163 bytes | The headers that they save equal the margin that they add. |
| A margin below 3.1 deviations | Each failure costs a repair, a confirmation and a signed batch, about 200 ms, so the optimum is flat. |
| Shorter summaries | They fill the time between the aggregates. |

## What stands in the way

- **Votes**, 1.3 s. Each depot with a batch sends one vote and one chunk. In one frame, they would save 330 ms of headers and a plan, but grants would rest on requests that are a round older.
- **One hostile node can still pause parity** for 5 minutes, which leaves about 520 entries/s. After a failure, a leader could accept parity only from ten fixed relays. That was not built, because an invalid signature,
  a false chunk or a false report has the same effect. `one_sender_of_false_parity_does_not_switch_parity_off` shows it.
- **`spam` at 700 entries/s** commits 330 a second. By the code, a simulated spammer replaces its chunk on air and computes its parity from the original, so a third of the parity is wrong.
- **Terrain** uses neither parity nor manifests. Their sizes assume one loss rate for all links.
