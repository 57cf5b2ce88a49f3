# A cold start on a ridge takes up to three minutes

**Found by** a model, in the simulator. The promise is 60 s.

At 150 nodes, on seeds 930001 to 930004, the first block committed after 113, 172, 82 and 65 s with 49 silent nodes, and after 30, 176, 32 and 32 s with 25.

**Cause** of the run with 176 s. The honest nodes had settled on two grids, 42 ms apart, of about 60 nodes each. Both elected leaders, which got about 60 votes. The grids began to merge after 100 s, which matches the timeout of rule T8.
The other runs were not traced.

**Test.** `cold_start_on_a_ridge_with_a_third_of_the_nodes_silent_takes_under_a_minute` is the expected failure, with 31 nodes.

**No longer reproduced.** A cold start with 3,500 pending entries once took 80 s on an overloaded machine. On simulated slow hosts, half of 3,900 to 4,400 entries have committed after 52 to 54 s, on four seeds.
`cold_start_with_3500_pending_entries_on_slow_hosts_takes_under_a_minute` covers it. Real processes were not run again.
