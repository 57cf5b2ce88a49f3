# False lag summaries delay the catch-up of a restarted node

**Found by** a model acting as tester, with the new strategy `false_lag_summaries` in the simulator. Rule D15 has caused it.

**How it showed.** Hostile owners report false positions for nodes that are down or lag. Those nodes are off for 80 s, and with the liars they number f. The table has the time to catch up.

| Nodes | Liars are silent | Liars attack | Liars attack, and receivers ignore all lag summaries |
|---|---|---|---|
| 31, four seeds | 7 to 19 s | 40 to 54 s | 8 to 9 s |
| 150, one seed | 19 s | 109 s | 23 s |

No accepted entry was late. A depot refuses entries until it has caught up.

**Cause** (read from the code, not traced). The leader serves a reported position although the node is down. Each step back between two liars' positions adds to the node's strikes, which have no limit, so it returns as a suspect. The liars are also recorded as its relays.

**Options that failed.** Both left the catch-up at 39 to 49 s at 31 nodes.

- Ignoring an owner after it has passed on a node whose heartbeat states at most f weak links.
- Ignoring summaries about a node that the receiver has heard within a lease's length.

**Not tried.** The second option together with clearing a node's strikes and relays when the leader first hears it again. That changes runs without liars too.

**Test.** The expected failure `restarted_nodes_catch_up_in_half_of_their_absence_under_false_lag_summaries`.

**Decision.** Rule D15 stays. Without it an accepted entry waited for 224 s with no liar, whereas this attack delays a catch-up and makes no accepted entry late.
Another untried fix takes only the fact that the node runs from such a summary, and not its position. Liars could then keep dead nodes in every poll.
