# Entries are late in a valley whose lost frames reach nobody

**Found by** a model, in the simulator. Six of nine late runs among the hardest scenarios of `random` had a valley with `common` loss.

**How it showed.** On that channel, at 30% loss and with no faulty node, half of the runs had entries over 45 s.

**Cause.** Under common loss the leader repeats frames, but it did so only if it needed no relays. A valley needs both.

| Cause | Remedy (rule D4) |
|---|---|
| A quarter of the depots with an unsigned batch lost their vote. Each pass had one copy of a confirmation, so blocks were amended. | Those depots vote twice, and a confirmation has two to four copies. |
| A request had one or two chances per round. A depot that was unheard for 13 s lost the second, and a new leader gave none. | Each plan until the third pass asks for the missing statuses, of all nodes heard within 50 s. |
| The leader left a fifth of a plan's symbols to relays, which had lost the same frames. The silence after a lost plan started an election. | The leader sends enough by itself. |
| A leader that had never heard a node did not know of the dead link, and planned too few relayed symbols. | It assumes such a link. |

**Figures.** `valley_common_loss`, 150 nodes. Seeds 1 to 12 chose the first three variants, and 201 to 224 the last.

| Variant | Late runs, seeds 1 to 12 | Seeds 201 to 224 | Mean of the longest wait, s | Mean latency, s |
|---|---|---|---|---|
| Before | 7 | 12 | 45.3 | 18.9 |
| Copies of confirmations | 2 | | 41.4 | 18.2 |
| Also second votes | 5 | | 43.1 | 18.2 |
| Also statuses, and plans that fail in 2% of the cases | 1 | 3 | 38.5 | 19.1 |
| Kept: plans that fail in 0.2%, and relays for dead links | | 0 | 35.8 | 19.7 |

[performance.md](../docs/performance.md#under-faults-and-attacks) has the result on new seeds. On 21 new scenarios of `random` with this channel and up to 49 faults, the gain is not significant:
7 missed against 8, and the mean of the longest wait was 43 s against 49 s. Without second votes it was 50 s.

**Failed.** In a committee of four, few votes pass through relays, so every loss looked common. Two tests of sparse rings then missed their bounds.
The rule now needs 30 followers.

**Open.** A model acting as tester crashed 49 nodes for 100 s under common loss. Entries were late in 14 of 15 runs, with waits of up to 96 s, and in 12 of 14 without rule D4.
Each poll then needs 100 of 101 votes. Neither the second votes nor the longer plans of that rule helped, and nothing else was tried.
`entries_meet_the_deadline_under_common_loss_with_49_nodes_down` is the expected failure.

**Test.** `few_entries_come_near_the_deadline_in_a_valley_under_common_loss`. Before the fix, its five runs had 30 to 374 rows over 33 s.

**Cost.** About 1 s of mean latency under common loss. Other channels get the same plans as before.

## A crash that includes the leader

`mass_crash_valley_common` missed on 7 of seeds 62001 to 62024. Two traced runs had the same course:

| Step | Takes |
|---|---|
| A successor gets a lease, after serving the nodes that lack the last certificate | 13 to 18 s |
| It collects, notarizes and finalizes a block, and each poll needs 100 of 101 votes | 15 to 16 s |
| The lease limits that block to about 15 entries per depot. The busiest depots' oldest entries wait for the next. | |
| Their complaint ends the term with that block notarized. An election and another poll follow. | 17 to 18 s in all |

Entries that had waited for 15 to 20 s before the crash are late with the first block, and those of busy depots with the second.

**Failed.** Finalizing an overdue block before a release, together with serving laggards in a trial's first retry: the same 7 runs missed, with 273 late entries against 271.
Shares in proportion to the backlog were not built: the share was already down to the guaranteed rate's.

## Returning depots end an honest term

With radio format 5, seed 6 of `entries_meet_the_deadline_under_common_loss_with_49_nodes_down` takes 45.9 s, and the test became an expected failure again.
On its first 30 seeds, the code before that format (4196366f) and after it each miss once, by 3.5 and 0.9 s. But the mean p99 of the first twelve has risen from 27.1 to 29.1 s, and no single change was found to cause that.

In seed 6, four depots restart at 180 s with pending entries, and have caught up at 209 s. Their entries' wait includes those 29 s, so they complain at 214 s, before any leader could have granted them.
The election is contested, two candidates start, and 61 nodes refuse the proposal of one. That costs 15 s.

**Fix.** A node's wait, for a complaint and for suspecting a coordinator, starts with its first report without a lag after a boot, a pause or 13 s without a frame (rule C2).
Later lags do not restart it, since a hostile leader can cause those. `wait_for_a_complaint_starts_when_a_paused_depot_is_current_again` shows it. A hostile leader can neglect a returning depot for one timeout, as it can any other.

**Still open.** With that fix and the other changes of this release, seed 1 takes 46.6 s, so the test remains an expected failure. One returning depot accepts 124 entries at once. An amendment and a change of leader follow,
and then two rounds of three passes each lack a chunk of its batch. Nothing was tried against that.
