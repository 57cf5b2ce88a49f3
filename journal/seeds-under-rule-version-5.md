# Simulated seeds under rule version 5

## Problem

The rule version is part of the genesis, so it changes the chain's identifier and with it the shuffle of the ring. Every simulated seed then plays
differently, although the protocol is the same: `counter` with seed 9101 had 73,788 frames under release 0.4.0, and 74,030 under rule version 5.

| Option | Verdict |
|---|---|
| Pin the simulator's ring to that of rule version 4 | It keeps every old result, but would have hidden the misses that the new ring had just shown. |
| **Accept the new runs, and follow each test that changed** | Chosen |

## What changed

| Test | Under the new ring | What was done |
|---|---|---|
| `four_busy_nodes_keep_the_limit` | 23 s against a limit of 20 | The cause is fixed, and the test is unchanged. |
| Expected failures of `ridge` and of a flood | No miss on their seeds | Seeds 58 and 52 show them again. |
| Expected failures of `counter_mixed`, `mixed` and `eclipse` | Their first miss came after up to 15 seeds | The same seeds, with a missing one first |
| Expected failures of `babble_aimed` and of a restart per second | No miss in 24 and 80 seeds | Both now assert the deadline. Nothing fixed their causes, so they stay in the known issues. |
| Three planted bugs | Their tests passed on the seeds that they had | Further seeds: 6 for forged confirmations, 8 for a withholding leader, and 20 for a wiped added depot |

The next rule version will do the same, so run the long simulations and the planted bugs as soon as it is raised.
