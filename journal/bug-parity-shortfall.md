# Too little parity cost seconds, and then paused parity

**Found by** a model acting as tester, with crashes at 700 entries/s.

| How it showed | Cause | Fix |
|---|---|---|
| A node that lacked one equation needed a third of the proposal, 1 to 5.5 s. | Only the proposal's symbols could be repaired. | The node keeps its equations and reports how many frames it lacks. The leader sends parity over the named chunks. |
| After a crash of relays the leader collected half of the batches again, and sent the whole proposal. | The parity of a collection could not be extended. | If the leader's own margin is under 0.8 deviations, a further plan has parity from the nodes that it has heard last. |
| Under a backlog, parity was paused for 5 minutes. | Owners sent complaints instead of the parity that the plan counted on, and any failure of many nodes passed for wrong parity. | Owners prefer parity in 9 of 10 such windows. A node reports whether its parity was contradictory, and only that pauses it for 5 minutes. Other failures pause it for 20 s at first, and a repair by parity not at all. |
| Wrong parity spoiled two rounds in a row. | The leader read the reports only after it had created its next plan. | It reads them first. |

**Tests.** `large_block_needs_no_second_copy_of_its_rows_even_if_a_follower_or_the_leader_misses_the_parity`, `parity_that_is_wrong_only_for_the_followers_spoils_one_round`,
`parity_pauses_after_three_reports_of_wrong_parity_and_never_after_deficits` and `pause_after_shortfalls_is_short_at_first_and_grows_while_they_repeat`. The owners' preference has no test of its own.

**Cost.** A node keeps the chunks of two rounds. A false report can cost a repair in each round, until the node has lost its credibility.
