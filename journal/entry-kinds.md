# One file for each entry kind

## Problem

The kind `hold_lot` was spread over 13 source files of the ledger, and the modules of that crate formed one import cycle of 18. Lists of kinds
that the compiler did not check had drifted: `export entries` and the help of `submit` both lacked the acknowledgement among the generated kinds.

## Options

| Option | Verdict |
|---|---|
| Keep the variants' fields in `Entry`, and move only functions | No caller changes, but nine matches remain, each with an arm that forwards the fields. |
| Trait objects | An allocation for each decoded entry, and no patterns for reports. |
| **A type for each variant, a trait, and one macro that dispatches** | Chosen. Patterns become `Entry::Issue(Issue { .. })`. |

A file that has both its codec and its execution needs the executor, so the executor must not know `Entry`. The layers are now `fields`, `request`,
`admin`, `state`, `rules`, `kinds`, `entry`, `block`, `execution` and `ledger`. The check covers imports only: a shared rule still calls a few methods
that a kind's file adds to the executor, such as `check_not_held`.

The answers that every kind must give are one struct without defaults, so a new kind cannot omit one.

## Check

A throwaway reversible kind with its own table, under a new rule version, needed its file, six edits in lists, and seven arms that the compiler
demanded. One test had version 5 as its example of an unsupported one.
