# A node sometimes had a second heap

Found by the test of a node's memory, which failed now and then. The allocator was limited to one heap only after the log's
thread had started. If that thread allocated first, it got a heap of its own. `slotledger node` now configures the allocator first.

Test: `a_node_with_a_full_register_has_one_heap_and_stays_under_64_mib` in `tests/records/host.rs`
