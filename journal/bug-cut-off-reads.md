# A node that was cut off gave old reads without a mark

Found by a model that compared the manual with OpenAPI: `stale` meant "may lack later blocks" in one, and was set only before the first
catch-up. The status also answered below `min_height` at once and without a `stale_reason`.

## Cause and fix

Reads looked only at the disk, and the lag is known only to the core. Each read of state that other depots change now asks the core
(`lag.rs` in `crates/replica`), and gets 503 or, with `allow_stale`, the mark. The status waits for `min_height` like a read, and gives the reason.

A stall alone is no lag. A node that hears more than n - quorum members at its own height knows that the others cannot commit without one of them.

| Rejected | Why |
|---|---|
| Marking every read in a stall | Balances would be refused in each partial outage, although they are current |
| `stale` without `allow_stale` | A client that never asked for old data would have to check the mark |
| Refusing submissions, blocks and the catalog too | A depot that is cut off could no longer queue entries, or ask for their status |
| Refusing new entries while cut off | A prototype did. An entry on the node's disk commits when the link returns, while a refused one needs its client to be running then, and the manual promises the queue. |

A model acting as tester then found four faults:

| Symptom | Cause | Fix |
|---|---|---|
| The console sent no entry to a node that was cut off | Its checks before a first try got 503. No console test ran for long enough in a partition. | It sends `allow_stale` while the status is recovered and stale |
| Unmarked old reads beside a neighbour that had lost its disk | Any heard member without a later height counted | It must have its disk, and be within two blocks |
| The same for 0.3 s after the link returned | Peers are heard before their heights are | A lag lasts 6 s longer unless blocks commit |
| The same for 3 s after a pause | Old frames in the socket made the node `ready` | It lags while the core refuses entries after a pause |

## Cost

At a depot that is cut off, `balance` and `export archive` need `--allow-stale`, and `import` and `admin` wait or fail. Each such read takes the core's mutex once.

## Tests

`tests/console/cut-off.test.js`; `node_that_is_cut_off_*` and `status_waits_for_min_height_*` in `crates/node/src/tests/cluster.rs`; `node_in_a_stall_lags_only_if_*` and `lag_outlasts_*` in `reads.rs`.

A later tester, a model too, paused a node under load. From 6 s to 19 s after the pause it was `ready` and answered old reads, because a buffered certificate counted as
current. The node now stays resuming until it no longer lags. The test is `paused_node_is_resuming_until_it_has_caught_up` in `crates/sim/tests/rejoin.rs`.

A third tester cut the radio during the pause, so that no peer showed the lag, and the node was `ready` for those 13 s again. The cause was that a certificate counted from the
time at which it was verified. It now counts from at most 2 s after the last valid frame went on air. Ending the resumption only with a later certificate was the
alternative; it would have missed pauses under 22 s, and refused reads on an idle ledger until its next poll. The test is `node_that_resumes_without_a_radio_is_not_ready`.
