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

**What remains.** The undo log has a depot's last 2,000 entries. If a thief has made more, the operation is rejected, and only the date is left.

A model acting as tester also found, on five processes, that neither form undoes the thief's reversal of an honest issue, so that household can collect
again. The reversal overwrites the issue's undo record, and the state then no longer knows its card or quantity. A fix must keep both records, which changes
the state after every reversal; it is not built. `undoing_charges_the_honest_issue_that_the_thief_has_reversed` is its expected failure.

**Tests.** `undoing_by_entry_number_spares_the_honest_entries_of_that_date`, `exceptions_name_the_replacements_that_were_undone_by_entry_number`,
`eviction_is_proposed_although_its_further_operation_would_be_dropped`, and the expected failure `undoing_by_entry_number_reaches_beyond_2000_entries`.

**Cost.** One operation of rule version 5, and one range in the state for each use.
