# Liveness assumed new blocks, many members and a known committee

**Found by** models acting as testers, on unchanged processes, and by the fault search `--size rings`, which was written first.
Before the fixes, 57 of its first 300 seeds failed. The tests are in `crates/sim/tests/small_rings.rs`, and each of those below fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After 20 s without reception, an entry never committed on an idle ledger | A depot with unused grants got a turn only at some heights, and the height stood still | Every request gets a grant after an idle plan | `entry_commits_on_an_idle_ledger_*` |
| A resumed depot needed 4 s for each block | The repair after a rotation replaced all other service until the next block | It ends after 10 s | `resumed_depot_catches_up_*` |
| A depot with one to a few gateways starved | `f / 4` gateways made it "surrounded", which is none in a small ring | The threshold is at least 12, its value at 150 depots | `depot_behind_one_gateway_commits_*` |
| The same from 25 depots on | One gateway gives at most 2 samples in two rotations, and a source needed 2.5 | The threshold is a rate, and a long-known gateway always counts | The same |
| The same with three depots behind one gateway | The gateway spent every window on blocks for them, and never passed on their lists | An overdue list goes first | The search |
| A depot behind one gateway missed a rotation for good | A later key needed two attesters | The key of all its gateways suffices | `depot_behind_one_gateway_follows_*` |
| An added depot that heard no founder never found the grid | Joining depots were no source of time, keys or plans | Rule W4 | `added_depot_that_hears_no_founder_*` |
| Wiped founders never caught up from added depots | Those fell back to a ring in which they had no slot, and the founders kept the setting with the most users | No such fallback; a later committee overrides the ledger's setting | `wiped_founders_catch_up_*` |
| Four wiped founders kept an intact quorum from resuming | Their ring of four filled every owner window | With a proven committee, they use only their slots in its ring | `wiped_founders_do_not_keep_*` |
| A suspension stranded a laggard on the old key | With an installed committee and any plan, it asked for no proof | It asks if a beacon claims another setting | `suspension_during_a_catch_up_*` |
| Three of four depots in a chain elected rival leaders | Both ends stood, and did not hear each other | A remote node with a source does not stand | The search |
| A depot said that entries wait while they committed, and `admin` refused a rotation | The status counted only depots in range | It also counts the latest certificate's voters out of range | `depot_behind_one_gateway_counts_*` |
| A wave waited for a joining depot with a lost disk | Such a depot never counted as ready | It does once the others make the new quorum, and so can commit its boot entry | `wave_enters_although_*` |

**Cost.** A depot with few gateways now gets a backbone, which lengthens every round: with one such depot of 60, the longest wait of the others is about 12 s instead of 5 s.
Liars get a small grant in every idle round. A remote node's only gateway can move it to a false key, which is no worse than that gateway's silence.

**Not enough.** A threshold of 2 or 6 gateways left depots with 3 to 12 without a backbone.

**Open.** Three of 350 further seeds of the search still failed; [bug-single-dead-link.md](bug-single-dead-link.md) goes on from there.
A depot with 13 to `f` links gets no backbone: with 14 of 60, entries waited 108 s. One or two gateways in a ring of 100 to 150 serve a lone depot
only minutes after a cold start. A depot three hops from the others never commits, because a backbone has a gateway and a head only.
If the quorum of a wave needs depots with lost disks, it still waits for new keys: they may have voted, for all that they can know.
