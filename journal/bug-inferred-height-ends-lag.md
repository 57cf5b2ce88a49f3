# A lagging leader took replies to its plans for proof that it was level

**Found by** a model acting as tester. One run on seven processes had four reads with `stale` false from over 50 blocks behind.

**How it showed.** 136 further attempts had no such read. In 12 of the 100 that were traced, though, the laggard listed two or three of its three live peers
at its own height for over 6 s of channel time, although they had all the blocks that it lacked. The failing run itself has no trace, so this cause is inferred.

**Cause.** In a stall, a node reads as fresh if the peers at its height leave no quorum that could be ahead. A peer that serves blocks sends no heartbeat, and its reply
to a plan was counted as the plan's height, or one more. That is only a lower bound, and it follows the laggard upward. Only the 6 s for which a lag outlasts its last sign hid it.

**Fix.** Once a node lags, a peer is level only by a heartbeat that was sent since. A block that arrives during a stall starts a lag too.

| Rejected | Why |
|---|---|
| A longer extension of each lag | A peer can serve blocks for any time. |
| Heartbeats alone, also without a lag | A busy ledger has few, so a stall would begin with refused reads. |

**Cost.** In a stall, a node that has caught up waits for its peers' next heartbeats before it answers reads. No frame changes.

**Test.** `lag_in_a_stall_ends_only_with_later_heartbeats_at_the_height_of_the_node`.
