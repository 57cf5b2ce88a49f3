# State root and state size

**Problem.** Every block needs a collision-resistant root without a pass over the state. Execution must not mutate,
because a block may never commit. The node clones the ledger after each commit for reads. Hostile depots choose their
keys, and the whole node has 64 MiB.

**Rejected by reasoning, not built.**

- XOR or sum of record hashes: not collision resistant at 256 bits.
- A lattice hash: 2 kB of hash output for each old and new record, about six times per entry, and it gives no cheap clone.
- A fixed array of buckets under a Merkle tree: a hostile depot can put all its cards in one bucket.
- A tree with one hashed key per leaf, such as `jmt`: a node and a hash per record, and no range scans for waybills.

**Chosen.** One persistent radix trie over unhashed keys, with many records packed into each leaf. All state is records in
it, so nothing can be left out of the root or the snapshot. Executing returns a new root pointer, and a clone copies one.

Shapes, with `measure_state 20 MODE`. The six builds ran at the same time on a loaded machine, three times for
`registered` and once for `hostile`:

| Children | Records per leaf | µs per entry, `registered` | MiB, `registered` | MiB, `hostile` |
|---|---|---|---|---|
| 4 | 16 | 10.5, 11.2, 12.6 | 17.4 | 44.9 |
| 4 | 32 | 10.8, 11.4, 13.5 | 17.4 | 35.6 |
| **4** | **64** | 11.6, 11.7, 13.5 | 13.7 | 30.3 |
| 8 | 32 | 12.6, 14.5, 15.3 | 24.6 | 48.0 |
| 16 | 16 | 12.8, 14.8, 20.2 | 19.6 | 73.5 |
| 16 | 64 | 11.2, 11.8, 14.7 | 19.5 | 48.6 |

The first guess, 16 records, let random hostile cards cost 45 MiB in small leaves. 64 costs about 5% more time.

**Missed.** The aim was a few microseconds per entry. The best run, with 16 records per leaf on a quieter machine, took
7.4 µs. Its profile is flat: 19% BLAKE3, 16% allocator, 13% copying and freeing paths, and the rest mostly decoding and
lookups. At 40 entries/s even 14 µs is 0.06% of a core, so only a simulation of 150 nodes would notice.
`Ledger::with_shared_executions` removes that cost: the clones execute each block once instead of 150 times, and share
one copy of the state.

**Bounds.** Three tables grow at a depot's will: unregistered cards, waybills and the reversal log. Each has a quota per
depot, listed in `docs/ledger.md`. A single global cap on cards would let 49 depots block every new household, and a
fixed share for each would block an honest depot with 18% of the load, hence a shared pool plus a guaranteed share.
Entries that do much work and are then rejected cost their sender nothing, so they have limits too: 64 waybills per
confirmation, and one failed authorization per block.

**Bugs that tests found.**

- A key of two `u64` overflowed into the table number, and a scan decoded another table's records. The width of every key
  is now checked at compile time.
- Garbage collection stopped at the end of the card table instead of wrapping, and so rejected cards that had room.
- Eviction from the reversal log rescanned the records that the same block had deleted. One test took 79 s; the suite now
  takes 2 s.
