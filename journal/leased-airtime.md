# Sizing blocks and relays under leases

Figures are single runs at 150 nodes with stand-in signatures, on seeds used for tuning. The code changed between rows, so
they show failures and not each change's own gain.

## A block's budget

A fixed budget trades capacity against spam ([block-budget.md](block-budget.md)). The aim was a rule that makes blocks large
under real load and small under 49 spammers.

| Option | Result |
|---|---|
| A share that follows the median depot's demand | `spam` p99 46 to 139 s, `capacity` 143 to 211 s: real demand is uneven. |
| Depots above the share get at most 1.5 times the bytes of those below it, judged by this round's requests | `capacity` p99 347 s. A backlog makes honest depots look like spammers, which keeps the backlog. |
| That ratio, lowered where relays make bytes expensive | `valley` p99 377 s |
| That ratio on smoothed demand, and a token bucket that lets each depot use its guaranteed rate in bursts | Chosen: `capacity` p99 18 s, `spam` 29 s. After a stall it is still too slow to let the busiest depots drain. |

## Relay symbols

Under independent loss the leader's own symbols are cheapest. Under fading or in a valley, some nodes hear it rarely.

| Source of the relay ratio | Result |
|---|---|
| Feedback from missed votes, a ratio inherited from the last leader, or fade flags in reports | All collapsed under burst loss, and one `random` seed never finished. |
| Each node measures fades, weak links and the yield of polls in what it overhears, and uses that when it leads | Chosen: `burst_loss` p99 19 s, `valley` 22 s. |

## Smaller findings

- Open windows in every plan cost `counter` 2.3 s of p99 (12.9 s against 10.6 s). They are now added only when nodes go unheard.
- Bulletins that reported a proposal as incomplete while it was still on air caused very large repairs.
- A vote signs a commitment to the child, the depots that must vote and the lease. So renewing a lease needs no poll of its own.

## Not built

A round of `counter` takes about 2.7 s, and an entry waits for up to three. These would shorten it:

- Counting overheard chunks as symbols of the proposal.
- Coded collection instead of a list of missing chunks and forwards.
- Sending the plan and the proposal as one object.
