//! Takes back the operations that a wrong date applied early.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Executor,
    authorization::{MAX_SCHEDULED_OPERATIONS, RETAINED_RESULT_COUNT},
    settings::describe_suspension,
};
use crate::{
    AdminError, Catalog, Date, ItemIndex, ItemUpdate, Operation, OperationResult, Proposal, RecipientIndex, Update,
    state::{AppliedProposal, FormerUtcOffset, RescheduledProposal, ScheduledProposal, Setting, SettingValue},
};

impl Executor<'_> {
    /// Applies the operation of `proposal`. If it has an effective date, also records the values that it replaces.
    pub fn apply_proposal(&mut self, proposal: &Proposal) -> Result<(), AdminError> {
        if !self.has_version_3_rules() {
            return self.apply_operation(&proposal.operation);
        }
        self.check_conditions(proposal)?;
        let mut proposal = Proposal { operation: proposal.operation.to_unconditional(), ..*proposal };
        let is_dated = proposal.get_effective_date().is_some();
        let mut old_values = self.list_setting_values(&proposal.operation);
        let (catalog, was_register_unset) =
            (self.catalog.clone(), self.describe_setting(&Setting::RegisterRequired).is_none());
        self.check_suspension_order(&proposal)?;
        self.check_sizes_current(&proposal)?;
        self.record_confirmations(&proposal);
        let snapshot = is_dated.then(|| self.create_household_snapshot(&proposal.operation));
        let cancelled_proposal = match proposal.operation {
            Operation::CancelScheduled { nonce, effective_height } => {
                self.transaction.get((effective_height, nonce as u32)).map(|ScheduledProposal(proposal)| proposal)
            }
            _ => None,
        };
        match self.has_version_4_rules() {
            true => self.apply_operation(&proposal.operation)?,
            false => self.apply_signed_operation(&proposal)?,
        }
        if self.has_version_5_rules() {
            self.drop_outdated_admissions(&proposal);
            if let Some(date) = proposal.get_effective_date().filter(|_| catalog.utc_offset != self.catalog.utc_offset)
            {
                self.transaction.put((), &FormerUtcOffset { date, utc_offset: catalog.utc_offset });
            }
        }
        let changes_households = snapshot.is_some_and(|it| self.record_household_changes(proposal.nonce, it));
        if !is_dated && let Operation::UndoDepots { depots, since } = &proposal.operation {
            self.discard_restorable_changes(depots, *since);
        }
        self.record_suspensions(&proposal, &old_values);
        // A household has its settings only once it is registered, which may also make the register required.
        let mut settings = BTreeSet::from_iter(old_values.iter().map(|(setting, _)| setting.clone()));
        let mut new_settings = self.list_settings(&proposal.operation);
        new_settings
            .extend((was_register_unset && self.globals.is_register_required).then_some(Setting::RegisterRequired));
        old_values.extend(new_settings.into_iter().filter(|it| settings.insert(it.clone())).map(|it| (it, None)));
        if let Some((operation, values)) = self.describe_addition(&catalog, &proposal.operation) {
            (proposal.operation, old_values) = (operation, values);
        }
        self.update_later_proposals(&proposal, &settings, &mut old_values);
        let is_update = matches!(&proposal.operation, Operation::Update(it) if !matches!(it, Update::SetDate { .. } | Update::SetDateApplyingScheduled { .. } | Update::SetUtcOffset { .. }));
        if is_dated && (!old_values.is_empty() || is_update || changes_households || cancelled_proposal.is_some()) {
            self.put_applied_proposal(AppliedProposal { proposal, old_values, cancelled_proposal });
        }
        Ok(())
    }

    /// If `operation` has added an item or a recipient to `old_catalog`, returns an operation that sets all its fields, and
    /// the values that keep it from being served. Entries name it by its index, so it cannot leave the catalog.
    fn describe_addition(
        &self,
        old_catalog: &Catalog,
        operation: &Operation,
    ) -> Option<(Operation, Vec<SettingValue>)> {
        if let Some(recipient) = self.catalog.recipients.get(old_catalog.recipients.len()) {
            let suspension = describe_suspension(recipient, true);
            let setting = Setting::RecipientSuspension(old_catalog.recipients.len() as RecipientIndex);
            return Some((Operation::SetRecipient(recipient.clone()), vec![(setting, Some(suspension))]));
        }
        let item = self.catalog.items.get(old_catalog.items.len())?;
        let update = ItemUpdate { code: item.code.clone(), household_limit: Some(0), ..ItemUpdate::default() };
        let value =
            (Setting::Limit(old_catalog.items.len() as ItemIndex), Some(Operation::Update(Update::SetItem(update))));
        Some((operation.clone(), Vec::from_iter(item.household_limit.map(|_| value))))
    }

    /// Keeps what `proposal` has set if an applied operation with a later effective date is taken back. If both have a
    /// date, their `old_values` become those that the order of their dates would have given.
    fn update_later_proposals(
        &mut self,
        proposal: &Proposal,
        settings: &BTreeSet<Setting>,
        old_values: &mut [SettingValue],
    ) {
        let is_dated = proposal.get_effective_date().is_some();
        let mut own_values = BTreeMap::from_iter(old_values.iter_mut().map(|(setting, value)| (&*setting, value)));
        let records = self.scan_applied_proposals(proposal.effective_height + 1).filter(|_| !settings.is_empty());
        for (id, mut record) in Vec::from_iter(records) {
            record.old_values.retain(|value| match settings.contains(&value.0) {
                true => is_dated,
                false => !self.relies_on_value(settings, value),
            });
            for (setting, value) in &mut record.old_values {
                if let Some(own_value) = own_values.remove(setting) {
                    *own_value = std::mem::replace(value, self.describe_setting(setting));
                }
            }
            self.transaction.put(id, &record);
        }
    }

    /// Returns whether an applied operation that names `settings` needs the value that has replaced `old_value`.
    fn relies_on_value(&self, settings: &BTreeSet<Setting>, (setting, old_value): &SettingValue) -> bool {
        let names_active_household = |setting: &Setting| match *setting {
            Setting::Size(card) | Setting::HomeDepot(card) => {
                self.find_former_holder(card).is_some_and(|(_, household)| household.get_size() > 0)
            }
            _ => false,
        };
        match (setting, old_value) {
            (&Setting::Size(card), None) => settings.contains(&Setting::HomeDepot(card)),
            (Setting::RegisterRequired, None) => settings.iter().any(names_active_household),
            (&Setting::Period(item), Some(Operation::SetRation { .. })) => settings.contains(&Setting::Limit(item)),
            (&Setting::Limit(item), Some(Operation::SetRation { .. })) => settings.contains(&Setting::Period(item)),
            _ => false,
        }
    }

    /// Records that the scheduled `proposal` has failed, because it may be valid once its date is really reached.
    pub(super) fn record_dropped_proposal(&mut self, proposal: Proposal) {
        if self.has_version_3_rules() && proposal.get_effective_date().is_some() {
            self.put_applied_proposal(AppliedProposal { proposal, old_values: Vec::new(), cancelled_proposal: None });
        }
    }

    pub(super) fn put_applied_proposal(&mut self, record: AppliedProposal) {
        self.transaction.put((record.proposal.effective_height, record.proposal.nonce as u32), &record);
        let ids = Vec::from_iter(self.scan_applied_proposals(0).map(|(id, _)| id));
        for &id in ids.iter().rev().skip(MAX_SCHEDULED_OPERATIONS) {
            self.transaction.delete::<AppliedProposal>(id);
            self.delete_household_changes(id.1.into());
        }
    }

    /// Takes back and schedules again each operation whose effective date is after `date`. One stays applied if it
    /// set a period and the collections of the former one have expired, if its household has made use of it, or if it
    /// cancelled an operation whose height has come.
    pub(super) fn reschedule_dated_operations(&mut self, date: Date) {
        let first_height = Proposal::encode_effective_date(date) + 1;
        for (id, record) in Vec::from_iter(self.scan_applied_proposals(first_height)).into_iter().rev() {
            self.transaction.delete::<AppliedProposal>(id);
            let AppliedProposal { proposal, old_values, cancelled_proposal } = &record;
            // The former size would count the persons again who have left since.
            if !old_values.is_empty() && self.check_sizes_current(proposal).is_err() {
                continue;
            }
            let new_values = Vec::from_iter(old_values.iter().map(|(setting, _)| self.describe_setting(setting)));
            // An operation that fails here writes nothing.
            let result = old_values.iter().try_for_each(|value| self.restore_setting(value));
            if result.is_err()
                || cancelled_proposal.as_ref().is_some_and(|it| it.effective_height <= self.height + 1)
                || !self.take_back_household_changes(proposal)
            {
                self.delete_household_changes(proposal.nonce);
                continue;
            }
            cancelled_proposal.iter().for_each(|proposal| _ = self.schedule_again(proposal));
            let result = self.schedule_again(proposal);
            self.update_suspension_nonces(proposal, |nonces, _| _ = nonces.remove(&proposal.nonce));
            let epoch = self.settings.get_epoch();
            self.transaction.put(id, &RescheduledProposal { epoch, record, new_values, result });
        }
    }

    /// Schedules `proposal`, and removes and returns its result.
    fn schedule_again(&mut self, proposal: &Proposal) -> Option<OperationResult> {
        self.transaction.put((proposal.effective_height, proposal.nonce as u32), &ScheduledProposal(proposal.clone()));
        let id = proposal.nonce % RETAINED_RESULT_COUNT;
        let result = self.transaction.get::<OperationResult>(id).filter(|it| it.nonce == proposal.nonce)?;
        self.transaction.delete::<OperationResult>(id);
        Some(result)
    }

    pub(super) fn delete_scheduled_proposal(&mut self, id: (u64, u32)) {
        self.transaction.delete::<ScheduledProposal>(id);
        if self.transaction.get_size::<RescheduledProposal>(id) > 0 {
            self.transaction.delete::<RescheduledProposal>(id);
            self.delete_household_changes(id.1.into());
        }
    }

    /// Returns how many applied operations with the effective `date` have set `setting`.
    pub(super) fn count_dated_changes(&self, setting: &Setting, date: Date) -> usize {
        let height = Proposal::encode_effective_date(date);
        let records = self.transaction.scan::<AppliedProposal>((height, 0)..=(height, u32::MAX));
        records.filter(|(_, record)| record.old_values.iter().any(|(other, _)| other == setting)).count()
    }

    fn scan_applied_proposals(&self, first_height: u64) -> impl Iterator<Item = ((u64, u32), AppliedProposal)> {
        self.transaction.scan((first_height, 0)..=(u64::MAX, u32::MAX))
    }
}
