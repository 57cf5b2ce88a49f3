//! The part of a household's collections that follows the persons who leave it.
//!
//! A collection stays in the record of the household that made it, and each read derives who bears it. So a reversal, a
//! late issue, `undo-depots` and a correction of the date reach the persons who have left, without knowing of them.

use std::collections::BTreeMap;

use crate::{
    CardNumber, Collection, Date, ItemIndex,
    rules::{Allowance, Executor},
    state::{ChangeId, Departure, Household, MemberChange, Usage},
};

/// What has been collected against the shares of one household's present members.
pub(super) struct Account {
    pub household: Household,
    /// What the household has collected itself.
    pub own: Allowance,
    pub carried_in: u64,
    carried_out: u64,
    /// Of a ration per household, the last collection in `carried_in`.
    pub shared_collection: Option<Collection>,
}

impl Account {
    fn get_used(&self) -> u64 {
        self.own.used.saturating_add(self.carried_in).saturating_sub(self.carried_out)
    }
}

impl Executor<'_> {
    /// Adds to `own`, the allowance of `household` by its own collections, what persons have brought or taken along.
    pub(in crate::rules) fn carry_over(&self, household: &Household, item: ItemIndex, own: Allowance) -> Allowance {
        let accounts = self.compute_accounts(household, item, own.period.start);
        let Some(account) = household.first_card.and_then(|card| accounts.get(&card)) else { return own };
        let used = account.get_used();
        let relatives = accounts.values().filter(|other| other.carried_out > 0 && account.carried_in > 0);
        let find_carried = || relatives.filter_map(|other| other.own.last_collection).max_by_key(|last| last.date);
        Allowance {
            used,
            last_collection: own
                .last_collection
                .or(account.shared_collection)
                .or_else(find_carried)
                .filter(|_| used > 0),
            ..own
        }
    }

    /// Returns whether a late issue of `quantity` to `household` on `date` exceeds the present allowance of any
    /// household that bears a part of it, or `None` if no persons have moved in this period.
    pub(in crate::rules) fn is_family_overdrawn(
        &self,
        household: &Household,
        item: ItemIndex,
        quantity: u64,
        date: Date,
    ) -> Option<bool> {
        let old_accounts = self.compute_accounts(household, item, date);
        if old_accounts.is_empty() {
            return None;
        }
        let mut charged_household = household.clone();
        self.add_usage(&mut charged_household, item, quantity, Some(date));
        let new_accounts = self.compute_accounts(&charged_household, item, date);
        let mut pairs = old_accounts.values().zip(new_accounts.values());
        Some(pairs.any(|(old, new)| new.get_used() > old.get_used().max(new.own.limit)))
    }

    /// Returns the number of persons who have left `household` from `date` on.
    pub(in crate::rules) fn count_departed_members(&self, household: &Household, date: Date) -> u64 {
        let departures = self.list_departures(household).into_iter();
        departures.filter(|change| self.get_change_date(change) >= date).map(|change| u64::from(change.size)).sum()
    }

    /// Returns the stored changes by which persons have left `household`, oldest first.
    pub(in crate::rules) fn list_departures(&self, household: &Household) -> Vec<MemberChange> {
        let Some(card) = household.first_card else { return Vec::new() };
        let changes = self.iter_changes(card).map(|(_, change, _)| change);
        changes.filter(|change| change.get_source() == Some(card)).collect()
    }

    /// Returns the lowest ordinal of a collection that follows today's departures from `household`, if there are any.
    pub(in crate::rules) fn get_first_ordinal(&self, household: &Household) -> Option<u16> {
        let changes = self.list_departures(household).into_iter();
        let changes = changes.filter(|change| self.get_change_date(change) == self.globals.date);
        changes.filter_map(|change| Some(change.departure?.next_ordinal.into())).max()
    }

    /// Returns whether the persons of `change` were still in its source at `usage`. They were at a late issue of the same date.
    pub(in crate::rules) fn precedes_change(&self, usage: &Usage, change: &MemberChange) -> bool {
        let next_ordinal = change.departure.map_or(0, |departure| departure.next_ordinal.into());
        let (ordinal, date) = (usage.get_last_ordinal().unwrap_or(u16::MAX), self.get_change_date(change));
        (usage.epoch, usage.collection.date, ordinal) < (change.epoch, change.date, next_ordinal)
            || (usage.collection.date, usage.delay_days) == (date, 0) && ordinal < next_ordinal
            || usage.delay_days > 0 && self.settings.correct_date(usage) <= date
    }

    /// Returns by first card the accounts of the households that changes in the period of `date` connect to `household`.
    fn compute_accounts(&self, household: &Household, item: ItemIndex, date: Date) -> BTreeMap<CardNumber, Account> {
        let mut accounts = BTreeMap::new();
        let Some((first_card, period)) = household.first_card.zip(self.get_period(item, date)) else { return accounts };
        let mut changes = self.list_family_changes(first_card, period.start, false);
        changes.retain(|_, change| self.get_change_date(change) < self.allowance_end_date);
        let changes = Vec::from_iter(changes.iter().filter_map(|(&id, change)| Some((id, change, change.departure?))));
        for card in changes.iter().flat_map(|(_, change, _)| change.iter_households()) {
            if accounts.contains_key(&card) {
                continue;
            }
            let stored = || self.find_former_holder(card).map(|(_, household)| household);
            if let Some(household) = (card == first_card).then(|| household.clone()).or_else(stored)
                && let Some(own) = self.get_own_allowance(&household, item, date)
            {
                accounts
                    .insert(card, Account { household, own, carried_in: 0, carried_out: 0, shared_collection: None });
            }
        }
        if self.is_limit_per_household(item) {
            self.share_collections(&mut accounts, item, &changes);
            return accounts;
        }
        let mut carried = BTreeMap::<ChangeId, u64>::new();
        for (id, change, departure) in changes {
            let Some(source) = accounts.get_mut(&departure.source) else { continue };
            let undone_quantity = departure.undone_id.map(|undone_id| {
                // An offline issue that was booked after both changes has already been charged to those who went back.
                let [brought, returned] = [undone_id, id].map(|id| self.get_moved_charge(id, item, period.start));
                brought.saturating_sub(returned).saturating_add(carried.get(&undone_id).copied().unwrap_or(0))
            });
            let quantity = self.compute_carried(source, item, change, departure, undone_quantity);
            source.carried_out = source.carried_out.saturating_add(quantity);
            if let Some(target) = accounts.get_mut(&change.target) {
                target.carried_in = target.carried_in.saturating_add(quantity);
            }
            carried.insert(id, quantity);
        }
        accounts
    }

    /// Returns what the persons of `change` take from `source`: their even share, rounded up. Persons who go back take
    /// `undone_quantity`, which they had brought, or more if those who stay could not bear the rest.
    fn compute_carried(
        &self,
        source: &Account,
        item: ItemIndex,
        change: &MemberChange,
        Departure { remaining_size, .. }: Departure,
        undone_quantity: Option<u64>,
    ) -> u64 {
        let later_usages = source.household.usages.iter().filter(|usage| {
            usage.item == item
                && (source.own.period.start..self.allowance_end_date).contains(&self.settings.correct_date(usage))
                && !self.precedes_change(usage, change)
        });
        let used = later_usages.fold(source.get_used(), |used, usage| used.saturating_sub(usage.quantity));
        let Some(undone_quantity) = undone_quantity else {
            let old_size = u128::from(change.size) + u128::from(remaining_size);
            return (u128::from(used) * u128::from(change.size)).div_ceil(old_size) as u64;
        };
        let share = self.catalog.get_item(item).and_then(|item| item.household_limit).unwrap_or(0);
        undone_quantity.min(used).max(used.saturating_sub(share * u64::from(remaining_size)))
    }
}
