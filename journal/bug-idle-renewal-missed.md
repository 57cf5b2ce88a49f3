# A node of an idle ledger reports an election that does not happen

**Found by** the test of an idle hour, after an unrelated change had reshuffled its run.

**How it showed.** About three times an hour, one of 150 idle nodes showed `electing` for some seconds while the leader went on.

**Cause**, by reading. Idle plans repeat the renewal's certificate when the previous lease ends, but a node that had missed the
proposal could not verify it. On an idle ledger the next renewal comes too late.

**Fix.** Those plans also repeat the proposal, which takes a few short symbols.

**Test.** `idle_hour_of_150_nodes_is_cheap_and_the_next_entry_commits_within_12_s`, which watches one node.
