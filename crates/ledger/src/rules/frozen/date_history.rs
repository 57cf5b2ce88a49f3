//! Under rule version 3, decides whether officers set the date back rightly or by mistake.
//!
//! A set-back stands if it cancels a forward jump, or once most depots' own dates agree with it. It was a mistake if the
//! depots overrule it first, or if the date returns to where it was.

use std::{cmp::Ordering, sync::Arc};

use slotledger_crypto::NodeIndex;

use crate::rules::{
    Executor,
    authorization::RETAINED_RESULT_COUNT,
    date_corrections::{JUMP_SETTLING_DAYS, MAX_RETENTION_STEP_DAYS},
};
use crate::{
    AdminError, Date, Proposal,
    state::{DateCorrection, DateHistory, OpenSetBack, RescheduledProposal},
};

/// Nodes of these rule versions took a clock that was further ahead of the ledger's date to be reset.
const MAX_CLOCK_LEAD_DAYS: u16 = 92;
const MAX_JUMP_ORIGINS: usize = 8;

/// A forward change of the date.
#[derive(Clone, Copy)]
struct DateAdvance {
    old_date: Date,
    new_date: Date,
    is_reported: bool,
    /// Whether the depots had confirmed the last set-back.
    is_confirmed: bool,
    /// Whether any depot had.
    has_confirmation: bool,
}

impl DateAdvance {
    fn get_day_count(self) -> u16 {
        self.new_date.count_days_since(self.old_date)
    }

    /// Returns whether officers leave the date before one that it had reached without a jump, so that `set_back` stays open.
    fn keeps_set_back_open(self, set_back: OpenSetBack) -> bool {
        !self.is_reported && set_back.overshot_date.is_some_and(|date| self.new_date.add_days(1) < date)
    }

    /// Returns whether the advance shows `set_back` to have been a mistake.
    fn refutes_set_back(self, OpenSetBack { from, to, is_to_origin, overshot_date }: OpenSetBack) -> bool {
        let Self { old_date, new_date, is_reported, is_confirmed, has_confirmation } = self;
        let (is_jump, is_overshoot) = (self.get_day_count() > 1, overshot_date.is_some());
        let is_return_to = |date: Date| (date..=date.add_days(1)).contains(&new_date);
        if old_date <= to && to < new_date {
            let is_refuted = if is_reported {
                // Clocks that were one day ahead caused no jump, so `from` may be a day too late.
                let tolerance_days = u16::from(is_jump || !has_confirmation);
                !is_confirmed && (!is_to_origin || new_date.add_days(tolerance_days) >= from)
            } else {
                let is_return = is_return_to(from) || overshot_date.is_some_and(is_return_to);
                is_return && (is_jump || !is_confirmed) || is_overshoot && is_jump && !is_confirmed
            };
            if is_refuted {
                return true;
            }
        }
        // Depots that find their clocks implausible confirm any date, so a mistake can last for days. Officers may
        // end it one day before `from`.
        let is_implausible = !(from.add_days(1) >= to && from <= to.add_days(MAX_CLOCK_LEAD_DAYS));
        let set_back_days = from.count_days_since(to);
        let is_same_distance = set_back_days > 1 && self.get_day_count().abs_diff(set_back_days) <= 1;
        is_overshoot
            && is_jump
            && (old_date < from && from <= new_date.add_days((is_implausible && !is_reported).into()))
            && (is_same_distance || is_implausible)
    }
}

impl Executor<'_> {
    /// Follows the change of the ledger's date from `old_date`.
    pub(in crate::rules) fn update_date_history(&mut self, old_date: Date, is_reported: bool) {
        let (mut history, new_date) = (self.get_date_history(), self.globals.date);
        match new_date.cmp(&old_date) {
            Ordering::Equal => {}
            Ordering::Greater => {
                let advance = self.describe_advance(&history, old_date, new_date, is_reported);
                self.record_advance(&mut history, advance);
            }
            Ordering::Less => self.record_legacy_set_back(&mut history, old_date, new_date),
        }
        self.transaction.put((), &history);
    }

    /// Precedes the officers' change to `date`. If that would undo a set-back, an outage since then may explain it as
    /// well as a mistake. Both have the same entries, so only `is_after_outage` can tell.
    pub(in crate::rules) fn resolve_open_set_backs(
        &mut self,
        date: Date,
        is_after_outage: Option<bool>,
    ) -> Result<(), AdminError> {
        let mut history = self.get_date_history();
        let advance = self.describe_advance(&history, self.globals.date, date, false);
        let Some(&OpenSetBack { from, to, .. }) =
            history.open_set_backs.iter().find(|it| advance.refutes_set_back(**it))
        else {
            return Ok(());
        };
        match is_after_outage {
            None if self.find_shared_restart().is_some() => Err(AdminError::Invalid(format!(
                "half of the depots have restarted since the date was set back from {from} to {to}; propose set-date \
                 with --after-outage true if that was right, or with --after-outage false if it was a mistake"
            ))),
            Some(true) => {
                history.open_set_backs.clear();
                self.transaction.put((), &history);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `depot` must report its own date although that is not after the ledger's.
    pub fn needs_confirmation(&self, depot: NodeIndex) -> bool {
        let history = self.get_date_history();
        history.open_set_backs.last().is_some_and(|set_back| set_back.to == self.globals.date)
            && !self.is_set_back_confirmed(&history)
            && !history.confirming_depots.contains(&depot)
    }

    /// `date` is the default for a boot entry, which confirms nothing.
    pub fn record_confirmation(&mut self, depot: NodeIndex, date: Date) {
        if date != Date::default() && date <= self.globals.date && self.needs_confirmation(depot) {
            let mut history = self.get_date_history();
            history.confirming_depots.insert(depot);
            self.transaction.put((), &history);
        }
    }

    pub(in crate::rules) fn get_date_history(&self) -> DateHistory {
        self.transaction.get(()).unwrap_or_else(|| DateHistory {
            first_epoch: self.settings.get_epoch(),
            // A lag of the retention date stems from a jump under rule version 2, which may still be corrected.
            jump_origins: Vec::from_iter(
                Some(self.settings.retention_date).filter(|&date| date < self.parent.globals.date),
            ),
            ..DateHistory::default()
        })
    }

    fn describe_advance(
        &self,
        history: &DateHistory,
        old_date: Date,
        new_date: Date,
        is_reported: bool,
    ) -> DateAdvance {
        let (is_confirmed, has_confirmation) =
            (self.is_set_back_confirmed(history), !history.confirming_depots.is_empty());
        DateAdvance { old_date, new_date, is_reported, is_confirmed, has_confirmation }
    }

    /// More than half, so that the other members are too few to advance the date.
    fn is_set_back_confirmed(&self, history: &DateHistory) -> bool {
        2 * history.confirming_depots.len() > self.committee.members().len()
    }

    fn record_advance(&mut self, history: &mut DateHistory, advance: DateAdvance) {
        let (DateAdvance { old_date, new_date, .. }, settings) = (advance, Arc::make_mut(&mut self.settings));
        let set_backs = &mut history.open_set_backs;
        let mut refuted_epoch = None;
        if let Some(index) = set_backs.iter().position(|&set_back| advance.refutes_set_back(set_back)) {
            let correction_index = settings.date_corrections.len() - set_backs.len() + index;
            settings.undo_set_backs(correction_index, old_date, new_date);
            refuted_epoch = Some(correction_index as u32 + 1);
            let set_back @ OpenSetBack { from, is_to_origin, .. } = set_backs[index];
            set_backs.clear();
            if from > new_date {
                settings.date_corrections.push(create_set_back(from, new_date));
                if advance.keeps_set_back_open(set_back) {
                    set_backs.push(OpenSetBack { to: new_date, ..set_back });
                    history.confirming_depots.clear();
                }
            }
            // A repeated jump may be wrong again, and so may one from a confirmed date. Otherwise the origin only delays
            // the retention date until this one settles.
            if advance.get_day_count() > 1 {
                history.jump_origins.push(if is_to_origin || advance.is_confirmed { old_date } else { new_date });
                history.step_count = 0;
            }
        } else if advance.get_day_count() > 1 {
            if !set_backs.iter().all(|&set_back| advance.keeps_set_back_open(set_back)) {
                set_backs.clear();
            }
            history.jump_origins.push(old_date);
            history.step_count = 0;
        } else {
            if set_backs.iter().all(|set_back| set_back.from <= new_date) {
                set_backs.clear();
            }
            history.step_count = history.step_count.saturating_add(1);
            history.jump_origins.iter_mut().for_each(|date| *date = date.add_days(1));
            if history.step_count >= JUMP_SETTLING_DAYS {
                history.jump_origins.clear();
            }
        }
        history.jump_origins.drain(..history.jump_origins.len().saturating_sub(MAX_JUMP_ORIGINS));
        let retention_step_days = if history.jump_origins.is_empty() { MAX_RETENTION_STEP_DAYS } else { 1 };
        settings.retention_date = settings.retention_date.add_days(retention_step_days).min(new_date);
        refuted_epoch.into_iter().for_each(|epoch| self.reinstate_dated_operations(epoch));
    }

    fn record_legacy_set_back(&mut self, history: &mut DateHistory, from: Date, to: Date) {
        let last_origin = history.jump_origins.last().map_or(from, |&date| date.min(from));
        let is_to_origin = history.jump_origins.last() == Some(&to);
        let cancels_jump =
            to >= last_origin || history.jump_origins.iter().any(|&date| (date..=date.add_days(1)).contains(&to));
        if history.open_set_backs.last().is_some_and(|set_back| set_back.to < from) {
            history.open_set_backs.clear();
        }
        history.open_set_backs.push(OpenSetBack {
            from,
            to,
            is_to_origin,
            overshot_date: (!cancels_jump).then_some(last_origin),
        });
        history.confirming_depots.clear();
        if cancels_jump {
            history.jump_origins.retain(|&date| date <= to);
        }
        if to < self.settings.retention_date {
            (0..self.catalog.items.len()).for_each(|item| self.record_horizon(item as crate::ItemIndex));
        }
        let settings = Arc::make_mut(&mut self.settings);
        settings.date_corrections.push(create_set_back(from, to));
        settings.retention_date = settings.retention_date.min(to);
        // Clocks that are one day ahead cause no jump. A longer overshoot must not end a recall or a suspension.
        let is_plausible = cancels_jump || to.add_days(1) == last_origin;
        self.reschedule_dated_operations(if is_plausible { to } else { last_origin });
    }

    /// Gives back their former effect to the due operations that were rescheduled from `first_epoch` on, by mistake.
    /// Applying them again would override what officers have set since their dates.
    fn reinstate_dated_operations(&mut self, first_epoch: u32) {
        let ids = (0, 0)..=(Proposal::encode_effective_date(self.globals.date), u32::MAX);
        let records = self.transaction.scan::<RescheduledProposal>(ids).filter(|(_, it)| it.epoch >= first_epoch);
        for (id, RescheduledProposal { record, new_values, result, .. }) in Vec::from_iter(records) {
            // Officers who have set one of its values since the set-back expect it to apply.
            let is_unchanged =
                record.old_values.iter().all(|(setting, value)| self.describe_setting(setting) == *value);
            let mut values = record.old_values.iter().map(|(setting, _)| setting.clone()).zip(new_values);
            // A cancellation overrides nothing, so it applies again.
            if is_unchanged
                && record.cancelled_proposal.is_none()
                && values.try_for_each(|value| self.restore_setting(&value)).is_ok()
            {
                self.transaction.delete::<RescheduledProposal>(id);
                self.delete_scheduled_proposal(id);
                self.reinstate_household_changes(record.proposal.nonce);
                self.update_suspension_nonces(&record.proposal, |nonces, _| _ = nonces.insert(record.proposal.nonce));
                self.put_applied_proposal(record);
                result.iter().for_each(|result| _ = self.transaction.put(result.nonce % RETAINED_RESULT_COUNT, result));
            }
        }
    }
}

fn create_set_back(from: Date, to: Date) -> DateCorrection {
    DateCorrection::SetBack { from, to, was_reported: false, is_undone: false }
}
