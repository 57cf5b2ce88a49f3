# A late issue or a count changed the wrong lot

**Found by** a model acting as tester, on real processes.

- A paper issue of lot A1 was imported after A1 had been recalled and B2 had arrived. It was booked from B2, so `recall`
  omitted the household. The ledger applied today's lots and recalls to `issued_on`.
- A count that named one of a lot code's two expiry dates was compared with both, and deleted the other stock.

**Fix.** Rule version 3 records when each lot arrives, is drawn from, and is recalled or released. A late issue without `lot` is
rejected with `lot_uncertain` if another lot may have been the first usable one on its date. The console's tally row has a
field for the lot. A count that names one of several dates is rejected with `several_expiry_dates`.

Requiring `lot` whenever the depot holds two lots would refuse most tally sheets. Choosing among the lots of that date is
a guess, because a receipt may be booked late too. A handover before version 3 needs its lot if the depot holds several.

The first form recorded only a lot's first arrival and its running out. A tester showed four ways past it: a lot that came
back by a `return`, a lot that was replenished, sheets booked out of date order, and an arrival under 0.2.0. The history now has
every arrival with its quantity, and the last withdrawal of each lot.

Three later finds: a lot that the late issue itself would empty was not compared with the recalled one; a lot that ran out before
version 3 was unknown, for which the undo log is now read, and an incomplete one rejects; and a recall under 0.2.0 rejected late
issues for good. A recall under a lagging date now follows that date's correction.

**Open.** A handover that is booked before an earlier paper issue can take the lot that the earlier one had used up. Up to that
booking the ledger has the same entries as if there were no earlier sheet, so no rule can give both histories their lot. A build that required `lot` whenever a second usable lot is held prevented it for late
issues, and refused the plain sheet of any depot with two lots. The earlier sheet is rejected when it comes, which shows the mistake.

**Tests.** `late_lots.rs`, `count_cannot_name_one_of_two_expiry_dates`, and the lots in `physical_stock.rs`.

**Cost.** At most 64 arrivals and 64 withdrawals per depot and item. A lot's issues write once a day. `bug-count-corrects-twice.md` has the time of both histories together.
