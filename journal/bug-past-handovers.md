# A past handover depended on when and how it was booked

Found by a model acting as tester, on real processes.

## How it showed

| Case | Result |
|---|---|
| Two persons get their 100 kg on paper after four others have split off that day | The 100 kg were divided among all six. One card collected again, and the other lost a part of its ration. |
| A dated issue from before a split is booked after it | Only those who stayed were charged. `report distribution` counted two persons instead of six. |
| Paper on a card whose merge had expired, or whose split was undone since | Nobody was charged, or the row was rejected. |
| A second ration on a split card is booked in the next period | It was not marked. |
| The household moves, the row passes its age limit in the queue, or a device turns up after the acknowledgement | The handover was rejected, and the household collected again. |
| A second ration under a wrong date, on a card that was split off | It was never deducted. |
| A ration per household on the card of an undone split | It stayed on the card, and blocked the next family. |
| A merge is undone at a household that was over its limit | The persons who went back took that excess along. |
| An offline handover commits over 14 days after its period | Its allowance was not checked. |
| Split or merged persons are scanned again at the same depot | The counter said **Hand over** instead of **Issued earlier**. |
| A split is undone, its card is registered for others and suspended, and gets a late issue | The household that had been split was charged. |

## Cause

There were three implementations. A dated issue followed every move, a late issue preceded every move of its date, and only an offline issue had a position.
Each judged permission and excess by the state at its commit.

## Fix, in rule version 5

`rules/handovers` charges all three at a position among the household's moves, by the sizes and limits between the handover and the end of its period.

- **Position.** The dates decide, and the node asks `household_change` if they leave several positions at which the card had persons. A split, a merge and their reversal carry the date of their acceptance.
  The answer is an index among the permitted positions. A change number would shift while a split is pending, and a height cannot separate two moves of one block.
- **Permission.** The state keeps former homes, the last 32 sizes and limits, the replaced policy for late issues and the date on which the register became required.
  A node adds `accepted_on` to a handover that would apply at its acceptance, which also tells that the changes of that day came later.
- **Excess.** A late issue's excess becomes an overdraw, as an offline issue's does. If officers then raise the size or the limit, it returns to its period, as if the paper had been booked afterwards.
- **Silent depots.** Collections are kept for the periods that a home depot may have served in the 14 days after its last entry, until 14 days after its return.

`handover_model` follows what each person has physically got, and books each history promptly and late. Under rule version 4, 16 of its first 20 histories fail; under version 5, none of 1,500.
Those had 5,965 papers that were booked after a move, 5,310 offline issues and 2,626 questions. `handovers` has a test for each row above.

## Options that failed

| Option | Why not |
|---|---|
| Book every dated issue over the limit, and mark it | Any clerk could then exceed a limit by backdating, without a supervisor or the officers' cap. It is booked so only if it fitted at its acceptance, and the policy for late issues permits it. |
| Bound a pending row's delay at 14 days | A longer outage would reject goods that have left. A hostile depot can already backdate a receipt or an offline issue. |
| Let those who stay keep all that they had collected before an undone merge | The test of shares found a second ration: another merge had been undone in between, against the shares of the persons who now went back. Only the excess stays. |
| Show `used` without the deferred excess, as for offline issues before | A program that compares `used` with its own sum of late issues would break. |
| Keep the record of a reversed registration for late issues, and nothing else | Its card could not replace another for a month. A replacement now deletes that record. |

## Cost

A late or dated issue, a split, a merge and the reversal of either have 4 more bytes on air. Every ledger now keeps moves as long as one with an offline counter did:
two periods and 14 days beyond the collections, so the limit of 32 recent changes of a family spans about 120 days with monthly rations.

A family's usages are now ordered against its moves once per load, an overdraw no longer reloads the family, and compaction groups the usages before it compares pairs.
After 30 merges of two households, an offline basket of 8 lines that overdraws took a median of 23 ms, or 51 ms with a ration per household. It now takes 8 and 10 ms.
That is one run each, unoptimized beyond level 1, on a loaded host. Nothing limits the work of a whole block yet.
