//! What an offline issue has given beyond an allowance is deferred from its period to the household's next allowance.
//!
//! The issue takes its position before the moves that its depot had not received. Every collection of the family that
//! would then have been rejected, the issue included, is an overdraw of the household that made it.

use super::issue::Collection;
use crate::{
    CardNumber, Date, ItemIndex,
    rules::{
        Executor,
        allowances::clamp_quantity,
        registration::{Family, Stage},
    },
    state::{Household, Overdraw, Overdraws},
};

impl Executor<'_> {
    /// Returns the stored overdraws of `item` by `household`, oldest first.
    pub(in crate::rules) fn list_overdraws(&self, household: &Household, item: ItemIndex) -> Vec<Overdraw> {
        let Overdraws(overdraws) = household.first_card.and_then(|card| self.transaction.get(card)).unwrap_or_default();
        overdraws.into_iter().filter(|overdraw| overdraw.item == item).collect()
    }

    /// Records the overdraws that `collection` has caused, and returns whether there are any. `old_family` is that of the
    /// household with `first_card` before it.
    pub(super) fn record_overdraws(
        &mut self,
        first_card: CardNumber,
        old_family: &Family,
        collection: &Collection,
    ) -> bool {
        let load_family = |executor: &Self| {
            let (_, household) = executor.find_former_holder(first_card)?;
            executor.load_family((first_card, &household), collection.item, collection.date, collection.period.end)
        };
        let (mut new_family, mut is_overdrawn) = (load_family(self), false);
        for stage in old_family.list_stages() {
            let Some(family) = new_family.as_ref().filter(|it| self.sum_stage_charges(it, stage) > 0) else { continue };
            let Some(limit) = self.find_stage_limit(family, stage, collection) else { continue };
            let compute_excess = |family| {
                let excess = self.compute_used(family, stage) - i128::from(limit);
                clamp_quantity(excess.min(self.sum_stage_charges(family, stage)))
            };
            let excess = compute_excess(family).saturating_sub(compute_excess(old_family));
            if excess > 0 {
                self.add_overdraw(family, stage, excess);
                (new_family, is_overdrawn) = (load_family(self), true);
            }
        }
        is_overdrawn
    }

    /// Records that the household has had `quantity` too much in `stage`. What its present allowance cannot bear counts
    /// against the one after it, and so does everything if persons have moved since.
    fn add_overdraw(&mut self, family: &Family, stage: Stage, quantity: u64) {
        let (item, period_start) = (family.item, family.period.start);
        let Some((card, household)) = self.find_former_holder(stage.first_card) else { return };
        let Some(allowance) = self.get_allowance(&household, item) else { return };
        let first_change_id = *family.get_change_ids(stage).start();
        let has_later_move = self.iter_changes(stage.first_card).any(|(id, change, _)| {
            id >= first_change_id && change.departure.is_some() && self.get_change_date(&change) >= period_start
        });
        let is_present_due = allowance.period != family.period && !has_later_move;
        let present_quantity = if is_present_due { quantity.min(allowance.get_remaining()) } else { 0 };
        let parts = [(present_quantity, allowance.period.start), (quantity - present_quantity, allowance.period.end)];
        self.update_overdraws(stage.first_card, |overdraws| {
            for (quantity, due_date) in parts {
                let new_overdraw = Overdraw { item, quantity, period_start, due_date, first_change_id };
                match overdraws.iter_mut().find(|it| Overdraw { quantity, ..**it } == new_overdraw) {
                    Some(overdraw) => overdraw.quantity = overdraw.quantity.saturating_add(quantity),
                    None => overdraws.push(new_overdraw),
                }
            }
        });
        // Only a household that names its first card looks for overdraws.
        self.put_household(card, Household { first_card: Some(stage.first_card), ..household });
    }

    /// Lowers each overdraw of `item` in the period of `date` by what the refund from `old_household` to `new_household`
    /// has freed for its persons.
    pub fn refund_overdraws(&mut self, [old_household, new_household]: [&Household; 2], item: ItemIndex, date: Date) {
        let first_card = new_household.first_card.filter(|_| self.get_offline_settings().has_ever_been_enabled());
        let Some((first_card, period)) = first_card.zip(self.get_period(item, date)) else { return };
        let load_family = |executor: &Self, it| executor.load_family((first_card, it), item, date, period.end);
        let Some(old_family) = load_family(self, old_household) else { return };
        for stage in old_family.list_stages() {
            let change_ids = old_family.get_change_ids(stage);
            let is_in_stage = |it: &Overdraw| {
                it.item == item && period.contains(&it.period_start) && change_ids.contains(&it.first_change_id)
            };
            if !old_family.accounts[&stage.first_card].overdraws.iter().any(is_in_stage) {
                continue;
            }
            let Some(new_family) = load_family(self, new_household) else { return };
            let mut quantity =
                clamp_quantity(self.compute_used(&old_family, stage) - self.compute_used(&new_family, stage));
            self.update_overdraws(stage.first_card, |overdraws| {
                for overdraw in overdraws.iter_mut().rev().filter(|it| is_in_stage(it)) {
                    (overdraw.quantity, quantity) =
                        (overdraw.quantity.saturating_sub(quantity), quantity.saturating_sub(overdraw.quantity));
                }
            });
        }
    }

    pub(in crate::rules) fn delete_overdraws(&mut self, household: &Household, item: ItemIndex) {
        if let Some(first_card) = household.first_card {
            self.update_overdraws(first_card, |overdraws| overdraws.retain(|overdraw| overdraw.item != item));
        }
    }

    fn update_overdraws(&mut self, first_card: CardNumber, update: impl FnOnce(&mut Vec<Overdraw>)) {
        let Overdraws(mut overdraws) = self.transaction.get(first_card).unwrap_or_default();
        let was_stored = !overdraws.is_empty();
        update(&mut overdraws);
        overdraws.retain(|it| it.quantity > 0 && it.due_date >= self.get_retention_start(it.item));
        if !overdraws.is_empty() {
            self.transaction.put(first_card, &Overdraws(overdraws));
        } else if was_stored {
            self.transaction.delete::<Overdraws>(first_card);
        }
    }
}
