# The size of a full block

## Problem

A block takes about 4.3 s plus 1.15 ms per byte of entries. That is six times the bytes' own airtime: the grant has slack,
relays forward what the leader missed, and the proposal is sent about twice over. Entries average 4.1 bytes, so 120
entries/s need blocks of 5,200 bytes every 10.5 s, with room for their variation. But 49 spammers fill whatever budget there
is, and every honest clerk then waits for those blocks.

## Options

Three seeds each, stand-in signatures. The first three rows are from one revision of the protocol, give or take small
changes; the last is from an earlier one.

| Budget, bytes | `capacity`: entries/s | `capacity`: p99 s | `spam`: p99 s | `mixed`: p99 s |
|---|---|---|---|---|
| 4,200 | 102 to 105 | unbounded | 19.7 to 20.5 | 20.6 to 26.8 |
| 5,400 | 116 to 118 | 172 to 218 | 21.3 to 22.8 | 21.9 to 24.9 |
| 6,200 | 120 | 28 to 37 | 22.9 to 24.6 | 22.7 to 26.3 |
| 7,000, earlier | | 48.7 | entries over 45 s | |

No budget meets both goals, 120 entries/s and a p99 of 20 s under spam. That would take about 0.8 ms per byte; see "Not
built" in [protocol-choice.md](protocol-choice.md).

6,200 was chosen. Real overload is likelier than 49 spammers, the promise of 45 s holds under spam either way, and the
first block after a stall has room for the backlog. The earlier revision could not afford it, because its deadlines
deposed a leader with such blocks.

## Rejected

- **A large budget only while all demand fits.** More load would then lower the throughput.
- **A small share for depots that claim more backlog than their queue may hold.** It would improve the figure against the
  present spammers, and not against one that claims less.
- **Alternating large and small blocks.** The longest wait is the sum of two consecutive blocks, which does not change.
- **A share computed from forecasts.** It collapsed after each stall, when every forecast is high, and nodes refused entries
  for several blocks. The announced share now follows what blocks really held.
