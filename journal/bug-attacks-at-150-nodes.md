# Attacks that got worse at 150 nodes

**Problem.** The [comparison on many machines](where-the-time-goes.md#question-for-many-machines) showed more late entries under seven attacks.
The two with honest coordinators came from [the proof of censorship](proof-of-censorship.md#liars-staged-the-proof-at-150-nodes). This file has the others, and what their traces showed besides.

Runs have 150 nodes, 40 entries/s and stand-in signatures. A *short* run has 49 hostile nodes from 60 s on, among them the leader or one of five coordinators, and 110 to 290 s of load.
Its seeds start at 62001 and were used for tuning. Single seeds dominate: differences of one or two missed runs are noise.

## The shared cause in open elections

In most traced misses, an *honest* leader lost its term after a hostile one. Its first block held the backlog, and so was sent with a manifest (D11) or large parity (D10).
One equivocated chunk left half of the voters without the proposal, and the retry outlasted the short first lease. The next lottery then had a hostile winner one time in three.
Parity for large blocks had doubled that first block, and its failure paused only the parity, so the next leader failed again with a manifest.

A term that follows a failed or contested one now relies on chunks in its first 22 s only if a manifest has worked in the last minute. That keeps manifests across a crash at high load.

| Six seeds from 91001, which were traced | Runs that miss, before and after | Late entries, % |
|---|---|---|
| `hostile_proposer` | 3, 1 | 2.3, 0.3 |
| `counter_mixed` | 3, 3 | 3.7, 0.4 |
| `garbage` | 4, 2 | 0.7, 0.6 |
| `equivocate` | 6, 4 | 10.4, 14.4. In one seed, ten of thirteen successive leaders were hostile. |

## The other changes

| Finding | Change | Measured alone |
|---|---|---|
| Under `garbage`, honest terms do 74 to 93% of the expected work, and a standby needed 90% | A leader that has served every depot at 65% is the standby until another has | With the next row, on 8 short runs: `garbage` 0.18 to 0.06% late, `covert` 3.7 to 3.2% |
| Abstainers seem ready, so a poll deferred the service of eclipsed voters for three passes | It serves them as soon as many nodes abstain | One hostile coordinator, 10 short runs: 4 to 3 miss, at most 68 to 59 s |
| Coordinators that disagreed on a failed trial disagreed on their order, and two started at once | Only a lease makes a coordinator a recent leader, and recent leaders go last | No gain in those 10 runs. It was traced in seed 91002 of `coordinator_hostile`. |
| Eclipsed nodes started their own election just when the next coordinator's turn came | They stay out for a turn and the coordinators' delays | 16 short runs: 3 to 0 miss, at most 59 to 43 s |
| A successor that lacked two blocks collected for the wrong parent for 7 to 11 s | It polls and fetches first | `garbage` with coordinators in a valley, two seeds: 45 and 71 s, then 46 and 58 s |
| A node whose lease had expired behind a missed block started trials over the running leader | It abstains while few heartbeats have its height | Not measured alone, and not on the case with key rotations |
| The same node answered no poll, so it was served only after its heartbeats | It answers while few heartbeats have its height | `counter`, seed 91002, without any fault: 45 to 10 s. `rolling_outage`, 8 seeds: median p99 14.4 to 15.1 s, worst lag 58 to 44 s. |
| On a ridge, relays were chosen without regard to a far laggard, which then missed the plans | It counts fully once its reports stop | `false_neighbors` on `ridge`, seeds 1 to 5: 2 to 1 runs incomplete |
| Nearly all senders of its segments were liars that claimed strong links | Senders are rated like relays | Seeds 1 to 8: 1 to 0 incomplete, and one miss of 76 s |

## What failed

| Option | Result on short runs |
|---|---|
| The long lease for every new leader, so that its first block is larger | `equivocate`, `garbage` and `mixed`: 4, 3 and 1 of 8 miss, against 4, 3 and 0. One run did not complete. |
| The long lease from a term's second poll on | `equivocate` 3 of 8 and `garbage` 5 of 8, with 2.3% late against 0.2% |
| Waiting while the last leader's plans go on after its known lease | Changed one of 24 runs, for the worse |
| Eclipsed nodes answer any coordinator's plan | 1 of 16 miss, against none |

A wrong guess was that the shorter rounds (D12, D13, G4) or the hourly election were involved. No trace showed either.

## The result

Ten seeds from 91001, several of which were traced. Cells are the runs that miss and the percentage of late entries. The first leader differs between releases, and in about half
of these seeds it is hostile, so the columns are not paired.

| Template | Release 0.3.0 | Before | After | Longest wait after, s |
|---|---|---|---|---|
| `coordinated_dense_bursts` | | 10; 3.9 | 0 | 39 |
| `coordinated_false_appeals` | | 7; 2.1 | 0 | 26 |
| `coordinator_hostile` | | 7 of 18; 0.6 | 1; 0.01 | 50 |
| `hostile_proposer` | 2; under 0.01 | 5; 1.3 | 0 | 40 |
| `mixed` | 4; 1.0 | 5; 1.1 | 3; 0.35 | 70 |
| `garbage` | 4; 0.2 | 6; 0.1 | 4; 1.3 | 142, after five hostile leaders of six |
| `equivocate` | 5; 1.3 | 7; 6.3 | 6; 3.7 | 112 |
| `fork_attempt` | 0 | 2 | 3 | 86 |

**The last three are still worse than in release 0.3.0.** In short runs, which all start under a hostile leader, they were not: 4 of 8 missed with 2.8% late under `equivocate`, and 3 with 0.2% under `garbage`,
against 6 with 2.9% and 5 with 1.9%. Those runs had only the change to manifests and the laggards' trials. The forking leader's polls also take 6 s now, not 4.5 s, since it asks
every node once in each class of voters.

With honest coordinators, none of the other 61 strategies had a late entry in one short run each, after the first two changes. The longest wait was 39 s, under `graded_spam`.

## What stands in the way

- One hostile term costs 12 to 20 s, and its honest successor needs 20 to 30 s for the backlog, since liars force an amendment for about every second block. That sum is the deadline.
  Two hostile terms in a row miss it, and without a standby one hostile term in three is followed by another.
- A forking leader leaves half of the honest nodes without its certificates. They hold elections while the other half still follows it, and both use up their candidates.
- With honest coordinators in a valley, `garbage` makes a round take 9 s, and two of three short runs missed the deadline, by up to 13 s.
