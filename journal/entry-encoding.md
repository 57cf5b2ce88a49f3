# Entry encoding

**Problem.** At 40 entries/s, each byte of an entry costs 0.64% of the channel, before loss and before the proposal
repeats it. Issues are 91% of the entries, so their size is the figure that matters.

| Option | Bytes per issue | Basis |
|---|---|---|
| Fixed fields, as in the design study | 7 | Its models' 56 bits |
| One byte for kind and item, varints for card and quantity | 5.32 | Computed on the `burst` workload |
| **Bit codes, padded to a byte** | **4.14** | Measured on `burst`, seeds 1 to 3: 4.135, 4.136, 4.138 |
| Entropy of that workload | 2.98 | 17.5 bits of card and 6.3 of item and quantity |

The chosen code spends one bit on "an issue to a card below 2^18", which covers the required 200,000 households, three
bits on each of the first four items, and codes a quantity as a decimal mantissa and exponent, because people hand out
round numbers. Nothing depends on a seed or on particular quantities. Cards from 2^18 to 2^20 cost 13 more bits.

## What a tighter code could gain

Over all kinds, an entry of `burst` takes 4.10 bytes: 31.0 bits of fields and 1.7 of padding. The entropy of the
generator's distribution is 23.3 bits, or 2.92 bytes: 0.6 for the kind, 3.0 for the item, 3.3 for the quantity, 17.5 for
the card on the 92% that are issues, and 7.2 for the counterparty on the 5.5% that have one. Most of the gap is the quantity.
The generator draws one of ten multiples of a step per item, and a code that knows no step spends 8 to 14 bits on it.

The sizes below are computed from the field lengths of all 73,491 rows of seeds 1 to 3. That model reproduces the
measured 4.14 and 4.10 bytes. A batch is one depot's entries within 5.5 s, 2.5 on average. The bar for a change was 5%.

| Option | Bytes per entry | Gain | Why not |
|---|---|---|---|
| **The current code** | **4.10** | | |
| Other Golomb orders, 0 to 5 for the item and 1 to 8 for the mantissa | 4.10 | 0 | The current pair is the best of the 48 |
| A code that fits every issue in 4 bytes | 3.97 | 3.1% | A bound, not a design. Three bytes leave only 6 bits beside the card. |
| No padding within a batch | 4.01 | 2.3% | Batches are too short |
| No padding within a block | 3.88 | 5.3% | Applies only to the proposal, not to the collection, and needs a second wire form of entries |
| A pack size per item in the catalog, and the quantity as `golomb(3)` of the packs | 4.01 | 2.2% | Padding takes most of the 3.2 bits saved |
| Pack sizes, and no padding within a batch | 3.67 | 10.5% | Entries would depend on the catalog, and the gain on quantities being 1 to 10 packs, which is an assumption of the generator |
| An ideal coder that knows the generator | 2.92 | 29% | The lower bound |

None is built. At 40 entries/s, 10% of the entry bytes is worth about 0.08 s of a block that takes over 5 s.
[Shorter signatures](signature-size.md) gain much more. An adaptive arithmetic coder could approach the bound without
knowing the generator, but entries would depend on the state and on their neighbours, and a retry could no longer be
recognized by its bytes.

## Other decisions

**Lots** travel as text, at six bits a character, instead of as an index into a registry. A registry would need an entry
committed before the lot's first use, and a quota against hostile depots. An issue names no lot at all: the ledger picks
the earliest expiry.

**Canonical form.** The decoder encodes its result again and compares the bytes. That one check covers padding bits and
the long form of a short issue, and stays right when a kind is added.
