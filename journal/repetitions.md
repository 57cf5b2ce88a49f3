# Who decides what is a repetition

## Problem

A card is scanned on two phones, or two clerks book one truck. The ids differ, so the retry logic cannot help. Release 0.3.0
decided this in the browser: three files of 435 lines searched the node, compared wall-clock times, and sent `checked_id` so that the node
could refuse an outdated check. Three known issues and five faults of the field test came from that split:

- The browser had three clocks and could trust none. A restart with a clock step hid an issue.
- It searched by card, and cannot list a card that another depot gave out and withdrew.
- It let the ledger's refusal win over the earlier issue, so a basket of the whole allowance showed a red "Collected".

## Decision

The node compares, at admission and under the lock that assigns tickets (`admission/duplicates.rs`), and answers with an ordinary
question. It does so only on request, since a program may well send equal entries. A scan now takes two requests before it is on
the node's disk, a prediction and the submission. It took five in four round trips.

| From Enter to the node's acceptance, with 50 ms of latency per request | Medians of three runs of 15 scans | Slowest |
|---|---|---|
| Release 0.3.0 | 243, 244 and 265 ms | 289 ms |
| Now | 136, 138 and 146 ms | 170 ms |

Each submission stores its household, the device's time, and the node's running time at its commit.

## Options

**Which clock.**

| Option | Restart with a clock or date jump | Node off overnight, daily or weekly rations |
|---|---|---|
| The node's wall clock (0.3.0) | Misses the repetition | No question |
| Running time alone, as designed | Asks | Asks at every scan. A node that runs 6 hours a week has last week's issues in its window. |
| Running time, and one question per start | Asks | One question per device and morning |
| Running time; time off counts if the ledger's date and the devices' clocks both show it | Asks, unless the devices jump too | No question |

The last was chosen first. A clerk who must press "Issue again" at each scan stops reading the card. It missed a restart in which
every clock jumps, which nothing but a person can tell from a night. The clocks therefore now only prompt the question `downtime`, and
only when its answer changes the result. The node keeps the answer for its boot, so a depot is asked once, not each device. The question
names the last start, not the earlier entry: a true "yes" about yesterday's entry would otherwise cover a later restart of a minute. The
price is that after such a short restart, issues of yesterday's last running hours show as "Issued earlier" again. Without a restart the node trusts only its own counter, so a
clock that stood still gives a question.

The time is taken at the commit, not at the acceptance. The first draft took it at the acceptance, and then needed a field for a scan
that had waited on an issue which was pending for nine hours.

**Entries whose time is lost.** After a lost disk, a gap or the upgrade from 0.3.0, only an entry's booking date is known, and a jump of the
date hid it. The running time at which the node learned of such an entry bounds its age from below, but taking that for its time would
show "Issued earlier" for every returning household during a shift. The question `downtime` does not help, since an upgrade is short and
most entries are weeks old. So the node asks `date_jump`, once per date, only within that shift, and only if the answer changes the result.

**No question after a night.** An ordinary month should have none, but with a running time of seconds per day its history equals one in
which the clocks are set at each restart. Three witnesses were considered and not built. The host's clock is one of the clocks that are set.
Grid time gains an hour at each valley-wide power cut, liars can move it in a stall, and it stops while the valley is off. A mark on
reports of an undisturbed midnight would miss a restart at midnight with a device's jump. So `downtime` stays. A node that runs for 8 hours between two
rations of a household, and for 30 minutes between equal entries, never asks it.

**The household.** Its key is its first card, which no replacement or undoing changes. The state points from a withdrawn card to the
household but not back, so the node must record the key when it accepts an entry. A table of all depots' replacements would miss those in a gap.

**Gaps.** The state keeps every household's recent collections, also of items without a limit. The browser could see only the limited
ones, and therefore questioned every scan of any other item after a gap. The node asks only about a household whose collection no entry explains.

**A stale "now".** A receipt that waits on a phone says "now" when it arrives, possibly after a count that saw its goods. The first plan was a
question of its own. It could not answer per item, so the node instead replaces "now" by the day on which the entry was made, and the count
rules ask. A first version did so only behind a count, and missed a count whose sheet was open but not submitted. Any wait of over 20 s now does it.

**The browser's copy of the rules** for entries that are still in its own queue is gone. A second equal entry that is typed without a
connection is now questioned when it reaches the node, not when it is typed.

## Paper

The sheet told clerks to circle a row whose card was also scanned, and supervisors skipped those rows. If the scan was later refused, the
handover was never booked. Now every row is entered. A row that matches a pending scan waits in the queue, and is sent if that scan is refused.

## What a test in a browser found afterwards

| Steps | Result | Fix |
|---|---|---|
| A scan waits on an offline phone, its goods are given on paper, rice is counted, and the phone reconnects | The scan was a live issue after the count: 5 kg too little | A scan that is marked as given on paper is no longer sent. Its row books it, with a date and a lot. Sending it unless a count or a midnight lay between would have protected the allowance sooner, but needs a second copy of the count rules in the browser. |
| A sheet's goods left after a count. Half of its rows are booked, and the item is counted again. | The remembered `is_counted: false` answered for the new count: 990 L for 993 | The question lists its counts, and the console answers and remembers by count |
| A receipt waits 25 s on a phone whose date is a day behind, after that day's count | It was dated yesterday and reclassified: 5,000 L for 5,300 | It is backdated only by the midnights that the device's clock passed during the wait. A wrong clock that passed its own midnight still misdated it; see `console-in-a-stall.md`. |
| A row is booked on its own date, the date changes, and the card is scanned | No comparison | Such a row is recent by running time too |
| A basket of rice and oil is scanned after an issue of rice | "Issued earlier", silent about the oil; "Issue again" doubled the rice | The card names and offers the rest |

## Marking a late issue over the allowance

Reports do not execute blocks, and the state forgets old periods, so the fact must be recorded at execution. A movement with the excess as its
quantity would have changed every sum over movements, in the reports and in users' programs. The marker has quantity 0, and the API lists it apart.

## The ordinary month's `downtime`

The console's test of a month met this question twice. That was right for its history, and the history was no ordinary month: the node had run for seconds between equal supplies
nine days apart. The test now adds a working day to the stopped node's stored running time, and meets only the two questions of its stocktakes.
