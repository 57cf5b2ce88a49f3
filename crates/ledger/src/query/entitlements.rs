//! What the households of each depot may still collect, summed over the whole register.

use std::sync::Arc;

use slotledger_crypto::NodeIndex;

use crate::{
    CardNumber, Catalog, Date, Item, ItemIndex, Ledger,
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
#[derive(Debug)]
pub struct Entitlements {
    /// By item; `None` for one without a limit.
    rations: Vec<Option<Ration>>,
    /// By [`get_depot_slot`], the registered households and their persons.
    populations: Vec<(u64, u64)>,
}

#[derive(Debug)]
struct Ration {
    limit: u64,
    is_per_household: bool,
    /// By [`get_depot_slot`].
    sums: Vec<Sums>,
    /// The last household whose allowance is in `sums`.
    last_card: Option<CardNumber>,
}

/// Slot 0 is for the households that belong to no depot.
fn get_depot_slot(depot: Option<NodeIndex>) -> usize {
    depot.map_or(0, |depot| usize::from(depot) + 1)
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
        let Some(Some(ration)) = self.rations.get(usize::from(item)) else { return Entitlement::default() };
        let (household_count, person_count) = self.populations[get_depot_slot(depot)];
        let Sums { unregistered_limit, used, collected } = ration.sums[get_depot_slot(depot)];
        let share_count = if ration.is_per_household { household_count } else { person_count };
        let limit = ration.limit.saturating_mul(share_count).saturating_add(unregistered_limit);
        Entitlement { limit, uncollected: limit.saturating_sub(used), collected }
    }

    /// Returns [`Entitlement::limit`] for the ration that `definition` gives to `item`.
    pub fn compute_limit(&self, depot: Option<NodeIndex>, item: ItemIndex, definition: &Item) -> u64 {
        let (limit, slot) = (definition.household_limit.unwrap_or(0), get_depot_slot(depot));
        let (household_count, person_count) = self.populations[slot];
        let share_count = if definition.is_limit_per_household { household_count } else { person_count };
        let ration = self.rations.get(usize::from(item)).and_then(Option::as_ref);
        let unregistered_count = ration.and_then(|it| it.sums[slot].unregistered_limit.checked_div(it.limit));
        limit.saturating_mul(share_count.saturating_add(unregistered_count.unwrap_or(0)))
    }
}

impl Ledger {
    /// Sums the allowances of all households by depot, and their collections from `first_date` on. It reads every card.
    ///
    /// A household belongs to its home depot, or else to that of its last collection, if that depot is active. An
    /// unregistered card is expected to collect only the items that it has collected before.
    pub fn sum_entitlements(&self, first_date: Date) -> Entitlements {
        let (executor, slot_count) = (self.create_executor(), self.committee().node_count() + 1);
        let mut rations = Vec::from_iter(self.catalog().items.iter().map(|item| {
            let (limit, is_per_household) = (item.household_limit?, item.is_limit_per_household);
            Some(Ration { limit, is_per_household, sums: vec![Sums::default(); slot_count], last_card: None })
        }));
        let limited_items =
            Vec::from_iter((0..).zip(&rations).filter_map(|(item, ration)| ration.as_ref().and(Some(item))));
        let mut populations = vec![(0, 0); slot_count];
        for (card, record) in self.state.scan::<CardRecord>(0..=CardNumber::MAX) {
            let Some(household) = executor.read_household(record) else { continue };
            let usages = household.usages.iter().filter(|usage| usage.quantity > 0);
            for usage in usages.clone().filter(|usage| self.state.settings.correct_date(usage) >= first_date) {
                let Some(Some(ration)) = rations.get_mut(usize::from(usage.item)) else { continue };
                let collected = &mut ration.sums[get_depot_slot(Some(usage.collection.depot))].collected;
                *collected = collected.saturating_add(usage.quantity);
            }
            if household.get_size() == 0 || executor.check_registered(card, Some(&household)).is_err() {
                continue;
            }
            let slot = get_depot_slot(self.find_serving_depot(&household));
            if household.is_registered() {
                let (household_count, person_count) = &mut populations[slot];
                *household_count += 1;
                *person_count += u64::from(household.get_size());
            }
            // Persons who have joined it may have brought collections of any item.
            let carried_items = household.first_card.filter(|_| household.is_registered()).map(|_| &limited_items);
            for item in usages.map(|usage| usage.item).chain(carried_items.into_iter().flatten().copied()) {
                if let Some(Some(ration)) = rations.get_mut(usize::from(item))
                    && ration.last_card.replace(card) != Some(card)
                    && let Some(allowance) = executor.get_allowance(&household, item)
                {
                    let Sums { unregistered_limit, used, .. } = &mut ration.sums[slot];
                    *used = used.saturating_add(allowance.used.min(allowance.limit));
                    if !household.is_registered() {
                        *unregistered_limit = unregistered_limit.saturating_add(allowance.limit);
                    }
                }
            }
        }
        Entitlements { rations, populations }
    }

    /// Returns the catalog of today and of each of the next `day_count` dates, after the operations that are scheduled by date.
    pub fn predict_catalogs(&self, day_count: u16) -> Vec<Arc<Catalog>> {
        let mut executor = self.create_executor();
        let predict_catalog = |day| {
            executor.globals.date = self.date().add_days(day);
            executor.apply_dated_operations();
            Arc::clone(&executor.catalog)
        };
        (0..=day_count).map(predict_catalog).collect()
    }

    fn find_serving_depot(&self, household: &Household) -> Option<NodeIndex> {
        let is_active = |depot: &NodeIndex| self.committee().members().contains(*depot);
        household.get_home_depot().filter(is_active).or_else(|| {
            let usages = household.usages.iter().filter(|it| it.quantity > 0 && is_active(&it.collection.depot));
            usages.max_by_key(|usage| self.state.settings.correct_date(usage)).map(|usage| usage.collection.depot)
        })
    }
}
