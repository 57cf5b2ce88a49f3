# Retries at a node without the depot's ids were refused or left open

Models acting as testers found three cases on unchanged processes. Nothing applied twice.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| After a lost disk, the retry of an applied entry got 412 | Its `checked_id` or `previous_id` was checked before the entries without ids | If an earlier try may have been recorded, a failed condition gives `unknown` | `retry_of_an_applied_entry_is_unknown_*` in `crates/node` |
| The repeat that `submit` advises was `unknown`, because of an equal entry from before its first try | Any `--id` counted as possibly used by another machine | The state directory records the ids that it has generated | `repeat_of_a_generated_id_*` in `tests/submit_command.rs` |
| An entry of a replaced node got 428 at the new one | The instructions omitted `first_tried_height` | They name the old node's height, up to which the entry has not committed | None; only texts changed |

The first fix of the 412 recorded that `unknown`, with its `source`. A tester showed that a running import then took the lost rows before it for settled, and exited with 0.
A request whose condition fails is now never recorded.
