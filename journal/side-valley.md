# Reaching a side valley

**Decision.** One link matrix chooses relays (rule D5), a backbone carries plans to remote nodes (D7, D8), and voters allow a
longer pace only on rugged terrain (L9, L10). This entry has the first design, in which gateways claimed their remote nodes.
[neighbor-lists.md](neighbor-lists.md) replaces those claims, and [rounds-on-terrain.md](rounds-on-terrain.md) shortens the rounds.

Figures are seeds with a late entry, then the median p99 in seconds, with stand-in signatures. Before these rules, the side
valley of `ridge` committed nothing in 6 of 6 runs. On seeds 32001 to 32010, which chose no variant, every entry commits:

| Template | Misses, p99 | Late entries | Longest wait, s |
|---|---|---|---|
| `ridge` | 3/10, 28.3 | 0.009% | 77 |
| `ridge_hilltops` | 3/10, 27.9 | 0.011% | 60 |
| `ridge_hostile` | 7/10, 34.7 | 0.40% | 108 |

The variants ran on seeds from 1001 and from 31001:

| Question | Options |
|---|---|
| Which frames rate a link? | Owner frames only: `valley` 18.2, `mass_crash_valley_common` 51.6. A blend: 17.5 and 56.8. Scheduled frames, with owner frames for remote nodes (chosen): 16.4 to 17, and 37 to 38.5. |
| When is a link dead? | Below 25%, `valley` (0.10 to 0.14 of the links) resembles `ridge` (0.10 to 0.15). Below 8% (chosen), they have 0.03 to 0.06 and 0.10 to 0.17. |
| Prefer central leaders? | `ridge` has 4/12, 29.1 with the rule and 9/12, 32.6 without. It slowed `mass_crash_valley_common` from 42.3 to 45.0, so it needs rugged terrain. |
| Allow the long pace? | Without it, 4.1% of the entries of `ridge` are late, and with it 0.03%. The first 8 seeds showed no difference. |
| Trust gateways? | Five false gateways cut off the side valley in 4 of 4 runs, and in 1 of 5 with rule D8. |
| Trust rows? | 35 liars in `valley` gave 57. Exempting central nodes gave 28.7, and rating relays 17.1. |

**Failures on the way.** Rows from the cold start made half of the links seem dead, so an empty row now clears the old one.
In seed 31006, blocks outlasted the lease (p99 302 s), so a backbone's bytes now cost 1.8 and not 0.7.

**Limits of that design.** It had one backbone, for one side valley, and 35 false gateways cut it off. 49 liars raise a valley's dead share to
0.09, which permits the long pace there. With 49 silent nodes on `ridge`, an intermediate build left entries uncommitted in
1 of 8 runs, and the final one was not measured.
