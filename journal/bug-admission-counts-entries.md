# Nodes accept large entries that commit minutes later

**Found by** a model acting as tester, on unchanged processes.

**How it showed.** Each of 16 depots submitted 140 baskets with lot codes at once. All were accepted, and 1,675 were still pending
after 45 s.

**Cause.** Admission counted entries, and assumed about 2 coded bytes for each. These took about 60. A queue beyond the largest request
also made the leader treat the depot as a spammer.

**Fix.** Beyond the guaranteed rate, a node also limits its queue in coded bytes: 6 for each entry of the limit. It codes the queue with
the current row model, since the stored size says little about the coded one.

**Test.** `a_depot_accepts_fewer_large_entries_than_small_ones`.

**Cost.** A client that submits many large entries gets 429 earlier, and repeats them after `Retry-After`.
