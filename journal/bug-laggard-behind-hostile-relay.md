# One hostile relay keeps a laggard from catching up

**Found by** a model, in the simulator's logs of `covert` in a valley, after a model acting as tester had reported uncommitted entries there.

**How it showed.** An honest node stayed up to 12 blocks behind for over 300 s under honest leaders, and its entries never committed.

**Cause.** A leader served a laggard with a weak link only through the relay that the laggard had named. A hostile node that votes well is
such a relay, and sends nothing. The laggard's owner window carried appeals, which name no relay, and each new leader forgot the failures.

**Fix.** A named relay is never the only sender. The second is one of the relays that have passed on the laggard's reports, or the leader.
The silence of such a sender also started elections against the honest leader, so a segment's windows no longer count as silence (L3).

**Tests.** `a_laggard_is_not_served_by_its_named_relay_alone`, `a_silent_sender_of_a_segment_does_not_end_the_term`.

**Cost.** Such a segment has 30% more symbols. A leader's crash during a segment is noticed only after that segment.

**Open.** The ledger is still too slow under this attack. Hostile nodes hold about half of the terms, and each leaves 30 depots several large blocks
behind. Entries can be uncommitted 120 s after the load ends (`every_entry_commits_under_covert_nodes_in_a_valley`). Under `chain_trials` the
coalition transmits in a third of the airtime, with the same result.

The table has the runs that end with an uncommitted entry or a laggard, at 150 nodes and 40 entries/s for 360 s. These seeds were used for tuning,
and the last four rows predate a candidate's resignation after a retry.

| Variant | `covert` in a valley | Mean of the longest lag, s | `chain_trials` |
|---|---|---|---|
| Before | 3 of 4 | 222 | 0 of 4 |
| Only the earlier renewal and the leader's own repair ([bug-rounds-wasted.md](bug-rounds-wasted.md)) | 3 of 4 | 228 | 0 of 4 |
| With this fix and the other remedies of that page | 3 of 10 | 131 | 3 of 10 |
| Failed: a smallest block after 43 s without a commit | 2 of 10 | 131 | 3 of 10 |
| Failed: leases 9 s longer under the fallback order | 4 of 10 | 154 | 3 of 10 |
| Failed: 57% of the nodes may bid, and the laggard that has waited longest goes first | 2 of 5 | 155 | |

**Causes, from the plans of the stuck runs.** Under `chain_trials`, one member that has had a lease transmits out of turn until two blocks commit, in about a fifth of the
airtime. A poll then takes 5 to 9 s, so a lease of 15 s ends before the first block, and the next leader starts again. Each hostile successor becomes a further jammer.
Under `covert` in a valley, a poll needs nearly every honest node while the coalition abstains, and shunned nodes lag or start trials of their own.

These remedies had 16 new seeds each, with two syncs per vote. The standard error of the mean latency is about 10 s, so none differs from the first row, and none was kept.

| Variant | `chain_trials`: stuck runs | Mean latency, s | `covert` in a valley: stuck runs | Mean latency, s |
|---|---|---|---|---|
| Unchanged | 4 | 67 | 6 | 50 |
| No rule C5, and a candidate amends at once if it has voted in a later round | 9 | 69 | | |
| The fallback order after 6 s, and whole copies of small proposals | 3 | 56 | | |
| The same, with the early amendment and retries that poll every node | 6 | 46 | | |
| The order and the copies, with a renewal between the collection and the proposal; under `chain_trials` without C5 | 8 | 72 | 7 | 65 |
| The order and the copies without C5, with smaller blocks and fewer passes after a stall | 8 | 78 | | |
| Retries that poll every node, service despite a backlog, and fetches from three senders | | | 5 | 60 |
