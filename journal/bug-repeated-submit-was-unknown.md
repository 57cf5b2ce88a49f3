# A repeated `submit --id` was `unknown` long after a change of the key

**Found by** a model acting as tester, on four unchanged processes, before any release had the bug.

**How it showed.** At a replacement node, `submit issue --id` got 503. The repeated command said that the scan was first sent before the node lost its disk. By the code,
the same happened for ever at a depot of a later wave, and after a [lost decision](bug-decision-lost-with-disk.md).

**Cause.** Another client may have tried an id that the user chose, so the client retries it with `first_tried_height` 0. That precedes every loss.

**Fix.** That answer shows that the ledger has no equal entry from a lost disk, and the node has recorded nothing. So the client sends the scan again with the height of its own first try,
which is `unknown` again if that try preceded the loss.

**Rejected.** The node could admit height 0. But a program that has lost its heights sends the same, and its scan may have been given on paper.

**Cost.** One more request for such a retry.

**Test.** `retry_of_a_given_id_states_its_own_first_try_before_it_reports_a_lost_decision`.
