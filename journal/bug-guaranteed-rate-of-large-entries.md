# Depots within the guaranteed rate were refused, or late, for the size of their entries

**Found by** a model that compared the promises with those of release 0.4.0. That release promised each depot 0.5 entries a second. [Admission under load](admission-under-load.md) had limited this to 100 coded bytes a round.

## How it showed

At 150 simulated nodes, five depots each submitted one form of entry every 2 s. The table has the share that was refused, and the longest wait, on seed 1.

| Beside | Version | Baskets of six lots | Registrations | Transfers with a reference | Receipts of new lots | Baskets of four new long lots |
|---|---|---|---|---|---|---|
| 49 spammers, 40 entries/s | 0.4.0 | 0; 21 s | 0; 22 s | 0; 21 s | 0; 21 s | 0; 22 s |
| | Before | 0; 15 s | 0; 15 s | 0; 15 s | 0; 17 s | 0; 15 s |
| 2,000 entries/s | 0.4.0 | 0; 37 s | 0; 29 s | 0; 36 s | 0; 32 s | 0; 40 s |
| | Before | 0; 28 s | 1%; 28 s | 31%; 27 s | 9%; 27 s | 51%; 27 s |
| 1,300 entries/s | After | 0; 27 s | 0; 26 s | 0; 26 s | 0; 26 s | 0; 26 s |
| 49 spammers, 700 entries/s | 0.4.0 | 0; 43 s | 0; 45 s | 0; 61 s | 0; 45 s | 0; 143 s |
| | Before | 16%; 48 s | 19%; 34 s | 57%; 51 s | 24%; 34 s | 61%; 57 s |
| | After | 0; 34 s | 0; 39 s | 0; 34 s | 0; 32 s | 4%; 34 s |

So 0.4.0 refused nothing, and under an overload alone it kept its promise.

## Causes and fixes

1. **The limit of 100 bytes was sized for all 150 depots at once,** and applied even if only one had large entries. Rule F5 multiplies it by up to 8, depending on how many depots have such entries. The leader multiplies their weight likewise, so the other depots' share makes the room.
   Admission alone would only have turned refusals into late entries.
2. **Any work debt made a depot a spammer.** In rounds of over 6.6 s, baskets of six lots cost a little more than a share of work. The turns repay that easily, but the leader granted such depots 20 bytes a round. With 144 depots at the guaranteed rate, a quarter of them with baskets,
   those waited 69 s and 23% were refused. Now only a debt within two shares of its limit counts, which gives 34 s and 2%.

A run in which no batch has over 8 coded bytes per entry gets the same grants as before.

## What remains

- If a third of the depots or more have large entries, the factor is 1. With those 144 depots, 16% of the transfers are refused, and blocks are at 15,000 of their 16,000 bytes. Beside an overload, the factor is 1 even if the channel could carry those entries alone.
  A larger one would give 49 hostile depots most of each block. `transfers_of_over_a_third_of_the_depots_are_accepted_beside_an_overload` is the expected failure.
- In a valley, whose rounds are longer, 3 of 45 baskets with four new long lots were still refused. `largest_entries_are_accepted_beside_an_overload` is the expected failure.
- No rule can admit 0.5 of the largest entries a second at every depot: that is about 5,000 coded bytes a second, and the channel carries 2,100.
- Spammers that start at 700 entries/s pause parity, which makes any depot's entries late. On seeds 930001 and 930002, the five depots waited for up to 86 and 33 s, and 39 and 2 of their 350 entries were refused.

## Cost

Hostile depots with large entries can take half of a full block instead of a third, by calculation. On seed 930002, 20 depots with large entries beside 1,300 entries/s had no refusal, and no entry of any depot waited over 30 s.

A model acting as tester then wrote two strategies against F5:

- `large_spam` fills its grants with large entries, and requests just less than a spammer. At 31 nodes and 600 entries/s, ten such depots left 170 and 189 entries/s on two seeds, and accepted entries waited for up to 69 and 44 s.
  With a factor of 1, the figures are 193 and 210 entries/s, and 48 and 31 s. So F5 worsens an attack that already made entries late. `accepted_entries_meet_the_deadline_beside_large_spam_on_a_full_channel` is the expected failure.
- `dilute_weight` sends 56 bytes of large entries a round. With f such depots and a few honest ones, the factor is 1, and the honest ones are refused as before F5.
  `ordinary_entries_are_accepted_beside_an_overload_and_hostile_depots_with_large_entries` is the expected failure.

## Tests

`crates/sim/tests/guaranteed_rate.rs`, and `on_a_full_channel_the_guaranteed_rate_has_a_limit_in_bytes_that_depots_with_large_entries_share`.
