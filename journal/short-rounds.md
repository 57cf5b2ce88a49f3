# Shorter rounds on a clean channel

**Problem.** The p99 of `counter` was 10.1 s. An entry that just misses a proposal waits a round for the next one, a round for that
block's first poll and the next collection, and then the second poll. So p99 is about three rounds and a second, and a round took 2,669 ms.
A millisecond of the poll counts three times, and one of the collection twice.

**Decision.** Rules D9, D10, E7 and A4. They act only while the leader finds the channel clean, so terrain, fading links, common loss and
jammers keep the earlier plans.

## Each change

`benchmarks/performance/round_budget.py` on `counter` with five coordinators, shortened to 210 measured seconds, with stand-in signatures.
Each cell pools three to five of the seeds from 61001. **These seeds also chose the parameters**.
The pooled p99 varies by about 0.2 s between equal variants, and p97 by half of that.

| Added in turn | Round ms | p50 s | p97 s | p99 s |
|---|---|---|---|---|
| Before | 2,669 | 7.43 | 9.43 | 10.13 |
| Inline proposal without the certificate, smaller summaries | 2,530 | 7.06 | 9.02 | 9.62 |
| Contention windows, and 6 bytes of slack in each grant | 2,585 | 6.85 | 8.83 | 9.37 |
| Three classes of voters by request rate, not two | 2,559 | 6.80 | 8.45 | 8.95 |
| Parity, the leader's own certificate, four summaries | 2,366 | 6.21 | 8.02 | 8.56 |
| Owners' aggregates; the proposal's parity sized by its variance | 2,303 | 6.05 | 7.50 | 7.95 |

| Removed alone, from the build of its time | Round ms | p50 s | p97 s | p99 s |
|---|---|---|---|---|
| Inline proposal | +137 | +0.34 | +0.28 | +0.31 |
| Contention windows | +18 | +0.20 | +0.45 | +0.62 |
| Slack | -31 | +0.08 | +0.07 | +0.34 |
| The third class of voters | +32 | +0.07 | +0.31 | +0.34 |
| Parity | +176 | +0.44 | +0.63 | +0.93 |
| Only the naming of chunks in the proposal | +90 | +0.23 | +0.25 | +0.43 |
| The leader's own certificate | -4 | +0.08 | -0.11 | -0.14 |
| Owners' aggregates | +49 | +0.14 | +0.41 | +0.43 |

The own certificate gains only at the median, and costs the leader 27 ms of airtime per round. The owners' aggregates cost no lent time.
They cut the rounds with a retry from 2% to under 0.5%, and those with a confirmation from 16% to 6%. Heartbeats become rarer, so an owner
sends one after 20 rotations whatever else is due.

- **`counter_silent`:** nine aggregates at half the spacing, not five, gave 9.35 against 10.20 s. Leaving out the certificate gave 8.94 s,
  parity and owners' aggregates 8.5 to 9.0 s, and one more deviation of parity 8.3 s. Naming no chunks there gave 8.66 s.
- **`quiet`:** contention windows after every poll, even without a request, lowered p50 from 5.40 to 4.88 s and p99 from 7.26 to 6.68 s.

## On other seeds

The full scenarios with stand-in signatures and the seeds 71001 to 71010, before the vote's reservation and the 50-byte vote. No entry was late.
All three **miss** their limits.

| Scenario | Median p99 s | Worst p99 s | Longest wait s | Limit s |
|---|---|---|---|---|
| `counter` with five coordinators | 8.15 | 8.62 | 12.3 | 7.5 |
| `counter` | 8.39 | 9.24 | 12.4 | 7.5 |
| `counter_silent` | 8.59 | 9.02 | 13.5 | 8 |

Three of these seeds each of `sudden_crash`, `rolling_outage`, `burst_loss`, `spam`, and of covert nodes beside honest coordinators and beside
a hostile one, had no miss either. The earlier build was not run on them.

## Under attack

With 49 hostile nodes, two short runs each had no late entry. p99 was 14.5 to 14.8 s under `fill_contention`, 13.5 to 13.8 s under
`false_inline`, and 9.7 to 10.8 s under `false_parity`. One liar can switch parity off, at the price of one slow round in five minutes. A search
for the wrong frame was left out: a depot that sends two versions of its chunk has the same effect.

## What failed

- **A bug.** A depot kept its own contention chunk although that had collided. If both senders then sent parity, most voters failed.
- **Leaving the whole attestation out** of the proposal saves 42 more bytes, but needs the last ballot. A node that had missed one proposal
  then missed the next too, and segments rose from 14 to 33 ms per round: 8.99 against 7.99 s.
- **Within the noise or worse:** five classes of voters; two voters fewer; four lent aggregates; three, five or six summaries; 10 to 18
  contention windows; slack in proportion to the demand; fewer second passes; one or five spare symbols; sizing the plans for 0.06% of
  the receivers instead of adding three symbols; symbols of the plan in owner windows.

## Not built

The gains in this list are computed. [round-budget.md](round-budget.md) has what became of them.

- **A commit from the overheard votes**, about 0.25 s. Depots would store different certificates, so their segments would not add up. The
  stored certificate must first be replaceable by the leader's.
- **Lending idle owner windows**, about 0.3 s. An owner cannot take its window back within the radio's lead time, so only the signers of the
  last certificate could lend theirs, and none can know of a plan during that plan's own symbols. Owner frames are also the clock's samples.
- **One signed plan per round**, with the grants as short unsigned frames, about 0.3 s.
- **Batches inside votes.** A window for three visits at every depot takes longer than requests and grants.

The goal of 6 s needs a round of 1.7 s, and the votes alone take 1.2 s.
