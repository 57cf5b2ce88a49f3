# Depots accepted entries that they could not commit in time

Found by a model acting as tester, and in the simulated schedule of the audit.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A depot that was cut off accepted entries until after its return, which waited up to 128 s | Only a known lag refused entries, after 40 s | It refuses after 40 s without a quorum, or after 19 s if it lacks over three blocks (R8). A plan's height also counts until after that plan's end. | `depot_that_is_cut_off_refuses_entries_until_it_has_nearly_caught_up` |
| A depot that had paused for 18 s accepted its clients' backlog at once, which waited up to 111 s | A pause counted from 22 s, and refused for only 6 s | It counts from 13 s, and refuses until the node has caught up | `a_depot_refuses_entries_right_after_a_long_pause` |
| In the audit's schedule, paused depots accepted entries 6 s after their pause, which waited up to 72 s | They had missed a key rotation, so they read no plan and saw no lag | The refusal also lasts until a new certificate | `paused_depot_refuses_entries_until_it_has_verified_a_certificate` |
| Under spam, a suspension took 57 to 96 s in five of six runs, and the issues behind it up to 87 s | Its fragments fitted into the guaranteed burst, so the depot's request was that of a spammer | Fragments wait until the queue has room. The suspension then took 24 to 47 s, and no issue behind it was late. | `fragments_of_an_operation_stay_below_the_request_of_a_spammer_and_leave_room_for_an_issue` |

## Cost

A refusal makes no entry commit sooner. It tells the client, which keeps the entry and tries again. After 40 s of an outage, a node no longer stores new entries, other than those of its offline counter.
Entries of the first 40 s can still be late. An earlier refusal would also hit the short stalls of a bare quorum, in which lost frames hide a few members.

## Not built

Letting a laggard's batches commit. A batch continues its depot's sequence, which the laggard cannot know, so it could send only one until it has caught up.
