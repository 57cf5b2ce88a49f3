# Keeping the band's duty limit

## Problem

The band allows each transmitter 10% of any hour. Nothing enforced that. A busy ledger uses about 70% of the channel whatever its size, since
shorter rounds only make more rounds. So small ledgers exceed the limit whoever leads, and a hostile plan can give one relay any number of windows.

## Options

| Option | Verdict |
|---|---|
| A log of the last hour, as the design proposed | Not built. A hostile leader could spend a node's 360 s and silence it for the rest of the hour. The log would need frequent writes, and a clock that survives a power cut. |
| A token bucket that is empty at each boot | Not built. It needs no disk at all, but after a blackout no node could lead for more than a few rounds (computed: 1.3 s of airtime after 15 s). |
| A token bucket, and one bit on disk that says whether half of it is left | Chosen. The bit changes only at a boot and after a long term. |
| The check in the radio driver | The driver cannot tell a vote from a relayed symbol, and the simulator does not run it. The check is in the core's one transmit function. |

The bucket's price is the sustained rate: 8.75%, not 10%. A leader at 25% drains 20 s of the 45 s in an ordinary term.

Handing over is not enough below about eight nodes, so a leader also spaces its rounds by its budget. One linear rule serves all sizes: rounds of
150 depots are longer than the spacing until the budget is nearly empty. It replaces the coordinators' rule of 300 s an hour.

## Measurements

Simulated, seed 62001, single entries, one run each. The runs without a limit lasted 900 s and the others 1,200 to 3,000 s; the share is that of the busiest
node, over the whole run. It may pass 8.75% by what the budget held at the boot. The rules were not measured apart from each other.

| Nodes, entries/s | Without a limit: share, p99 | With 10%: share, p99, longest wait |
|---|---|---|
| 4, idle after ten entries | 7.7%, 1.4 s | 3.6%, 4.6 s, 4.6 s |
| 4, 0.7 | 16.2%, 2.1 s | 8.6%, 6.6 s, 11.7 s |
| 4, 5 | 19.4%, 2.6 s | 9.0%, 7.4 s, 10.1 s |
| 4, 40 | | 9.4%, 9.2 s, 15.9 s |
| 4 with one silent, 5 | | 9.5%, 24.6 s, 33.6 s |
| 7, 5 | 12.9%, 3.1 s | 8.4%, 5.7 s, 7.9 s |
| 7 with two under `exhaust_airtime`, 3 | | 9.1%, 16.8 s, 29.4 s |
| 10 with three coordinators, 3 | 14.9%, 3.0 s | 8.7%, 7.2 s, 9.2 s |
| 10 with one coordinator, 3 | | 9.1%, 8.7 s, 12.7 s |
| 150 with two coordinators, 40, for 800 s | | 9.7%, 10.5 s, 14.3 s |

On `ridge` with three hilltop coordinators at 40 entries/s, p99 without and with the limit was 16.0 and 23.7 s, 16.5 and 16.0 s, and 21.4 s in both (seeds 62001 to 62003).
The first pair was not traced.

Ninety minutes of 150 depots, seed 91002: 0.7 entries/s, ten minutes at 40, crashes of five nodes and of the leader, and a partition of 20.

| Leaders | Worst hour of any node | p99 | Longest wait |
|---|---|---|---|
| Elected | 2.1% | 13.0 s | 20.7 s |
| Three coordinators | 6.0% | 13.0 s | 18.4 s |

## What is left

- `scenarios/long/day.toml` now has the limit, but two runs of it were stopped unfinished on an overloaded machine.
- Three nodes of four have no slack: all are near an empty budget, and each handover then waits 10 s for a rested candidate.
- A leader does not know the others' budgets. A coordinator that leaves out its turn costs 3.6 s, and an exhausted relay looks like a lossy one.
- An image of the whole disk from before the marker grants 22.5 s once ([a deleted or restored file does not](bug-airtime-file.md)), unless the node was off for the four minutes that earn them.
