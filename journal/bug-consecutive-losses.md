# Consecutive losses of one depot's frames

**Problem.** In seed 1 of `common_loss`, 7 of 24,623 entries are late, the slowest by a wait of 69.7 s. All belong to depot 23.
Seeds 2 to 5 have longest waits of 31 to 37 s.

**Cause.** From 606.2 to 646.4 s, 14 successive frames of that depot reached nobody: five chunks, a vote, six statuses and two
unscheduled batches. At 30% independent loss, a run of 68,000 frames has such a sequence with probability 0.002. The next longest was 10.
The third unscheduled batch was heard at 649.7 s and ended the term. The entries committed 19 s later.

The protocol makes such a sequence last long. After one round of unanswered grants, the leader gave the depot only one status window per round,
so its last eight lost frames span 29 s.

**Remedy.** Under common loss, a depot with a request keeps a status window in each of a round's plans although it seems off (rule D4).
That gives it up to four windows per round instead of one. Later changes have moved the losses of that seed, so the run cannot be repeated.
