# Wrong orders of an entry and a count

**Found by** a model acting as tester, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A recount left 30,000 l for 25,000, after a receipt had been reversed and booked again with another time | The node skipped the reversal, which the last count had reflected, but still let its target follow the recount | The target of such a reversal precedes the recount, without a question | `recount_omits_an_entry_whose_reversal_the_last_count_has_reflected` |
| A reversal changed the difference of a month-end count whose sheet was opened before its target | The reports took every count that was booked after the target to include it | They read the count's cut-off | `reversal_corrects_no_count_whose_cut_off_precedes_its_target` |
| A corrected figure of a sheet added a truck again that the first figure was stated to include | The recount took each live entry after the cut-off to follow it | Such an entry keeps its side of the last count, unless the recount states another | `recount_includes_the_entries_that_were_stated_to_precede_the_last_count` |

Letting the last count overrule the recount's own answers was rejected: a recount is how a user corrects a wrong answer about an entry.

**Cost.** A report scans once more for generated entries if one of its counts was prepared behind pending entries.

## Bounds that stay

The state keeps 32 superseded counts with unbooked documents for each item, and rule version 4 kept none, so a later document of such a date gets no question
(`late_document_is_ordered_against_a_count_of_its_day_that_many_incomplete_ones_have_followed`). A count's entry has room for 16 ranges, and joins the closest beyond that, which costs only a question
(`reversal_after_a_count_of_many_ranges_asks_for_no_entry_that_it_has_not_seen`). Larger bounds would move the trigger, and would not remove it.
