# A retry, a stall or a missing sheet moved an entry across a count

**Found by** models acting as testers, on unchanged processes.

**Cause.** "Now" meant the moment at which some node happened to admit or execute the entry.

| How it showed | Fix |
|---|---|
| A delivery of "now" was retried after a lost disk and a count, and was added twice | The node turns `first_tried_height` into the depot's sequence number at that height. A count from there on is asked about, even one that stated that everything was booked. |
| Likewise, the retry of a count without a sheet erased the movements since its first try | Those movements are in doubt |
| A count of this moment absorbed a waiting scan | It gets the present sheet. Each answer names that sheet, since the scan may commit meanwhile. |
| A count that moved to a replacement node erased 500 l of later issues | The list gives a pending count its cut-off as `after_sequence` |
| A sheet of an outage's third day got the date of its first | Only an entry that moves stock bounds a sheet's date, since any other may commit under a lagging one. Without such an entry, the depot's own date does. |
| An undated delivery at the offline counter repeated a count | It is asked about as online, and gets the count's date if that has seen it |
| Before a future start date, a count got that date and absorbed a later delivery | Such a count's dates reach back 14 days before the depot's true date, so a document of those days is asked about |
| After a lost disk, a dated count subtracted an issue that had left before it | A lost entry is in doubt for every count, and not only for one with a sheet |

**Tests.** `stock_is_the_physical_one_after_retries_stalls_and_lost_disks` is seeded and runs through the replica. Its people answer from what they did. `crates/sim/src/offline_search/times.rs` has the other cases.

**Options that were dropped.** Refusing every movement before the start date would keep depots from stocking up. An import states a height at its first try too, so a request with `previous_id` is never taken for a retry.

**Cost.** More questions for retries, and for a count without a sheet behind a waiting issue. The client library forgets a first try that got a question, so the commands meet no new one there.
