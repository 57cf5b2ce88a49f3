# Tests that could not notice a fault

**Found by** a model that reviewed the changes of tests from 4196366f to d5e1cc6d, and had written none of them.

| Gap | Cause | Fix |
|---|---|---|
| A template with late entries was judged by the median of five seeds, so two runs could be arbitrarily late. That included three templates without any known issue. | The median replaced a single seed that flipped with each change. | Each run has a limit of 240 s on its p99. If the template's limits equal the deadline, every run must meet it. All 18 templates passed on d5e1cc6d. |
| The expected failures for false neighbor lists and for two side valleys accepted any failure of the record's check. | One assertion covered all failures, or none looked at them. | `assert_only_backlog` |
| With the planted bug `no_committee_proofs`, a wiped added depot still caught up. | Its trace shows that it follows the beacons into the grown ring, and gets the link key from the one founder whose key it knows. The first guess, grants without a request, was wrong: a return after their three minutes passed too. | `wiped_added_depot_catches_up_although_it_knows_no_key_and_owns_no_slot` fails with the planted bug. |
| The audit's client left `unbooked_documents` unanswered if the answers named a sheet, and skipped its conflicting request. | It took only an answer whose fields were all false for a denial. | It ignores `after_sequence`. Only a scan that is `unknown` gets no conflicting request, since the node may not have recorded its id. |
| Two fixes had no test: the reach of a withdrawal, and `set-date` before a review has held the queue. | | Two tests in `offline_search/admission.rs`, each seen to fail without its fix |

## The audit

It now checks each verdict, the roles and a change of period in every run. Terrain, checkpoints and damage are options.
The screens of only every other depot mark scans as given, because a decision excuses `unknown` after a lost disk.

The first run with checkpoints showed a needless refusal. A node had been rolled back and had skipped the blocks 26 to 136. It refused a new count with `first_tried_height` 140, and asked for another count.
By reading, `find_first_try_sequence` gives each entry in a gap the height of the next stored one.
