# The simulator's speed under leases

A 150-node run of the acceptance scenario `counter` took 45 to 60 CPU seconds, which limited tuning and CI.

`perf` showed a flat profile. Grouped by caller: training row models 16%, decoding blocks 8%, encoding them again for the size
check 7%, finding a frame's window 6%, and decryption 5%. The first guess, GF(256) arithmetic, had 0.3% and was left alone.

Times are user seconds on a shared 32-core EPYC, `sweep` profile. The versions of each column ran side by side, and all records
are byte-identical. Other jobs changed one binary's time by a factor of two, so only figures of one column compare.

| Version | Stand-in signatures | BLS |
|---|---|---|
| 218feb5 | 49.4, 45.8, 23.0 | 41.1, 48.4, 56.7 |
| With the changes to row models | 38.5, 34.5, 19.6 | |
| And with a cursor in `find_window` | 33.8, 34.7, 16.2 | 31.3, 37.2, 39.3 |

The changes to row models were timed only together; the shares are from the profile before them.

- **Shared models** (`set_model_sharing`). The nodes of a simulation train each model once, and it decodes and encodes each batch
  once. The key is the training batches themselves, so a node with other blocks still gets another model. Real nodes gain nothing.
- **No `memcmp` on empty vectors**, 7%. Most entries have no submitter, and glibc's AVX-512 `memcmp` is slow on a dangling pointer.
- **Training borrows its blocks** instead of cloning them, 1.5%.

The cursor saves 0 to 17%. The cost of the binary search was its cache misses, and half of them remain.

## What is left

Each frame visits the state of about 105 nodes, so most remaining time is cache misses spread over many functions. With BLS, signing,
pairings and decompression take about 35% more, and no two nodes repeat a signature or a pairing.

Preloading mimalloc gave 36.2 s, and 28.6 s with huge pages, while glibc's allocator took 30.0 s beside them. That is within the
noise, and it would change every real node's resident memory, so it is not used.
