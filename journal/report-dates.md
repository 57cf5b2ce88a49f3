# Reports date a movement by the day on which it happened

**Problem.** A delivery of 20 January that was booked on 3 February counted in February. With rule version 4 the entry states its date, and
a count that already reflects it gets an opposite adjustment. By booking, January would show a surplus that February takes back.

**Decision.** `monthly`, `stock-card`, `distribution` and `recall` use the stated date. `exceptions` and `export entries` stay by booking:
a backdated write-off must not land in a month that was already reviewed.

| Question | First guess | Why it was wrong | Rule |
|---|---|---|---|
| The date of the opposite adjustment | Its entry's | January would get the delivery and its cancellation, and keep the surplus. | A count's date |
| Which count | The last one, which the ledger uses | With counts in January and February, January's closing would exceed what was counted. | The first count after the movement |
| The date of a reversal | Its booking | A mistyped January delivery would stay in January for good. | Its target's stated date, but not before a count that saw the goods |

`crates/records/tests/report_dates.rs` books random documents up to 60 days late, with mistakes and their reversals, between random counts.
Each month must show the physical movements, and only the true losses as count differences.

| Where to compute it | Result |
|---|---|
| Totals by true month in each segment's summary | A new archive format, and a summary would depend on counts in other segments. |
| **Move the late movements when the report is built** | No format changes, and old archives work. `monthly` now decodes the entries from its month to the archive's end, where it read mostly summaries. |

**Costs.** A month is never final; the archive from which a report was printed reproduces it. Late issues of earlier releases also move to their
month of handover in `monthly`, as they already did in `distribution`.

**Undated entries.** At first they kept the day of their booking. That was wrong where a later entry proves an earlier day: a dated arrival
made `in_transit` negative, and a month's closing stock differed from a backdated count that included the entry. Both now give the entry an upper
bound (`date_bounds.rs`). Clamping `in_transit` at zero was rejected, because the goods would then be in both depots' closing stock. A confirmation
without a waybill does not name its transfers, so the report replays the open waybills of each route that has a backdated movement.

**Limit.** A transfer that states a later date than its arrival keeps it, because nothing shows which of the two is wrong.
