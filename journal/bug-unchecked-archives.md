# `export archive` and `verify` reported success for what they had not checked

Found by models acting as testers, on real processes, except the certificates, which the project had recorded.

| Trigger | Symptom | Fix |
|---|---|---|
| The file is a longer archive of another history | It was kept and called valid | The last common block is compared |
| The depot is suspended | An old archive, with exit code 0 | A stale node needs `--allow-stale` |
| Two exports to one file | The slower one replaced the newer archive | They lock `.NAME.lock` before they read the file |
| A bad certificate inside a segment | `verify` and `restore` accepted it, and the node served it | All certificates are verified, in parallel; `export archive` verifies the new ones |
| A field is added to a receipt's header | The receipt verified | A field that the parsed receipt lacks is refused |

The first lock was on the archive's directory. A node and a local cluster lock theirs too, so an export into one never ended.

## Tests

`tests/records/export.rs`, `crates/records/tests/archive.rs` and `receipts.rs`.

## Cost

`verify` of 3,000 blocks with 100 signers took 3.9 s of CPU time instead of 0.5 s, and 1.0 s instead of 0.6 s on 32 cores. For a year that
extrapolates to 75 core-minutes, in `verify`, `restore` and a first export. `--checkpoint-certificates` is the earlier check.
