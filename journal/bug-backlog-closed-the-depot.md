# After an outage, a depot with offline entries refused every scan

**Found by** a model acting as tester: on 150 processes, 30 depots with 2,000 offline entries each answered 429 for all 8 minutes observed.

**Cause.** The counter closed with the first commit, while the queue's limit of about 150 entries refused every scan behind the backlog.

**Fix.** The node counts as committing only with at most 32 pending offline entries. Until then the counter stays open, and a supervisor can open it, as after a resend.
Its preview follows each block and includes the whole queue, and an acknowledgement stays behind the entries that precede it. So `home_depot` holds as in the outage.

**The option that was dropped.** Accepting ordinary scans behind the backlog would make them wait for up to half an hour.

**Test.** `counter_serves_until_its_backlog_has_drained`.

**Cost.** Under `any_depot`, the time in which a household can collect twice lasts until the backlog has drained. Visitors, and programs that never send `is_offline`, still get 429 meanwhile.
