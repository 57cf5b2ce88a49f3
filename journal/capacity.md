# Capacity and overload

[cheaper-large-rounds.md](cheaper-large-rounds.md) continues from here, with radio format 5.

**Problem.** 420 entries/s passed and 500 did not, and under overload an accepted entry waited for up to 76 s. At 420 entries/s a round took 7.2 s for
6,300 bytes of rows. The chunks took 1,660 ms of it. Forwarding them to the leader took 940 ms, and the proposal another 950 ms, both for the same losses.

## Roofline

An entry takes 2.14 bytes, of which 1.3 are its visit's random card number. Lent time carries 5,320 bytes/s, a frame of 86 bytes adds 19%, and a receiver
gets 70%. So a byte takes at least 0.32 ms, and the channel at most **1,460 entries/s**, with endless rounds.

p99 is three rounds and about 1.5 s, so 30 s allow a round of 9.5 s. At that load nearly every depot has a batch and must vote: the votes, the plans and the
batches' own frame headers take 3.2 s. That leaves **970 entries/s**. We reach about 730, at 0.40 ms per byte.

| Milliseconds per round at 700 entries/s, seed 62001 | |
|---|---|
| Chunks | 2,665 |
| Relays' parity | 1,791 |
| Votes | 1,349 |
| Owner windows, which carry a fifth of the parity | 1,252 |
| Both plans | 520 |
| Proposal | 316 |
| Idle | 293 |
| Statuses, aggregates, summaries | 240 |
| Round | 8,428 |

## Parity for large blocks

Relays and owners send combinations of all the chunks that they have heard, and every node solves for those that it lacks. The result goes into the overheard
chunks of rule D11, so the proposal, its checksum and its repair are unchanged. A node that fails needs a third of the proposal, so the parity has a margin of
3.7 deviations. About one round in 45 had such a node.

The code is that of small blocks, with symbols of 4 to 43 bytes and one bit per chunk. It has about 270 unknowns. Row by row, they would take some 21 million field
multiplications per node and round, so the elimination tabulates each pivot's 32 nibble products and then only XORs.

| Change, one run each, 120 to 140 s of load | Result |
|---|---|
| Before | p99 26.4 s at 420 entries/s |
| Parity, a budget of 14,000 bytes | p99 20.0 s at 500 entries/s. At 700 it collapsed. |
| The leader no longer trims a coded block as if it had to send it whole; owners vote in their own windows; a wider margin for the proposal's few symbols; 16,000 bytes; admission as in the first row below | p99 28.2 s at 700 entries/s |

| Rejected on paper | Why |
|---|---|
| Parity by byte columns, without padding | The worst column costs as much as the padding. |
| Chunks of 163 bytes | They save 150 ms of headers, and their variance adds 80 ms of parity. |
| A margin of 2.5 deviations, with repairs by parity | It saves 240 ms, and costs a repair and a confirmation in most rounds. |

**A bug on the way.** A node that found the parity inconsistent stopped relaying. The leader then never had enough to decode, saw no inconsistency, and tried parity
again in every round. Now a leader also counts an undecoded block as a failure, which covers silent relays.

## Admission

The longest wait of an accepted entry, when the load sets in on an idle ledger. The first two blocks then have an untrained row model, and hold half as many entries. One run each.

| Change | 900/s | 1,500/s | 4,000/s |
|---|---|---|---|
| The limit counts only the queue behind the granted batch. The stated share falls with the backlog, to a quarter. | | 61 s | |
| That share does not rise while a backlog lasts, and every depot obeys it under a large block. The leader forecasts it from the requests' rates. A queue may grow by a quarter per block, not double. | 37.8 s | 45.9 s | 47.9 s |
| A lost request is estimated from the mean bytes. The request rate needs 12 rounds to rise, which were 100 s here. | | 41.8 s | 55.0 s |
| The last batch counts in that estimate, and the first allowance grows with the block | | 44.1 s | |

A busy depot's backlog drains last under max-min fairness, so the others must make room for it. That has a price, because a refused entry waits at its client.

- A sudden 700 entries/s now has a few depots refused for a minute. Short runs had p99 37 to 43 s from submission, against 28 s with the first row alone.
- With 49 spammers at 300 entries/s, p99 from submission rose from 27.6 to 46.1 s, and the longest accepted wait fell from 30.4 to 27.5 s.

## On other seeds

`counter_capacity` with 340 s of load, stand-in signatures, seeds 91001 and 91002. A wait counts from the submission, so it includes refusals.

| Entries/s | p99 s | Longest wait from acceptance s |
|---|---|---|
| 300, first seed | 15.3 | 19.0 |
| 600 | 23.6, 23.5 | 29.1, 32.6 |
| 650 | **collapsed**, 26.5 | **103.1**, 33.2 |
| 700 | **41.4, 48.2**; from acceptance 29.2, 29.5 | 36.3, 40.9 |

With the first seed and 180 s of load, `burst_zipf` at 300 entries/s has p99 19.5 s. `hot_depot` with 150 entries/s for 140 s commits 93 per second, against 80 before, and refuses the rest.

**The collapse** had no fault. An honest depot refused to vote on a block with its own batch, and did not confirm it. The amendment doubled the backlog, a complaint ended the term,
and nodes then failed on the new leader's first manifest. Parity was off for the rest of the load, which left about 440 entries/s. The cause of the refusal is not established. The likeliest is a false match of the batch's
16-bit MAC: the leader tries it on every partial concatenation and on up to four lengths of each recovered chunk, some 400 times per round. Stating the batch's length in its first chunk would leave one try.

**The collapse at 500 entries/s**, seed 91002, had another cause. At 172 s at least three nodes lacked symbols after one large block's parity, while 128 voted. Every node took
that for wrong parity, and paused it for 5 minutes. This is inferred from the pause's end and the nodes' reports. Such failures are correlated, since a relay that misses the plan fails all receivers.
Neither traced collapse showed a false match of a MAC.

One round per minute with at most 12 such nodes now causes no pause, and neither does a leader's own failure to decode. Parity that contradicts itself still does.

| Entries/s | Before, seeds 91001 to 91003: p99 s | After, seeds 62001 to 62004 | Runs with a late accepted entry |
|---|---|---|---|
| 500 | 20, 248, 20 | 21, 22, 21, 20 | 1 of 3, then 0 of 4 |
| 700 | 70, 313, 35 | 47, 34, 29, 51 | 2 of 3, then 0 of 4 |

On seeds 91001 to 91003 p99 is now 20 s three times at 500 entries/s. At 700 it is 70, 35 and 35 s, and two runs still miss the deadline from acceptance.
The collapse at 700 with seed 91002 had further causes, which remain. A node that missed one plan lacked a whole block, whose service took 4 to 6 s of a lease, and complaints ended three terms in a row.

## What stands in the way

- **A sudden, far larger load.** A depot learns of an overload only from the next grants. Until then each may accept 150 entries, which together fill four blocks. A limit that is
  safe for any jump would be about 70, which a single busy depot exceeds in one round.
- **Faults at such a load.** At 600 entries/s, the longest accepted wait was 62 s under `false_parity`, and 112 to 122 s when 49 nodes crashed or spammed, or 10 sent false chunks. Those runs
  predate the fix of the bug above. Each such event lowers the capacity below the load, and one lost round adds 9 s to a wait of 27 s. At 300 entries/s, the crash of 49 nodes gave 43.0 s, and 46.8 s before.
- **One hostile node** can still switch parity off for 5 minutes, and manifests too, which leaves the earlier capacity. A wrong chunk spoils the parity of every relay that hears it, and only its leader can check its MAC.
- **One depot** gets at most about 1,500 bytes per block, since a larger request counts as spam.
