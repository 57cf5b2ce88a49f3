# Filling a vacancy under leases

## Problem

The `enforced` model ([lease-models.md](lease-models.md)) lets the node with the best ticket claim a vacant channel. On the
real medium a sender cannot sense a collision, and two candidates that both run plans jam each other for a whole trial.
Figures are single runs at 150 nodes with stand-in signatures, on seeds used for tuning. The code changed between rows, so
they show failures and not each change's own gain.

## Choosing the candidate

| Option | Result |
|---|---|
| Each node claims after a delay given by its ticket, and backs off when it hears a frame | Collisions were silent, so more nodes claimed. Stalls of 82 to 516 s; `counter_silent` p99 80 s; `partition` stalled for 257 s; `burst_loss` and `garbage` never finished. Hostile nodes ignore the backoff and win almost every vacancy. |
| About six nodes send a short bid, others repeat the lowest, and only the winner sends a plan | Chosen. It takes six slots. One insider can jam all bids at 4% of the airtime, which halted the ledger for good. |
| In a long vacancy, the grid's time names every second winner | Kept. Measured from the start of the vacancy, it never applied, since each hostile trial ended the vacancy. Measured from the last certified lease, `jam_bids` has a maximum of 60 s. The order is public, so an attacker can choose nodes for it. |

## Bounding a hostile leader

| Option | Result |
|---|---|
| Voters refuse a lease to a leader that omits an appeal that they heard, as in the model | Under congestion honest leaders omit appeals too. The refusals caused elections, which caused more appeals: a collapse. |
| Any complaint spreads to all voters and caps the term at 22 s | Chosen. Nobody has to judge a complaint. Liars force a handover every 22 s, and a third of the lottery winners are hostile. |
| After a contested or failed term, recall the last leader whose term drew no complaint | Kept: under constant complaints every second term then has a known leader. A standby that turns hostile keeps every second term for up to 16 recalls. |

## Halts that the independent review found

Each was fixed, and has a strategy in `crates/adversary` or a test in `crates/consensus/tests/safety`.

- A leader timed its release so that it became its own standby, for ever (`succeed_self`).
- Unverified votes made nodes join a false term (`impersonate`), and a false height kept all honest nodes from standing (`false_height`).
- A block could be committed that was too large for any segment, so no laggard could get it.
- A node could lock on a block without storing its notarization, and then refused every other block.
- Two sibling blocks with one 4-byte hash prefix made a node reject each honest proposal.

## Open

- `proposer_hunt` corrupts each leader in turn, so the standby is always hostile and two wasted terms in a row are normal.
- `flood` leaves its eclipsed victims several large blocks behind, and the honest terms in between serve too little of that.
- In `garbage`, each successor learns again that all depots must sign, and pays for one or two amendments. The backlog of
  the busiest depots then looks like spam to [the budget](leased-airtime.md#a-blocks-budget).
- The model's elections cost less than these. Announcing the successor before the release would hide them; it is not built.
