# An operation applied when it no longer meant what officers had read

**Found by** models acting as testers, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A `restore-allowance` that was signed by file, or approved late with `--effective-date`, gave a second ration in the next period. | Only approvals by radio compared periods, and only without a schedule. A file had no date. | The operation has a date, and `apply_proposal` checks it. Every path calls that function. |
| A pending `restore-allowance` was approved after `undo-depots` had returned that allowance and the household had collected. | It cleared whatever was charged when it applied. | It states the quantity and the last collection that officers have seen. A reversal and an equal issue at the same depot on the same date cannot be told from them. |
| A scheduled "each household may collect 60 kg" applied to each person after a later `--per person`. | The basis is only in the labels, which were checked at the approval. | A `SignedBasis` record keeps it, and the operation is dropped if it has changed. |
| A scheduled `set-officers` made a key valid again that officers had revoked meanwhile. | A change of officers dropped only pending publications. | It also drops the lists that were scheduled before it. |
| A pending `undo-depots` would undo the honest work of a depot that had since returned (from reading). | Its subject overlapped no change of members. | It is outdated then. |
| The suspension of a lost card hit the card that had replaced it meanwhile. | A suspension follows replacements, so that a family cannot evade it, and the text named only the old card. | `SuspendCard` is rejected once its card is replaced. A scheduled suspension, or one of a card that is replaced already, still follows the household, and its text says so. |
| `replace-key` with the depot's present key applied, and the stolen node kept committing. | Nothing compared the keys. | It is rejected. |
| An outdated `set-ration --per` was approved over a later cut of that ration. | `list_subjects` had a default arm, which took it for a ledger-wide setting. | Its subject is the item, and the match is exhaustive. |
| The second operation of a scheduled proposal applied although the first was dropped. | A bundle was scheduled as independent operations. | A `ScheduledBundle` record remembers the result of the first. Reports read it too. |

**Rejected.** A date in every bundle would have needed a new proposal file and message kind, and would not tell a card that was replaced on
that date before the proposal from one that was replaced after it. `cancel` still drops only the operation that it names, as its text says.

**Tests.** `every_kind_of_operation_has_one_result_on_every_path_after_any_delay` runs each variant by radio, by file and scheduled. The other
tests of `operation_paths.rs` have one case each.

**Cost.** Two operations of rule version 5, and about 12 bytes of state for each scheduled proposal of several operations.
