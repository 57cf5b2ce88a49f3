# The resupply plan missed shortages and repeated transfers

Found by models acting as testers, on real nodes of 0.4.0.

| How it showed | Cause | Fix |
|---|---|---|
| One depot got next month's rice while another had none for today. | Depots were sorted by their first shortage, and each got everything. | The needs of all depots are served in order of date. |
| A followed plan sent 20,000 l for a request of 5,000. Two depots were told to send the same goods. | The planner dropped the request's addressee, whose waybills alone fill it. | Goods are assigned only as far as they reduce the request or the computed need. |
| A ration that was booked late erased the clinics' use. | Other use was the difference of two records with different dates and retention. | `daily_issues` keeps households and recipients apart. The subtraction remains only for rows of earlier releases, which leave the average after 30 days. |
| A scheduled ration was ignored. | Today's limit served for every period. | `Ledger::predict_catalogs` applies the dated operations day by day. |
| `resupply plan` said that nobody runs short while 120 t were missing. | It printed neither the valley's total nor the need without a depot. | It prints both. |
| "To spare" left out goods in transit, while "short" counted them. | Needs took the stock before the transit. | They take the transit first. |
| A depot was sent the lot that it had on hold, although the sender had another. | The planner knew only the holds on a depot's own stock. | Such a lot meets no need of that depot, and joins no exchange. |
| The valley had no shortage while only a removed depot had rice. | Its row added the goods of inactive depots. | It omits them from the usable stock. |

Sorting by date is not enough with lots. A depot may use its long-lived lot early and run short later, while another depot's short-lived lot expires unused.
`find_goods` therefore looks for a chain of exchanges, which is an augmenting path. It costs a scan of all assignments for each such need.
Serving day by day also spread each surplus over many receivers, which a browser test showed. `merge_loads` deals interchangeable goods again, so an item without lots or
requests needs fewer transfers than there are depots.

`crates/node/src/resupply/tests.rs` follows the plans of 8,000 random valleys unit by unit, and compares the unmet needs with those of one pooled store.
`crates/node/src/tests/resupply.rs` has the testers' cases.

A depot that was out of an item still has too low a mean. The ledger cannot tell a day without demand from a day without stock, so the depot must file a request.
No estimate from the ledger can fix that. Take a depot that issues its 5,000 l to a clinic over five days, and then has none for 25. In one run the clinic needs 1,000 l a day, and in the other it has drawn its month's supply.
The entries and the stock of every day are equal, and the true needs are 30,000 and 5,000 l. Omitting the empty days is wrong in the second run by as much as the plain mean is in the first. It was built once, and removed for that reason.

A script outside the product compared three estimates for a depot that starts with 5,000 l and gets its shortage every 30 days, for six months. Each cell has the first delivery and the unmet need, in litres.

| True use | Plain mean | Mean of the stocked days | The same, but at most twice the plain mean |
|---|---|---|---|
| 1,000 l a day | 5,000 and 150,000 | 30,000 and 25,000 | 10,000 and 55,000 |
| 5,000 l a month, in five days | 5,000 and 0 | 30,000 and 0 | 10,000 and 0 |
| 5,000 l once | 5,000 and 0 | 150,000 and 0 | 10,000 and 0 |

The plain mean never learns the first use, whereas the limited one reaches it with the third delivery. But that doubles the first delivery in the other two cases, so it trades one wrong figure for another.
It was not built. It needs each day's stock, which `daily_issues` could give by also summing the other movements.
