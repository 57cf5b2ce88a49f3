# The archive: certified effects instead of replay

## Problem

An auditor must check a year of history offline at 100,000 entries/s or more, and get a monthly report over it in under
5 s. A year is 22 million entries, but the figure that matters is its 3.9 million blocks: one every 8 s, mostly with a
handful of entries, each with its own certificate.

Figures are from `generate_history` (22,148,792 entries, 3,942,000 blocks, 150 depots, 200,000 households), on one core
of an AMD EPYC with a load average above 20.

## Options

| Option | Cost for a year | Verdict |
|---|---|---|
| Verify every certificate | Estimated at 1.3 ms a block: 85 minutes, 4,300 entries/s | At first an option; now the default, see `bug-unchecked-archives.md` |
| Execute every block and compare state roots | 369 s, 60,000 entries/s (the generator's time, which includes writing and 1,095 signed checkpoints) | Too slow for `verify`; `export` and `restore` pay it once |
| Replay one month from a certified snapshot for each report | A twelfth of that, about 30 s | Six times over the limit; not built |
| Store movements and totals unsigned beside the blocks | Fast | Rejected: a forged report would pass `verify` |
| Hash the movements, the date and catalog changes into the block header | `verify` 19.3, 19.6 and 21.6 s; report 0.55, 0.60 and 0.68 s (1.1 s with the file evicted from the page cache) | Chosen |

The first header covered only entries and the state root. With that, a verifier that does not execute cannot tell whether
an entry was applied, what a count or a reversal did to the stock, or when keys changed. `outcomes_hash`, `effects_hash`
and `next_committee_hash` cost no airtime, because each node computes them itself.

The report's closing stock for December equals the ledger's own balance in all 1,050 depot and item pairs.

## Decisions within the format

- **Segments of one date, at most 4,096 blocks.** A report reads about 1,100 summaries and no block. The cap bounds the
  second pass below to a few seconds.
- **Every block keeps its hash and certificate**, which is about 140 of its 220 bytes. Without the hash, a damaged byte is
  located only to its segment. Without the certificate, a restored node could not serve that height to others.
- **A failed segment is verified again with all certificates.** A forger who recomputes the hashes fails only at the
  checkpoint; the second pass finds the first block that the quorum did not sign.
- **Rejection reasons are not archived.** Hashing them would make the wording of a message part of consensus, and
  storing them unsigned would put unverified text in an audit file.
- **The closing state is included**, so that a monthly update executes one month and not the whole history.
- **A month starts after the last block dated before it.** Taking the running maximum of the date was the first idea; one
  mistaken date far in the future would then have captured every later block.

## Limits of the measurement

The generator signs only checkpoints; the other certificates have the right size and an invalid signature. Default
verification does not read them beyond the checksum, so the time is unaffected. `export` and `restore` of a whole year
were not timed.
