# Three decisions about a scan missed a check

**Found by** a model acting as tester, on unchanged processes and in Chromium.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A tally row of 20 kg replaced a scan of 25 kg that was 3,600 entries old, and 45 kg were booked | The ledger rejected the withdrawal as too late, and applied the row | The node neither offers nor accepts the replacement if the scan will have left the undo log. That holds for **Mark as given** too | `row_does_not_replace_a_scan_that_is_too_old_to_be_reversed` |
| The retry of a row with `replaces_id` got 422 after a lost disk, although the row had committed. Its client would enter it again | A decision was admitted before the search for a lost try | That search comes first, so the status is `unknown` | `retry_of_a_replacing_row_that_committed_from_a_lost_disk_is_unknown` |
| A phone without Wi-Fi marked a scan as given on paper, and another device withdrew it. The phone then dropped its mark, and nothing said that the goods were unbooked | The verdict `withdrawn` cleared every mark | It clears only a mark that the node has accepted. Otherwise the card says **Given, but not booked** | "keeps a paper mark that the node lacked" in `tests/console/decisions.test.js` |

**Cost.** A replacement by goods that have left executes the depot's queue once more. A scan that is too old keeps its own date and quantity, and a count or `restore-allowance` must correct those.
