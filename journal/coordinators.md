# Coordinators

## Problem

Liars can end any term, since their complaints look like those of eclipsed depots. Each election then has a hostile winner one time
in three, and the deadline has room for one hostile turn in a row. So officers name who comes next (rules O1 to O5).

Figures are at 150 nodes and 40 entries/s with stand-in signatures. Unless a row says otherwise, its seeds start at 61001 and were
used for tuning. The code changed between rows, so most rows show a failure and not one change's own gain.
[performance.md](../docs/performance.md#under-faults-and-attacks) has the figures on other seeds.

## Filling a vacancy

Cells are the longest wait in seconds, and the runs that miss their template's limits.

| Option | `coordinated_dense_bursts` | `coordinator_hostile` |
|---|---|---|
| Turns in the list's order; a coordinator that has missed its turn starts at random | 47, 1 of 2. Up to four coordinators collided for 10 s. | 44, 0 of 2 |
| After the named successor, the grid's time gives each coordinator a period | 48, 2 of 4 | 59, 0 of 4 |
| The same, and a coordinator that sees traffic without plans waits for a whole turn | 55, 1 of 4 | 133, 3 of 4. The hostile one took its own period while the eclipsed ones waited. |
| Turns in order, one chance each, and then the ordinary election | 52, 1 of 6 | 77, 2 of 6 |
| The same without the doubled turn below, with a jammed successor that waits and starts again, and with joins once the own leader has stopped | 24, 0 of 6 | 48, 0 of 6 |

Nodes disagree on the start of an old vacancy, and only the lottery resolves that. A wrong guess was that a schedule by the grid's
time would be more robust.

- **Doubling the turn after a failure** failed. Nodes disagree on whether a term has failed: 80 of them left a leader that counted on 30 s.
  A term's end must follow from its lease alone.
- **A last turn for the last leader** let one hostile coordinator keep the channel. It hid its blocks from the four others, which then
  lagged too far to stand. `eclipse_coordinators` had 22% late entries and some never committed; without that turn, 2.4% and at most 97 s.
  That change also made hidden plans a reason for suspicion. The cost: with two coordinators, of which one lags, complaints cause elections.
- **The first turn lasts 3.6 s**, not 2.4 s. A successor that has missed the release starts after the silence timeout, and collided with the second.
  With two hostile coordinators in a row under `split_release`, this changed little: 4.8% late in two seeds from 62001, then 4.1% in three.
- **A contested term lasts two rounds and 9.6 s.** With four rounds and 4.8 s, that scenario had 4.1% late, against 2.3%, and `coordinator_hostile` 0.18%, against under 0.01%.

A handover costs about 0.5 s in the logs. A coordinator leads for about 150 s at peak load, and the busiest of five transmits for 5 to 8% of such a run.

## Suspicion

The design skipped a coordinator of which more than f depots complain. That favours the attacker: 49 liars and one unlucky depot
accuse an honest leader, while a hostile one can eclipse 30 depots. So each node judges by its own entries, and a leader's own suspicion
selects its successor. No agreement is needed.

Judged at any time in a term, up to 55 nodes blamed the honest successor of a hostile leader for its backlog. Judged at the term's end, few do,
unless the whole term is jammed. The price is that `serve_last` escapes suspicion, and that a predecessor without entries notices nothing.

## Guests

[Proof of censorship](proof-of-censorship.md) has since replaced them.

One rule stands for both of the design's escapes, the open turn and the officers' statement in owner windows. An honest guest commits the
officers' operation like any entry, so nothing new travels by radio. Officers wait for an honest guest: about 3 minutes with probability 2/3, and so on.

**This is the design's open weakness.** Liars can complain for ever, so a third of the guests are hostile under honest coordinators too.
Most strategies then cost up to 44 s. `chain_trials` jams the channel after its first lease, and made entries late in 3 of 10 seeds from 63001, by up to 149 s.
With a guest every 30 s, letting a disturbed coordinator go on instead of resigning changed one of six seeds, from stuck to 108 s; that is too little evidence.

In one of seven seeds from 81001, 1,422 entries were still uncommitted at the end of that run.

**Guests do not carry peak load.** With every coordinator and 44 other nodes following `covert` for 750 s, two seeds left about 25,000 entries each
uncommitted, and those that committed waited up to 707 s. Only the officers' new list restores the service.

Not built: a guest only after proof. A depot's signed batch that others have forwarded to the coordinators, and that stays
uncommitted for a minute, cannot be staged by liars. That would remove guests under honest coordinators.

## Open elections

Percent of late entries on six seeds, with the leader and 48 others hostile. Single seeds dominate, so differences under a factor of two are noise.

| Least length of a contested term | `starve` | `flood` | `drop_batches` | `covert` | `false_appeals` |
|---|---|---|---|---|---|
| Release 0.3.0: 43 s | not run | 5.1 | 1.4 | 7.5 | 6.9 |
| **43 s** | 9.3 | 3.5 | 2.9 | 3.6 | 7.7 |
| 14 s, and 43 s for the standby | 2.4 | 7.3 | 1.7 | 11.7 | 4.3 |
| 14 s, without observers (C4) | 4.8 | 13.9 | 1.0 | 11.3 | 0.8 |
| 14 s | 8.3 | 8.7 | 1.8 | 11.0 | 2.9 |
| 26 s | 6.6 | 5.2 | 5.2 | 6.0 | 13.4 |
| 26 s, and 43 s for the standby | 6.1 | 3.2 | 2.5 | 10.7 | 10.2 |
| 43 s, after the later changes to rounds and catch-up | 1.5 | 6.7 | 2.3 | 3.8 | 4.4 |

Short terms help against a subtle leader, and hurt against one that observers would have cut short anyway. None wins overall, so 43 s stays.

**Joining on unverified answers is deleted.** It was the basis of `chain_trials`, but that strategy still has 31% late entries, against 33% in
release 0.3.0: its plans jam about half of the channel, and each new leader's first large block outlasts its lease. The deletion may have a cost. In one run of
`forge_offences` at 31 nodes, at most f nodes held trials of their own for 50 s. The others could not join them, and their answers kept their own lottery from starting.

**Stalls with exactly a quorum of honest nodes.** A node that had missed a release joined the next term, found the old lease in that term's first proposal,
and went back to it. Others refused a lease over its standby or its pace. Now the later term stays while its plans arrive, and a lease that nearly a
quorum has granted is granted. The threshold is not f + 1, since one misled honest node would then let liars choose any lease. These causes were
read from logs and have unit tests; the rate of such stalls was not measured again.

**One way to fill a vacancy** was not reached. Without the standby, each complaint draws anew; without the order, one jammer halts the ledger.
The order alone was run on one seed of `covert`, with 10% late entries, which decides nothing.

**Drawing the successor during the term** was rejected without a new measurement. It adds a second lottery and reveals the successor minutes early,
and coordinators already name theirs.
