//! What a change of the date means for the records of earlier dates (rule D5).

use std::sync::Arc;

use super::Executor;
use crate::{
    Date, ItemIndex,
    state::{DateCorrection, DateHistory, DateJumps, RecordedDate, Settings, Usage},
};

/// One change of the date moves [`Settings::retention_date`] by at most this, so that a mistyped year deletes nothing.
pub(super) const MAX_RETENTION_STEP_DAYS: u16 = 7;
/// A forward jump is taken to be right after this many one-day steps. Until then, no collection expires because of it.
pub(super) const JUMP_SETTLING_DAYS: u16 = 45;

impl Settings {
    /// Returns the date of a collection after the corrections that followed it.
    pub fn correct_date(&self, usage: &Usage) -> Date {
        self.correct_recorded_date(usage.collection.date, usage.epoch)
    }

    /// Returns a date that was recorded after `epoch` corrections, with the later ones applied.
    pub(crate) fn correct_recorded_date(&self, date: Date, epoch: u32) -> Date {
        self.date_corrections[epoch as usize..].iter().fold(date, |date, correction| match *correction {
            DateCorrection::SetBack { to, is_undone: false, .. } => date.min(to),
            DateCorrection::Undo { first_epoch, from, to } if epoch >= first_epoch && date >= from => date.max(to),
            _ => date,
        })
    }

    pub(crate) fn get_epoch(&self) -> u32 {
        self.date_corrections.len() as u32
    }
}

impl RecordedDate {
    pub(crate) fn new(date: Date, epoch: u32) -> Self {
        Self { date, epoch, restart_age_days: None }
    }
}

impl Executor<'_> {
    pub(super) fn get_ledger_date(&self) -> RecordedDate {
        RecordedDate::new(self.globals.date, self.settings.get_epoch())
    }

    /// Returns the latest date on which something may have happened that was recorded under `recorded_date`.
    /// Only rule version 3 recorded dates that lagged.
    pub(super) fn resolve_date(&self, recorded_date: RecordedDate) -> Date {
        let RecordedDate { mut date, epoch, restart_age_days } = recorded_date;
        if let Some(age_days) = restart_age_days
            && let Some(DateJumps(jumps)) = self.transaction.get(())
            && let Some(jump) = jumps.iter().find(|jump| jump.from.epoch == epoch && date <= jump.from.date)
            && date.subtract_days(age_days.into()) >= jump.lag_start
        {
            date = date.add_days(jump.to.count_days_since(jump.from.date));
        }
        self.settings.correct_recorded_date(date, epoch)
    }

    /// Returns the number of date corrections before rule version 3, whose records have no epoch of their own.
    pub(super) fn get_version_2_epoch(&self) -> u32 {
        self.transaction.get::<DateHistory>(()).map_or(self.settings.get_epoch(), |history| history.first_epoch)
    }

    /// Lets collections expire after an advance of the date. `step_count` one-day steps have followed the last jump.
    pub(super) fn advance_retention_date(&mut self, step_count: u16) {
        let step_days = if step_count < JUMP_SETTLING_DAYS { 1 } else { MAX_RETENTION_STEP_DAYS };
        let settings = Arc::make_mut(&mut self.settings);
        settings.retention_date = settings.retention_date.add_days(step_days).min(self.globals.date);
    }

    /// Moves the records of later dates to the ledger's, which was just set back from `old_date`, and takes back the
    /// operations that those dates have applied.
    pub(super) fn record_set_back(&mut self, old_date: Date) {
        let date = self.globals.date;
        if date < self.settings.retention_date {
            (0..self.catalog.items.len()).for_each(|item| self.record_horizon(item as ItemIndex));
        }
        let settings = Arc::make_mut(&mut self.settings);
        let correction = DateCorrection::SetBack { from: old_date, to: date, was_reported: false, is_undone: false };
        settings.date_corrections.push(correction);
        settings.retention_date = settings.retention_date.min(date);
        self.record_set_back_notice(old_date);
        self.reschedule_dated_operations(date);
        self.drop_legacy_operations();
    }
}
