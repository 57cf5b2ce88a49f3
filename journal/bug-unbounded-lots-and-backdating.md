# A hostile depot could hold 32,768 lots, and backdate a late issue without a bound

**Found by** review.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A depot receives 32 lots of each of 1,024 items | Only each item had a limit | At most 4,096 lots beyond two of each item, and twice that through reversals | `lots_of_a_depot_are_limited_in_all` |
| A late issue states an old date of acceptance, and so passes `--max-age-days` | The ledger took that date on trust, since an honest entry may wait through an outage | The date counts only from 14 days before today, or before the start of the depot's present or recent absence | `depot_that_keeps_committing_cannot_backdate_the_acceptance_of_a_late_issue` |

An exact count of lots would need a write in each issue that empties one, and a scan of the stock in each receipt would make an honest pharmacy's entries costly. The state has an upper bound instead, which only receipts raise.
It is recounted when it reaches the limit. Lots from before rule version 5 count from the first recount.

**What remains.** A hostile depot can backdate by 14 days, and by as long as it really stays silent. Its entries are then those of an honest depot in an outage, so no rule can tell them apart.

**Cost.** One small record for a depot with a third lot of an item.
