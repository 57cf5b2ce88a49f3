# Who may name a gateway

**Decision.** A shadowed node signs the list of the nodes that it hears, and owners repeat it. The leader takes gateways only from
those lists, and gives each side valley its own backbone (rules D7 and D8).

## Problem

Gateways claimed their remote nodes in heartbeats. The leader never hears a remote node, so nothing could contradict a false claim.
With 25 false gateways on `ridge`, the trace showed two liars in nearly every backbone for minutes: each failure halved one liar's
trust, and the next took its turn. Three runs of three left entries uncommitted, 3,185 in all. And one backbone served one side valley.

## Options

| Option | Result |
|---|---|
| Rate a gateway by whether the leader hears its symbols | Not built as the remedy. It catches the present tactic, but not a liar that transmits and is out of range. It remains as one factor. |
| Let honest gateways dispute false ones | It was there, and is deleted: liars can dispute as well. |
| A list under the leader's pair key, without a signature | Not built. A node that is cut off does not know the leader, and each new leader would start without lists. |
| Signed rows of the link matrix | A row and a signature need 86 bytes, and an owner window has 76. |
| Signed lists of five gateways and about eleven peers | Chosen. They replace the heartbeat's remote nodes, the disputes, and the leader's guess at which remote nodes need a backbone. |

Figures are the median p99 in seconds, with stand-in signatures, before the changes of [rounds-on-terrain.md](rounds-on-terrain.md).

| `ridge` with | Before | With lists |
|---|---|---|
| 25 silent nodes | 27.7 (seeds 61001 to 61003) | 27.7 (61001 to 61004) |
| 25 `false_gateways` | Entries stay uncommitted in 3 of 3 | 27.3, all commit (1 to 3) |
| 25 `false_neighbors`, which pose as three side valleys | | 45.0, all commit; the worst run has 170 (1 to 3) |
| Two side valleys and 25 silent nodes | | 45.3, all commit (61001 to 61004); 58.8 on seeds 1 to 5, of which the worst has 246 |

## What failed

- **Lists from the cold start.** At 16 s nearly every node has heard few others, and none of them well. The first version let those sign,
  and their lists lasted 100 s or more. Plans had up to twelve gateways in the main valley, `ridge` rose to 34.0, and with two side valleys
  99% of the entries were late. A node now counts all senders that it hears, and signs after 25 s in that state.
- **Clusters by the first node's word**, on paper. A liar could list the side valley as its peers, and so choose its gateways. Membership
  now needs the member's own list, and the first node is drawn anew for each plan.
- **Terrain went unnoticed in long rounds.** A link was rated only if its sender had been active within 6 s. Over a dead link only a
  certificate shows that, and with two backbones one comes every 12 s. Dead links kept their initial rating, so the leader chose relays at
  random. The limit is now the last round: 52.6 became 40.5 on three shortened runs.

## Limits

A head is drawn among the shadowed nodes, and a liar there can spoil its share of the plans. Lists carry no proof of a link: liars that hide
from most nodes get backbones, which cost airtime. With more than three clusters, each plan serves a random three.
