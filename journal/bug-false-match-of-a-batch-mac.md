# An honest depot refused to vote on its own batch

**Found** in a collapse at 650 entries/s without any fault ([capacity.md](capacity.md)), and again by a model that read traces of 49 crashes at 700 entries/s: depot 130 reported `Ineligible`, the block was amended, and its entries waited 51 s.

**Cause, inferred.** A batch does not state its length, so the leader tried its 16-bit MAC on every concatenation of the chunks so far, gaps included, some hundred times a round. A false match made a truncated batch complete for good.
No trace recorded the bytes of such a match. The test constructs one.

**Fix.** The leader tries no concatenation with a gap, and a later chunk that also matches replaces the shorter batch. A longer MAC would have cost 50 ms a round, and a stated length a byte or two a batch.

**Test.** `later_chunk_corrects_a_mac_that_matches_the_first_by_chance`.
