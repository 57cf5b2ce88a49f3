//! Under rule version 3, the evidence that counts and lots were recorded while the ledger's date lagged.

use slotledger_crypto::NodeIndex;

use crate::rules::Executor;
use crate::{
    Date,
    state::{CorrectedReport, DateJump, DateJumps, LastRestart, RecordedDate},
};

const MAX_DATE_JUMPS: usize = 64;
/// A jump of the date is taken to correct the lag of a power cut if it follows within this time.
const MAX_LAG_AGE_DAYS: u16 = 7;

impl Executor<'_> {
    /// Returns the date of the executing entry. It is the depot's own if that has just passed midnight; a report of a
    /// later date is more likely a wrong clock.
    pub(in crate::rules) fn get_depot_date(&self) -> RecordedDate {
        let ledger_date = self.get_ledger_date();
        if self.reported_date == ledger_date.date.add_days(1) {
            return RecordedDate { date: self.reported_date, ..ledger_date };
        }
        self.get_date_after_restart(self.find_recent_restart(self.depot))
    }

    /// Returns the date of the executing operation.
    pub(in crate::rules) fn get_operation_date(&self) -> RecordedDate {
        self.get_date_after_restart(self.find_shared_restart())
    }

    fn get_date_after_restart(&self, restart_date: Option<Date>) -> RecordedDate {
        let restart_age_days = restart_date.map(|date| self.globals.date.count_days_since(date) as u8);
        RecordedDate { restart_age_days, ..self.get_ledger_date() }
    }

    /// Returns the latest recent date since which half of the members have restarted.
    pub(in crate::rules) fn find_shared_restart(&self) -> Option<Date> {
        let members = self.committee.members();
        let mut dates = Vec::from_iter(members.iter().map(|depot| self.find_recent_restart(depot)));
        *dates.select_nth_unstable(members.len() / 2).1
    }

    fn find_recent_restart(&self, depot: NodeIndex) -> Option<Date> {
        let LastRestart(RecordedDate { date, epoch, .. }) = self.transaction.get(depot)?;
        (epoch == self.settings.get_epoch() && self.globals.date.count_days_since(date) <= MAX_LAG_AGE_DAYS)
            .then_some(date)
    }

    pub(super) fn get_age_days(&self, date: RecordedDate) -> u16 {
        self.globals.date.count_days_since(self.resolve_date(date))
    }

    /// Records the executing boot entry, unless it is the depot's first.
    pub fn record_restart(&mut self) {
        if self.has_version_3_rules() && self.depot_record.next_sequence > 0 {
            self.transaction.put(self.depot, &LastRestart(self.get_ledger_date()));
        }
    }

    /// Returns whether more members than can be faulty have reached `date` or a later one by correcting their clocks.
    fn has_corrected_reports(&self, date: Date) -> bool {
        let reports = self.committee.members().iter().filter_map(|depot| self.transaction.get(depot));
        let epoch = self.settings.get_epoch();
        reports.filter(|CorrectedReport(it)| it.epoch == epoch && it.date >= date).count() > self.committee.max_faulty()
    }

    /// Records that the ledger's date is about to advance to `date`, if that may correct a lag.
    pub(in crate::rules) fn record_date_jump(&mut self, date: Date, is_reported: bool) {
        let is_midnight = self.find_shared_restart().is_none() || is_reported && !self.has_corrected_reports(date);
        if self.has_version_3_rules() && date.count_days_since(self.globals.date) > is_midnight.into() {
            let (DateJumps(mut jumps), from) = (self.transaction.get(()).unwrap_or_default(), self.get_ledger_date());
            // The date lags only after half of the depots have restarted, and only until the next jump.
            let last_date = jumps.last().filter(|jump| jump.from.epoch == from.epoch).map(|jump| jump.to);
            let lag_start = self.find_shared_restart().unwrap_or(from.date).max(last_date.unwrap_or_default());
            jumps.push(DateJump { from, to: date, lag_start });
            jumps.drain(..jumps.len().saturating_sub(MAX_DATE_JUMPS));
            self.transaction.put((), &DateJumps(jumps));
        }
    }
}
