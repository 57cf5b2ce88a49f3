//! The date on which the depots agree, and officers' changes of it (rules D2, D5 and D6).

use super::Executor;
use crate::{
    AdminError, Date, Operation,
    state::{DateRecord, ScheduledProposal},
};

impl Executor<'_> {
    /// Makes the change of the date that the parent block has deferred, and returns the resulting date.
    pub(crate) fn apply_deferred_date(&mut self) -> Date {
        let mut record = self.get_date_record();
        if let Some(date) = record.deferred_date.take() {
            self.change_date(&mut record, date, true);
        }
        self.advance_date(record);
        self.globals.date
    }

    pub fn get_date_record(&self) -> DateRecord {
        self.transaction.get(()).unwrap_or_default()
    }

    /// Stores the members' part of `record`, and advances the date as far as that allows.
    pub fn advance_date(&mut self, mut record: DateRecord) {
        let members = self.committee.members();
        record.reports.retain(|&depot, _| members.contains(depot));
        record.elapsed_depots.retain(|&depot| members.contains(depot));
        while !self.is_date_fixed
            && let Some(date) = record.find_next_date(&self.committee, self.globals.date)
        {
            self.change_date(&mut record, date, false);
        }
        if record != self.get_date_record() {
            self.transaction.put((), &record);
        }
    }

    /// Executes the officers' change to `date`, which may apply an irreversible operation only if `applies_scheduled`.
    pub(super) fn set_date(&mut self, date: Date, applies_scheduled: bool) -> Result<(), AdminError> {
        if date < self.globals.start_date {
            return Err(AdminError::Invalid(format!("{date} is before start_date {}", self.globals.start_date)));
        }
        let mut record = self.get_date_record();
        if date < self.globals.date && !record.is_confirmed(&self.committee, date) {
            return Err(AdminError::Invalid(format!(
                "the date can be set back only to one that {} depots report, and {} report {date}; if that is today's \
                 date, correct the other depots' clocks or run `slotledger date set` there, and propose it again",
                self.committee.half(),
                record.count_reports(date)
            )));
        }
        if !applies_scheduled && date > self.globals.date {
            let mut proposals = self.transaction.scan((0, 0)..=(u64::MAX, u32::MAX));
            let is_reversible = |operation: &Operation| match operation {
                Operation::UndoDepots { depots, since } => self.list_depot_changes(depots, *since).is_empty(),
                _ => operation.is_reversible(&self.catalog),
            };
            proposals.try_for_each(|(_, ScheduledProposal(it))| it.check_reversible_on(date, is_reversible))?;
        }
        match self.is_date_fixed {
            true => record.deferred_date = Some(date),
            false => self.change_date(&mut record, date, true),
        }
        self.advance_date(record);
        Ok(())
    }

    fn change_date(&mut self, record: &mut DateRecord, date: Date, is_set_by_officers: bool) {
        let old_date = std::mem::replace(&mut self.globals.date, date);
        (record.change_count, record.is_set_by_officers) = (record.change_count.wrapping_add(1), is_set_by_officers);
        record.elapsed_depots.clear();
        if date < old_date {
            self.record_set_back(old_date);
        } else if date > old_date {
            // A depot that is off would otherwise confirm a set-back to its last date. A running one reports again.
            record.reports.retain(|_, report| report.is_none_or(|reported_date| reported_date >= date));
            record.step_count = if date == old_date.add_days(1) { record.step_count.saturating_add(1) } else { 0 };
            self.advance_retention_date(record.step_count);
        }
    }
}
