//! What the households of each depot may still collect, summed over the whole register.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use crate::{
    CardNumber, Date, ItemIndex, Ledger,
    state::{CardRecord, Household},
};

/// The rations of one item at one depot, in base units.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entitlement {
    /// The sum of the allowances of the depot's households for one period.
    pub limit: u64,
    /// The part of `limit` that they have not collected in this period, at any depot.
    pub uncollected: u64,
    /// What any household has collected at the depot since the date that was asked for.
    pub collected: u64,
}

/// The result of [`Ledger::sum_entitlements`].
#[derive(Debug, Default)]
pub struct Entitlements {
    /// The item's allowance for a household of size 1, and whether it is the same for any size.
    rations: BTreeMap<ItemIndex, (u64, bool)>,
    /// By depot, the registered households and their persons.
    populations: BTreeMap<Option<NodeIndex>, (u64, u64)>,
    sums: BTreeMap<(Option<NodeIndex>, ItemIndex), Sums>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sums {
    unregistered_limit: u64,
    used: u64,
    collected: u64,
}

impl Entitlements {
    /// Returns the entitlement at `depot`, or without one that of the households that belong to no depot.
    pub fn get_entitlement(&self, depot: Option<NodeIndex>, item: ItemIndex) -> Entitlement {
        let Some(&(ration, is_per_household)) = self.rations.get(&item) else { return Entitlement::default() };
        let (household_count, person_count) = self.populations.get(&depot).copied().unwrap_or_default();
        let Sums { unregistered_limit, used, collected } = self.sums.get(&(depot, item)).copied().unwrap_or_default();
        let share_count = if is_per_household { household_count } else { person_count };
        let limit = ration.saturating_mul(share_count).saturating_add(unregistered_limit);
        Entitlement { limit, uncollected: limit.saturating_sub(used), collected }
    }
}

impl Ledger {
    /// Sums the allowances of all households by depot, and their collections from `first_date` on. It reads every card.
    ///
    /// A household belongs to its home depot, or else to that of its last collection, if that depot is active. An
    /// unregistered card is expected to collect only the items that it has collected before.
    pub fn sum_entitlements(&self, first_date: Date) -> Entitlements {
        let (executor, items) = (self.create_executor(), (0..).zip(&self.catalog().items));
        let rations =
            items.filter_map(|(index, item)| Some((index, (item.household_limit?, item.is_limit_per_household))));
        let mut result = Entitlements { rations: rations.collect(), ..Entitlements::default() };
        let Entitlements { rations, populations, sums } = &mut result;
        if rations.is_empty() {
            return result;
        }
        let mut items = Vec::new();
        for (card, record) in self.state.scan::<CardRecord>(0..=CardNumber::MAX) {
            let Some(household) = executor.read_household(record) else { continue };
            items.clear();
            for usage in household.usages.iter().filter(|it| it.quantity > 0 && rations.contains_key(&it.item)) {
                items.push(usage.item);
                if self.state.settings.correct_date(usage) >= first_date {
                    let Sums { collected, .. } = sums.entry((Some(usage.collection.depot), usage.item)).or_default();
                    *collected = collected.saturating_add(usage.quantity);
                }
            }
            if household.get_size() == 0 || executor.check_registered(card, Some(&household)).is_err() {
                continue;
            }
            let depot = self.find_serving_depot(&household);
            if household.is_registered() {
                let (household_count, person_count) = populations.entry(depot).or_default();
                *household_count += 1;
                *person_count += u64::from(household.get_size());
                // Persons who have joined it may have brought collections of any item.
                items.extend(household.first_card.iter().flat_map(|_| rations.keys()));
            }
            items.sort_unstable();
            items.dedup();
            for (item, allowance) in items.iter().filter_map(|&it| Some((it, executor.get_allowance(&household, it)?)))
            {
                let Sums { unregistered_limit, used, .. } = sums.entry((depot, item)).or_default();
                *used = used.saturating_add(allowance.used.min(allowance.limit));
                if !household.is_registered() {
                    *unregistered_limit = unregistered_limit.saturating_add(allowance.limit);
                }
            }
        }
        result
    }

    fn find_serving_depot(&self, household: &Household) -> Option<NodeIndex> {
        let is_active = |depot: &NodeIndex| self.committee().members().contains(*depot);
        household.get_home_depot().filter(is_active).or_else(|| {
            let usages = household.usages.iter().filter(|it| it.quantity > 0 && is_active(&it.collection.depot));
            usages.max_by_key(|usage| self.state.settings.correct_date(usage)).map(|usage| usage.collection.depot)
        })
    }
}
