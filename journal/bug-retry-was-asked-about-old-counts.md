# The retry of a chosen id was asked about old counts

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** `submit --id` lost its connection and retried. It was asked whether yesterday's count had seen today's delivery, and a count was asked whether it was newer than yesterday's. In a script the command failed.

**Cause.** Another client may have tried a chosen id, so its retry states height 0. The node also takes that height for the time of the entry.

**Fix.** A question shows that no try was lost. The client then repeats the request with the height of its own first try, and reports only that reply. It uses that height for the answer too.

**Test.** `retry_of_a_given_id_states_its_own_first_try_before_it_reports_a_question`.

**Cost.** One more request for such a retry.

## After a gap

A model that ran the audit found that a count with a recent `first_tried_height` was refused after a checkpoint. The search for the first try gave each entry in the gap the height of the next stored one.
It now starts after a gap that ends at or below that height. The test is `count_that_was_first_tried_after_a_gap_is_not_compared_with_the_entries_of_that_gap`.
