//! How collections of a ration per household follow the persons who leave or join one.
//!
//! Such a ration cannot be divided. Each collection counts in full for every household that has one of its persons, so
//! no split or merge yields a second ration in the period.

use std::collections::{BTreeMap, BTreeSet};

use super::family::{Carried, Family, Move, Stage};
use crate::{
    CardNumber, Collection,
    rules::Executor,
    state::{ChangeId, Usage},
};

/// A charge, by its household's first card and its index there.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ChargeId {
    Usage(CardNumber, usize),
    Overdraw(CardNumber, usize),
}

impl ChargeId {
    fn get_first_card(self) -> CardNumber {
        let (Self::Usage(first_card, _) | Self::Overdraw(first_card, _)) = self;
        first_card
    }
}

impl Executor<'_> {
    /// Returns by first card the other households' charges that the first `move_count` moves of `family` have brought.
    pub(super) fn share_collections(&self, family: &Family, move_count: usize) -> BTreeMap<CardNumber, Carried> {
        // By change, its target and what it has brought.
        let mut arrivals = BTreeMap::<ChangeId, (CardNumber, BTreeSet<ChargeId>)>::new();
        // The charges of cards that an undoing has closed, which left with their persons.
        let mut departed_ids = BTreeSet::new();
        for (end_index, Move { id, change, departure }) in family.moves[..move_count].iter().enumerate() {
            let source = departure.source;
            let Some(account) = family.accounts.get(&source) else { continue };
            // Persons who go back have had no part in what was collected before they came.
            let arrival = family.moves.iter().find(|other| Some(other.id) == departure.undone_id);
            let follows_arrival =
                |usage: &Usage| arrival.is_none_or(|it| !self.precedes_change(source, usage, (it.id, &it.change)));
            let usages = family.iter_preceding_usages(Stage { first_card: source, end_index });
            let usages = usages.filter(|(_, usage)| usage.quantity > 0 && follows_arrival(usage));
            let change_ids = departure.undone_id.map_or(0, |undone_id| undone_id + 1)..=*id;
            let overdraws = account.overdraws.iter().enumerate().filter(|(_, overdraw)| {
                overdraw.get_charge(&family.period) > 0 && change_ids.contains(&overdraw.first_change_id)
            });
            let mut charge_ids = BTreeSet::from_iter(usages.map(|(index, _)| ChargeId::Usage(source, index)));
            charge_ids.extend(overdraws.map(|(index, _)| ChargeId::Overdraw(source, index)));
            charge_ids.retain(|charge_id| !departed_ids.contains(charge_id));
            let is_closed = self.has_version_5_rules() && change.is_undoing() && change.empties_household(source);
            if is_closed {
                departed_ids.extend(charge_ids.iter().copied());
            }
            if departure.undone_id.and_then(|id| arrivals.remove(&id)).is_none() || is_closed {
                charge_ids.extend(arrivals.values().filter(|(target, _)| *target == source).flat_map(|(_, ids)| ids));
            }
            arrivals.retain(|_, (target, _)| !is_closed || *target != source);
            arrivals.insert(*id, (change.target, charge_ids));
        }
        let mut totals = BTreeMap::<_, Carried>::new();
        let charges = arrivals.values().flat_map(|(target, ids)| ids.iter().map(move |&id| (*target, id)));
        for &id in &departed_ids {
            let carried = totals.entry(id.get_first_card()).or_default();
            carried.quantity_out = carried.quantity_out.saturating_add(self.describe_charge(family, id).0);
        }
        for (target, id) in BTreeSet::from_iter(charges) {
            if id.get_first_card() == target && !departed_ids.contains(&id) {
                continue;
            }
            let (quantity, collection) = self.describe_charge(family, id);
            let carried = totals.entry(target).or_default();
            carried.quantity_in = carried.quantity_in.saturating_add(quantity);
            carried.shared_collection =
                carried.shared_collection.into_iter().chain(collection).max_by_key(|it| it.date);
        }
        totals
    }

    /// Returns the quantity of the charge `id`, and its collection if it has one.
    fn describe_charge(&self, family: &Family, id: ChargeId) -> (u64, Option<Collection>) {
        match id {
            ChargeId::Overdraw(card, index) => (family.accounts[&card].overdraws[index].quantity, None),
            ChargeId::Usage(card, index) => {
                let usage = family.accounts[&card].household.usages[index];
                (usage.quantity, Some(Collection { date: self.settings.correct_date(&usage), ..usage.collection }))
            }
        }
    }
}
