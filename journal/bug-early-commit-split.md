# An early commit split the nodes

**Found by** a model acting as tester, in simulations of the audit and of a leader's crash at 150 nodes.

**How it showed.** After a leader had crashed, or its poll had outlasted its term, 30 to 50 nodes had one block more than the others. Neither group was a quorum.
A successor without that block polled in vain until it had fetched it. A successor with it served it through several senders, whose symbols did not add up, because each
had stored its own certificate. In the worst run no block committed for 53 s. The tester saw a split in 10 of 36 runs of the audit, and in none of 81 runs without the rule.

**Cause.** Under rule A5, a depot with entries in a block committed it from its own sum of the overheard votes. So only those depots had the block until the leader published its certificate.

**Fix.** The rule is deleted, with the write that replaced a stored certificate. A stored block now never changes. The number A5 stays unused.

**Test.** `depots_with_and_without_entries_stay_at_one_height_until_the_leader_publishes_its_certificate`. With the rule, the depot with entries is one block ahead.

**Cost.** The tester measured 0.2 s at the p99 of `counter`, on three seeds.

**Options that failed.** Letting the leader serve such a block alone helped in two of nine runs with a split, and cannot work where the leader does not reach every node.
