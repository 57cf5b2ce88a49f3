# The steps after a theft undid honest work, or were refused

**Found by** a model acting as tester, on real processes.

**How it showed.** `undo-depots --since` returned the allowances of households that the depot had served in the morning before the theft, and
brought a lost card back. If the thief had not used the node yet, `admin propose` refused the whole eviction.

**Cause.** A date was the only cut-off, because a household's collections record a date and a depot, and no entry number. And `admin propose`
refused a proposal for any of its operations.

| Option | Verdict |
|---|---|
| An entry number in each collection | Exact for any theft. By estimate it adds 1 to 2 MB to a node that has 62 of 64 MiB, and changes the checkpoint's coder. Not built. |
| The proposal lists the honest collections of that date | About 14 bytes for each household, so a busy depot's day exceeds the 31 kB of a message, and delays an urgent eviction by minutes. Not built. |
| After the suspension, a bitmap over that date's collections | Exact and at most 2.5 kB, but a node must join its history with the state to write it. Not built; it is the next thing to try. |
| **Refund the records of the depot's undo log from an entry number on** | Chosen |

**Fix.** `undo-depots --after-sequence` refunds exactly the later issues, as their reversals would, and undoes the later replacements and
provisional changes. A later reversal refunds none of them again. The further operations of an eviction only give a warning at the proposal.

## Over 2,000 entries

The undo log has a depot's last 2,000 entries, and a thief can always make more. The state then knows each collection's date, but not which of the theft's first date are honest.
The state cannot know when a theft began, so either it orders every collection, or the operation carries that order.

| Option | Verdict |
|---|---|
| Keep the charges of evicted records for some days | An honest busy depot pays the same 1 to 2 MB as with an entry number in each collection, and a slow thief outlasts any retention. Not built. |
| **The operation lists the honest issues of the first date, grouped by basket** | Chosen. `admin propose` reads them from the movement feed, and only if the ledger would reject the operation without them. |

The ledger refunds the depot's usages from that date on, except for the listed quantities. A false list can only lower a refund.
The list first had no dates of handover. A model acting as tester let the thief book a late issue of the previous period for a household that had honestly collected that day, and reverse the honest issue: the listed quantity went to the older usage, and the honest one was refunded.
Each basket now has its date, and keeps only usages of that period (`late_issue_of_a_long_theft_does_not_displace_an_honest_issue_of_another_period`). Replacements and provisional changes have their
sequence numbers in the state, so both forms now select them there and not in the log. A list beyond the 31 kB of a message is refused, and only `--since` is then left. By calculation that is about 2,500 issues with printed cards.

## A thief's reversals

A model acting as tester found, on five processes, that neither form undid the thief's reversal of an honest issue, so that household could collect again. The reversal overwrote the issue's undo record.

From rule version 5, a reversal leaves a record of the usages that it refunded, or of the replacement that it withdrew. The undoing restores those whose target precedes the cut-off.
If the household has collected again meanwhile, the excess is deferred like that of a late issue.

The records could not join the undo log, which evicts the oldest: the thief's own entries would flush them. A depot keeps its *first* 512 of 31 days instead, and beyond those only the reversals of entries that precede the 512th.
Every honest entry does, unless the depot's staff have filled the table before the theft.

A reversed registration, split or merge leaves a record too. The undoing makes the change again as a provisional one, in the reverse order of the reversals, since a later change may rest on an earlier one.
It skips a change whose household another depot has changed since, because that depot has seen the persons. The repeated move has the date of the undoing, and a second record keeps its entry's date, or a repeated `undo-depots --since` would undo it.
The tests are `undoing_repeats_the_changes_of_members_that_the_thief_has_reversed` and `undoing_does_not_repeat_a_split_that_another_depot_has_made_again`.

A replacement was not repeated if the thief had given its new card to another household. The record now has the household's first card, so the new card need only be free again (`undoing_repeats_a_replacement_whose_new_card_the_thief_has_reused`).

A model acting as tester named too late an entry first, so that the thief's reversal of a false issue was undone. A second undoing with the right number then skipped that issue, whose undo record said "reversed".
The state now keeps what an undoing has charged again, under the issue's number (`second_undoing_refunds_an_issue_whose_reversal_the_first_has_undone`).

**What remains.** A depot with over 512 honest reversals in 31 days (`undoing_charges_an_issue_that_followed_hundreds_of_honest_reversals`). The state does not know when a theft began, so a bounded table either fills before it or can be flushed during it.
Rejecting a reversal for which there is no room would stop the correction of a large tally sheet for a month. The list of honest issues still has to fit a proposal (`undoing_by_entry_number_spares_any_number_of_honest_issues`).

## A scheduled undoing that the ledger drops

The reports replay the register without collections, so they applied an `undo-depots` that the ledger had dropped because its date split a sum. The replay now omits an undoing whose result is an error.
The ledger keeps only 256 results, so rule version 5 also records each dropped undoing for good. It records one that an earlier version dropped when it overwrites that result.
If the earlier version has overwritten it too, no state has the fact, and only a replay of every collection would find it (`reports_do_not_apply_a_dropped_undoing_whose_result_rule_version_4_has_overwritten`).

**Tests.** `undoing_by_entry_number_spares_the_honest_entries_of_that_date`, `exceptions_name_the_replacements_that_were_undone_by_entry_number`,
`eviction_is_proposed_although_its_further_operation_would_be_dropped`, `undoing_by_entry_number_reaches_beyond_2000_entries`, `undoing_by_entry_number_spares_the_honest_issues_before_a_long_theft` (real processes),
`undoing_charges_the_honest_issue_that_the_thief_has_reversed`, `undoing_blocks_the_lost_cards_whose_replacements_the_thief_has_reversed`, `reversals_of_the_thiefs_own_issues_displace_no_honest_one`,
and `reports_do_not_apply_a_scheduled_undoing_that_the_ledger_has_dropped`.

**Cost.** One operation of rule version 5, one range in the state for each use, and one small record for each reversal of a rationed issue or a replacement.
