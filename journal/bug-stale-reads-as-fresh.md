# Nodes that lagged answered as fresh

**Found by** models acting as testers, on real processes.

**How it showed.** A node 100 blocks behind, and a lagging leader, answered with `stale` false. `/v1/catalog` had no mark at a node that was cut off, `/v1/date` and
`/v1/offline-counter` ignored `min_height`, and `export movements` dropped the mark. After blocks were given up, every client that had seen one was refused for good.

**Cause.** Each handler chose whether to check. A lag was read from the displayed state, which says `catching_up` only long after the last certificate.
And a returning node verified the votes that it had overheard before its cut-off, and took them for a new certificate. A leader
gave each peer the height of its own plan.

**Fix.** One layer, `apply_read_rule`, runs before every handler, and an unlisted read gets the strictest rule. The core reports a `verified_height`, from proofs or
from the heartbeats of more than f members. A node lags if it lacks over four such blocks, or one for 6 s. A plan's height never counts, and a fresh certificate on the
node's own blocks outweighs heartbeats, which an insider can forge. Admission does not use that height, so no claim makes a node refuse entries.
A peer's height is the greater of its claim and the plan's. `status --reset-height` lowers a client's height and those of its first tries, and keeps its ids.
The console offers a button for it (`heights.test.js`).

**A wrong guess.** The first fix assumed that each verified certificate is recent, and the script still failed. A log showed three certificates whose leases had ended
two minutes earlier. A certificate now counts as recent only around its lease. The script also showed a read from a durable state ten blocks behind the core's.

**Rejected.** Reporting `catching_up` from the core at any known lag would also refuse entries. Marking a depot's own submissions as stale in a cut-off would withhold
the verdict of entries that have committed, so only a header marks them.

**Tests.** `each_route_is_refused_or_marked_below_min_height_and_at_a_node_that_is_cut_off_or_has_not_caught_up` takes its routes from the OpenAPI description.
Also `a_certificate_from_before_a_cut_off_does_not_hide_a_lag`, `a_claimed_height_is_verified_only_by_more_than_f_members_and_against_no_fresh_certificate`,
`ready_node_lags_if_it_lacks_many_verified_blocks_or_one_for_long`, `reply_to_the_plan_of_a_lagging_leader_does_not_lower_the_height_of_a_peer` and
`suspended_node_reads_nothing_until_it_is_resumed`.

**Cost.** Each read asks the core for its status once more. A node that falls five blocks behind answers 503 until it has them.
