//! A node's own estimate of the date, which it reports to the ledger.

use crate::Date;

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
/// A wall clock that is further ahead of the ledger's date is treated as reset. Officers set the date after a longer outage.
const MAX_WALL_CLOCK_LEAD_DAYS: u16 = 92;

/// Derives a depot's date from its host's clocks.
///
/// The wall clock is used while it is plausible. Otherwise, as after a power cut that reset it, the depot counts days
/// on its monotonic clock from the ledger's date. Ration periods then continue, late by the length of the outage,
/// until half of the wall clocks are set again or officers set the date.
#[derive(Clone, Debug, Default)]
pub struct DepotCalendar {
    anchor: Option<Anchor>,
}

#[derive(Clone, Copy, Debug)]
struct Anchor {
    date: Date,
    monotonic_us: i64,
    latest_ledger_date: Date,
}

impl DepotCalendar {
    /// Returns the depot's date. Call it at least once a minute, with the date of a ledger that has caught up.
    pub fn estimate_date(&mut self, ledger_date: Date, unix_seconds: i64, monotonic_us: i64) -> Date {
        let counted_date = self.count_days(ledger_date, monotonic_us);
        let wall_date = Date::from_unix_seconds(unix_seconds);
        if Self::is_plausible(wall_date, ledger_date) { wall_date } else { counted_date }
    }

    /// Returns whether a correct clock may show `date`. Around midnight it may be one day behind the ledger.
    pub fn is_plausible(date: Date, ledger_date: Date) -> bool {
        date.add_days(1) >= ledger_date && date <= ledger_date.add_days(MAX_WALL_CLOCK_LEAD_DAYS)
    }

    fn count_days(&mut self, ledger_date: Date, monotonic_us: i64) -> Date {
        let new_anchor = Anchor { date: ledger_date, monotonic_us, latest_ledger_date: ledger_date };
        let anchor = self.anchor.get_or_insert(new_anchor);
        let elapsed_days = (monotonic_us - anchor.monotonic_us) / MICROSECONDS_PER_DAY;
        let counted_date = anchor.date.add_days(elapsed_days.clamp(0, u16::MAX.into()) as u16);
        // The anchor moves only if the ledger overtook it or officers set the date back, so commit delays do not add up.
        if ledger_date > counted_date || ledger_date < anchor.latest_ledger_date {
            *anchor = new_anchor;
            return ledger_date;
        }
        anchor.latest_ledger_date = ledger_date;
        counted_date
    }
}
