//! The date on which the depots agree.

use super::Executor;
use crate::{Date, state::CalendarRecord};

impl Executor<'_> {
    /// Records the depot's date, and advances the agreed date to the latest one that half of the members have reached.
    ///
    /// Half is more than the faulty members, who thus cannot advance the date, and at most the honest ones, who thus can.
    pub(super) fn record_date_report(&mut self, date: Date) {
        let members = self.committee.members();
        let mut record: CalendarRecord = self.transaction.get(()).unwrap_or_default();
        record.reports.insert(self.depot, date);
        record.reports.retain(|&depot, _| members.contains(depot));
        let mut dates: Vec<Date> = record.reports.values().copied().collect();
        if let Some(rank) = dates.len().checked_sub(members.len().div_ceil(2)) {
            self.globals.date = self.globals.date.max(*dates.select_nth_unstable(rank).1);
        }
        record.reports.retain(|_, date| *date > self.globals.date);
        self.transaction.put((), &record);
    }
}
