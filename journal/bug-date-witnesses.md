# A minority moves the ledger's date

**Found by** two models acting as testers, on unchanged processes. The third case was a recorded risk.

**How it showed.** In each case the hosts had no clock chip and had run for less than a day, and a household collected further rations.
- One member forged bulletins in the windows of a depot that was off, and moved the date by two years in a minute.
- Devices that were 40 and 60 days ahead at three of seven depots moved it by 40 days, against a fourth device that was right.
- With no honest witness, one liar gained a day each time that half of the depots restarted.

**Cause.** A node that was no witness reported, under its own signature, the date that f + 1 bulletins had reached, or for one day
per boot the date of any bulletin. Bulletins are unsigned, and the followers then made up the half that the ledger requires.

**Fix.** A node follows others by one day only, at most every 12 hours. More than f of them must have committed a report of exactly that
day and still witness it, and no witness may show the ledger's date. Any longer step needs half of the depots' own clocks or devices.
Bulletins now only confirm or veto, so forging them gains nothing; a false veto leaves the date to that half.

**Rejected.** Signing the bulletins' dates needs a new radio format, and the committed reports already are signed. Counting a witness
that is 40 days ahead toward the next day lets a wrong device walk the date there, a day at a time.

**Tests.** `f_liars_do_not_move_the_date_by_restarts_or_by_forged_bulletins` and
`minority_of_devices_moves_the_date_by_at_most_one_uncontradicted_day` in `crates/replica/src/calendar/tests.rs`.

**Cost.** One correct clock cannot be told from one liar. Where hosts lose their time, a night now needs more than f witnesses
instead of one, and a longer outage half of the depots instead of f + 1. Until then the date lags, the alarm says so, and
officers can set it.

## Clocks over 92 days ahead

A tester also started a ledger whose `start_date` was 120 days old. The nodes distrusted their clocks, raised no alarm, and issued an expired lot. An outage
of over 92 days does the same. Any clock that is ahead now raises the alarm (`clock_that_is_too_far_ahead_*`).

Such a node has the same inputs as one in a cooperative whose clocks were all reset to a future date, so it cannot move the date. It now tells its date in bulletins.
If half of the members do, and no witness shows the ledger's date, it answers 422 to an issue of a lot that has expired by its own.

| Rejected | Why |
|---|---|
| Refusing an old `start_date` in `genesis create` | It also anchors the ration periods, and the outage would remain |
| Trusting any clock at the first start | Clocks that were reset to the future would expire every lot |
| Refusing every entry that depends on the date | Such clocks would stop all rations, which today continue on counted days |
| Refusing on the node's own clock alone | One wrong host without a signed-in device would issue no medicine |

Until a node has heard half of the bulletins after its start, it accepts such an issue, and names the lot as `expired_lot` only afterwards.
Up to then it has the inputs of one wrong host, so no rule serves both; `distant_date_counts_from_the_first_estimate` is the expected failure.
The tests are `distant_date_needs_half_*` in `crates/replica` and `old_start_date_refuses_only_*` in `crates/node/src/tests/dates.rs`.

## The lag after a long outage, and half of the clocks ahead

**No rule gives the right date in both cases.** These pairs give every node the same inputs:

| The date must move | The date must not move |
|---|---|
| All hosts were off for 7 days, and one device is right | They were off for a minute, and one device is 7 days ahead |
| Half of the clocks are corrected by 30 days after an outage | Half of the clocks are set 30 days ahead by mistake |

A larger threshold than half only moves the second pair to that threshold, and lengthens the lag.

**In the first pair the node can refuse.** After a restart, and until some witness shows the ledger's date, a node that witnesses a later
date answers 503 to the entries that depend on the difference. So does one that hears more than f witnesses with committed later reports.
Before, it rejected a ration that was due, or issued an expired lot. A depot with neither kind of evidence still uses the ledger's date.
The cost is that one wrong device stops those entries at its own depot, while no depot has a continuous clock or a right device.
The test is `later_date_is_claimed_after_a_restart_until_a_witness_shows_the_ledgers`.

On four processes that refusal ended as soon as officers ran `set-date`, or a second device signed in, and receipts passed throughout.

A prototype also refused at a depot that hears any one witness of a later date. It ran as intended, but a witness is an unsigned bulletin. One
wrong device or one liar would then stop rations at every restarted depot, for up to the day after which hosts witness their own clocks. It was not kept.

**In the second pair the depots with correct clocks can refuse.** An earlier analysis held that their clocks look like those of hosts
without a clock chip after an outage. That is wrong for a process that ran with the ledger's date before the jump, since its monotonic clock shows
that no days have passed. Such a node answers 422 to an issue that exceeds the limit on its own date, with the queue included.

| Rejected | Why |
|---|---|
| Holding the date back while f + 1 running nodes contradict it | After an outage, hosts without a clock chip would hold it back as soon as they have run for a day, and new periods would not start |
| Refusing every entry that depends on the jump | Households that have collected nothing would get nothing either |
| 503 | The refusal lasts until an operator acts, while the household waits |

The depots with the wrong clocks still issue the second ration, and so does one that has restarted since, or whose clock is only a day behind. The cost
is a refusal at hosts whose clocks all lagged for over a day before half of them were corrected; a signed-in device ends it (at first only for its session, as a tester found).
The tests are `depot_whose_clock_contradicts_a_jump_*` in `crates/node/src/tests/dates.rs` and `jump_overtakes_only_*` in `crates/replica`.

Models acting as testers found two more ways to that second ration.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| One device that is up to 92 days ahead of the wrong date | Any plausible date confirmed the jump, for good | A device must be within a day of the ledger's date, and none may show the node's | `only_a_device_that_shows_the_new_date_*` |
| The issue is queued before the jump, as at a depot that is cut off | Only admission checked | The reply has `exceeds_limit_on`, and `submit` fails with it | `second_ration_that_was_queued_*` |

The queued issue still applies, until a supervisor reverses it. A pending entry may be in a block and cannot be withdrawn, and a hold would stop the depot until an operator acts.
Neither was run. `second_ration_that_was_queued_before_a_jump_does_not_apply` is the expected failure.

A model acting as tester then attacked these fixes.

| Symptom | Cause | Fix |
|---|---|---|
| A correct issue was marked because of a later one, and another depot's issue removed a mark | The check used the household's present total | It uses the total up to the entry (`issue_after_a_jump_exceeds_*`) |
| With clocks over 92 days ahead, an issue behind the pending write-off of the expired lot was refused | The check ignored the queue | It executes the queue first |
| `set-date` removes the mark | It needs the node's contradiction of the jump | Not changed: the issue then counts against the next period, and the goods may have been handed over. The README says to reverse first (`second_ration_stays_marked_*` is the expected failure). |
| The next true period's ration is refused | Every collection under the jumped date counts | Open (`ration_of_the_next_true_period_*`). Subtracting the jump from those dates would allow a second ration once the wrong clocks jump again, and was not run. |
