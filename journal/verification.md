# Verifying the voting rules and the core

The voting rules and the core were checked independently of their implementation's author. `docs/development.md` describes the resulting tests.

## Bugs found

**A false genesis let a wiped node vote against its lost lock.** Found by reading `recovery.rs`, then confirmed by a scripted test. A node with an
empty disk that heard one directive for height 1, and did not seem to lag, could vote at every later height. Any former leader can sign
such a directive, and the heights in beacons are unsigned, so safety depended on what the radio delivered.

| Option | Result |
|---|---|
| End the exception when the node is seen to lag | Not enough. The reports are forgeable, and the exception had already stored a voting state, so that a 9 s stall let the node vote again. |
| Allow the exception at height 1 only | Not tried: a node whose boot entry misses block 1 could not vote until a stall. |
| Allow it only while the ledger has no entry of the depot | Safe, but a node that is off while its first boot entry commits would never get the stall exception, although it lost nothing. |
| The same, and a new disk stores its boot ids until one of them commits | Chosen. It costs about 10 bytes per boot in the voting state, until the first recovery. |

What remains: a wiped node can still vote at heights up to its depot's first entry, and a rolled-back node in a stall. Both then count toward f.

**Eight polluters blocked an object for good.** Found by the assembler's property test at its 32nd case. The search for polluters covers 8
senders and 400 attempts, and never tried the origin's symbols alone, although they sufficed. It now does, at one more elimination per
symbol of the origin.

**A hostile leader could make a node hold 28 MB.** Found by reading, then measured. A lagging node keeps up to 128 unverified blocks that it
overhears, and kept them decoded, at 40 bytes for each 2-byte entry. That is bounded, but almost half of a node's 64 MiB. It now keeps them encoded, in 1.5 MB.

No panic or overflow was found.

## Choices

**The model has no messages.** The set of votes sent only grows and the adversary picks every proposal, so leaders and the network need no
state. Honest nodes are kept sorted, and an unsynced vote is resolved before any other action, since no other node can observe it. Two heights of two
rounds at n = 4 did not finish within a few minutes, so the models trade rounds against heights and wipes. Three rounds are the least that exercise an outdated
notarization against a lock; CI covers that at n = 4. At n = 6 they take 471 million states and 26 minutes, so CI stops at two.

**Frames are edited, not generated.** Random bytes rarely decode as a directive, and a generator per type goes stale with each change of the
format. The properties instead apply up to three byte edits to a valid encoding, decode it and sign it again. The leader's code is reached by
rewriting frames between four real nodes. Replaying most of the first run's corpora with `-print_coverage=1` showed every function of the core that survives inlining as covered, except
three derived formatting and serialization functions. That says nothing about branches.

**Allocations stand in for CPU time,** because timed tests fail on a loaded machine. They do not count pairings. By reading, a received frame
triggers at most one verification, apart from the bisection of invalid votes and the signatures inside an object. libFuzzer's 10 s timeout per
input never fired. Measured: an hour of hostile frames left 30 kB in the node and allocated at most 8.2 MB per second of channel time, the harness included; endless pollution
held 60 kB and allocated 184 kB per symbol at first and 96 kB later.

**The planted bugs build without optimization.** With optimized dependencies, their build alone took 4 minutes of CPU. Unoptimized, all 24 bugs take
193 s from a cold cache with two build jobs. One bug survived at first: the line that ends the genesis exception mattered only for a disk rolled back to before its
first commit, and no test had such a disk. One does now.

## Wrong guesses

The quorum test first asserted that only faulty nodes sign both certificates. That is false: a voter finalizes any notarized value of its
latest round, so once quorum 99 allows two notarizations in one round, honest nodes sign both. Rule V3 relies on notarizations being unique.

## Fuzzing runs

libFuzzer with overflow checks and debug assertions, one core per target, inputs up to 1,024 bytes. The runs share a corpus and were made on
successive versions of the core. None found a failure.

| Target | Inputs in 4 min | In 7 min | In 5 min (2.5 min for the first two) |
|---|---|---|---|
| `decoders` | 5,910,695 | 9,141,528 | 4,356,072 |
| `assembler` | 6,885 | 5,186 | 2,084 |
| `scripted_node` | 45,666 | 55,766 | 36,561 |
| `tampered_cluster` | 9,852 | 13,786 | 8,754 |

## Sizes of the models

| Nodes | Rounds at each height | Wipes | States | In CI |
|---|---|---|---|---|
| 4 | 3 | 0 | 674,498 | yes |
| 6 | 2 | 0 | 608,959 | yes |
| 4 | 2, 1 | 0 | 1,102,601 | yes |
| 4 | 1, 1 | 3 | 522,182 | yes |
| 4 | 4 | 0 | 34,603,369 | no |
| 6 | 3 | 0 | 470,894,599 | no; 26 minutes and over 5 GB |
| 4 | 1, 2 | 2 | 16,822,374 | no |
| 4 | 2, 1 | 1 | 7,696,222 | no |
| 6 | 1, 1 | 1 | 15,685,566 | no |

The chained model has 0.9 million states, or 10.3 million with `large-models`.

## The duration of CI

`.ci/run` took 41 minutes on 32 cores, because its stages, test executables and planted bugs all ran one after another. The tests on real
processes add up to 20 minutes, nearly all of it sleep. These times are from `taskset` on a machine with other load, one run each.

| Change | Result |
|---|---|
| nextest, with 12 real-time tests beside one CPU-bound test per core; templates and searches in another profile | 131 s on 4 cores and 146 s on 2. The longest test alone takes 131 s. |
| Stages in parallel, the CPU-bound ones at niceness 19; planted bugs in copies of one build | 764 s on 8 cores from a fresh clone, and 87 CPU minutes |
| One set of cargo features for all planted bugs | That stage alone: 195 s on 8 cores, and 17 CPU minutes |

Test executables were not merged: nextest removes the reason.

## Searches on the last protocol of 0.3.0

`search --size disks` passed seeds 700000 to 703999. The tests of `crates/consensus/tests/tampering` passed with `SEED_COUNT=640` and `PROPTEST_CASES=2560`, ten times their defaults.
