# Refusals at the counter that remain

Models acting as testers found these. Each refusal records nothing and gives no wrong answer. No fix was built, so the options are from reading the code.

| Refusal | A possible fix, and why it was not made | Expected failure |
|---|---|---|
| Ordinary scans get 429 behind a backlog of offline entries | They would have to overtake the queue, whose order identifies its entries and protects `home_depot` | None |
| The counter refuses a load that was sent during the outage | The confirmation would have to wait for its waybill outside the queue, and its goods could not be issued meanwhile | `load_that_was_sent_during_the_outage_is_confirmed_at_the_counter` |
| A count without a sheet is asked about a pending scan | The goods may have left on paper without a mark, which only a person knows | `count_without_a_sheet_needs_no_answer_about_a_pending_scan` |
| After a lost disk, the depot's households wait for the confirmation of the resend | With an intact key directory, `node.offline` could show that `node.unbooked` is complete. That drops a documented safeguard against a second ration, and does nothing for a new key. | `depot_that_has_served_nobody_offline_serves_after_a_lost_disk` |
| A slow reader of a long series delays the other series | Each series holds a copy of the state, so two do not fit in memory. A shorter deadline would fail imports over slow links. | None |
