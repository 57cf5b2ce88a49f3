# One member's plan stops every node

**Found by** a model acting as tester, with a faulty member among unchanged processes.

**How it showed.** A member that does not lead covers one plan with noise and sends its own. Every honest node panicked, and
again after each restart:

| Value | Overflow in |
|---|---|
| A proposal's height of 2^64 - 1 | `handle_proposal`, and later `estimate_request_bytes` |
| A plan's height of 2^64 - 1, with a summary | `Peers::record_report` |
| A claim that starts at slot 2^32 - 1 | `FallbackOrder::find_turn` |
| A beacon of slot 1, then a plan that starts before slot 0 | `Leadership::find_claim`, in a booting node |

Two more frames requested unbounded work under the core's mutex. Each 3 ms symbol of an invented object cost 9 ms of decoding. A plan
that named an oversized segment had it built again for every window, for 6 to 14 s.

**Cause.** Integers entered the core as they were decoded, and all builds check for overflow. The fuzzers edit bytes, and rarely
produce a ten-byte varint in a plan that is otherwise valid.

**Fix.**
- `wire/bounds.rs` bounds heights, slots, segment indexes and node indexes in the decoders. The scattered checks of node indexes
  are deleted. A claim may not start after its plan, and a beacon of the first half hour of slots starts no grid. Honest frames
  are unchanged, so the radio format is too.
- A decoder earns its search work by the airtime of its symbols.
- `SegmentCache` keeps failures, and builds at most five segments a second after a burst of 20. A segment stops at 176,000 entry
  bytes, and a larger served block is not executed. The limit of a new block, 36,000 bytes, would have refused blocks that
  release 0.1 could commit.

The job queue has no limit of its own. Each job needs a frame of at least 9 ms, and is one signature check or runs alone of its kind.

**Tests.** `tampering/extreme_values.rs` finds each integer of each frame and object by serialization, and its greatest value by
asking the decoder. It then requires that every accepted entry commits. Without the bound on heights it panics in its first
second; with it, 400 seeds of 80 plans pass. Also `beacon_of_the_first_slots_starts_no_grid`,
`short_symbols_of_an_invented_object_rarely_start_a_search` and the tests of `segment_cache.rs`.

**Cost.** None measured. A large object with wrong symbols gets fewer decoding attempts once its credit is spent.
