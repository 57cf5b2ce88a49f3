# A withdrawal under release 0.4.0 was forgotten after a lost disk

**Found by** a model acting as tester, on real processes.

**How it showed.** A scan was withdrawn under 0.4.0, and the data directory was lost before the next release started. A retry of the scan committed, and read as "hand over".

**Cause.** The padding of the old `node.offline` read as "nobody has decided about a scan here". That release had withdrawals, and only did not record them.

**Fix.** The flag is inverted, so the padding reads as "decisions are possible". An empty data directory never counts as having them, although it can cover an old record without tickets.

**Test.** `record_of_release_0_4_0_shows_a_loss_of_decisions_unless_the_directory_is_current`.

**Cost.** A depot that has run 0.4.0 is treated like one that has had a withdrawal: after a lost disk or a restored backup, its earlier undecided scans end as `unknown`.
