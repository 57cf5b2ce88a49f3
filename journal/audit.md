# Auditing the promises from clients' records

The auditors were models that had not written the protocol. They listed the promises, wrote `tests/audit`, and ran it.
[development.md](../docs/development.md#the-audit) has the method.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| What to trust | Only HTTP replies and the genesis file | Nodes' logs and commit files, which a client never sees |
| When a node counts toward f | From its fault until it reports `ready` | Only during the fault, which would demand commits while more than f nodes still lag |
| When a depot's own deadline applies again | As soon as its fault ends | After a margin of 90 s, as in `scenario check`. That hides the late entries below. |
| How to reach a checkpoint | A build with an interval of 16 blocks | 4,096 blocks, which take over two hours at seven nodes |

## Runs on separate machines

Each had 150 nodes on ten machines, the medium and the clients on two more, 40 entries/s and 30% loss. Runs 1 to 3
preceded the last changes to the clock, the leader's deadline, elections and serving. No run violated a safety check.

| Run | Faults | Entries | Late / under the deadline | p50, p99, maximum (s) | Refused below 0.5/s | First commit after the outage (s) |
|---|---|---|---|---|---|---|
| 1 | Clock steps, power cut, pause, cut-off, slow disks, empty disks, power cut of all | 24,171 | 207 / 21,658 | 11.9, 41.0, 133.3 | 23 | 38.4 |
| 2 | Slow disks, power cut during slow disks, 60 nodes cut off, rollback, medium cut off for 10 s | 19,579 | 0 / 14,202 | 11.1, 24.5, 41.4 | 0 | 49 |
| 3 | 45 nodes cut off, then the medium | 8,204 | 69 / 7,062 | 11.7, 44.1, 112.4 | 7 | 24.0 |
| 4, `59faf72` | As run 1, and the medium loses power too | 24,217 | 69 / 21,738 | 12.4, 32.5, 72.7 | 0 | 19.8 |
| 5, `ee8cf87` | As run 4, with the same workload | 24,217 | 37 / 21,798 | 12.4, 43.8, 77.0 | 19 | 20.3 |

Runs 1 to 3 counted only 429 as a refusal, and runs 4 and 5 also 503.

## Runs on one machine

| Nodes | Entries | Result |
|---|---|---|
| 7 | | The harness failed: it looked for a disk to copy after that node had been wiped. It now copies before the first fault. |
| 7 | 664 | Every check passed. |
| 31 | 10,552 | Every check passed; the maximum latency was 39.0 s. Wiped nodes needed up to 177 s. |
| 7, checkpoint every 16 blocks | 1,063 | Every check passed. Three nodes installed a checkpoint. |
| 7, after the new refusals | 664 | Every check passed. |
| 7, checkpoint every 16 blocks, `ee8cf87` | 1,063 | Every check passed. Three nodes installed a checkpoint. |

## Failures

| Runs | Failure | Cause | Outcome |
|---|---|---|---|
| 1, 3, 4 | Late entries, and in runs 1 and 3 refusals, nearly all at depots that had just been cut off | They accepted entries while they lagged, behind a backlog. In run 4 two depots waited 41 s for their blocks, and the busiest needed three blocks for its 353 pending entries. | Such a node now [refuses new entries](#when-to-refuse-an-entry). |
| 4 | Nodes reported `ready` while several blocks behind | A served block counted as a recent commit. | `catching_up` now lasts until the lag ends. |
| 5 | 37 late entries at depots that had just been paused. None followed the cut-off. | They were accepted within 2 s of the resume, and the nodes got their first missed block after 41 s. In run 4 such nodes were ready after 13 s. | Open |
| 5 | 19 refusals at two depots without a fault | They missed one block and waited 20 s for it, so the new rule refused their entries. | Open |
| 5 | An honest leader was replaced after the pause, and another after the power cut of all | Not isolated; nodes lagged both times. | Open |
| 1, 2, 4, 5 | 15 wiped or rolled-back nodes needed 309, 140, 312 and 336 s | Serving sends one segment between two blocks. Even without load that was about 1 kB/s in run 4. | Open |
| 2 | A stall of 49 s after a 10 s outage of the medium | Not isolated | Elections and deadlines have changed since. |
| 1 to 3 | A node's clock stayed on a neighbouring line for 15 to 85 s | Nothing made it discard its old samples. | Rule T10 of the polled core's clock |

## When to refuse an entry

The simulator cut off 45 nodes from 150 to 180 s, at 40 entries/s with `zipf` skew. The counts are the entries that were
accepted after 180 s and took over 45 s, summed over seeds 1 to 10. The leader's code changed between the rows too.

| Option | Late | Remarks |
|---|---|---|
| Only with a full queue | 72 | |
| Also in `catching_up` and `synchronizing` | 172 | No use by itself: all were accepted within 15 s of the return, before the node had confirmed its lag. |
| Also after 20 s without a commit, once one peer reports a later height (chosen) | 6 | All six were accepted within 0.5 s of the return. A liar can cause such refusals, but only in a stall. |
| Whenever the node lags | Not measured | A node lags briefly each time that it misses a certificate, so healthy depots would get 503. |
| In every state but `ready` | Not measured | Clerks could no longer queue entries on the node during a stall. |

A refusal does not make an entry commit sooner after its first try. The chosen rule left p50, p99 and the maximum of
`sudden_crash`, `pause`, `garbage` and `partition` unchanged at seeds 1 to 3. In ten seeds of `mixed` it moved the maximum by
at most 1.1 s in either direction, and the same three seeds exceeded 45 s with and without it.

## Run 5 in detail

This run, and all above, used the polled core. It violated no safety check in 274,822 requests.

One run of commit `ee8cf87`: 150 nodes on ten virtual machines with two AMD EPYC cores each, and the medium and the
clients on two more, over a tunnelled network with a round trip of about 2 ms. The load was 40 entries/s for 600 s at 30%
independent loss: 24,217 entries, 85 blocks and 274,822 requests. A power cut drops unsynced writes.

| At (s) | Fault | Nodes | Lasted (s) | From its end until `ready`: median / maximum (s) |
|---|---|---|---|---|
| 33 | Wall clocks step by +3 days, -1 hour and +400 days | 45 | to the end | within one poll |
| 53 | Power cut, of the first leader too | 45 | 31 | 41 / 42 |
| 159 | Pause | 30 | 25 | 51 / 51 |
| 234 | Cut off from the medium | 45 | 30 | 16 / 98 |
| 324 | Disks limited to 20 operations/s | 30 | 35 | within one poll |
| 369 | Machine replaced, with an empty disk | 15 | 40 | 336 / 336 |
| 524 | Power cut of all nodes and the medium | 150 | 12 | 22 / 209 |

- The 37 late entries were at 18 of the 30 depots that had been paused for 25 s. Each was accepted within 2 s of the
  resume, before its node had learned that it lagged. Those nodes needed 51 s to catch up.
- The 19 refusals were 503s at two depots without a fault. They had missed one block, waited 20 s for it, and refused
  entries for the last 10 s of that.
- The figures exclude 2,419 entries that were pending during their own depot's fault or the power cut of all. Those took
  39 s at the median and up to 396 s. Refusals and downtime delayed an entry's acceptance by up to 375 s.
- Catching up is slow under load. One node needed 98 s after a cut-off of 30 s. Fifteen nodes with empty disks needed
  336 s for seven minutes of history, and finished only after the load had ended.
- An honest leader was replaced twice while nodes lagged, with 26 s and 31 s between two commits. The cause is not known.

A run of minutes does not reach height 4,096. So the run with checkpoints used a build with `CHECKPOINT_INTERVAL_BLOCKS = 16`, and
`tests/audit/run local --nodes 7 --rate-per-s 4 --duration-s 260` on one machine. It was otherwise the same commit.
Three nodes installed a checkpoint, and all 17 checks passed. The record has 82 replies with 410 and 132 `unknown` entries.

## The audit of release 0.4.0

The auditor was again a model that had written none of the product. It took the promises from the user's request, the requirements and the manual.

| Promise | Check of the record |
|---|---|
| A block commits only once a quorum has signed its state root, and the genesis suffices to verify that, across changes of the committee | `check_certificates`, `check_hash_chain` |
| Honest nodes have the same entries in the same order | `check_agreement` |
| Stock, allowances, rations per household, registrations, holds, waybills and approvals follow the manual's rules | `check_ledger_rules`, on every outcome |
| A read is exact at its height: balances, households, transfers, lots, requests, messages, proposals, and the valley's stock | `check_ledger_rules`, on every read |
| A client of the feed sees each movement once, at any node and across restarts | `check_movement_feed` |
| A `committed` entry survives every fault; a `pending` one survives with its disk | `check_committed_entries`, `check_submission_durability` |
| A retry never applies twice, a refused entry never applies, and `unknown` has a cause | `check_single_application`, `check_unknown_replies` |
| Heights never fall, and a restarted node answers only once it has caught up | `check_read_heights`, `check_stale_reads` |
| An offline handover is booked once, and is forgotten only with a disk | `check_offline_bookings`, `check_offline_durability` |
| Under `home_depot` no household collects twice | `check_home_collections`, `check_offline_allowances` |
| A vote is on disk before it is on air | `check_vote_records`, in the run with losses of power |
| Questions and refusals are the documented ones | `check_questions`, `check_refusals` |
| 450 slots; 0.5 entries/s for each depot | `check_deadline`, `check_admission` |
| Commits resume within 60 s of a power cut of all; a returning node catches up within its missing history plus 30 s | `check_outage_recovery`, `check_catch_up` |
| Once faults end, every entry is final and every node has it | `check_completion` |
| A stalled node says so, and none claims lost disks without cause | `check_stall_reports`, `check_lost_disk_reports` |
| An exported archive replays to the same roots | `export archive` and `verify`, at the end of `local` and `full` |

No record covers these, which rest on the tests that [guarantees.md](../docs/guarantees.md) names: checkpoints (a run ends below height 4,096), the change of a ration period or a date,
jamming, terrain, secrecy on air, the duty cycle, limits of memory and CPU, roles of tokens, damaged disks, imports and the console. The model has no acknowledgements,
so it does not verify that a moved household waits, and only households that never move are served offline.

`coverage.py` fails a full run that lacks any entry kind, read, fault or change, because a check without a case cannot fail.

| Question | Chosen | Rejected |
|---|---|---|
| How the faults of `full` combine | Groups of f / 3, three at a time | f nodes in turn, as in `local`. At 150 nodes a group still catches up when the next one fails, so more than f are faulty and the deadline hardly ever applies. |
| How a device notices a lost offline entry | It reads the entry before it resends it | Only resending, as before. The node books the copy, so that hid a loss. |
| The nodes' ports | Below the kernel's ephemeral range | Port 0. On a busy machine, other programs took 3 of 150 ports before the nodes had started. |

### Finds from reading the code

Each was repeated on real processes, and was gone there in the final build.

| Trigger | Wrong answer |
|---|---|
| A household merges by mistake into one that has collected a ration per household, and the merge is reversed on that date | It was charged with that collection, and refused its own until the period ended. |
| A waybill that has filled a request is reversed or lost after its replacement has been booked | The request stayed open although its goods had arrived. |
| A depot loses its second disk after an offline handover. Its first disk is put back, and `restore` brings that up to date. | The node awaited no resend, so the household collected twice under `home_depot`. Without `restore` it was refused. |

### The question for separate machines

Do confirmed entries, vote records and offline handovers survive real losses of power during an upgrade from `b89946e`? SIGKILL cannot answer that, since
it keeps the page cache. Run 5 had real losses, but preceded the vote record, the offline counter, `fdatasync` and the migration to database version 6.

Three machines are the fewest that can answer: one that keeps its power for the medium and the clients, one with f = 3 of ten nodes, and one with the other seven.

| Difficulty | Method |
|---|---|
| The migration of a small database takes 30 ms, and no loss of power can be aimed at that | `start-nodes --freeze-after` stops each node with SIGSTOP some writes into it. The loss then drops what it has not synced. |
| Clients see no votes | Before each start, `node.votes` is decoded. Its height must reach every known block whose certificate has that node's signature. |
| A loss that drops nothing proves nothing | Each start leaves an unsynced file, and the run fails unless later starts miss it. A rehearsal with SIGKILL failed in just that way. |

### The question for an idle machine

Does the audit of 150 processes keep its bounds on time when no other work delays a frame? On the loaded development machine, the runs of that size stalled,
and the load could not be ruled out as the cause. One idle machine answers that. After the last fixes, two such machines repeat the audit on two seeds,
and a third plays `counter` on real processes.

### Losses of power: the answer

Yes. One run upgraded ten nodes from `b89946e` to `80b95849` at 10 entries/s, on three virtual machines with two cores each. It passed every check in 53,882 requests.

| Count | |
|---|---|
| 89 | Losses of a node's power. Each dropped the unsynced control file. |
| 23, 4, 9, 53 | Of those: before the migration, within its transaction, between its commit and the end of that start, and later |
| 4,442 | Entries. None was lost or applied twice, and no node forgot one of the 354 that were pending in a loss. |
| 554 | Offline entries, 155 of them queued in a loss. Each was still on its disk, and no node asked for a resend. |
| 89 | Vote records, each of which reached its node's last known signature in a certificate |
| 21 s | The longest time from the return of a quorum to the next commit |

The virtual disks tear no 4 KiB block and honour `fsync`, and the ledger had at most 114 blocks at its migration. An SD card may do worse.

### The full runs

Each had 150 processes on one machine, three honest coordinators, 40 entries/s for about 300 s, 30% loss and the policy `home_depot`.

| Build | Machine | Entries | Safety checks | Late / under the deadline | p50, p99, maximum (s) | Late catch-ups | First commit after the kill of all (s) |
|---|---|---|---|---|---|---|---|
| `b8c59e74` | Overloaded | 12,917 | Passed | 1,228 / 11,169 | 21.6, 77.6, 334 | 3 of 55 | 30.8 |
| `80b95849` | Idle | 12,126 | Passed | 698 / 9,660 | 18.8, 75.4, 333 | 4 of 48 | 37.4 |
| `978c2659`, final, seed 1 | Idle | 12,125 | Passed | 104 / 10,433 | 18.9, 44.0, 74 | 2 of 60 | 33.6 |
| `978c2659`, final, seed 2 | Idle | 12,269 | Passed | 1,142 / 10,267 | 20.4, 81.4, 93 | 11 of 60 | 34.8 |

An earlier trial on the overloaded machine stalled for 80 s after the kill of all, with 3,500 pending entries and no attacker. Each coordinator spent its term collecting them.

| Failure of `80b95849` | Observation |
|---|---|
| 679 late entries | 16 attackers of eight strategies met 32 returning nodes. Three blocks in a row took 18 to 25 s, and the coordinator changed with nearly each. No scenario had combined coordinators with mixed attackers. |
| Nodes that were cut off for 54 s needed 246 s | They had missed a change of the link key, and another followed. They got four of seven blocks in 81 s. The kill of all came 3 s before their limit and excused them, so it now comes 6 s later. |
| 19 entries took 300 s | Such nodes left `catching_up` for `no_quorum` while the others committed, and so accepted entries. |

Three failures were the auditor's own. The model lacked the wait after a reversed registration. The checker rejected the documented `stale` replies of suspended and of lagging nodes.
And it did not count the officers' fragments toward their depot's guaranteed rate. The run of `80b95849` therefore gave that depot no load; later runs do again, and count them.

### The final verdict

In the two runs of `978c2659`, nothing confirmed was lost or applied twice, and no answer was wrong, in 462,994 requests. Each run had every event that `coverage.py` lists.
The guaranteed rate, the recovery from the kill of all and the completion of every entry held. **Two promises of time did not:**

| Promise | Miss |
|---|---|
| 45 s | 1.0% and 11.1% of the entries were late, by up to 48 s. All but 16 were accepted between the start of the load and the suspension of the attackers. |
| Catching up within the missing history plus 30 s | Nodes that were cut off for 54 s across a change of the link key needed a median of 68 and 214 s, for a limit of 84 s. |

The runs took 491 and 550 s with their setup. The run with losses of power was not repeated on this build, whose `node.offline` also records the height at each change of its state.
Under `any_depot`, the report of exceptions listed exactly the model's four overdraws in one run of 28 nodes on `b8c59e74`; that comparison is no check of the audit.

## The full run of release 0.5.0

The question: on 150 real processes under the audit's faults, is anything confirmed lost or applied twice, and are the promises of time kept?
The developers' host runs the tests meanwhile and would delay frames, so this takes one idle machine with 32 cores.

Both runs used d5a171a2, three honest coordinators and `home_depot`.

| Seed | Entries | Late / under the deadline | p50, p99, maximum (s) | Late catch-ups | Refusals within the guaranteed rate | First commit after the kill of all (s) |
|---|---|---|---|---|---|---|
| 31 | 12,438 | 87 / 10,482 | 19.3, 43.2, 106 | 0 of 60 | 0 | 29.5 |
| 32 | 12,464 | 1,491 / 10,517 | 26.5, 66.6, 116 | 17 of 60 | 46 | 32.4 |

**The promises of time are missed about as much as under release 0.4.0.** In the second run, blocks took about 20 s while the attackers ran. The simulator has a p50 of 15 s on the same schedule, and 15 of 18 new seeds without a late entry.
That gap was not traced. Neither run had an offline entry that was lost with its disk, so both fail the check of coverage.

Nine reports of two safety checks were the auditor's own. Seven verdicts were `already_given` for a scan that a paper mark on a later scan of its card covers, as the API documents.
Two withdrawals reached the node while its offline counter was closed, and so committed without a tag; the auditor did not match them to their requests.
