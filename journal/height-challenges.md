# Signed heights cover the waiting nodes' nonces

**Problem.** Under rule R6 a node with a disk that may be old votes early only once every member has signed that it has no later block. A hostile
member could record those signatures, and replay them when a quorum returned to the same backup. The quorum then forked.

**Constraint.** Signatures add up only on one message, and up to 150 nodes wait at once. Each can trust only its own random numbers.

| Option, on paper | Why not |
|---|---|
| Each member signs each waiting node's nonce | 150 collections of 150 s each |
| The date, the grid time or one leader's nonce | They come from the restored disks or from a liar. |
| Owner frames that each hash four earlier ones, so that freshness spreads without a list | A waiting node must hear an unbroken path. With a third of the frames useless, that breaks in about 4% of the steps. |
| One owner publishes the list in its own windows | Ten frames take ten rotations. |
| All nodes sign their own table of nonces, with no author | One liar that changes its nonce keeps the tables apart for ever. |
| **A leader's plan carries the list, the *challenge*** | Chosen. Plans have lent time and relays, and their authors change. |

A nonce has 32 bits, and the list binds it to one node. Members sign the height and a 128-bit hash of the list. Safety rests on one check: a node counts
a signature only under a challenge in which it has seen its own nonce. It keeps those signers across challenges, so nothing has to be agreed.

In an upgrade every node waits, so waiting nodes may now lead. They still may not vote.

## Making it converge

The measure is the time until 40 waiting nodes of 60 on a ridge await only the depot that is off. A rotation takes 6 s, and the existing test allows 180 s.
Each row adds to the one before, and the runs are chaotic, so only large differences count.

| Change | Honest seeds, s | 12 members forge sums and challenges, s |
|---|---|---|
| Every plan's challenge replaces the last, and discards its sums | Not measured | Over 180 even without terrain |
| Failed: nodes refuse a young or a slightly worse challenge | Over 180 | Over 180. The nodes split among three challenges for good, since each has heard other nonces. |
| A waiting node tries each sum with four challenges; relays keep three collections; a nonce that keeps changing restarts nothing for 24 rotations | 120 to 190 | 200, over 340 |
| A new challenge after 4 rotations instead of 8; nonces cross two relays | 100 to 140 | 180, 210 |
| A relayed nonce is the value that most relays state | 100 to 120 | 160, 340 |
| Nodes also sign the challenges of rival leaders | 100 to 140 | 140 to 240, five seeds |

The last version takes 90 to 130 s without liars, and 100 to 240 s under `forge_height_proofs` alone (seeds 0 to 9). The first design without a nonce took 120 s on one seed.
With an intermediate version, 150 nodes in a valley that all waited committed 167 to 242 s after their start, and after 559 s with 49 liars.

**Cost.** Nothing after a power cut or a restart, where rule R6 is idle. A node that restarts draws a new nonce, so it needs a new challenge and a new
collection, of about ten rotations. No challenge exists until enough members run to elect a leader, and until then a node awaits every depot.

**What stands in the way.** The last nodes are those at the ends of a ridge, whose nonce no leader hears directly: one stayed unlisted for 25 rotations under forgery.
A signature on each nonce would end the forgery, and would take a whole owner window per nonce and hop.

**Tests.** `a_replay_of_signed_heights_does_not_permit_a_vote_at_a_decided_height`, the planted bug `challenge_without_own_nonce`,
`ledger_resumes_if_every_node_awaits_the_others`, and the strategy `false_challenges`.

## Answering the rarest signer first

With 12 forgers, seed 3 of the ridge took 210 s. All nonces were listed after 105 s, but one member's signature needed another 90 s to reach node 39.
A node answered requests in random order, and overlapping sums cannot be added, so an answer for a common signer could exclude the sum with a rare one.
It now answers first for the member that is in the fewest of its sums.

| Seeds, under `forge_height_proofs` | Before, s | After, s |
|---|---|---|
| 0 to 23 | 100 to 210, mean 130 | 90 to 150, mean 111 |
| 1000 to 1019, not used for the choice | 90 to 220, mean 132 | 90 to 160, mean 122 |

The changes for throughput were not the cause: before them, seeds 0 to 23 took 100 to 170 s, with a mean of 128 s.
