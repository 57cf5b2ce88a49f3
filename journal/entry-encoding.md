# Entry encoding

**Problem.** At 40 entries/s, each byte of an entry costs 0.64% of the channel, before loss and before the proposal
repeats it. Issues are 91% of the entries, so their size is the figure that matters.

| Option | Bytes per issue | Basis |
|---|---|---|
| Fixed fields, as in the design study | 7 | Its models' 56 bits |
| One byte for kind and item, varints for card and quantity | 5.32 | Computed on the `burst` workload |
| **Bit codes, padded to a byte** | **4.14** | Measured on `burst`, seeds 1 to 3: 4.135, 4.136, 4.138 |
| Entropy of that workload | 2.99 | 17.6 bits of card and 6.3 of item and quantity |

The chosen code spends one bit on "an issue to a card below 2^18", which covers the required 200,000 households, three
bits on each of the first four items, and codes a quantity as a decimal mantissa and exponent, because people hand out
round numbers. Nothing depends on a seed or on particular quantities. Cards from 2^18 to 2^20 cost 13 more bits.

**Not built.** An adaptive arithmetic coder over a whole batch could approach the remaining 1.1 bytes. But entries would
depend on the state and on their neighbours, a retry could no longer be recognized by its bytes, and most batches hold one
to three entries, so their padding would use much of the gain. It is worth trying only for the block proposal.

**Lots** travel as text, at six bits a character, instead of as an index into a registry. A registry would need an entry
committed before the lot's first use, and a quota against hostile depots. An issue names no lot at all: the ledger picks
the earliest expiry.

**Canonical form.** The decoder encodes its result again and compares the bytes. That one check covers padding bits and
the long form of a short issue, and stays right when a kind is added.
