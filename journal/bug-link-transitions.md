# Link timers that did not end

Models that acted as testers found the first two on unchanged processes, and an audit on ten machines the third.

| Symptom | Cause | Fix | Test in `crates/link/tests/link` |
|---|---|---|---|
| A radio cut of 20 s just after `add-depot` shut a node out until its restart. | It fell back to the old ring (K7). Hearing nobody, it took its setting for unanimous and ran no further election. | Elections go on while peers seem to lag. | `node_that_is_cut_off_just_after_a_new_depot_returns_to_the_new_ring` |
| With rotations under 5 s apart, a removed node still read blocks 30 s later. | Each rotation restarted the delay of K2. | The first deadline stays while a revoked key is in use. | `quick_rotations_do_not_prolong_the_use_of_a_revoked_key` |
| An upgraded depot kept `other_radio_format` for minutes. | Only an owner frame cleared it, and in a stall a node may send only beacons. | A beacon clears it too. | `beacon_of_radio_format_1_names_its_sender` |

Keeping the first deadline in every case failed `new_member_is_heard_at_once_with_or_without_the_ledger`: a laggard that already used
the right key switched before its peers had the next rotation.

One case has no fix. A member that no frame has reached since a rotation is in the same state as if there had been none, and must
then transmit under its key, or any short outage would end the ledger. The removed node has that key and can read those frames.
`removed_node_reads_no_member_that_is_cut_off_with_it` is the expected failure.
