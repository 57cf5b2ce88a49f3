# A restart dropped a visitor's scan while resends were awaited

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** After a lost disk, and before the supervisor's statement, a depot accepted the scan of another depot's household. A restart with an intact disk ended it as `unknown`.

**Cause.** Every boot during that wait gave up all pending scans, as those of a restored backup. That was harmless only while the depot accepted no scan during the wait.

**Fix.** Only the boot that finds the disk old gives up all scans. A later one gives up just those that the depot would refuse during the wait, which remain if a crash has interrupted the first.

**Test.** `restart_keeps_the_scan_of_a_visitor_while_resends_are_awaited`.
