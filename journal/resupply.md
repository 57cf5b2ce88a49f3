# Resupply, messages and the feed

Days of cover divided stock by the recent rate of issue. After a monthly distribution, a depot with 11,712 kg that owed 636 kg was "out in one day".

## The plan

Rations now come from the register, and only other use is still a measured rate.

| Question | Chosen | Rejected |
|---|---|---|
| Horizon | The same number of days for every item | To the end of the next period: 14 days for kerosene, two years for a tarpaulin |
| Other use of a rationed item | All issues less the collections that the state keeps | A table of issues to recipients: empty for 30 days after an upgrade, and a reversal does not know its recipient |
| Lots | A day-by-day projection, first expiry first | Sums: a lot that expires in 5 days met the need of 30 |
| Sums over the register | One scan per request, off the HTTP thread | Running sums in the state: each rule that touches an allowance would have to keep them |

The scan of 200,000 households first took 1.3 s on a loaded machine, of which map lookups were a third. With arrays it takes 0.6 s, mostly decoding.

**A small remainder.** A day without an issue was left out of the rate only at a stock of exactly 0, so 3 l of diesel made 18 idle days count, and the need read
21,429 l for 150,000. Such a day now counts only if the stock could have met the mean day, which is the least fixed point of that mean. The smallest issue as a threshold was
rejected: a clinic's monthly 9,000 with 5,000 left would read as 9,000 a day. Two errors remain, since the ledger cannot tell them from true demand. A remainder above the mean
day but below a drum counts as stock. A depot that passes a whole delivery on at once seems to need it daily, so the page says how many days the estimate has.

## Requests

A waybill fills requests by a rule, oldest first, and names none, so a transfer is no larger on air. A request keeps its 24 largest fills, by which a loss or a return reopens it.
Keeping the first 24 would have let one-gram waybills hide the loss of a real one.

## Rations per household

The even share of a per-person ration, rounded up, gave the parent household a second tarpaulin after every split. Carrying nothing on a merge allowed
split, collect, merge, split. Each collection now counts once, in full, for every household that has one of its persons.

## Hostile depots

One depot's messages, requests and holds occupy under 24 KiB, so 1.2 MiB for 49. Airtime was measured at 150 nodes with seeds 91001 and 91002, by the loop of
`crates/sim/tests/publications.rs`. Depots 0 and 1 issue every 5 s, and depot 0 also sends 20 messages of 120 bytes, each as soon as the last has committed.

| 49 depots submit, as fast as they can | Longest wait of an issue at depot 1 | At depot 0 | All 20 messages |
|---|---|---|---|
| Nothing | 6.8, 6.3 s | 8.0, 6.5 s | 128, 121 s |
| Issues | 11.5, 12.3 s | 12.5, 14.0 s | 230, 220 s |
| Messages, ignoring the quota | 13.0, 11.8 s | 41.3, 42.8 s | over 570, 530 s |

Hostile messages thus cost other depots no more than hostile issues do. But under a flood of large entries a depot's own message takes about half a minute, and its issues
wait behind it. They could overtake it only if the queue could be reordered, and a count's cut-off relies on that order.

## The feed

Movements are stored in their block's row, so no damaged index can hide one. Deriving those of plain issues from the entry would save most of the added disk, and was not built. A page
has whole blocks, so a cursor is a height and a hash, and is valid at every node. The migration does not execute old blocks, which takes 19 minutes for a year; the feed reports them as a gap.

## TLS

rustls has deprecated its `ring` provider and ureq links `aws-lc-rs`, so the node uses that too.

## The rate of use is a plain mean

Leaving out the days without enough stock turned one issue of a whole delivery into a daily need (600,000 l for 20,000), and still counted the days with a remainder
below a drum. No threshold separates those histories from true demand, so the inference is deleted, with the table `opening_stocks` and the scan of all stock at each midnight.
Other use is now the issues of the observed days, divided by their number.

That understates the need of a depot that was empty. Only its staff know that need, and they already state it in a request. An open request now is a lower bound of
the depot's shortage, and leaves it no surplus. It is a bound and not a further need, because **Request** on a suggested transfer would otherwise double the shortage. The valley's total
ignores requests, so no hostile depot can inflate it that way.

| Rejected | Why |
|---|---|
| The rate between the first and the last issue | A distribution on two consecutive days reads as a daily need |
| A stated monthly use per depot and item | A new entry kind and a new duty, for a figure that a request gives when it matters |
