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
  names and packs as wildcards, and a match is answered like an equal orphan.
  After a gap or a migration the node assumes such a change.
- `submit` sends items and quantities as typed, and remembers which depot a counterparty's name denoted.

A model acting as tester then found three faults in the wildcards:

| Symptom | Cause | Fix |
|---|---|---|
| After the upgrade, an id of 2 bags confirmed 40 bags, which were never booked | A submission of an earlier release has no hash, and a wildcard match counted as its repeat | A wildcard match never confirms |
| After a lost disk, a retry applied again once its item name had become a new item's code | Every code counted as fixed | Only the codes of the genesis are; a later one may have named any older item |
| `submit` refused another depot's different entry with the same id | It used the wildcards without evidence of a change | The state directory stores a hash of the items' spellings for each id, and an unchanged hash gives an exact comparison |

Another showed that a pack named `t` takes precedence over the tonne, so a retry of `2 t` applied again after a lost disk. Adding such a pack now counts
as a change, and only the base unit as fixed, since the pack may also have been removed. The unit test had asserted that `0.5 t` is fixed.

A wrong guess: registering a long card between two tries does not change its encoding, since only the genesis gives a
number a register index. The test passed without the code for that case, which was removed.

That left a 409 for the true retry of such a submission. The node now reads the `set-item` operations from its blocks
(`ItemHistory`), and resolves the retry under the catalog of the entry's commit. A request that matches only an earlier catalog may be the
retry of an entry that was pending across the change, or another entry; it gets `unknown`, as does one behind a gap.
Accepting any earlier catalog was rejected, since it confirms 40 bags of 50 kg for a recorded 20. The blocks are read on demand,
256 at a time between other requests, so that no migration or `restore` has to carry the result.

The comparison with wildcards read every orphan for each request. It now reads the last 5,000 through an index, and takes the older ones
for possible matches. A request whose `first_tried_height` is recent reads only those above it.

## Cost

16 bytes for each submission. At a node that lost its disk, after such a change, more first tries in packs, in metric multiples or of added items get 428.
The first such retry after a start waits until the node has read the blocks up to its commit.
`submit` makes one more write to its state directory; the time was not measured.

## Tests

`crates/node/src/tests/retries.rs`, `crates/ledger/src/request/matching.rs`, `tests/submit_command.rs`
