# A flipped bit hid a row from a search

**Found by** a model that read the fix for damaged search rows, which checked only the rows that a search returns.

**How it showed.** One bit in a key of `search_keys`, or in a page's count of cells, removed an entry from `GET /v1/entries` without
an error. The console and `import` use that search to see whether a ration is booked already. A reversal, a gap, a change of the
committee or the voting state could vanish in the same way.

**Cause.** A checksum covers a row that is read, and says nothing about one that the b-tree no longer yields.

**Fix.** Every searched key is in a second b-tree, as the ids were already. A search runs on both, and a difference stops the node as
damage. The small tables are compared with their indexes at each start. `restore` rebuilds all of them.

SQLite's page checksums would cover every table, but need a C extension and a `VACUUM` of the whole database. The first version took a
failed read in `PRAGMA integrity_check` for damage, which the seeded test of disk faults showed.

A tester then hid a row of `effects`, and entries without an id lost their date and movements. That lookup, the comparison with
the latest orphans and the search for a book quantity now use both b-trees too.

**Damage while the node runs.** The comparison at the start did not protect a running node: a hidden row of `daily_issues`, `gaps`, `committees` or `variables` changed its answers until then.
Each read of those tables, and of `issue_dates`, now compares the keys that it touches in both b-trees. That is two more lookups in small trees, and was not timed. A periodic `integrity_check` would
only have shortened the time of wrong answers. Damage to a page that nothing reads is still found later, and changes no answer meanwhile. The test is `bit_that_flips_after_the_start_gives_an_error_or_the_intact_answers`.

**Test.** `crates/node/src/tests/hidden_rows.rs` flips bits in the header and the cells of every table and index.

**Cost.** On 35 generated days of the busiest depot, the copies are 23 MB of a database of 217 MB. A page of 200 results takes 1.6 to 3.8 ms.
