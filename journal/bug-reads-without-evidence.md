# Reads took missing evidence for "nothing happened"

Found by models acting as testers.

| Symptom | Cause | Fix |
|---|---|---|
| An issue that was reversed in a checkpoint's gap read as standing; `reversed_after` and `without_id` omitted entries | Only stored blocks and a bounded log were asked | The reply is `stale` unless the state still has the entry's undo record |
| A retry applied twice after a running node installed a checkpoint | A recovered node assumed that it had sent all of its depot's entries in the gap | Every gap in which the depot's sequence advanced may have orphans |
| A node that missed its own eviction gave unmarked reads | Only its own ledger was asked | Reads are refused or marked while it lacks the link key in use |
| `card` and `item` omitted pending reversals and flags, and those of orphans | Keys were copied only at the commit, from submissions | They are copied at the submission too, and `orphan_sequences` finds an orphan |
| `reversed_by` returned to null when a replacement was made again | It compared only the present card | It also compares the depot, and looks for a later equal entry |
| A flipped bit in an index returned another household's entry | Results were not checked | Each result is checked against the filter, and needs its row in `effects` |

A flipped bit that only hides a row has [its own fix](bug-hidden-rows.md). Copying the state's reversals into the database at
an installation was rejected: the log may have evicted them by then, so the mark is needed anyway.

## Cost

After a checkpoint that skipped entries of its depot, a running node answers first tries with 428 until `restore` fills
the gap, as a restarted one did before.

## Tests

In `crates/node/src/tests/reads.rs`: `entry_that_a_gap_may_have_reversed_never_reads_as_standing`,
`gap_with_entries_of_another_process_leaves_no_pending_entry_to_confirm`, `missing_link_key_makes_a_recovered_view_stale`,
`search_finds_pending_and_orphaned_reversals_and_flags_of_an_orphan`, `undone_card_replacement_stays_undone_when_it_is_made_again` and
`damaged_search_index_or_effects_row_stops_the_node_without_an_answer`
