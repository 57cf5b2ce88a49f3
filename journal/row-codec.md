# Compressing rows for the radio

## Problem

A stored entry must not depend on any state, so a row of `counter` traffic takes 7.97 bytes, most of it a nine-digit card that
the previous row already named. Each byte is collected, spread and repaired, so it costs several times its airtime.

The roofline is the generator's entropy. A visit has three rows on average: 29.9 bits of card, about 3 of first item, 2.3 of row
count, 3.3 per quantity and 0.6 of kind. That is 1.9 bytes per row before any framing, or 1.4 with an index into 200,000 households.

## Design

Range coding by `constriction`, with tables from committed batches. A value is tried in its context's table, then in its field's
table, then as a literal (prediction by partial matching, method D), so that 100 rows already give a useful model. A card is a
learned bit count and a uniform value in the observed range of that count. One function describes each field for the encoder, the
decoder and the statistics, so the three cannot disagree.

## Results

`cargo run -p slotledger-row-codec --example measure_rows -- workload.csv`, with a block every 2.5 s. Models are trained on the first
half and measured on the second. No constant was tuned after the first run. Bytes per row, framing included:

| Workload | Rows per batch | Stored | Untrained | 100 rows | 1,000 | Up to 10,000 |
|---|---|---|---|---|---|---|
| `counter`, seed 7101 | 3.6 | 7.97 | 3.42 | 2.37 | 2.10 | 2.04 |
| The same with a register | 3.6 | 5.27 | 3.00 | 1.89 | 1.61 | 1.54 |
| `burst`: single entries, cards below 200,000 | 1.7 | 4.12 | 4.86 | 3.67 | 3.29 | 3.21 |
| `random` 7202: cards below 200,000 | 3.5 | 4.10 | 3.00 | 2.08 | 1.78 | 1.74 |
| `random` 7201: below 10^7 | 4.4 | 6.41 | 2.83 | 1.89 | 1.63 | 1.58 |
| `random` 7204: below 2^32 | 6.1 | 8.54 | 2.81 | 1.91 | 1.64 | 1.58 |
| `random` 7206: below 2^32 | 2.2 | 8.39 | 5.04 | 3.91 | 3.66 | 3.61 |

So on `counter`, one card per visit without byte alignment gains 4.55 bytes by itself, the tables 1.38 and the register 0.50. The
prototype in `experiments/data-path` had 2.24, 1.67 with a register and 4.06 untrained, on its own seeds and batches.

Decoding takes 0.4 µs per `counter` row, encoding 0.5 and recording 0.4; building a model takes 20 to 60 µs (dev profile, wall time
on a loaded machine).

## What loses

- **The untrained model on single entries with small cards** is 0.7 bytes worse than the stored form, which was designed for
  exactly them. It spends six bits on the card's width.
- **The library's termination** writes whole 32-bit words, an expected waste of 2 bytes on a 7-byte batch. The encoder instead picks
  the point of its interval with the most trailing zeros, and the decoder pads with zeros. The library's ANS coder was not tried: it
  encodes backwards, so it cannot find the longest fitting prefix in one pass.
- **Inferring the end of a batch from its length** would save an estimated 0.05 bytes per row, and was not built.

## Hostile input

Zero bits can decode to any number of likely rows, so a batch may hold at most 2 entries and 16 entry bytes per encoded byte.
Spam can train the tables, so an escape never costs more than 10 bits. The encoding is not canonical: a sender may choose a shorter
one than the encoder would. A size limit must therefore be checked on the batch encoded again.
