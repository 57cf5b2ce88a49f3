# A node with a gap needed a "cache", and `status` invited a false `absent`

**The base of a gap. Found by** a model acting as tester, on unchanged processes: after the snapshot and the checkpoints were deleted, the node did not start.
The checkpoint at the end of a gap is the only base of the state. It now has the hard link `state.base`, from which a start restores the checkpoint. A start also links the base of an older directory.
A copy would have doubled the write during an installation, and a rename would have raced with the threads that serve the file.
The test is `node_with_a_gap_starts_and_serves_its_base_after_all_caches_were_deleted`.

**Awaited depots. Found by** a model reading the manual. While signed heights were still arriving, the status listed running depots after `--absent`.
It now proposes that option only once it hears other depots, and all of those have signed. A running depot out of range whose signature is the last can still be listed for a while.
The test is `no_depot_is_proposed_as_absent_while_the_signature_of_a_running_one_is_missing`.
