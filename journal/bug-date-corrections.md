# Corrected dates gave two rations or none

Found by models acting as testers, on real processes.

## Symptom

- An ordinary midnight, or a second wrong jump, undid the officers' correction.
- A mistyped correction left collections in an earlier period.
- A smaller ration in the next period looked like an advance.
- A wrong date that lasted a week deleted current collections.
- `undo-depots` and the depots' caps used uncorrected dates.
- A collection under a year that was mistyped under 0.1.0 counted in every period after the upgrade.
- A mistyped past date, or two changes of period, disabled the check for deleted collections.

## Cause

The ledger judged a correction by the size of the next jump alone, and derived what it had deleted from its present settings.

## Fix

Nodes confirm a date that was set back with one calendar entry each, and `rules/date_history.rs` judges by those and by the
dates that recent jumps started from. Collections expire one day per day for 45 days after a jump. Each item keeps its horizon
and its former limit.

Never undoing a correction by a step of one day was rejected: it gives a second ration if that correction was the mistake.
Half of the clocks still move the date, and start a period early if they are wrong. Two of four clocks that are a week ahead commit
the same entries as two right ones beside two that lost a week in a power cut, so no rule can refuse the first ration and grant
the second. The finds of a repeated wrong jump and of deleted collections also need two of four clocks to move the date.

The histories of `physical_stock.rs` then found that overruling a mistaken set-back also undid the confirmed one before it, and that a
set-back to the start of an outage stood if the date had been a day ahead. Both are fixed. Seed 2823 had a second wrong date that
undid a confirmed correction, after which its own correction looked like an overshoot. A jump from a confirmed date now keeps its origin.
A late issue of the very date of a mistaken set-back moved with that day's collections; a node with a later date now holds it until the ledger follows, for
at most 30 s, or 5 minutes if more than f depots share its date.

An outage that ends on the very date that officers have just corrected has the entries of a mistaken set-back that lagging clocks confirmed,
a short power cut, and its repair. One reading refuses a ration, and the other gives a second one. So if half of the depots have restarted
since the set-back, that `set-date` is rejected until it states which happened. It costs one more proposal in that case only.

A model acting as tester undid a mistaken set-back in two steps. The first closed the set-back, so the collections of the true date stayed in an
earlier period, and every household got a second ration. It now stays open while officers leave the date before one that was reached without a jump.
If the set-back cancelled a jump, it still closes: the entries equal those of a right correction and two outages.

## Open

The depots' reports cannot be rejected. If the date ran two or more days ahead without a jump, officers set it back, and a stall then lasts
for about as many days, the reports equal those of clocks that confirmed a mistaken set-back because they were implausible, and were then
corrected. The ledger takes the reading that gives no second ration.

If a mistaken set-back outlasts that timeout, because half of the clocks are wrong too, a late issue of its date still moves. The clerk may have
copied the wrong date for a handover of today, which gives the same request, and leaving that one in the earlier period would give a second ration.

A model acting as tester also undid a confirmed set-back to one day before the true date, and across a second set-back. That day now counts as a return after a set-back
of over 92 days (a tester showed that it undid right corrections of a few days),
which fixes the first sequence, except that the last day's collections are dated a day early. It does nothing for the second, in which the second set-back
closes the first. A set-back of 46 days that is undone to one or two days before the true date frees a ration too, as a later tester showed.

## Test

`date_corrections.rs`, and the seeded histories of `rations.rs`, which fail under rule version 2.
