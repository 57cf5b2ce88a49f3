# Requests took a node past 64 MiB

Found by a model acting as tester.

| Trigger | Peak | Cause | Fix |
|---|---|---|---|
| 16 bodies of 16 KB, sent a byte at a time | 963 MiB | Each frame held one read buffer until the body ended | Each frame is copied and dropped |
| 400 concurrent reads of `/v1/history` | 131 MiB | Bodies grew across awaits, before the reply budget saw them | The handler does not await |
| Balances or the overview of 1,024 items; 36,864 open waybills | 74 MiB | Rows, JSON and a copy were in memory together | `http/row_stream.rs` serializes row by row |
| 500 concurrent reads of a full page of notes | 141 MiB | Pages from the blocking threads queued for the HTTP thread, before the reply budget saw them | At most 8 requests for notes run, and `import` retries the 503 of a further one. The peak is 36 MiB, or 42 with 500 bodies of 16 KB. |

A reply above 2 MiB is now produced as the client reads it. It holds its ledger state meanwhile, so it takes its
token's whole budget, and at most three exist. The changes of the committee, lots, flags and pages of
submissions use the same path; a page reads long lists of movements only as it is sent.
A temporary file was rejected, because a reader could then fill the disk.

## Tests

`body_holds_none_of_its_earlier_frames`, `reply_beyond_the_budget_is_serialized_while_it_is_sent`, `pages_of_notes_for_every_connection_*`
