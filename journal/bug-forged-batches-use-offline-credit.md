# Forged batches used up a depot's credit for offline entries

**Found by** a model acting as tester, by reading.

**How it showed.** A leader proposed 11,000 offline entries as unsigned batches in another depot's name. They could never commit. But every node then took that depot's real backlog for spam, and the excess had no limit.

**Cause.** The credit of rule F4 was charged for proposals. Honest entries that a failed leader had proposed were charged twice too.

**Fix.** It is charged for committed blocks.

**Test.** `only_committed_entries_use_up_the_credit_for_offline_entries`.

**Cost.** A node that catches up charges the blocks that it has missed at once, so it misses the refill of that time, which is 417 entries an hour.
