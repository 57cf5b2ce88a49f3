# Receipts that disclose one entry, and a genesis that proves its keys

## Receipts

A receipt held its whole block: the cards and rations of 130 households, to prove one. A plain Merkle path is no fix. An issue has
about 25 to 37 bits of entropy, so a sibling hash gives its entry away. So do `effects_hash` and the state root, for a reader who
knows the rest. In a test with a correct guess of the entries, all four hashes of a version 1 header confirm the guess, and none of
a version 2 header does.

| Source of the salt | Verdict |
|---|---|
| Random bytes from each depot | 16 bytes on a 2-byte row |
| Random bytes from the leader | 16 bytes per block, a new field in every block format, and a hostile leader picks zeros |
| The link key | The ledger and its archives do not have it, and it rotates |
| The parent's hash or certificate | Another receipt shows it |
| **A running hash of all entries, in the state** | Chosen: no airtime, and checkpoints and snapshots carry it unchanged |

Only the last was built. Its entropy is that of all entries so far, which include a random 64-bit boot identifier from each start
of each node. Being in the state, it also salts the state root. On an upgraded ledger, the first seed covers the parent's header and
the preimage of the state root. Whoever has the state or an archive can compute the salts, but has the entries too.

The header's fields are unchanged, so the formats of checkpoints and snapshots are too. An archive stores each block's salt, 17
bytes, so that one segment yields a receipt without a replay. Empty blocks have no salt and leave the seed alone.

With 150 depots, 200,000 printed cards and 605,969 entries in 108,000 blocks, `verify` takes 1.2 to 1.4 s of CPU time, and
`export receipt --archive` 0.2 s (dev profile, loaded machine). The share of the salts in that was not measured separately.

## Genesis keys

With a key and its negation in the genesis, one signature verified as three of four. The first guess was that proofs of possession
fix this. They do not: the holder of `x` also holds `-x`, and the test makes valid proofs for both. Proofs stop a key that cancels
*other people's* keys. So there are two rules: a version 2 file needs a proof for each depot and officer, and a negated pair is
refused in every genesis and, under rule version 2, in officers' operations.

Three or more keys that sum to zero cannot be detected in general. With proofs, they need colluding holders, who count toward `f`
and could as well publish their secret keys. A version 1 file has no proofs and still opens; `genesis create` checked them when
it wrote the file.

The proofs are verified as one sum, with one pairing per key. Reading a genesis of 150 keys takes 62 to 85 ms of CPU time instead
of 17 to 24.
