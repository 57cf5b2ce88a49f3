# Operations that applied on outdated facts

**Found by** a model acting as tester, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A scheduled `replace-key` or `resume-depots` that officers had applied early returned a key that they had evicted since | Only the resulting committee was compared, and that was the same again | A change of a depot drops those two operations if they were scheduled for it before. A scheduled eviction stays. | `scheduled_change_of_a_depot_returns_no_key_that_officers_have_evicted_since` |
| In the same way, a scheduled `release-lot`, `restore-allowance` or `restore-card` lifted a second recall, gave a second ration or revived a lost card | The same | An immediate release or restoration of that lot, allowance or card drops it. A recall does not, since officers may schedule its end first. | `scheduled_release_does_not_lift_a_later_recall`, `scheduled_restoration_that_officers_have_applied_early_does_not_apply_again` |
| The suspension of a card that had merged meanwhile read as applied, and its persons collected | Only a replacement outdated it | A merge of the whole household does too | `suspension_of_a_card_that_has_merged_since_is_rejected` |
| A scheduled suspension applied on the report of a node that had stopped since, and the ledger stalled | A report counted for 256 blocks, which on an idle ledger is no bound in time | When the reporters reach the quorum, all are asked again. Only those who have reported in an earlier round too count. | `scheduled_suspension_waits_with_its_bundle_for_a_running_quorum` |

Restarting the check at each boot entry was rejected, because a hostile depot could then delay its own suspension for good. Each depot can cause at most one further round.

**What remains.** The ledger has no time of day. So two nodes that both reported in the first round, and then take turns to be down during the second, still count together.

**Cost.** One more report of each member, and the time of that round, for each scheduled change of the voters.

## Wrong clocks

If half of the depots report one wrong later date, the operations up to that date apply. A set-back takes back no change of members, keys or officers, no new item, and not all of an `undo-depots`
(`set_back_schedules_a_change_of_officers_again_that_wrong_clocks_have_applied`). The evicted keys have lost the link key by then, and entries name the new item.
Holding such operations for a day after each jump of the date was considered and not built. The reports of those depots equal the reports after an outage of that length, so each such outage would delay a scheduled eviction,
and every operation that depends on a new item. It would also help only officers who correct the date within that day.
