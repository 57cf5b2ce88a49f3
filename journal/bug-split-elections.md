# Elections that split the followers

Figures use stand-in signatures and seeds from 62001, which were used for tuning. Cells are each run's longest wait in seconds.

## The stall of `rolling_outage`

The leader crashed at a boundary of the silence timeout. A third of the nodes opened the vacancy and followed the standby. For the others, its frames
ended the silence. When their lease ended, they refused its claim as too old. It had at most `f` votes, so they could not join it. After its trial, the two groups drew
different lotteries, and three trials failed in a row. Joining on unverified answers had hidden this.

Now a named candidate is accepted once the node's own vacancy opens, and nothing in an election depends on a failed trial.

| Change | `rolling_outage`, seed 1 |
|---|---|
| None | 175 |
| That change alone | 20 |
| Alone: resign when most answers are refusals and at most `f` nodes vote | 24 |

The second was left out as redundant. At 31 nodes, `forge_offences` went from 6, 7, 7, 59, 39 to 6, 7, 7, 14, 14.

Three more stalls had other causes:

- A returning coordinator was refused for good, since the others kept a turn for a successor that was named before the last election.
- With four members, one that had missed a release refused every lease. A lease that lacks one vote is now granted by all, although `f / 4` is 0.
- Under `withhold`, one honest node lacked the notarized block. Liars seemed ready for the three passes in which a leader defers its service, and
  then objected, which started the poll again. Nothing committed for 140 s. A poll that follows an objection now serves at its second retry.
  `survives_nodes_chosen_from_the_genesis` failed on the commit where this showed and passed there with the fix. No test provokes it on every seed.

`withhold` itself had not regressed in its elections. One of its two late seeds had three hostile lottery winners in a row before any standby
existed, and the other a hostile leader that stretched its rounds.

## Fake traffic and jammed bids

The public order now applies 9.6 s into a vacancy, and traffic only delays its turns (rule L6). At 31 nodes:

| | `dense_bursts` | `solicit_answers` | `jam_bids` |
|---|---|---|---|
| Before | 57, 79, 95, 56, 48 | 52, 58, 56, 107, 52 | 17, 53, 51, 45, 39 |
| Only the delayed turns | 51, 48, 53, 52, 65 | 52, 84, 56, 107, 52 | 17, 57, 58, 54, 56 |
| Only the earlier order | 54, 85, 24, 66, 51 | 36, 28, 55, 48, 39 | 17, 29, 30, 16, 39 |
| Both | 32, 31, 37, 33, 24 | 36, 28, 55, 36, 39 | 17, 29, 30, 16, 39 |

## A member that jams half of the channel

`chain_trials` at 150 nodes, without coordinators. A run is *stuck* if entries are uncommitted 110 s after the load.

| | Longest waits | Late entries |
|---|---|---|
| None | 192, 121, stuck, stuck, 102 | 40% |
| A lease that is 12 s longer after 35 s without a block | stuck, 131, stuck, 142, 131 | 42% |
| **Short rounds while frames overlap the plans (C6)** | 88, 111, 158, 150, 138 | 26% |
| Both | 134, 150, 183, 111, 138 | 31% |

Reserving the last poll's measured length had no visible effect. Before C6, five runs each of `starve` and of `covert` in a valley all completed, within 66 and 90 s.
A member can abuse C6 with a dozen short frames per plan, which limits blocks to their smallest size.

### Stuck runs with radio format 5

On seeds 1 to 12 of `eclipse` with this strategy, 4196366f completes every run. 29151b0c leaves entries uncommitted in three, and in seed 9 nothing commits from 309 s until the end at 780 s.
There, two or three candidates transmit at once, and each gets 20 to 60 answers. `every_entry_commits_under_chained_trials` is an expected failure again.

Four intermediate builds each have one or two stuck runs among seeds 9, 11 and 12, so the cause is among the earliest changes. The [deleted early commit](bug-early-commit-split.md) is one of those, and is the first guess:
it let nodes commit although the certificate's plan was jammed. That guess is not tested.

A shorter scenario starts the attack at 50 s and ends at 300 s. On its seeds 1 to 10, 4196366f has 9% late entries and a median longest wait of 56 s, and the present code 29% and 91 s.
In the two stuck runs that were traced, one term gets a lease and collects, but its poll of the block outlasts the lease. Once a second hostile member has had a lease, it jams the other half of the channel, and nothing gets through.

| Tried on those seeds | Late entries | Median of the longest wait, s |
|---|---|---|
| None | 29% | 91 |
| A leader counts as jammed from its start, after three terms without a commit | 29% | 91 |
| That, all depots sign under a jammed leader, and only a term with a lease ends in a handover | 28% | 89 |

None was kept.

## What stands in the way

- A standby that has missed the last certificate can start over the running leader, and goes on for its whole trial with 32 votes. That cost 13 s in a run
  with mixed faults. Resigning on refusals, above, would end such a trial after 4 s.
- The election's code has 1,883 lines without tests, against 1,703 before. Deleting the lottery would save about 250, but its secrecy is what keeps a leader from
  eclipsing the next candidates. Deleting the order lets one jammer halt the ledger. Neither deletion was run.
