# Dates from stated sources

## Problem

Release 0.3.0 guessed whether a clock, a jump or a set-back was right. Timeouts of 30 s and 300 s admitted entries, half of
the clocks could start a ration period, and some 20 conditions decided whether to undo a set-back. Eleven known issues
remained. Right and wrong histories sent the same entries, so no further threshold could separate them.

## Decision

Rules D1 to D7 of `docs/dates.md`: a quorum advances the date, a set-back needs half of the depots, and a depot in doubt asks.
The old ledger rules are frozen in `rules/frozen/`. The witnesses in bulletins, the jump checks and the timeouts are deleted.

## Where the first design changed

| First design | Why it changed | Now |
|---|---|---|
| Every node reports each change of its source | That is 150 entries after every start and power cut, just when the queues are longest | A node that agrees reports only if another depot needs the confirmation. A test with 150 calendars counts 0 reports after a start and a power cut, 150 per midnight, and 101 when 49 depots lie. |
| A host clock is a source once it shows a confirmed date | By reasoning, not by a run: a clock that lost five hours shows the right date, and confirms yesterday until 05:00 | It must agree with a device or a stated time within 10 minutes, or with the confirmed date for 24 hours |
| A confirmation admits a depot with a later date | Three correct and four lagging clocks equal three fast and four correct ones | A dispute outweighs the confirmation, and the depot asks |
| Only an entry whose outcome depends on the date waits | Counts and paper issues are ordered by the dates of booking, which no correction raises | Under a lag every movement waits. This stops rations at depots with a correct device until half have one. Recording each depot's own date would avoid that, and was not built. |
| A supervisor's date lasts | A date does not say when midnight is | It lasts for an hour, unless it has a time of day or a trusted clock agrees |
| An answer is a date | A queue that retries it on the next day would state yesterday | It carries the time of its question |
| Any node reports an elapsed day | A date that is ahead would stay ahead | Only a node without a source, or with a later date |

## What the model found

`crates/replica/src/calendar/tests/model.rs` runs real calendars and a real ledger against the true time, with liars, outages,
wrong clocks, pending entries and mistyped dates. It refuted three wrong guesses in the first implementation:

- A depot without a source took the ledger's date for a lower bound. After a mistyped year, it rejected a usable lot as expired.
- A liar and a clock that was a minute slow confirmed yesterday to a depot with a correct clock.
- Depots with correct clock chips were asked for the date 80 times in 12 histories, all during jams, when no answer could help.

Before the rule on lagging movements was added, 500 histories of each profile, with 4, 7 or 10 members, gave:

| Profile | Right outcomes | Within a stated limit | Questions |
|---|---|---|---|
| f liars, clock chips | 1,094,631 | 0 | 0 |
| f liars, no chips | 648,846 | 525, all in the minutes by which clocks pass midnight late | 168,152 |
| f liars, wrong clocks, mistyped later dates | 691,640 | 2,677 | 148,484 |
| Half of the clocks ahead | 696,456 | 0 | 122,612 |
| The same under rule version 3 | 441,996 | 310,347 under a false date | 129,283 |

One history of the third profile failed in that run. Its wrong clock shared the ledger's lag until the very block of the entry,
so the model now counts that case as within the limit. The rows for version 3 use the old ledger with the new gate.

## What a test on real processes found

Four nodes ran through a period's last midnight under load: undisturbed, with one or all killed, with two paused, and with one clock 400 days
ahead. Each household got exactly one new ration. Undisturbed, rations and the expiring lot waited for up to 9 s. After each kill or pause, one to three
issues that were on air committed under the old date, and named their `expired_lot`. Mistyped dates and set-backs under load, a reboot
without clock chips, and extreme device times gave no wrong answer.

One history did. Supervisors stated 17:00 while the ledger had the default offset, officers then set +08:00, and the date advanced at once.
A stated time cannot tell a corrected offset from daylight saving time, so a change of the offset now ends it.

Admitting the movements that do not depend on the date under a lag was tried again. All four profiles of the model then book one under a
past date, at their first seed. A count that is later entered with a date between would take that movement for an earlier one, so the rule stays.

## What failed

A node holds its queue as soon as it catches up to an unexpected date. That protects entries across a restart. It did not
protect those of a running depot that was cut off while three of four devices moved the date: one committed on reconnection.
The likely cause is that a signed batch names no date and goes on air before the node has caught up. [The next entry](dated-batches.md) closes that.
