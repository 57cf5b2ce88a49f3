//! How collections of a ration per household follow the persons who leave or join one.
//!
//! Such a ration cannot be divided. Each collection counts in full for every household that has one of its persons, so
//! no split or merge yields a second ration in the period.

use std::collections::{BTreeMap, BTreeSet};

use super::carry_over::Account;
use crate::{
    CardNumber, ItemIndex,
    rules::Executor,
    state::{ChangeId, Departure, MemberChange},
};

/// A usage, by its household's first card and its index there.
type UsageId = (CardNumber, usize);

impl Executor<'_> {
    /// Charges each of `accounts` with the other households' collections of `item` that `changes` have brought to it.
    pub(super) fn share_collections(
        &self,
        accounts: &mut BTreeMap<CardNumber, Account>,
        item: ItemIndex,
        changes: &[(ChangeId, &MemberChange, Departure)],
    ) {
        // By change, its target and what it has brought.
        let mut arrivals = BTreeMap::<ChangeId, (CardNumber, BTreeSet<UsageId>)>::new();
        for &(id, change, Departure { source, undone_id, .. }) in changes {
            let Some(account) = accounts.get(&source) else { continue };
            // Persons who go back have had no part in what was collected before they came.
            let undone_change = changes.iter().find(|(other, ..)| Some(*other) == undone_id);
            let first_date = undone_change.map_or(account.own.period.start, |(_, it, _)| self.get_change_date(it));
            let usages = account.household.usages.iter().enumerate().filter(|(_, usage)| {
                usage.item == item
                    && self.settings.correct_date(usage) >= first_date
                    && self.precedes_change(usage, change)
            });
            let mut usage_ids = BTreeSet::from_iter(usages.map(|(index, _)| (source, index)));
            if undone_id.and_then(|id| arrivals.remove(&id)).is_none() {
                usage_ids.extend(arrivals.values().filter(|(target, _)| *target == source).flat_map(|(_, ids)| ids));
            }
            arrivals.insert(id, (change.target, usage_ids));
        }
        let charges = arrivals.values().flat_map(|(target, ids)| ids.iter().map(move |&id| (*target, id)));
        for (target, (card, index)) in BTreeSet::from_iter(charges.filter(|(target, (card, _))| target != card)) {
            let usage = accounts[&card].household.usages[index];
            let Some(account) = accounts.get_mut(&target).filter(|_| usage.quantity > 0) else { continue };
            account.carried_in = account.carried_in.saturating_add(usage.quantity);
            let collection = crate::Collection { date: self.settings.correct_date(&usage), ..usage.collection };
            account.shared_collection =
                account.shared_collection.into_iter().chain([collection]).max_by_key(|it| it.date);
        }
    }
}
