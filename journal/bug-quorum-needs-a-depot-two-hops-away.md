# A quorum that needed a depot two hops away stalled

**Found by** a model acting as tester, on real processes: five of 16 depots were down, and one of the rest was behind a gateway and a head. No entry committed for 135 s.

| Cause | Fix |
|---|---|
| The leader hears such a depot only through its votes. After a few missing ones it took the depot for absent, and gave its retries' windows to the crashed depots instead. | After two retries that each bring under half of the missing votes, every remote node gets a window. |
| A head passed on votes only if the retry had fewer than half a quorum of voters. With f nodes down it has more. | It always does in those later retries. |
| The head shared its windows with the ordinary relays (rule D14). Without a ridge between them their frames collide, so the depot missed the plans. | It has its own windows in those retries. |

The longest wait in 150 s, with f nodes down and the last two in a chain, at 10% loss:

| Version | 10 nodes, s | 16 nodes, s | 31 nodes, s |
|---|---|---|---|
| The first two fixes; 12 seeds | 26 to 73 | 44 to over 200 | 141 to over 200, at 20% loss |
| All three; 8 seeds | 20 to 38 | 22 to 46 | 15 to 40, and one run with a stall of over 40 s |

**Test.** `quorum_that_needs_a_depot_two_hops_away_commits_within_the_deadline`.

**What remains.** Most polls need three or more retries there, so about one run in ten is still late. The first retries are unchanged on purpose: in a side valley they usually succeed, and the additions take airtime.
