# Ration periods without a trusted clock

**Problem.** A period that starts early gives everyone a second ration, and one that never starts denies food. Up to 49
depots lie about the date, and a blackout can reset every clock at once. The options were compared by argument; the
tests in `crates/ledger/tests/ledger/calendar.rs` cover the chosen one.

| Option | Why not |
|---|---|
| A time in each block | The leader chooses it, and checking it makes validity depend on clocks. |
| Counting blocks or slots | The block rate varies, and a stall or a new grid loses time. |
| Officers open each period | One missed ceremony stops all rations. It remains as `set_date`. |
| Half of the depots report the same date | It stalls for ever if 49 are silent and the honest clocks are split between two dates. |
| **The latest date that half of the depots have reached** | Chosen. 49 can neither move nor block it, and it costs 150 entries of 3 bytes a day. |

That rule alone freezes the date when all clocks return to 1970, and jumps when they all return to a future date. So a
node uses its wall clock only within 92 days after the ledger's date, and otherwise counts days on its monotonic clock.
The ledger cannot know how long the power was off: the date lags by that time until clocks are set or officers act. A
late period is the error that can be repaired. If half of the clocks are wrong by less than 92 days in the forward
direction, the date follows them, and officers must set it back.

A household's usage is stored with the date of its last collection, not with a period number. A new period then rewrites
nothing, and `period_days` can change. After officers set the date back, usage dated in the next period still counts and
later usage does not: counting all of it would block households for years after a wrong year, and counting none would
give a second ration after a correction by one day.

An issue does not name its period, which would cost bits in every entry and make a retry's bytes depend on the date. One
that commits just after a boundary counts in the new period; the clerk hands over only after the commit anyway.
