//! What a past handover has given beyond an allowance is deferred from its period to the household's next allowance.
//!
//! The handover takes its position among its household's moves. Every collection of the family that would then have
//! been rejected, the handover included, is an overdraw of the household that made it.

use super::Collection;
use crate::{
    CardNumber, Date, ItemIndex,
    rules::{
        Executor,
        allowances::{Allowance, clamp_quantity},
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

    /// Returns whether the rules may have recorded any overdraw.
    pub(in crate::rules) fn may_have_overdraws(&self) -> bool {
        self.has_version_5_rules() || self.get_offline_settings().has_ever_been_enabled()
    }

    /// Records the overdraws by which `collection` has turned `old_family` of the household with `first_card` into `family`,
    /// and returns their sum.
    pub(super) fn record_overdraws(
        &mut self,
        first_card: CardNumber,
        old_family: &Family,
        mut family: Family,
        collection: &Collection,
    ) -> u64 {
        let is_retained = self.is_period_retained(first_card, collection);
        let mut total_excess = 0_u64;
        for stage in old_family.list_stages() {
            if self.sum_stage_charges(&family, stage) <= 0 {
                continue;
            }
            let Some(limit) = self.find_stage_limit(&family, stage, collection) else { continue };
            let compute_excess = |family| {
                let excess = self.compute_used(family, stage) - i128::from(limit);
                clamp_quantity(excess.min(self.sum_stage_charges(family, stage)))
            };
            let excess = Some(compute_excess(&family)).filter(|&excess| excess > 0);
            let excess = excess.map_or(0, |excess| excess.saturating_sub(compute_excess(old_family)));
            total_excess = total_excess.saturating_add(excess);
            // What a suspended card has got stays in its period, in which officers may end the suspension.
            if excess > 0 && (!self.has_version_5_rules() || is_retained && limit > 0) {
                self.add_overdraw(&mut family, stage, excess, collection.date);
            }
        }
        total_excess
    }

    /// Records that a handover on `date` has given the household `quantity` too much in `stage`. What its present allowance
    /// cannot bear counts against the one after it, and so does everything if persons have moved since.
    fn add_overdraw(&mut self, family: &mut Family, stage: Stage, quantity: u64, date: Date) {
        let (item, period_start) = (family.item, family.period.start);
        let Some((card, household)) = self.find_former_holder(stage.first_card) else { return };
        let Some(period) = self.get_period(item, self.globals.date) else { return };
        let first_change_id = *family.get_change_ids(stage).start();
        let has_later_move = || {
            self.iter_changes(stage.first_card).any(|(id, change, _)| {
                id >= first_change_id && change.departure.is_some() && self.get_change_date(&change) >= period_start
            })
        };
        let present_allowance =
            (period != family.period && !has_later_move()).then(|| self.get_allowance(&household, item)).flatten();
        let present_quantity = present_allowance.map_or(0, |allowance| quantity.min(allowance.get_remaining()));
        let parts = [(present_quantity, period.start), (quantity - present_quantity, period.end)];
        // With the handover's date, the overdraw stays in that handover's period if officers change the period's length.
        let period_start = if self.has_version_5_rules() { date } else { period_start };
        let add_parts = |overdraws: &mut Vec<Overdraw>| {
            for (quantity, due_date) in parts {
                let new_overdraw = Overdraw { item, quantity, period_start, due_date, first_change_id };
                match overdraws.iter_mut().find(|it| Overdraw { quantity, ..**it } == new_overdraw) {
                    Some(overdraw) => overdraw.quantity = overdraw.quantity.saturating_add(quantity),
                    None => overdraws.push(new_overdraw),
                }
            }
        };
        self.update_overdraws(stage.first_card, add_parts);
        // Only a household that names its first card looks for overdraws.
        let is_changed = household.first_card.is_none() || !self.has_version_5_rules();
        let household = Household { first_card: Some(stage.first_card), ..household };
        let account = family.accounts.get_mut(&stage.first_card).expect("each stage has an account");
        match self.has_version_5_rules() {
            true => add_parts(&mut account.overdraws),
            false => account.overdraws = self.list_overdraws(&household, item),
        }
        if is_changed {
            self.put_household(card, household);
        }
    }

    /// Returns the `used` that clients read for `allowance`. From rule version 5, it includes what `household` has had of
    /// `item` beyond that allowance, which counts in a later period.
    pub fn sum_collected_quantity(&self, household: &Household, item: ItemIndex, allowance: &Allowance) -> u64 {
        if !self.has_version_5_rules() {
            return allowance.used;
        }
        let overdraws = self.list_overdraws(household, item).into_iter();
        let deferred_quantity = overdraws.map(|overdraw| (-overdraw.get_charge(&allowance.period)).max(0)).sum();
        allowance.used.saturating_add(clamp_quantity(deferred_quantity))
    }

    /// Lowers each overdraw of `item` in the period of `date` by what the refund from `old_household` to `new_household`
    /// has freed for its persons.
    pub fn refund_overdraws(&mut self, [old_household, new_household]: [&Household; 2], item: ItemIndex, date: Date) {
        let first_card = new_household.first_card.filter(|_| self.may_have_overdraws());
        let Some((first_card, period)) = first_card.zip(self.get_period(item, date)) else { return };
        let load_family = |executor: &Self, it| executor.load_family((first_card, it), item, date, period.end);
        let Some(old_family) = load_family(self, old_household) else { return };
        for stage in old_family.list_stages() {
            let change_ids = old_family.get_change_ids(stage);
            let is_in_stage = |it: &Overdraw| it.is_within(item, &period, &change_ids);
            if !old_family.accounts[&stage.first_card].overdraws.iter().any(is_in_stage) {
                continue;
            }
            let Some(new_family) = load_family(self, new_household) else { return };
            let quantity =
                clamp_quantity(self.compute_used(&old_family, stage) - self.compute_used(&new_family, stage));
            self.lower_overdraws(stage.first_card, quantity, is_in_stage);
        }
    }

    /// Takes `quantity` from the selected overdraws of the household with `first_card`, newest first.
    pub(super) fn lower_overdraws(
        &mut self,
        first_card: CardNumber,
        mut quantity: u64,
        is_selected: impl Fn(&Overdraw) -> bool,
    ) {
        self.update_overdraws(first_card, |overdraws| {
            for overdraw in overdraws.iter_mut().rev().filter(|it| is_selected(it)) {
                (overdraw.quantity, quantity) =
                    (overdraw.quantity.saturating_sub(quantity), quantity.saturating_sub(overdraw.quantity));
            }
        });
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
