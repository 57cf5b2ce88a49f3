//! The date under rule versions 1 to 3: half of the depots advance it, and a set-back can be undone.

use std::sync::Arc;

use slotledger_crypto::NodeIndex;

use crate::{
    AdminError, Date,
    rules::{Executor, date_corrections::MAX_RETENTION_STEP_DAYS},
    state::{CalendarRecord, DateCorrection, Settings},
};

impl Settings {
    /// Returns the epoch of the last set-back that would have corrected `date`, for a record that has no epoch.
    pub(super) fn find_set_back(&self, date: Date) -> Option<u32> {
        let covers_date = |correction: &DateCorrection| matches!(*correction, DateCorrection::SetBack { from, to, .. } if to < date && date <= from);
        self.date_corrections.iter().rposition(covers_date).map(|index| index as u32)
    }

    /// Marks the set-backs from `index` on as mistakes, which `new_date` corrects.
    pub(in crate::rules) fn undo_set_backs(&mut self, index: usize, old_date: Date, new_date: Date) {
        let mut from = old_date;
        for correction in &mut self.date_corrections[index..] {
            if let DateCorrection::SetBack { to, is_undone, .. } = correction {
                if !*is_undone {
                    from = from.min(*to);
                }
                *is_undone = true;
            }
        }
        self.date_corrections.push(DateCorrection::Undo { first_epoch: index as u32 + 1, from, to: new_date });
    }

    /// Follows a change of the date under rule version 2.
    fn record_date_change(&mut self, old_date: Date, new_date: Date, is_reported: bool) {
        let step_days = u32::from(new_date.count_days_since(old_date));
        // A jump to where the date was before it was set back shows that setting it back was the mistake.
        let is_undone_now = |correction: &DateCorrection| {
            matches!(*correction, DateCorrection::SetBack { from, to, was_reported, is_undone: false }
                if (old_date < from && from <= new_date)
                    && 2 * step_days > from.count_days_since(to).into()
                    && (was_reported || !is_reported && old_date <= to && new_date <= from.add_days(1)))
        };
        let corrections = &mut self.date_corrections;
        if new_date < old_date {
            let was_reported = old_date == self.last_reported_date;
            corrections.push(DateCorrection::SetBack { from: old_date, to: new_date, was_reported, is_undone: false });
        } else if let Some(index) = corrections.iter().position(is_undone_now) {
            self.undo_set_backs(index, old_date, new_date);
        }
        if is_reported {
            self.last_reported_date = new_date;
        }
        self.retention_date = self.retention_date.add_days(MAX_RETENTION_STEP_DAYS).min(new_date);
    }
}

impl Executor<'_> {
    pub fn record_legacy_date_report(&mut self, depot: NodeIndex, date: Date) {
        let mut record: CalendarRecord = self.transaction.get(()).unwrap_or_default();
        record.reports.insert(depot, date);
        self.advance_legacy_date(record);
    }

    /// Advances the agreed date to the latest one that half of the members have reached.
    ///
    /// Half is more than the faulty members, who thus cannot advance the date, and at most the honest ones, who thus can.
    pub fn advance_legacy_date(&mut self, mut record: CalendarRecord) {
        let members = self.committee.members();
        record.reports.retain(|&depot, _| members.contains(depot));
        let mut dates: Vec<Date> = record.reports.values().copied().collect();
        if let Some(rank) = dates.len().checked_sub(members.len().div_ceil(2))
            && let date = *dates.select_nth_unstable(rank).1
            && date > self.globals.date
        {
            self.change_legacy_date(date, true);
        }
        record.reports.retain(|_, date| *date > self.globals.date);
        self.transaction.put((), &record);
    }

    pub(in crate::rules) fn set_legacy_date(
        &mut self,
        date: Date,
        is_after_outage: Option<bool>,
    ) -> Result<(), AdminError> {
        if date < self.globals.start_date {
            return Err(AdminError::Invalid(format!("{date} is before start_date {}", self.globals.start_date)));
        }
        self.resolve_open_set_backs(date, is_after_outage)?;
        self.change_legacy_date(date, false);
        self.transaction.delete::<CalendarRecord>(());
        self.reported_date = Date::default();
        Ok(())
    }

    fn change_legacy_date(&mut self, date: Date, is_reported: bool) {
        self.record_date_jump(date, is_reported);
        let old_date = std::mem::replace(&mut self.globals.date, date);
        if self.has_version_3_rules() {
            self.update_date_history(old_date, is_reported);
        } else if !self.has_legacy_rules() && date != old_date {
            Arc::make_mut(&mut self.settings).record_date_change(old_date, date, is_reported);
        }
    }
}
