# Proof of censorship in place of guests

## Problem

After three minutes of short terms, a random *guest* led once ([coordinators.md](coordinators.md#guests)). Liars can complain for ever, so
a third of the guests were hostile under honest coordinators too. And where every coordinator was hostile, a guest's 15 s carried one block.

Figures are at 150 nodes and 40 entries/s with stand-in signatures, on seeds from 62001, which were used for tuning. Attacks start at 60 s,
the load ends at 330 s, and a run is *stuck* if entries are uncommitted 110 s later. Cells are each run's longest wait in seconds.

## What failed

| Option | Case | Result |
|---|---|---|
| Keep guests, and let a disturbed coordinator go on while it has supporters | `chain_trials`, honest coordinators, a guest every 30 s | 27, 151, stuck; 27, 149, 99 without it |
| A guest after every term, once a node suspects all coordinators | `covert`, five hostile coordinators | Both runs stuck, 92% late. Nodes disagreed, so guest and coordinator started together. |
| Elections, once a node suspects all coordinators | The same | 202 and stuck, 71% late, for the same reason |

The wrong guess was that coordinators could be made to work through the guest's jamming. It covers half of the channel, and a turn of 15 s then
holds a lease but no block.

## Chosen

Owners forward a signed batch that stays uncommitted (rule O5). If it still stays so, the coordinators are suspended (O6). One forwarded frame
starts the same timer at nearly every node: in one run of 31 nodes, all suspended them within 0.3 s.

| Case | Before | After |
|---|---|---|
| `covert`, five hostile coordinators | Stuck, with waits of 707 s | 248 and 184, and every entry commits |
| `censor`, five hostile coordinators, 31 nodes | Not measured | 100 and 100 |
| `stage_censorship`, honest coordinators | | 37 and 21; no suspension in two runs of 31 nodes |
| Every strategy, honest coordinators, 31 nodes, seed 1 | Two were allowed 180 s | All within 45 s |

These runs suspended for 10 minutes. That became 5, since nodes cannot tell censorship from 90 s of jamming. The batch must be one that
the node has forwarded itself: liars could otherwise show it to everyone but the coordinators.

**Large entries prove nothing**, since an owner window holds 24 bytes of rows. Evidence in several frames was rejected on paper: liars can pollute
parts from different forwarders, and one forwarder needs three rotations, of which a leader hears all one time in three. Instead, a signed new list of
coordinators travels in fragments of 14 bytes, and one election an hour serves other large entries (O7). Under lasting false complaints,
that election has a hostile winner about one time in three. Only a unit test covers it. Approvals by radio have no such guarantee.

`serve_unscheduled` escapes the proof by committing only unscheduled batches. At 31 nodes its longest waits were 144 and 118 s, and officers replace it.

## One hostile coordinator

Long waits came from a predecessor without entries, which never suspected it and named it again. A leader now also avoids a successor whose
last term left a tenth of the depots waiting. On eight paired seeds from 62011, with `covert` and a load that ends at 260 s:

| | Longest waits | Late entries |
|---|---|---|
| Without | 48, 39, 84, 81, 38, 39, 74, 49 | 2.45% |
| With | 48, 39, 47, 46, 38, 39, 47, 49 | 0.09% |

Blaming hidden plans sooner changed none of five runs. Keeping eclipsed nodes out of elections while sparse frames go on gained nothing.

## What stands in the way

- One hostile turn takes 14 s without a block, and its successor must first serve 30 eclipsed depots. So five of those eight runs exceed 45 s, by up to 4 s.
- A hostile coordinator that follows `chain_trials` jams after each of its turns: 77, 83, 118 and two stuck runs. That was before rule C6, and was not measured again.

## Liars staged the proof at 150 nodes

The rules above had been tested with 31 nodes. With 150 and honest coordinators, `dense_bursts` missed the deadline in 10 of 10 runs and `false_appeals` in 7.
In all four traced runs, the first node suspended the coordinators 82 to 85 s after the attack had begun, while blocks committed every 3 to 4 s. So O6 was the cause, and no
earlier delay. The late entries came from the elections that followed.

Both strategies hide a signed batch from the current leader. 49 liars sign up to 3.3 of those a second. The 100 honest owners forward at most 2.2, of which the leader loses 30%,
and a leader dropped what it had not proposed by the end of its 13 s. Some of the first 49 batches therefore outlasted the 60 s by chance.

| Change | Why |
|---|---|
| A leader proposes every batch that it has overheard, also before its term | The next coordinator has usually heard what was hidden from this one, so most batches need no forward at all |
| After 20 of its 60 s, a batch that is in no block is forwarded in every free window | Liars can hide from all coordinators and use up the limited rate. A node's own unscheduled batch goes first. |
| Time counts only while a quorum runs: a certificate in the last 19 s, or owner frames of a quorum since then | Any 90 s without a quorum had suspended honest coordinators |

The three were measured only together; [bug-attacks-at-150-nodes.md](bug-attacks-at-150-nodes.md) has the figures. With five hostile coordinators, every entry still commits.
The longest waits on two seeds from 62001 were 177 and 167 s under `covert`, and 117 and 156 s under `censor`.

- **Blocks as the evidence** were rejected on paper: hostile coordinators can renew leases, or pass on trials, without any block.
- **Restarting the timer in a stall** was rejected too. One certificate a minute would then prevent every proof, so the timer only pauses.
- **Counting any frame as a sign of a running node** failed its test: in a stall, plans overlap and lent windows name the wrong sender. 16 of 31 nodes seemed a quorum.
- **Left open.** A node in terrain may never hear a quorum. If all coordinators are hostile and never take a lease, it relies on the hourly election (O7).
  Under lasting complaints, that election also has a hostile winner one time in three with honest coordinators. No simulated run is long enough to meet it.
