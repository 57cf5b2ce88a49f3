# The status showed an empty queue before its height had the entries

**Found by** a model acting as tester. A script waited for `pending_count` 0, and then read a stock that lacked the last entry, in one of four runs on a loaded host.

**How it showed.** With a poll every millisecond, 19 of 30 statuses with `pending_count` 0 had a height below that of the accepted entry, and the stock at that height lacked it. Waiting for the entry itself gave 0 of 30.

**Cause.** The count came from the core, and the height from the view, which follows one sync later. Each read was right for its own height. By the code, the count was also 0 until the core had booted.

**Fix.** The view counts the submissions that are pending at its height, and the status shows the larger of the two counts.

**Test.** `status_without_pending_entries_has_the_height_of_the_last_one`.
