# The fingerprint, the configuration's lock and the saved tokens

Models that acted as testers found these.

| Symptom | Cause | Fix |
|---|---|---|
| A `link-keys.json` with two depots swapped gave another index under the same fingerprint. | The fingerprint covered only the chain and the link key. | It covers the file's committee. |
| `token revoke` hung while the node ran, if `data_dir` was the directory of `node.toml`. | Edits locked the directory, as the node does. | An edit locks the file itself, and a new file has a temporary lock file. |
| The steps of "Many disks are lost" made a revoked token valid again. | They put back a saved copy of `node.toml`. | They add and remove one line. |

Tests: `tests/ceremony.rs`; `tests/manual.rs` runs the steps.
