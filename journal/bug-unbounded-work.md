# One member's valid entries saturated every core, or filled every disk

**Found by** a model acting as tester, with one patched member among four processes. Rejected transfers of 64 counted lots took 55% to 93% of each honest node's core.
Transfers of 64 lots and their reversals grew each database by 50 GB a day. The same tester read that a card's validity depended on the compiler, and that `LastCounts` had no quota.

**Cause.** Grants and blocks were limited by bytes alone. A repeated entry takes half a byte on air, whatever it costs to execute and to store.

## Fix

- **Shares of work** (`crates/ledger/src/execution/work.rs`). The transaction counts each access and each byte that it decodes or encodes. What an entry costs beyond an ordinary one,
  with its stored movements or rejection, becomes its depot's debt in the state. Each block repays a fixed share for every depot, and 32 shares for one debtor in turn.
- **Every node cuts the block.** `Candidate::execute` ends each batch where the debt reaches its limit, after the signatures were verified on the whole batch. The block hash covers what remains.
  So the radio format is the same, neither a depot nor the leader must predict a cost, and a hostile leader or server of segments gains nothing.
- **The leader** grants nothing to a depot that cannot be in the block, treats other debtors as it treats spammers, and has them sign. A debtor's wait is no evidence against a leader.
- **A record is decoded once for each entry** (`Transaction::inspect` and `edit`), where a rule used to decode and encode it for each parcel.
- **Block rows above 4 KiB are compressed**, with differences in place of entry indexes. That covers repeated ordinary entries, which are not charged.
- **A depot keeps the last counts of 4,096 lots**, beside one for each item.
- **`crates/ledger/src/unicode/`** has the tables of Unicode 17.0, for cards, codes, names and officers' names. They were generated from Rust 1.95, and a test compares every character.

## Options

| Option | Result |
|---|---|
| Reject entries beyond the limit | Not built: it loses honest entries. |
| A limit for each block, without state | Not built: a leader cannot cut a signed batch, and a depot cannot know what earlier batches make its entries cost. |
| A debt that only heights repay | Not built: on an idle ledger an honest debtor would wait for ever. Hence the turn. |
| One entry of each debtor in every block | Not built: by calculation, 49 transfers of 64 lots in each block are still about 5 GB a day. |
| Cutting alone, with ordinary grants | At 150 nodes, 1 of 1 runs had late entries, with a p99 of 82 s. |
| No grants for deferred depots | 3 of 3 runs still had late entries, with a p99 of 48 to 82 s. In the one examined, accepted entries took at most 26 s: the busiest honest depots had to refuse entries. |
| Debtors share the spammers' surplus | No late entry. Chosen. |

## Measurements

All are from a heavily loaded x86 server, with development builds.

| What | Before | After |
|---|---|---|
| A block of 120 ordinary issues, CPU ms, three alternating runs | 1.36, 1.07, 1.32 | 1.38, 1.42, 1.43 |
| A rejected transfer of 32 lots with 96 counts, CPU ms | 1.06, 1.10, 1.03 | 0.084, 0.079, 0.084 |
| The tester's transfers and reversals on four processes, GB a day | 49 to 53 (release 0.4.0) | 0.9 (one run) |
| The tester's rejected transfers on four processes, share of a core | 55% to 93% (release 0.4.0) | 2% (two runs) |

With 49 `costly_spam` nodes of 150, one of them the leader at the start, on the hosts of `slow_host` at 40 entries/s, six seeds had no late entry. Their longest waits were 25 to 35 s.
The committed hostile entries, at 30 bytes for each movement, come to 0.6 to 0.7 GB a day before compression. That figure is computed from the simulated counts.
On seed 1, `counter` and `spam` gave the same records before and after. So did `hot_depot` and `counter_capacity`, which ran before the leader's changes and the quota of counts.

## Cost and limits

- The state root now depends on which records a rule accesses. An optimization of a released rule version must keep those counts.
- A block that was cut is executed twice. A depot with costly entries waits: alone, it commits about seven transfers of 32 lots in each block, and beside 49 hostile debtors about one in three blocks.
- Hostile coordinators can keep a debtor waiting until its debt is repaid, at most 256 blocks, before that counts as censorship.
- `graded_spam`, whose entries are ordinary, still misses the deadline on those hosts, with 70 and 101 s in two runs. Its cause is airtime.
- The simulator gives execution no time, so its deadline shows the effect on airtime alone.

**Tests.** `crates/ledger/tests/ledger/work_shares.rs`, `crates/sim/tests/costly_entries.rs` with the strategy `costly_spam`, and the unit tests of `storage/rows.rs` and `unicode/mod.rs`.
