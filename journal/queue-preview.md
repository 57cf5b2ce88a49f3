# One execution of each pending entry

**Problem.** Each admission read the whole queue from SQLite, and executed it unless the entry was live. During an import the HTTP thread
had 83% of the node's samples, spread over decoding, the trie and the allocator.

**Decision.** The replica keeps a `QueuePreview` for the current height. An admission appends its entry, and the next request that needs
the effects executes only the new ones. A block discards the preview, so the queue is read and executed once for each block. Keeping it
across blocks would be wrong, since other depots' entries change the outcomes.

The table has the CPU seconds of the importing node: undated issues from CSV, four processes at time scale 3, dev builds, a load of 30 to 70 on 32 cores.

| Rows | Before | After | Release 0.3.0 |
|---|---|---|---|
| 4,000, three pairs side by side | 11.6, 11.2, 10.8 | 8.7, 8.6, 7.1 | |
| 15,000, one run each; the first two under `perf` | 51.6 | 27.4 | 18.9 |

Two more rounds of 15,000 rows timed out for all three programs at a load of 82. The wall time, 64 to 78 s for 15,000 rows, did not fall.
No function has over 3% of the remaining samples. A request with a repetition check still reads the queue, at the rate of a person.
