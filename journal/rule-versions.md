# Rule versions

**Problem.** Fixing the rules changes what stored entries do, and blocks of release 0.1.0 must keep their outcomes and
roots. The chain id, the effects hash, officers' signatures and the state root all cover postcard bytes of live structs.

## Announcing a version

| Option | Result |
|---|---|
| A version inside the boot id | The first idea. A quorum's announcements span many blocks, so they must be in the state, or a node that starts from a snapshot disagrees. Release 0.1.0 stores nothing for a boot entry, so the first stored announcement would split the roots. |
| A calendar report of a far date | 0.1.0 stores it, but half of the depots doing so would move the date. |
| An officers' operation | Needs a manual step, and says nothing about what the depots run. |
| Fragment 0 of an operation that never completes | Chosen. 0.1.0 stores it and ignores its content. |

A fragment 0 discards the depot's incomplete operation, so a node waits until that has not grown for two minutes. An
operation in turn overwrites the announcement, and the node repeats it. Depots that announce falsely can stall a
half-upgraded ledger until a true quorum has upgraded; they cannot fork it.

On four real processes started by 0.1.0, entries committed at all four with one and with two nodes upgraded. The third
upgrade started version 2, and the old node stopped at that height.

## Keeping the released bytes

A frozen copy of the old types and rules would have doubled about 2,000 lines, and every query, archive and database row
would have needed two forms. Instead each type keeps its released bytes for the values that 0.1.0 could express: enums
and tables are appended to, `u32` and `u64` share their varints, and a struct with new fields is written as an impossible
released value followed by the new layout (`layout.rs`). The rules branch on the version where they differ.

`crates/ledger/testdata/release-0.1.0` has 260 blocks of random entries and operations that the released source executed,
with 22 kinds of rejection. Replaying them must give its block hash, outcome bytes, snapshot and state stream.
