# Requests that exhausted a node's memory or kept other clients out

**Found by** a model acting as tester, on real processes.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| One series took a node to 450 MiB. | An entry of 4 MiB was parsed into a tree. | An entry has the 16 KiB of a submission. | `series_refuses_an_entry_that_is_larger_than_a_submission_before_parsing_it` |
| 500 unfinished proposals took 100 MiB. | Bodies were read before any permit. | The router's layer admits one large body of each token, and 16 proposals in all. Series wait in turn. | `node_reads_one_proposal_of_each_token_at_a_time` |
| 200 readers of the feed took 100 MiB. | Each kept its decoded blocks while the others ran. | A page ends with the first chunk of 1,024 blocks that has a movement. | `page_holds_no_block_while_it_searches_a_further_chunk` |
| With TLS, 64 idle connections kept every client out. | A handshake took one of 64 permits before its first byte. | The permits are gone. An unfinished handshake may hold 8 KiB. | `commands_work_over_tls_and_refuse_another_certificate` |
| A stored note got 503. | The reply budget spared only submissions. | The layer spares every write. | `stored_note_is_not_refused_for_a_used_up_reply_budget` |

**Rejected.** Dropping the oldest handshake for a new one would fail honest clients when many connect at once.

**Cost.** One token's predictions of series and proposals run one after another.

## One host with every connection

A host that held all 512 connections kept the others out. The host with the most now loses its newest one to a host with at least two fewer. The test is `host_that_holds_every_connection_loses_one_to_another_host`.
Clients behind one address still share their connections, and a slow reader of a long series still delays the other series.
