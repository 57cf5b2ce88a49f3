# Ending bad terms without ending good ones

This replaces the term cap of 22 s and the "every second winner" rule of [leased-elections.md](leased-elections.md).
Counts are seeds that keep the promised limits, at 150 nodes with stand-in signatures. Differences of one or two seeds are noise.

## Chosen

Timeouts follow an agreed pace (L8). A complaint ends a term only after 43 s (C3), unless the node has witnessed the neglect (C4).
A proven leader becomes the standby. A fixed order replaces the lottery after 30 s without a long term (L6).

## Failed

| Option | Result |
|---|---|
| A pace of up to 96 slots; leases of two rounds; contested terms of 10 to 20 s, or of 180 s | Each had more late seeds |
| Finalize before collecting after a failure; all depots sign after an amendment | Each had more late seeds |
| Contested terms of 86 s for the standby | `hostile_proposer` 1 of 8, against 22 of 24 with no minimum for the standby: a hostile standby stretches its rounds to 12 s |

## The standby's least term for a witness

A standby inherits a backlog, which looks like neglect. Seeds 201 to 214; `random` was 91 of 100 for every value.

| Slots | `equivocate` | `garbage` | `hostile_proposer` | `mixed` | Longest wait s |
|---|---|---|---|---|---|
| 0 | 5 | 9 | 13 | 11 | 82 |
| 144 | 6 | 9 | 12 | 11 | 67 |
| 180 | 7 | 9 | 13 | 11 | 94 |
| **216** | 8 | 10 | 12 | 11 | 61 |
| 288 | 8 | 9 | 12 | 11 | 62 |

## The block budget

At 7,500 bytes, full blocks carry about 335 entries/s, so a backlog drains slowly. `counter_capacity`, seeds 201 to 230:

| Bytes | Seeds | Median p99 s | Longest wait s |
|---|---|---|---|
| 7,500 | 25 | 37.5 | 180 |
| **8,500** | 28 | 32.1 | 90 |
| 9,500 | 25 | 34.3 | 97 |
| 11,000 | 26 | 33.8 | 101 |

On five new seeds, 8,500 kept the limit on only three. In the logs of a backlog, complaints end an honest term about every 40 s.

## Open

- `random` holds on 263 of 300 new seeds, against 91 of the 100 tuning seeds.
- Seed 1 of each template was watched during this tuning, so those tests are weak evidence. `garbage` and `equivocate` pass it on
  about half of the protocol's variants.
- An earlier variant took 188 s on one seed of `proposer_hunt`.
- `covert`, `conceal`, `succeed_self`, `impersonate` and `repudiate` have no planted bug that makes their tests fail. With the
  defence that was thought to matter removed, their longest waits were 64, 69, 63, 9 and 15 s.
