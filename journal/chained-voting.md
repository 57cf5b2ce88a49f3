# Chained voting: its model check, and an audit of the core

## Certificates

`child_hash` had to be added to encodings that have no version of their own: a certificate is embedded by postcard in checkpoint
descriptors, gaps and committee changes. A migration of each container was the alternative. Instead a certificate without the field
keeps its bytes, and one with it uses a value that no old one has: round 2^64 - 1 in postcard, and a bitmap length of 255 in the
compact form. Round 0 would have been a shorter escape, but generated histories use it.

## The model check

The design study's checker ran its own copy of the rules. It now runs `ChainedVoter`, its serialization and its conversion from the
first release's record. At the study's bounds it visits exactly the study's numbers of states, for example 1,294,539 for voting and
3,644,776 for unsigned batches, which is good evidence that the shipped rules are the checked ones.

| Bounds | States | Random walks | Time |
|---|---|---|---|
| Default: one round less in most cases | 0.9 million | 3,000 | 9 s on four threads |
| `--features large-models` | 10.3 million | 30,000 | 256 s of CPU time |

The study's three longest searches, of up to 60 million states, were not ported.

Switches in the voter for removing a clause would ship untested paths. So its clauses are removed from the source, as planted bugs.
The search's pruning assumes a correct voter, so these runs turn it off. The shortest counterexamples:

| Removed clause | Violation | Votes |
|---|---|---|
| One notarize vote per round | Deadlock | 6 |
| No notarize vote in round 0 | Deadlock | 8 |
| A lock refuses other blocks | Fork | 8 |
| A later notarization overrides a lock | Deadlock | 6 |
| No finalize vote after a later vote | Fork | 8 |
| One child | Deadlock | 8 |
| One child across rounds | Deadlock | 10 |
| No child on a committee change | Forged entry | 7 |

The other 20 clauses belong to an abstract node, not to the shipped one. `crates/consensus/tests/safety` checks the real node's
votes, proofs and disk against a scripted leader. It does not check the real leader's choices, which the simulator exercises.

## The audit

A model that did not write `crates/consensus` read it against the rules. It found no fork, forgery or duplicate, and three ways for
one hostile leader to halt nodes. Each failed its test before the fix. None is visible in the model, whose blocks have no size and
no hash collisions, and whose locks store their proofs atomically.

| Defect | Evidence | Fix |
|---|---|---|
| A valid block could be too large to serve, so a node that missed it never caught up | A segment of 36,382 bytes, which does not fit in 255 symbols | Voters encode each new block again, and refuse one that fits in no segment |
| A lock was stored without its proof, if the parent committed between a proposal's evaluation and its vote | After a restart the node refused every other block, and offered none | The vote itself records the notarization |
| Motions name a block by four bytes of its hash, and a leader can find two siblings that share them | The test finds a pair in under a second. The holder of the wrong one called honest proposals invalid, so it was never served. | Try every block with the prefix, and report a lag if none matches |

A longer prefix was the simpler fix for the last, but it costs 12 bytes in every proposal.
