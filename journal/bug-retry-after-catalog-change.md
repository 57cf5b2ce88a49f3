# A retry was compared under the present catalog

Found by several models acting as testers. Officers resized or removed a pack, or renamed an item, between two tries.

| Where | Symptom |
|---|---|
| An intact node | 409 or 422 for an entry that had applied |
| A node that lost its disk | The retry applied again: 90 kg for 50 |
| `submit` at another depot | The repeat was not refused |

## Cause

An entry's identity was its encoding, and the request was encoded before its id was looked up.

## Fix

- The node looks the id up first. A submission stores a hash of the request as sent, and either that hash or equal content makes a repeat.
- An orphan has no request. Once any name, unit or pack has changed its meaning, `EntryRequest::may_resolve_to` treats
  names and packs as wildcards, and a match is answered like an equal orphan. So is a submission of an earlier release, which has no hash.
  After a gap or a migration the node assumes such a change.
- `submit` sends items and quantities as typed, and remembers which depot a counterparty's name denoted.

A wrong guess: registering a long card between two tries does not change its encoding, since only the genesis gives a
number a register index. The test passed without the code for that case, which was removed.

Keeping every catalog was rejected: a gap or a migration lacks the earlier ones, so the wildcards would still be needed.

## Cost

16 bytes for each submission. At a node that lost its disk, after such a change, more first tries in packs get 428.

## Tests

`crates/node/src/tests/retries.rs`, `crates/ledger/src/request/matching.rs`, `tests/submit_command.rs`
