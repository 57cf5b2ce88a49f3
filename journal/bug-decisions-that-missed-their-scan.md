# Withdrawals, paper marks and tally rows that missed their scan

**Found by** models acting as testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A row that replaced a scan with the status `unknown` booked the goods twice, and a withdrawal left them booked | Nothing identified that scan's entry | The node refuses a new decision about such a scan. An equal entry may be another visit's, so it does not guess. | `decision_about_a_scan_whose_block_was_skipped_is_refused` |
| After two lost disks, a withdrawn offline handover stayed booked, and its withdrawal read as recorded | The withdrawal fell back to its predicted position, and its used tag passed for an earlier copy | The node finds the handover by its tag, and reports that rejection | `withdrawal_reverses_its_offline_handover_after_two_lost_disks` |
| A backup sent a withdrawal again, which read as rejected | A reversed scan was not recognized at its position | The copy names that position, and its verdict is `recorded`. Its `outcome` stays that of the copy. | `withdrawal_of_a_backup_that_has_committed_since_is_not_rejected` |
| A card was scanned twice and the later scan was given on paper. The earlier one said "hand over". | A mark concerned only its own id | It also marks the earlier waiting scans that would make the ledger reject it | `earlier_scan_is_not_handed_over_if_it_takes_the_allowance_of_one_that_was_given_on_paper` |
| A clerk's withdrawal after the commit blocked **Same handover** | It counted as a decision, although it only flags | The row may replace that scan | `row_replaces_a_scan_that_a_clerk_has_withdrawn_after_its_commit` |
| A row was booked beside a scan from a phone with a wrong date | Only the device's date and the commit's were compared | So is every date on which the scan waited | `tally_row_is_compared_with_the_dates_on_which_a_scan_waited_*` |
| A row could not correct its scan's lot, so a recall missed the household | Only dates and quantities were compared | So are the booked lots | `tally_row_may_replace_a_scan_that_has_booked_another_lot` |

A marked scan that the ledger rejects has [its own page](bug-rejected-scan-lost-its-paper-handover.md).

The node does not reverse a scan whose lot expired while its block was locked. Its goods may have left on paper without a mark, and its tally row may have been cancelled as booked.
