# A count was refused after a gap and a restart

The search for a `book_quantity` stops where a sequence number has no stored entry, since a gap may hold it. Boot entries are not stored
either, so a node that had ever skipped its own entries stopped at each later restart, and refused a count whose figure preceded it.

A missing number is now taken for a boot entry if the entry before it committed after the last gap.

Test: `search_for_a_book_quantity_passes_a_restart_and_stops_at_a_gap` in `crates/node/src/tests/reads.rs`
