# Entries lose a round on a degraded channel

**Found by** a model acting as tester, in the simulator. This bug is reduced, and still open.

**How it showed.** Entries were late after a leader's crash in a valley under common loss, with 40 `garbage` nodes in such a valley, and with two side valleys.
A round takes 7 to 12 s there, and an entry needs three. So one lost round makes it late.

## Causes and fixes

For each late entry, a trace gave the reason why each block lacked it.

| Cause | Fix | Test |
|---|---|---|
| Only a term's last plan published the confirmations. After a crash, the successor amended the block without depots that had confirmed it, in an extra poll of 7 s. | The next plan publishes them (B3). | `confirmations_are_public_before_the_next_proposal` |
| Once a block was overdue, the leader retried no lost chunk. A retry takes 0.7 s, and the lost batch waited for 13 s. | A collection goes on, for up to five passes while an urgent batch is missing (E8). | `collection_has_a_fifth_pass_for_an_urgent_batch` |
| Crashed depots kept their windows in every pass, which left room for only one copy of the other chunks. | They lose them from the third pass on (E8). | `crashed_depots_lose_their_windows_within_a_collection` |
| Attackers took turns to leave a batch unconfirmed. | With three suspects, every batch is signed (B5). | `attackers_cannot_make_most_rounds_wait_for_confirmations` |
| Under common loss, a block had to leave 9 s of the lease for a poll of 4 s, and so held 1,150 bytes. | It leaves 6 s. In terrain, a signature counts as 24 row bytes instead of 44. | None of its own |
| A last plan that ended just after its term was ignored, so the successor first polled for a lease, in 4.5 s. | It counts as a release (L3). | `last_plan_that_outlasts_the_lease_is_still_a_handover` |

Each row below removes one fix from the final set. *Slow* counts the entries that waited for over 40 s. The runs are chaotic, so a difference of under 2 s or a factor of two is weak evidence.

| `mass_crash_with_leader` with 40 s of load after the crash, seeds 1 to 24 | Misses | Mean of the longest wait, s | Slow |
|---|---|---|---|
| No fix, after the deletion of the early commit | 10 | 43.9 | |
| All fixes | 1 | 38.4 | 90 |
| Without the published confirmations | 2 | 39.3 | 191 |
| Without urgent retries | 3 | 39.3 | 111 |
| With windows for crashed depots | 4 | 41.2 | 355 |
| With the old reserve | 1 | 38.7 | 100 |

| `garbage_in_valley`, seeds 1 to 12 | Misses | Late | Mean of the longest wait, s | Slow |
|---|---|---|---|---|
| No fix | 11 | 2.66% | 58.7 | |
| All fixes | 7 | 0.52% | 48.4 | 844 |
| Also an early release, which was dropped | 9 | 0.31% | 51.1 | 874 |
| That without B5 | 10 | 0.59% | 54.3 | 1,615 |
| That with the old reserve | 8 | 0.69% | 52.2 | 1,598 |

The rows "No fix" predate other changes of the protocol in the same release. The late release was not measured alone. Together with a limit of three passes on steady channels,
it took six hard seeds with two side valleys from 17 to 1.4% late.

| New seeds from 900001, 150 nodes | Misses | Late | p50 s | p99 s | Longest wait, s |
|---|---|---|---|---|---|
| `mass_crash_with_leader` | 5 of 24 | 0.01% | 19.5 | 36.0 | 53 |
| `two_side_valleys` | 5 of 18 | 1.96% | 19.5 | 28.6 | 113 |
| `spam_in_valley` | 1 of 20 | under 0.01% | 15.8 | 23.3 | 61 |
| `garbage_in_valley` | 14 of 20 | 0.73% | 25.0 | 38.4 | 80 |
| `random` with five honest coordinators | 0 of 16 | 0 | 9.5 | 17.7 | 40 |
| `random` without | 0 of 18 | 0 | 9.5 | 19.4 | 40 |

Those samples of `random` are too small to show a rate. On seeds from 101, three of 21 runs without coordinators missed, each during the term of a leader that seemed to censor or delay.

## Complaints

The guess was that complaints sustain a backlog, and that some of them should not end a term. Every such rule that was considered on paper lets a hostile leader keep its term by serving
slowly, so none was built. The traces showed that a change of leader costs little by itself. What cost time was the ignored release, and a capped last block.
On the six hard seeds, ignoring all complaints left 1.8% late, which is no better than the fixes. Under `garbage_in_valley` it left the mean of the longest wait at 51 s, but it also let an elected attacker keep its term there.

## Abuse

No fix changes what a voter grants. Hostile depots can cause up to two more passes by withholding their chunks, but only while a pass brings other batches, the lease has time, and they are no suspects.
They can switch B5 on, which costs about a second per round; `garbage` does both. A hostile leader could always publish confirmations (`forge_confirmations`) and release the channel at any time (`split_release`).

**Cost.** About 130 bytes in one plan of each round with confirmations, on degraded channels. A clean channel gets the same plans as before, except after a late release or from the third pass of a collection on.

## Failed

| Aimed at | Variant | Result |
|---|---|---|
| Crash | Every depot signs under common loss, and an overdue block gets its own poll only after a long gap | 8 of 24 miss, against 4. The successor's first collection is far longer. |
| Crash | Each missing status is requested twice per plan | Mean of the longest wait 42.1 s, against 39.8 |
| Crash | A candidate collects during the retries of its first poll | 39.1 s, against 38.4 |
| Crash, ridge | Urgent retries without regard to the proposal's transfer, and the smaller reserve on every degraded channel | Leases ended during polls: 17% late on the hard seeds with two side valleys |
| `garbage` | A coordinator releases when a whole block no longer fits; or after any complaint | No gain; 56 s |
| `garbage` | Suspects get smaller grants, fewer retries and less service | 47.8 s against 47.5, and the round is as long |
| `garbage` | Relays forward a chunk again although the leader has a copy; laggards' batches count as urgent | 51.4 and 51.3 s, against 51.2 |
| Two side valleys | More symbols over weak gateways, and a stricter choice of the head | 5 of 12 miss, against 2 |

## Open

- **After a crash**, the oldest entries of the discarded block commit after about 38 s, since three polls need 100 of 101 votes. A request that was lost in the round before the crash, or a lottery in place of the standby, adds the rest.
- **Under `garbage`**, a depot without a link to the leader depends on relays that send it wrong symbols and forge its chunks. It lags, and its batch fails in several rounds. Nobody can blame a relay for a forged chunk, since the depot may have equivocated.
- **With two side valleys**, a round has about 4 s of fixed cost, and half of the remaining time carries entries. One service of 3 to 8 s for a valley that has missed a proposal thus starts a backlog of several rounds.
  In one seed of 18, two depots of the main valley kept committing but got no frame through to the leaders for over four minutes.
- **A lagging coordinator that takes its turn** was not reproduced in 15 runs in which it returned 3 to 6 s before the leader's crash.
