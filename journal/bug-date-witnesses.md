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
