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
