# Rollout in waves

## Problem

Nothing committed until 100 of 150 nodes ran. A ledger that started small could grow only by `add-depot`, whose node counts toward
the quorum before it can start. And a wiped node trusted the genesis committee, so five of seven founders could give it any history.

## Who is ready

| Option | Verdict |
|---|---|
| Joining depots submit entries | Batches, confirmations and blocks all assume a member. |
| Each member reports "the wave is ready" | In a valley no member may hear enough depots, and officers could not see who is missing. |
| A member carries each joining depot's signed beacon into the ledger | 60 bytes for each depot, and it says nothing of the present |
| **Each member reports a bitmap, and a depot is ready if more than f list it** | Chosen: 20 bytes at most every 20 s, only while a wave is joining. A member lists a joining depot only after its signed beacon. |

The wave needs the new quorum plus a quarter of the new f: 112 of 150. At the bare quorum, the next restart of any node would stall
a valley that had 19 spare members a minute before. No threshold stops hostile depots from reporting ready and then falling silent,
short of waiting for all, which lets one of them block the wave. That stall is a documented limit, and was not simulated.

Reports first outlasted a restart. After a power cut, more than f old ones and more than f new ones could together list enough depots,
although those never ran at the same time. The ledger's test shows that entry. On real processes with 4 members, the old reports still listed depots that were
off, but no wave entered in 8 runs, because the new reports came in one block. A boot entry now deletes its depot's report.

A joining node with a lost disk stays lost, because only its boot entry could clear that. In two runs on real processes, a wave that needed it waited
until officers acted: 90 s before `remove-depot` of three others, and 70 s before `replace-key`. Its status now names that remedy.

A joining depot is a weight of 65,535 in the committee, so the committee's hash, its proofs and the link layer carry it without a new field.

## New nodes disturbed the running ledger

`crates/sim/tests/waves.rs` grows 7 founders to 25, 60 and 150 depots at 30% loss, under load. The nodes of a wave start with an empty
disk within 100 s; a tenth starts 300 s late, and a tenth never.

| Variant | Seeds | Longest time without a commit |
|---|---|---|
| New nodes know only the genesis committee and its link key | 61001 to 61003 | 378, 494 and 184 s; the last wave never entered |
| They have the committee and the key of `link-keys.json`, found no grid, and are no clock samples | 61002 | 10 s |
| The same, with the later stream of segments for laggards | 62001 to 62004 | 8, 12, 8 and 8 s |

In the first variant, dozens of nodes could verify only the founders' rare beacons. They presumably founded grids of their own, whose frames
destroyed the leader's; that was not traced, and the changes of the second row were not measured one by one. In the last row, the waves
entered 173 to 192, 219 to 256 and 361 to 424 s after the officers began to submit them. While 72 nodes caught up from the genesis in the
second row, a block took about 4 s instead of 1.4 s, so the manual asks for an archive.

With seeds 63001 and 63002, the longest time without a commit was 11 and 12 s in a valley, 8 and 7 s with three coordinators, 16 and 13 s with a
checkpoint every 64 blocks, and 8 and 7 s for one wave from 7 to 150. While 7 members had a ring of 150 and 5 joining nodes ran, it was up to 15 s in
runs with a crash of the leader and 27 s with a power cut (seeds 63001 to 63003). A first reading of 201 s was the crashed leader's own height.

A new member's boot entry needs the new quorum, which needs the new members' votes. Rule R2 would resolve that after a stall of 10 s, so
they vote early at once instead, as at genesis. Claims of a later ledger still withhold that vote. Ignoring them would deny a liar one
delay of 120 s, but images of machines from the time of their installation are the likeliest old images.

## The trusted committee

The first idea was a checkpoint that officers sign. A node could verify that only against the officers of the genesis, who may all have
been replaced. It needs no height or block hash anyway: forgers can lead a history to any committee, but cannot continue it from there.
So a node takes part only once its verified history has had a committee that it trusts.

A new node gets the committee at the proposal of its link key, under the fingerprint that its depot compares by voice. Officers sign that
committee's keys, as the recipients of the link key, but the node does not verify their signatures. The committee after the operation would
not do: a change of weight in between would leave the node waiting for a hash that never exists. A running node stores its own committee
beside its key, so a wiped one needs no officer.
