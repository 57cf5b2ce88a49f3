# One member's false height made nodes refuse entries

**Found by** a model that compared the options for rule R8 in [the audit](audit.md#when-to-refuse-an-entry).

**How it showed.** In a stall, a leader on trial stated a far later height in its plans. Every node that obeyed it reported `catching_up`, and answered 503 instead of queuing entries.

**Cause.** Rule R8 believed the height in an obeyed plan, which is one member's word.

**Fix.** That height refuses nothing once more than f members have reported the node's own height during the stall. One of them is honest. A lag that more than f members or a proof confirm still counts.

**Test.** `a_later_height_in_a_plan_refuses_no_entry_once_more_than_f_members_refute_it`.

**Cost.** The refutation needs f + 1 heartbeats, so a liar still causes refusals until those have been heard. Conversely, f liars and one other laggard can make a true laggard accept entries until f + 1 members have reported their later height.

**Rejected on paper.** Ignoring plans altogether: a depot that returns from a cut-off would accept entries for the seconds in which it has heard too few heartbeats, and those were the late entries for which R8 exists.
