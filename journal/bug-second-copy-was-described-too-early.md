# A handover from the second copy was described under an old catalog

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** After a lost data directory, and before the node had caught up, a pending handover of an item that officers had added read as item `#7`. A repeat of its entry got 409 for other content. Clients that send `min_height` were not affected.

**Cause.** The node queues the entries of `node.unbooked` at its start, when its ledger is the genesis.

**Fix.** A read or a repeat of such an entry gets 503 until the node has the block at which the counter accepted it.

**Test.** `a_handover_from_the_second_copy_is_not_described_before_the_node_has_its_blocks`.
