# A deferred excess outlived its cause, and a former limit hid one

Found by a model acting as tester: the first six cases on real processes, and the last two with the reference model. They arose with rule version 5, before its release.

## How it showed

| Case | Result |
|---|---|
| New arrivals get their ration on paper, and their depot then registers or splits them onto that card | All but one person's share was deferred. They collected it again, and lost it in the next period. |
| A tally row is entered twice, the next period's paper is booked, and then the duplicate is reversed | The same, for that period's whole ration. |
| Officers raise a limit after a split, or restore the allowance of the card that was split | The same, for an excess from before the split or on the new card. |
| Officers change the length of the period | An excess counted twice in the new period. |
| A smaller limit has an effective date, and a second ration on paper has that date | It was judged by the former limit, and not deducted. |
| The same with a smaller size | The same. |
| A wrong date applies a scheduled size, limit or optional register early, and is set back | Earlier paper was judged by the setting that was never due. |
| A wrong date lies far ahead after a registration was reversed | The card's record expired, and its paper was rejected. |

## Cause

An overdraw is stored when its handover is booked. Only a larger size or limit released it, and only in the household's last stage of the present period.
The history of sizes and limits had only the date of each change, so the former value counted for that whole date.

## Fix

`rules/handovers/release.rs` returns an overdraw to its period wherever its stage has room, and defers again what later stages then have too much.
A larger size or limit, a new period length, a registration, a split, `restore-allowance` and a refund in an earlier period all call it. An overdraw has its handover's date instead of its period's first.

A change that was scheduled for a date precedes that date's handovers. A set-back leaves no former value in the history, and former homes expire by the retention date.
A provisional registration no longer counts as an arrival of persons, which had marked paper of the period before it as an excess.

Each row has a test in `handovers`. The reference model now defers and releases excesses too, so they stand during its later steps, and it also checks `remaining` and the `over_allowance` marker.

## Cost

No format changes. A household has an overdraw for each date instead of each period. A refund in an earlier period reads the family's overdraws.
