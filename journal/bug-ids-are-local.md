# An id is known only to one disk

Recorded by the project: an entry that is repeated at another depot applies twice, and a node that lost its disk answers
`unknown` where it had a result.

## Fix for the repeat at another depot

An id that starts with `@N-` is accepted only by depot N, and `submit` generates such ids. The evidence travels with the
id, so it protects raw HTTP and another state directory too. It costs no airtime.

A new id of another form gets 422, unless the header `Slotledger-Depot` names the depot of its first try. An id that the node has stored needs neither.

| Client | Evidence of the depot |
|---|---|
| `submit --id` without the prefix | The node or the state directory knows the id, or the user adds `--first-try` |
| `import`, and the library | The state directory, which binds each entry to a depot before its first try |
| The console | One queue for each depot. Its ids, `console-` and 32 hexadecimal digits, need no header, so a tab that was loaded before an upgrade keeps working. |
| An officers' operation | None is needed, since it has a nonce |

Requiring only the prefix was rejected. A program that replays its ids would have had to rename them, and each renamed id is a new entry. So would every id that `import` has read from a file.
A field in the body was rejected because earlier releases refuse unknown fields.

**Cost.** A program with other ids must send the header. The manual of 0.4.0 asked for the prefix over HTTP, but two of its `submit` examples lacked it.

## Why the request must name its depot

An id need only be unique at its depot. So these two histories give depot 1 the same request and the same ledger:

- A client tried id `a` at depot 0, where it applied, and repeats it at depot 1.
- Two clients each chose id `a` for an equal delivery. The first try at depot 1 was lost, and its client repeats it.

The second request must apply and the first must not. Ids on air would not separate them either.
`first_tried_height` is no evidence, since all depots have the same heights. Refusing a retry that equals another depot's entry
would refuse the second history, and would miss a first try that is still pending.

## Attempt: comparing a retry with other depots' entries

A prototype answered `unknown` to a request with `first_tried_height` and an unbound id, if another depot had committed an equal entry above that height. On four processes:

| Case | Answer |
|---|---|
| The first try committed 3 s earlier | `unknown`, as intended |
| The first try is pending, or its block has not reached this node | It applies twice |
| Another client retries its own equal entry, under another id | `unknown`, and its delivery is not booked |

A client changes depots because the first one does not answer, so the second case is the usual one. The third breaks plain work. It was not kept.

## Attempt: ids on air

They would let a node with a new disk recognize its entries. A prototype made the row codec add 4 bytes to each row. That is a lower
bound of the cost, as stored entries did not grow. The simulator ran 150 nodes with stand-in signatures, on seeds 9701 to 9703.

| Scenario | p99 s, without and with ids | Maximum s | Late or uncommitted entries |
|---|---|---|---|
| `counter` | 9.9 to 10.3; 13.0 to 13.5 | 13.3; 21.2 | 0; 0 |
| `counter_silent` | 10.4 to 11.0; 12.9 to 13.5 | 16.6; 24.9 | 0; 0 |
| `counter_mixed` | 21.1 to 28.1; 21.5 to 33.3 | 36.1; 42.9 | 0; 0 |
| `counter_capacity` | 29.2 to 32.6; none | 45.4; none | 1; 500,991 of 544,548 |

The plain day keeps the deadline and the scenario at capacity collapses, so it was not kept. A shorter fingerprint would confirm
another client's equal entry by chance. `unknown` is the answer that the requirements ask for, and nothing applies twice.

Without airtime no fix is possible. An id then exists only on the lost disk, and two clients that sent equal entries leave the same blocks whichever committed.

## Tests

`bound_id_is_accepted_only_at_its_depot` and `retry_at_another_depot_applies_once` in `crates/node/src/tests/retries.rs`, and `*_is_refused_at_another_depot_*` in
`tests/submit_command.rs`. The expected failure is `retry_after_a_lost_disk_gets_its_first_result`.
