# Spam lengthens the round that pays for it

**Found by** a model acting as tester, in the simulator. All three misses of `random` with honest coordinators in 80 seeds had spam in a valley.

**How it showed.** With 26 spammers in a valley, a block had 3,150 bytes and took 8.6 s. Honest entries waited for up to 61 s.

**Cause.** Depots with an endless backlog shared the *spare bytes*, a token bucket whose debt each block forgives. It thus held 200 bytes for each second
of the last poll, and those bytes lengthened the next poll. A spammer whose report was lost or relayed also stopped counting as endless, and got up to 1,496 bytes.

**Fix** (rule F1). Those depots share a fixed 500 bytes. A depot counts as endless until a report of it says otherwise, and a summary may repeat such a request but not start one.
A hostile relay gains nothing: it could always report a smaller request, and it cannot mark a depot that has not asked for the maximum itself.

| `spam_in_valley`, median run | Seeds | p50 s | p99 s | Mean of the longest wait, s | Misses |
|---|---|---|---|---|---|
| Release 0.4.0 | 21 from 700001 | 20.5 | 29.1 | 36.5 | 3 |
| Only the lost reports fixed | the same | 18.5 | 26.7 | 32.1 | 1 |
| Before | 1 to 12 | 20.2 | 29.8 | 40.8 | 3 |
| Both fixes | 1 to 12 | 15.0 | 23.5 | 25.9 | 0 |

**Tests.** `spam_does_not_lengthen_the_round_that_sizes_its_grants` and `summary_keeps_an_endless_request_endless_and_starts_none`.

**Cost.** An honest depot with over 1,496 bytes of pending entries, such as a large operation of the officers, also gets at most 500 bytes per block until its backlog is below that.
In the simulated audit, a suspension applied 7 to 17 s later.
