# A hostile leader delays the entries of restarted depots

**Found by** a model acting as tester, with the new strategy `censor_restarted` in the simulator, without coordinators. The leader omits the depots that have been absent, and hides the proposals of every second height from them.

**How it showed.** At 31 nodes, accepted entries waited for over 45 s on two of eight seeds, and for up to 124 s. One run at 150 nodes had 120 s, against 29 s under `censor`.

**Cause.** Not traced. It is not the later start of the complaint timeout after an absence (rule C2): without that rule, the run at 150 nodes and seven of the eight others had the same figures, and the eighth had 54 s instead of 11 s.

**Tests.** The expected failures `restarted_depots_meet_the_deadline_under_a_leader_that_censors_them` and `meets_deadline_under_censor_restarted`. Honest coordinators meet the deadline under this strategy in a run without restarts.
