# Two coordinators take the same turn after an elected term

**Found by** `rounds_are_short_on_a_clean_channel` with the seed 3, and earlier by a model in a trace.

**How it showed.** An elected leader released the channel at 58 s. No coordinator started for 5 s, and then two started in the same slot. Both missed the third one's block, and their depots' entries waited for 36 s.

**Cause.** The order of the turns starts after the last coordinator whose lease or trial a node has seen. In the cold start, four coordinators had tried in vain, and each node had heard other trials.
A coordinator's lease ends such a disagreement, but an elected leader's did not.

**Fix.** Any lease makes the nodes forget the trials before it. It costs nothing.

**Test.** `nodes_agree_on_the_turns_after_an_elected_term_although_only_some_have_heard_a_trial_before_it`.
