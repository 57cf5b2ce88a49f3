# Dated collections and printed cards

**Problem.** One sum per household and item gave a false last collection after a reversal, lost or overcounted usage when
a period changed, and gave two rations or none after a mistyped date. All three need each collection's own date. Usage is
most of a node's memory, and the node must stay under 64 MiB with 200,000 printed cards.

Figures are from `measure_state`, whose households collect one item at a time at random depots, the worst case here.

| Design | Mode | Memory | Snapshot |
|---|---|---|---|
| One sum per item (version 1) | `open` | 15.5 MiB | 6.8 MiB |
| Bit-packed collections, kept 62 days | `open` | 22.4 MiB | 15.9 MiB |
| The same | `printed` | 41.8 MiB | 22.4 MiB |
| Kept 31 days, or 14 after their period (chosen) | `printed` | 29.4 MiB | 18.0 MiB |

Plain postcard collections (7 bytes each) were ruled out by arithmetic. Memory fell more than the snapshot, probably
because 16 records of under 60 bytes share a trie leaf, where longer ones split into leaves of 4. The price of the shorter
history is that lengthening a period can be rejected until a stated date.

A fresh node with 200,000 printed cards first had 47 MiB of anonymous memory. Streaming the 17 MB genesis file and packing
its register (18 bytes a row instead of 40) together brought that to 25 MiB; they were not measured apart. The index from
card text to register index is derived on load, because its hashes would not compress in a checkpoint.

Only the genesis gives long *numbers* an index. If a later registration did, one request would have other bytes before and
after it, and a node could not recognize a retry.

## Corrected dates

Counting each collection under its recorded date gives the right total over two periods, but two rations in the first and
none in the second. So setting the date back moves later collections to the new date. That alone turns a date mistyped
*backwards* into a second ration, so a jump back to the old date undoes the move. Corrections are a list that is applied
on reading, so none rewrites 200,000 records. Expiry of collections follows the date by at most 7 days a change, or a
mistyped year would delete them.

The reference model found two faults in this design: mistyping the same future date twice looked like such a jump, and a
reversal lost its household when a withdrawn card passed to another one.

## Counts

Comparing a count's book quantity with the previous count's fixes a corrected typo, but not two devices that read the
book at different times. A book sequence number in the entry would be exact, but existing clients and paper sheets lack
it. So each count records the levels that the stock has had since, as at most 16 ranges, and a book quantity means the
last time that the ledger showed it.

The ledger cannot know whether a count has already corrected an entry that is then reversed. "Any surplus" (version 1)
blocks 500 kg for 2 kg; "the whole quantity" books 500 kg twice if the count found 498. More than half is the nearer
explanation, and counts are now reversible, so a wrong guess can be repaired.
