# Admission, budgets and leases at the capacity

## Problem

Release 0.4.0 carried 700 entries/s only while nothing happened. These are three seeds each (201 to 203) at the start of this work, in the simulator at 150 nodes and 30% loss.

| Case | Runs with late entries | Worst share | Longest wait s | Worst minute, entries/s |
|---|---|---|---|---|
| The leader is off for 60 s at 700 entries/s | 3 | 16% | 143 | 291 |
| 49 nodes crash at 700 entries/s | 3 | 5.6% | 77 | 298 |
| A step from 40 to 2,000 entries/s | 2 | 41% | 110 | 218 |

A round took 8.6 s, and an entry waits for up to three, so a fault had 17 s of slack. Models acting as testers had traced six causes that feed each other, and patches for them left most runs late.
The traces showed one mistake behind most: **the block's budget was both the limit on admission and the limit on a round.** After a fault, the backlog of two rounds met a block for one. Max-min fairness then served the
oldest entries of the busy depots last, those depots complained, and the next leader started with a short lease and a smaller block.

## Design

Admission alone limits the load, and a block takes everything that was admitted.

1. The leader states the share at which the next block's entries fit a *target* of 16,000 bytes. A block may take 25,000, so the backlog of a fault fits into one round. One large block is cheaper than two, by a poll.
2. The share outlives its leader, and counts coded bytes instead of entries. A depot refuses entries once one has waited 18 s for a grant.
3. If a block is full all the same, the oldest entries go first, and it is finalized by a poll of its own.
4. For 30 s after a large block, every lease, trial and notice holds a full block. They used to follow the size of the last proposal, which is empty after a crash.
5. Polls without a block relay all requests. They had summaries for 20, so some depots lost a round exactly when they had no slack.

## Gains

Each row adds to the one before. The scenarios are shortened to 135 s of load, on tuning seeds, so single figures are noisy. The other lanes' gains are named where they entered.

| Step | Leader's crash: late runs; longest wait s; worst minute | 49 crash | Step to 2,000 |
|---|---|---|---|
| Items 1, 2 and 4, and the proportional cut; 4 seeds | 2 of 4; 47; 360 | 3 of 4; 68; 368 | 1 of 4; 53; 271 |
| Owners keep sending parity and rows shrink by 9% ([cheaper rounds](cheaper-large-rounds.md)); finalization by age; later complaints | 2 of 4; 64; 494 | 1 of 4; 51; 471 | 0 of 4; 41; 634 |
| Leftovers first; requests of depots that have missed an election are believed; 8 seeds | 1 of 8; 46; 474 | | |
| Item 5, and rounds of 5.8 s instead of 7.4; 3 seeds | 0 of 3; 33; 564 | 0 of 3; 35; 519 | |
| Blocks of up to 25,000 bytes; the full scenarios, 3 seeds | 0 of 3; 39; 520 | 0 of 3; 34; 477 | 0 of 3; 32; 829 |

Two later changes were measured singly, on eight seeds of the 49 crashes. Counting the next collection toward a block's age changed one run, whose worst minute rose from 504 to 597. Obeying a stated share at once, instead of doubling toward it,
raised the worst run from 316 to 352: that run had a bare quorum, a failed trial and a round without parity.

The changes of one row were not measured singly. [The manual](../docs/performance.md#at-the-capacity) has the figures on seeds that nobody tuned on.

| Other load, one run each | Before | After |
|---|---|---|
| Baskets of 116 bytes at 40 a second | Half late, by the testers' figures | None late; 37.8 commit a second, and the longest refusal is 24 s |
| A valley at 400 entries/s, above its capacity | 10% late; 216 a second | None late; 262 a second |
| Zipf load of 700 entries/s with a leader's crash | 2.1% late | None late |
| 49 spammers at 700 entries/s | 10% late | 3.8 and 0.2% late on two seeds. **Not fixed:** their parity contradicts their chunks, so parity is paused and 330 entries/s remain. |

## Wrong guesses, and what was rejected

- **A target of 17,000 bytes** commits 970 to 1,010 entries/s under overload, against about 930. But a leader's crash during that overload then made entries late in 3 of 3 runs, and in 0 of 6 with 16,000 and two further fixes.
- **Larger blocks alone made it worse.** One node short of parity needed 5.5 s of repair for a block of 19,000 bytes, since its decoding by columns exceeded the limit on work. That needed the repair by parity.
- **Max-min fairness in a full block** looked harmless once admission worked. It starved the busiest depots for three rounds after each crash, with waits of 63 s.
- **Proportional shares in every full block** were rejected on paper: 49 false requests would take four fifths of it. So they hold for one block, and leftovers take at most half of the next.
- **Grants limited to the stated share** were rejected on paper: a depot that had accepted entries before it heard the share would need seven rounds for them.
- **Admission by the age of the queue alone** cannot stop a step, since all depots fill their queues within one round.
- **Finalizing every large block by its own poll** gives the same waits at a 13% lower capacity, by calculation.

## A returning node

A node that was off for 60 s lacks 82 kB, whose service takes 40% of the channel for 80 s. The worst minute then misses the limit of 450 entries/s. Two designs were built.

| Design | Runs with late entries | Worst minute: median, worst | Longest lag s |
|---|---|---|---|
| Slices beside smaller, chained blocks ([the default](bug-service-of-large-blocks.md)); 16 new seeds | 3, with 54 entries | 432, 407 | 89 |
| Longer slices beside blocks of 19,000 bytes, each finalized by its own poll (`experiments/unchained-service.patch`); 4 tuning seeds of a shorter scenario | 0 | 449, 415 | 101 |

The second commits as much, about 620 entries/s, in steps of 18 s. It breaks the bound of 90 s on catching up in one of its four runs, and the sample is too small to show fewer late entries, so it is not the default.

## Liars staged the load

Rule L11 first followed any large proposal. A model acting as tester showed that spammers could then lengthen a hostile leader's leases, and `flood` made 9.3% of the entries late on 20 seeds, against 6.0% before this work.
The timeouts now need a committed block with 250 entries outside its `f` largest batches. On the same seeds, `flood` then made 5.8% late.

## What stands in the way

- **The worst minute after a crash** is bounded by the pipeline. Entries in flight rise from 8 s of load to about 24 s: the lost collection, 2 s of silence, a poll, the larger collection and two more polls. That leaves about 510 entries/s in the minute that ends
  just before the commit. A successor that proposes the overheard chunks would save about 5 s, for 580 by calculation. It was not built.
- **One depot** still gets at most 1,500 bytes a block, and commits 100 single entries a second on an idle channel.
- **A step from 700 to 4,000 entries/s** passed with 42 s on three seeds. A depot learns of an overload only from the next grants, so a much larger step in the middle of a long round can still make entries late.

## Tests

`capacity_leader_crash`, `capacity_mass_crash`, `capacity_restart`, `overload`, `faults_and_overload_at_the_capacity_make_no_accepted_entry_late` and `sudden_overload_meets_the_deadline` in `crates/sim/tests/scenarios.rs`;
the unit tests of `leader/budget.rs`, `leader/shares.rs` and `mempool/share.rs`.
