# The migration merged equal entries, and committed before the replay

Found by models acting as testers, with releases 0.1.0 and 0.2.0 on real processes.

- A depot lost its disk under 0.1.0, after three equal receipts. After the upgrade `without_id` listed one, without a position.
  The migration read the table `orphans`, whose key is the content. It now walks the stored blocks, also in a database that
  0.2.0 has migrated. Sequence numbers are counted from the start, or back from the state after a gap; between two gaps they
  stay unknown.
- When a release could not replay a stored block, it called the database corrupt and had already migrated it, so the earlier
  release refused it too. The migration now follows the replay, and the message says to run the release that wrote the block.

Tests: `crates/node/src/tests/migration.rs`.

Cost: one pass over the blocks and the submissions, only at a depot that has such entries. It was not measured on a year.
