//! The dates of counts and lots, which follow later corrections of the ledger's date in both directions.

use super::Executor;
use crate::{
    Date,
    state::{DateJumps, LastRestart, RecordedDate},
};

const MAX_DATE_JUMPS: usize = 64;

impl RecordedDate {
    pub(super) fn new(date: Date, epoch: u32) -> Self {
        Self { date, epoch, may_lag: false }
    }
}

impl Executor<'_> {
    pub(super) fn get_ledger_date(&self) -> RecordedDate {
        RecordedDate::new(self.globals.date, self.settings.get_epoch())
    }

    /// Returns the date of the executing entry. It is the depot's own if that has just passed midnight; a report of a
    /// later date is more likely a wrong clock.
    pub(super) fn get_depot_date(&self) -> RecordedDate {
        let ledger_date = self.get_ledger_date();
        if self.reported_date == ledger_date.date.add_days(1) {
            return RecordedDate { date: self.reported_date, ..ledger_date };
        }
        let may_lag = self.transaction.get(self.depot).is_some_and(|LastRestart(date)| date == ledger_date);
        RecordedDate { may_lag, ..ledger_date }
    }

    /// Returns the latest date on which something may have happened that was recorded under `recorded_date`.
    pub(super) fn resolve_date(&self, recorded_date: RecordedDate) -> Date {
        let RecordedDate { mut date, epoch, may_lag } = recorded_date;
        if may_lag && let Some(DateJumps(jumps)) = self.transaction.get(()) {
            date = jumps.iter().find(|(from, _)| *from == RecordedDate::new(date, epoch)).map_or(date, |(_, to)| *to);
        }
        self.settings.correct_recorded_date(date, epoch)
    }

    pub(super) fn get_age_days(&self, date: RecordedDate) -> u16 {
        self.globals.date.count_days_since(self.resolve_date(date))
    }

    /// Records the executing boot entry, unless it is the depot's first.
    pub(super) fn record_restart(&mut self) {
        if self.has_version_3_rules() && self.depot_record.next_sequence > 0 {
            self.transaction.put(self.depot, &LastRestart(self.get_ledger_date()));
        }
    }

    /// Records that the ledger's date is about to change to `date`, if that skips a day.
    pub(super) fn record_date_jump(&mut self, date: Date) {
        if self.has_version_3_rules() && date.count_days_since(self.globals.date) > 1 {
            let DateJumps(mut jumps) = self.transaction.get(()).unwrap_or_default();
            jumps.push((self.get_ledger_date(), date));
            jumps.drain(..jumps.len().saturating_sub(MAX_DATE_JUMPS));
            self.transaction.put((), &DateJumps(jumps));
        }
    }
}
