//! The effect of each authorized administrative operation.

use std::sync::Arc;

use slotledger_crypto::NodeIndex;

use super::{Executor, loads::MoveStatement};
use crate::{
    AdminError, Catalog, CurrentSettings, Depot, Item, ItemIndex, LateIssuePolicy, LotCode, Officers, Operation,
    ProvenKey, Update,
    admin::{check_no_negation, validate_officer_names},
    request::matches_unit,
    state::{Coordinators, DisabledLateIssues, OfficerNames, RecalledLots, Stock},
};

const MAX_RECALLED_LOTS: usize = 256;

impl Executor<'_> {
    pub(super) fn apply_operation(&mut self, operation: &Operation) -> Result<(), AdminError> {
        match operation {
            Operation::SetItem(item) if self.has_legacy_rules() => self.set_item(item)?,
            Operation::SetItem(item) => self.set_item(&self.catalog.complete_item(item))?,
            Operation::SetRation { item, household_limit, period_days } => {
                let mut item = self.catalog.items[usize::from(self.find_item(item)?)].clone();
                item.household_limit = *household_limit;
                if self.has_legacy_rules() || household_limit.is_none() || period_days.is_some() {
                    (item.period_days, item.period_months) = (*period_days, None);
                }
                self.set_item(&item)?;
            }
            Operation::SetRecipient(recipient) => {
                let mut catalog = Catalog::clone(&self.catalog);
                match catalog.find_operation_recipient(&recipient.code) {
                    Some(index) => catalog.recipients[usize::from(index)] = recipient.clone(),
                    None => catalog.recipients.push(recipient.clone()),
                }
                self.replace_catalog(catalog)?;
            }
            Operation::RegisterHouseholds(registrations) => self.apply_register(registrations)?,
            Operation::SetDate(date) | Operation::Update(Update::SetDate { date, .. })
                if self.has_version_4_rules() =>
            {
                self.set_date(*date, false)?
            }
            Operation::SetDate(date) => self.set_legacy_date(*date, None)?,
            Operation::Update(Update::SetDate { date, is_after_outage }) => {
                self.set_legacy_date(*date, Some(*is_after_outage))?
            }
            Operation::Update(Update::SetDateApplyingScheduled { date }) => self.set_date(*date, true)?,
            &Operation::Update(Update::SetUtcOffset { utc_offset }) => {
                self.replace_catalog(Catalog { utc_offset, ..Catalog::clone(&self.catalog) })?
            }
            &Operation::Update(Update::SetRegistration { is_enabled, daily_count, max_size }) => {
                self.set_registration_policy(is_enabled, daily_count, max_size)?
            }
            &Operation::Update(Update::SetCollection { policy }) => self.set_collection_policy(policy),
            &Operation::Update(Update::SetOfflineCounter { is_enabled }) => self.set_offline_counter(is_enabled),
            Operation::Update(update @ Update::SetRationBasis { item, is_per_household, .. }) => {
                if let Some(ration_update) = update.to_ration_update() {
                    self.apply_operation(&Operation::Update(ration_update))?;
                }
                let item = self.catalog.items[usize::from(self.find_item(item)?)].clone();
                self.set_item(&Item { is_limit_per_household: *is_per_household, ..item })?
            }
            Operation::Update(update) => match self.resolve_update(update)? {
                Operation::RegisterHouseholds(registrations) => {
                    registrations.iter().try_for_each(|registration| self.apply_registration(registration))?
                }
                operation => self.apply_operation(&operation)?,
            },
            Operation::SetRegisterRequired(is_required) => self.set_register_required(*is_required),
            Operation::RestoreAllowance { card, item } => self.restore_allowance(*card, self.find_item(item)?)?,
            Operation::RestoreCard { card } => self.restore_card(*card)?,
            Operation::ClearHomeDepot { card } => self.clear_home_depot(*card)?,
            Operation::ConfirmHouseholds(references) => self.confirm_changes(references)?,
            Operation::RevokeHouseholds(references) => self.revoke_changes(references)?,
            Operation::UndoDepots { depots, since } => self.undo_depots(depots, *since)?,
            Operation::UndoEntries { depot, first_sequence, kept_collections } => {
                self.undo_entries(*depot, *first_sequence, kept_collections.as_ref())?
            }
            Operation::RestoreDatedAllowance { .. } | Operation::SuspendCard { .. } => {
                self.apply_operation(&operation.to_unconditional())?
            }
            Operation::MoveStock { from, to } => self.move_stock(*from, *to, None)?,
            &Operation::MoveStatedStock { from, to, is_counted, ref items, end_sequence } => {
                let items = items.iter().map(|code| self.find_item(code)).collect::<Result<Vec<_>, _>>()?;
                self.move_stock(from, to, Some(MoveStatement { is_counted, items: &items, end_sequence }))?
            }
            Operation::SetDepotName { depot, name } => self.set_depot_name(*depot, name)?,
            Operation::SetLateIssues(policy) => {
                if self.has_version_3_rules() && policy.is_none() {
                    self.transaction.put((), &DisabledLateIssues(self.get_late_issue_caps()));
                }
                self.record_late_issue_policy(*policy);
                self.replace_catalog(Catalog { late_issues: *policy, ..Catalog::clone(&self.catalog) })?
            }
            Operation::SetDepotLimits(limits) => Arc::make_mut(&mut self.settings).depot_limits = *limits,
            Operation::RecallLot { item, lot } => {
                self.update_recalled_lots(item, lot, |lots| lots.0.insert(lot.clone()))?
            }
            Operation::ReleaseLot { item, lot } => self.update_recalled_lots(item, lot, |lots| lots.0.remove(lot))?,
            Operation::SetOfficers { threshold, keys } => self.set_officers(*threshold, keys, &[])?,
            Operation::SetNamedOfficers { threshold, keys, names } => self.set_officers(*threshold, keys, names)?,
            Operation::CancelScheduled { nonce, effective_height } => {
                self.cancel_operation(*nonce, *effective_height)?
            }
            Operation::SetCoordinators { depots } => {
                // A former list may name a depot that has since left the committee.
                if !self.is_restoring_setting {
                    self.committee.validate_coordinators(depots)?;
                }
                self.transaction.put((), &Coordinators(depots.clone()));
            }
            Operation::AddDepots { depots, .. } => self.add_joining_depots(operation, depots)?,
            Operation::SetWeight { .. }
            | Operation::ReplaceKey { .. }
            | Operation::AddDepot { .. }
            | Operation::RemoveDepot { .. }
            | Operation::SuspendDepots { .. }
            | Operation::ResumeDepots { .. }
            | Operation::RotateLinkKey { .. } => self.change_committee(operation)?,
        }
        Ok(())
    }

    pub(super) fn resolve_update(&self, update: &Update) -> Result<Operation, AdminError> {
        let (mut update, mut household) = (update.to_unconditional(), None);
        if let Update::RegisterHouseholds { card, is_existing, .. } = &mut update {
            if *is_existing && let Some((id, _)) = self.find_card_id(*card).and_then(|id| self.find_former_holder(id)) {
                *card = self.get_card(id);
            }
            household = self.find_registered_household(*card);
        }
        update.resolve_fields(CurrentSettings {
            catalog: &self.catalog,
            late_issues: self.get_late_issue_caps(),
            depot_limits: self.settings.depot_limits,
            household_size: household.map(|household| household.get_size()),
        })
    }

    pub(super) fn get_late_issue_caps(&self) -> LateIssuePolicy {
        self.catalog.late_issues.unwrap_or_else(|| self.transaction.get::<DisabledLateIssues>(()).unwrap_or_default().0)
    }

    fn find_item(&self, code: &str) -> Result<ItemIndex, AdminError> {
        self.catalog.require_operation_item(code)
    }

    /// Returns whether an item's unit and lot tracking can no longer be corrected, because a depot has held it.
    fn is_item_fixed(&self, item: ItemIndex) -> bool {
        let mut depots = 0..self.committee.node_count() as NodeIndex;
        self.has_legacy_rules() || depots.any(|depot| self.transaction.get_size::<Stock>((depot, item)) > 0)
    }

    /// An officer for whom `names` has none keeps the name that their key has had. Pending proposals are dropped,
    /// because their approvals are those of the former officers.
    fn set_officers(&mut self, threshold: usize, keys: &[ProvenKey], names: &[String]) -> Result<(), AdminError> {
        let public_keys = keys.iter().map(|key| key.verify()).collect::<Result<_, _>>()?;
        let officers = Officers { threshold, public_keys };
        officers.validate()?;
        if !self.has_legacy_rules() {
            check_no_negation(&officers.public_keys, "officer")?;
        }
        if officers.public_keys.is_empty() {
            return Err(AdminError::Invalid("the last officer cannot be removed".to_owned()));
        }
        if self.has_version_4_rules() {
            let (old_officers, OfficerNames(old_names)) =
                (self.get_officers(), self.transaction.get(()).unwrap_or_default());
            let mut names = names.to_vec();
            names.resize(names.len().max(keys.len()), String::new());
            for (name, public_key) in names.iter_mut().zip(&officers.public_keys).filter(|(name, _)| name.is_empty()) {
                let old_name = old_officers.find_index(public_key).ok().and_then(|it| old_names.get(usize::from(it)));
                *name = old_name.cloned().unwrap_or_default();
            }
            validate_officer_names(&names, &officers)?;
            self.transaction.put((), &OfficerNames(names));
            self.delete_publications(|_| true);
        }
        self.transaction.put((), &officers);
        Ok(())
    }

    fn set_depot_name(&mut self, depot: NodeIndex, name: &str) -> Result<(), AdminError> {
        let (index, mut catalog) = (usize::from(depot), Catalog::clone(&self.catalog));
        if index >= self.committee.node_count() {
            return Err(AdminError::Invalid(format!("depot {depot} does not exist")));
        }
        catalog.depots.resize(catalog.depots.len().max(index + 1), Depot::default());
        name.clone_into(&mut catalog.depots[index].name);
        self.replace_catalog(catalog)
    }

    /// Rejects a new or changed pack that a request could not tell from another unit of `item`.
    fn check_pack_names(&self, item: &Item) -> Result<(), AdminError> {
        let old_item = self.catalog.find_operation_item(&item.code).and_then(|index| self.catalog.get_item(index));
        for (name, _) in
            item.packs.iter().filter(|&(name, size)| old_item.is_none_or(|old| old.packs.get(name) != Some(size)))
        {
            let mut others = item.packs.keys().filter(|&other| other != name).chain([&item.unit]);
            if let Some(other) = others.find(|other| matches_unit(name, other) || matches_unit(other, name)) {
                return Err(AdminError::Invalid(format!(
                    "pack {name} of {} is another spelling of {other}",
                    item.code
                )));
            }
        }
        Ok(())
    }

    pub(super) fn set_item(&mut self, item: &Item) -> Result<(), AdminError> {
        if self.has_version_3_rules() {
            self.check_pack_names(item)?;
        }
        let mut catalog = Catalog::clone(&self.catalog);
        if let Some(index) = catalog.find_operation_item(&item.code) {
            let old_item = &mut catalog.items[usize::from(index)];
            // An entry has base units, and one may be pending at any depot.
            if old_item.unit != item.unit && self.has_version_3_rules() {
                return Err(AdminError::Invalid(format!(
                    "unit of {} cannot change; add an item with another code, or a pack for {}",
                    old_item.code, item.unit
                )));
            }
            if (&old_item.unit, old_item.is_lot_tracked) != (&item.unit, item.is_lot_tracked)
                && self.is_item_fixed(index)
            {
                return Err(AdminError::Invalid(format!("unit and is_lot_tracked of {} cannot change", old_item.code)));
            }
            if !self.has_legacy_rules() {
                if ![0, old_item.opening_stock].contains(&item.opening_stock) {
                    return Err(AdminError::Invalid(format!("opening_stock of {} cannot change", old_item.code)));
                }
                self.check_period_change(index, item)?;
            }
            *old_item = Item { code: old_item.code.clone(), opening_stock: old_item.opening_stock, ..item.clone() };
            catalog.validate()?;
            self.record_ration_change(index, item);
        } else if item.opening_stock > 0 {
            return Err(AdminError::Invalid(format!("opening_stock of new item {} must be 0", item.code)));
        } else {
            catalog.items.push(item.clone());
        }
        self.replace_catalog(catalog)
    }

    pub(super) fn replace_catalog(&mut self, catalog: Catalog) -> Result<(), AdminError> {
        catalog.validate()?;
        self.transaction.put((), &catalog);
        self.catalog = Arc::new(catalog);
        Ok(())
    }

    fn update_recalled_lots(
        &mut self,
        code: &str,
        lot: &LotCode,
        change: impl FnOnce(&mut RecalledLots) -> bool,
    ) -> Result<(), AdminError> {
        let index = self.find_item(code)?;
        if !self.catalog.items[usize::from(index)].is_lot_tracked {
            return Err(AdminError::Invalid(format!("{code} is not tracked by lot")));
        }
        let mut lots = self.transaction.get(index).unwrap_or_default();
        if !change(&mut lots) {
            return Err(AdminError::Invalid(format!("the lot of {code} already has that recall status")));
        }
        if lots.0.len() > MAX_RECALLED_LOTS {
            return Err(AdminError::Invalid(format!("{code} already has {MAX_RECALLED_LOTS} recalled lots")));
        }
        if self.has_frozen_rules() {
            self.record_recall_date(index, lot, &lots);
        }
        self.transaction.put(index, &lots);
        Ok(())
    }
}
