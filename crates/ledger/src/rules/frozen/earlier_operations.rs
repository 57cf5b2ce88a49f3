//! How rule version 3 treats operations that were signed before it started.

use crate::rules::{Executor, authorization::RETAINED_RESULT_COUNT};
use crate::{
    AdminError, Operation, OperationResult, Proposal, Registration,
    state::{LegacyProposalCount, ScheduledProposal, ScheduledSettings, Setting, UpgradeRecord},
};

impl Operation {
    /// If release 0.2.0 filled this operation's omitted fields at the proposal, returns the names of the operations
    /// that can change them.
    fn list_overlapping_names(&self) -> Option<&'static [&'static str]> {
        Some(match self {
            Self::SetItem(_) | Self::SetRation { household_limit: Some(_), .. } => &["set_item", "set_ration"],
            Self::SetRecipient(_) => &["set_recipient"],
            Self::RegisterHouseholds(registrations)
                if matches!(registrations[..], [Registration { home_depot: Some(_), .. }]) =>
            {
                &["register_households"]
            }
            Self::SetLateIssues(Some(_)) => &["set_late_issues"],
            Self::SetDepotLimits(_) => &["set_depot_limits"],
            _ => return None,
        })
    }
}

impl Setting {
    /// Returns whether a proposal of release 0.2.0 may have a value for the setting that its officers did not name.
    fn may_be_copied(&self) -> bool {
        !matches!(
            self,
            Self::ItemName(_) | Self::Pack(..) | Self::RecipientKind(_) | Self::HomeDepot(_) | Self::LateIssues
        )
    }
}

impl Executor<'_> {
    /// Stores the [`UpgradeRecord`], and drops the operations whose meaning is unknown, while officers still have time to
    /// propose them again. It must be the first step of a block.
    pub fn record_upgrade(&mut self) {
        let Some(record) = self.create_upgrade_record() else { return };
        self.transaction.put((), &record);
        for (id, ScheduledProposal(proposal)) in Vec::from_iter(self.transaction.scan((0, 0)..=(u64::MAX, u32::MAX))) {
            if self.may_undo_later_operation(&proposal) {
                let message = "the operation was scheduled before rule version 3, and may undo a later one in a field \
                               that its proposal copied; propose it again";
                self.delete_scheduled_proposal(id);
                self.record_result(&proposal, Some(AdminError::Invalid(message.to_owned())));
            }
        }
    }

    /// Returns whether `proposal` changes several settings, of which one may be a copy from before another operation.
    /// The state has only the names of those operations.
    fn may_undo_later_operation(&mut self, Proposal { nonce, operation, .. }: &Proposal) -> bool {
        let Some(names) = operation.list_overlapping_names() else { return false };
        let has_later_operation = self.globals.next_nonce - nonce > RETAINED_RESULT_COUNT
            || self.transaction.scan::<OperationResult>(0..=u64::MAX).any(|(_, result)| {
                result.nonce > *nonce && result.error.is_none() && names.contains(&result.operation.as_str())
            });
        let LegacyProposalCount(released_count) = self.transaction.get(()).unwrap_or_default();
        if !has_later_operation || *nonce < released_count || !operation.list_suspended_cards().is_empty() {
            return false;
        }
        let (catalog, mut values) = (self.catalog.clone(), self.list_setting_values(operation));
        // The error rolls the trial back.
        _ = self.run_atomically(|executor| {
            let is_applied = executor.apply_operation(operation).is_ok();
            values.retain(|(setting, value)| is_applied && executor.describe_setting(setting) != *value);
            Err(())
        });
        self.catalog = catalog;
        values.len() > 1 && values.iter().any(|(setting, value)| setting.may_be_copied() && value.is_some())
    }

    /// Returns the lowest `effective_height` that shows a proposal with the next nonce to be signed under the present
    /// rules, or 0 if earlier rules cannot have rejected one with that nonce.
    pub fn get_min_effective_height(&self) -> u64 {
        self.get_unused_upgrade_record().map_or(0, |record| record.height)
    }

    /// An operation that earlier rules rejected has left its nonce unused and its signatures in a block. Rejects
    /// `proposal` if it may be that operation, now that its cause has ended.
    pub(in crate::rules) fn check_never_rejected(&self, proposal: &Proposal) -> Result<(), AdminError> {
        let Some(record) = self.get_unused_upgrade_record() else { return Ok(()) };
        let was_due = match proposal.get_effective_date() {
            Some(date) => date <= record.date,
            None => proposal.effective_height < record.height,
        };
        let follows_version_1 = self.transaction.get::<LegacyProposalCount>(()).is_some();
        let was_too_new =
            matches!(proposal.operation, Operation::Update(_)) || follows_version_1 && !proposal.operation.is_legacy();
        if was_due && (was_too_new || self.may_have_become_valid(&proposal.operation)) {
            return Err(AdminError::Invalid(format!(
                "the operation may have been rejected before rule version 3 started at height {}; propose it again",
                record.height
            )));
        }
        Ok(())
    }

    /// Applies the operation of `proposal` with the meaning that it had for its signers.
    pub(in crate::rules) fn apply_signed_operation(&mut self, proposal: &Proposal) -> Result<(), AdminError> {
        let LegacyProposalCount(released_count) = self.transaction.get(()).unwrap_or_default();
        if proposal.nonce < released_count {
            return self.apply_legacy_operation(&proposal.operation);
        }
        let operations = self.get_upgrade_record().into_iter().flat_map(|record| record.scheduled_operations);
        let Some(settings) = { operations }.find(|settings| settings.nonce == proposal.nonce) else {
            return self.apply_operation(&proposal.operation);
        };
        let catalog = self.catalog.clone();
        self.apply_named_fields(&proposal.operation, &settings).inspect_err(|_| self.catalog = catalog)
    }

    /// Applies an operation that was scheduled under the first rule version, where an omitted field means none.
    fn apply_legacy_operation(&mut self, operation: &Operation) -> Result<(), AdminError> {
        match operation {
            Operation::SetItem(item) => self.set_item(item),
            Operation::RegisterHouseholds(registrations) => {
                let is_current = |card| self.find_card_id(card).is_none_or(|id| self.find_current_card(id) == id);
                let registrations = Vec::from_iter(registrations.iter().copied().filter(|it| is_current(it.card)));
                self.apply_register(&registrations)?;
                for registration in registrations.iter().filter(|registration| registration.home_depot.is_none()) {
                    // It fails only if there is no home depot.
                    _ = self.clear_home_depot(registration.card);
                }
                Ok(())
            }
            _ => self.apply_operation(operation),
        }
    }

    /// Applies `operation`, except for the fields in which it only repeats the values of `settings`.
    fn apply_named_fields(&mut self, operation: &Operation, settings: &ScheduledSettings) -> Result<(), AdminError> {
        let present_values = self.list_setting_values(operation);
        self.apply_operation(operation)?;
        let (repeated_values, changed_values): (Vec<_>, Vec<_>) =
            settings.values.iter().partition(|(setting, value)| self.describe_setting(setting) == *value);
        // An operation that changes nothing was meant to restore its values.
        let is_copied = |setting: &Setting| {
            !changed_values.is_empty()
                && setting.may_be_copied()
                && repeated_values.iter().any(|(other, _)| other == setting)
        };
        present_values
            .iter()
            .filter(|(setting, _)| is_copied(setting))
            .try_for_each(|value| self.restore_setting(value))
    }

    /// Returns whether entries, the date or scheduled operations can have ended a cause for rejecting `operation`.
    fn may_have_become_valid(&self, operation: &Operation) -> bool {
        let changes_period = |code: &str, period_days: Option<u16>, period_months: Option<u8>| {
            let item = self.catalog.find_operation_item(code).and_then(|index| self.catalog.get_item(index));
            item.is_some_and(|item| {
                ![(None, None), (item.period_days, item.period_months)].contains(&(period_days, period_months))
            })
        };
        match operation {
            Operation::SetItem(item) => changes_period(&item.code, item.period_days, item.period_months),
            Operation::SetRation { item, period_days, .. } => changes_period(item, *period_days, None),
            Operation::SetRecipient(_)
            | Operation::RegisterHouseholds(_)
            | Operation::SetRegisterRequired(_)
            | Operation::SetDate(_)
            | Operation::SetOfficers { .. }
            | Operation::SetLateIssues(_)
            | Operation::SetDepotLimits(_)
            | Operation::Update(_) => false,
            _ => true,
        }
    }

    /// Returns the [`UpgradeRecord`] until an operation uses a nonce under rule version 3.
    fn get_unused_upgrade_record(&self) -> Option<UpgradeRecord> {
        self.get_upgrade_record().filter(|record| record.next_nonce == self.globals.next_nonce)
    }

    fn get_upgrade_record(&self) -> Option<UpgradeRecord> {
        self.transaction.get(()).or_else(|| self.create_upgrade_record())
    }

    fn create_upgrade_record(&self) -> Option<UpgradeRecord> {
        if !self.is_first_version_3_block() || self.height == 1 {
            return None;
        }
        let describe_proposal = |(_, ScheduledProposal(Proposal { nonce, operation, .. }))| {
            operation
                .list_overlapping_names()
                .map(|_| ScheduledSettings { nonce, values: self.list_setting_values(&operation) })
        };
        let proposals = self.transaction.scan::<ScheduledProposal>((0, 0)..=(u64::MAX, u32::MAX));
        Some(UpgradeRecord {
            height: self.height,
            date: self.globals.date,
            next_nonce: self.globals.next_nonce,
            scheduled_operations: proposals.filter_map(describe_proposal).collect(),
        })
    }
}
