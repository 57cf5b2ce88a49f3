//! The effect of each authorized administrative operation.

use std::sync::Arc;

use super::Executor;
use crate::{
    AdminError, Catalog, Item, ItemIndex, Officers, Operation,
    state::{CalendarRecord, Card, LinkKeyRecord, RecalledLots},
};

const MAX_RECALLED_LOTS: usize = 256;

impl Executor<'_> {
    pub(super) fn apply_operation(&mut self, operation: &Operation) -> Result<(), AdminError> {
        match operation {
            Operation::SetItem(item) => self.set_item(item)?,
            Operation::SetRation { item, household_limit, period_days } => {
                let item = self.catalog.items[usize::from(self.find_item(item)?)].clone();
                self.set_item(&Item { household_limit: *household_limit, period_days: *period_days, ..item })?;
            }
            Operation::SetRecipient(recipient) => {
                let mut catalog = Catalog::clone(&self.catalog);
                match catalog.find_recipient(&recipient.code) {
                    Some(index) => catalog.recipients[usize::from(index)] = recipient.clone(),
                    None => catalog.recipients.push(recipient.clone()),
                }
                self.replace_catalog(catalog)?;
            }
            Operation::RegisterHouseholds(registrations) => {
                for registration in registrations {
                    registration.validate(&self.committee)?;
                    self.register_household(registration);
                }
            }
            Operation::SetRegisterRequired(is_required) => self.globals.is_register_required = *is_required,
            Operation::RestoreAllowance { card, item } => {
                let index = self.find_item(item)?;
                let Some(Card::Active(mut household)) = self.transaction.get(*card) else {
                    return Err(AdminError::Invalid(format!("card {card} has no active household record")));
                };
                household.usages.retain(|usage| usage.item != index);
                self.transaction.put(*card, &Card::Active(household));
            }
            Operation::RecallLot { item, lot } => self.update_recalled_lots(item, |lots| lots.0.insert(lot.clone()))?,
            Operation::ReleaseLot { item, lot } => self.update_recalled_lots(item, |lots| lots.0.remove(lot))?,
            Operation::SetDate(date) => {
                if *date < self.globals.start_date {
                    return Err(AdminError::Invalid(format!(
                        "{date} is before start_date {}",
                        self.globals.start_date
                    )));
                }
                self.globals.date = *date;
                self.transaction.delete::<CalendarRecord>(());
            }
            Operation::SetOfficers { threshold, keys } => {
                let public_keys = keys.iter().map(|key| key.verify()).collect::<Result<_, _>>()?;
                let officers = Officers { threshold: *threshold, public_keys };
                officers.validate()?;
                if officers.public_keys.is_empty() {
                    return Err(AdminError::Invalid("the last officer cannot be removed".to_owned()));
                }
                self.transaction.put((), &officers);
            }
            Operation::CancelScheduled { nonce, effective_height } => {
                self.cancel_operation(*nonce, *effective_height)?
            }
            Operation::SetWeight { .. }
            | Operation::ReplaceKey { .. }
            | Operation::AddDepot { .. }
            | Operation::RemoveDepot { .. }
            | Operation::RotateLinkKey { .. } => self.change_committee(operation)?,
        }
        Ok(())
    }

    fn find_item(&self, code: &str) -> Result<ItemIndex, AdminError> {
        self.catalog.find_item(code).ok_or_else(|| AdminError::Invalid(format!("item {code:?} is not in the catalog")))
    }

    fn set_item(&mut self, item: &Item) -> Result<(), AdminError> {
        let mut catalog = Catalog::clone(&self.catalog);
        if let Some(index) = catalog.find_item(&item.code) {
            let old_item = &mut catalog.items[usize::from(index)];
            if (&old_item.unit, old_item.is_lot_tracked) != (&item.unit, item.is_lot_tracked) {
                return Err(AdminError::Invalid(format!("unit and is_lot_tracked of {} cannot change", old_item.code)));
            }
            *old_item = Item { code: old_item.code.clone(), opening_stock: old_item.opening_stock, ..item.clone() };
        } else if item.opening_stock > 0 {
            return Err(AdminError::Invalid(format!("opening_stock of new item {} must be 0", item.code)));
        } else {
            catalog.items.push(item.clone());
        }
        self.replace_catalog(catalog)
    }

    fn replace_catalog(&mut self, catalog: Catalog) -> Result<(), AdminError> {
        catalog.validate()?;
        self.transaction.put((), &catalog);
        self.catalog = Arc::new(catalog);
        Ok(())
    }

    fn update_recalled_lots(
        &mut self,
        code: &str,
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
        self.transaction.put(index, &lots);
        Ok(())
    }

    fn change_committee(&mut self, operation: &Operation) -> Result<(), AdminError> {
        let committee = operation.derive_committee(&self.committee)?;
        if let Some(rotation) = operation.rotation() {
            rotation.validate(&committee)?;
            let record = LinkKeyRecord { height: self.height, rotation: rotation.clone() };
            self.transaction.put((), &record);
            self.link_key = Some(Arc::new(record));
        }
        self.transaction.put((), &committee);
        self.committee = Arc::new(committee);
        Ok(())
    }
}
