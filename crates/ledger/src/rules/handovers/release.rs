//! An overdraw returns to its period as far as a later change has made room for it there. A handover that was booked after
//! that change would have caused none.

use std::{collections::BTreeSet, sync::Arc};

use super::LaterChanges;
use crate::{
    CardNumber, Date, Item, ItemIndex,
    rules::{Executor, allowances::clamp_quantity, registration::Family},
    state::{Household, Overdraws},
};

impl Executor<'_> {
    /// Releases the overdraws in the family of the household with `first_card`, in the periods that end after `first_date`.
    /// `item` restricts that to one item.
    pub(crate) fn release_overdraws(&mut self, first_card: CardNumber, item: Option<ItemIndex>, first_date: Date) {
        if !self.has_version_5_rules() {
            return;
        }
        let changes = self.list_family_changes(first_card, Date::default(), false).into_values();
        let cards =
            BTreeSet::from_iter(changes.flat_map(|it| Vec::from_iter(it.iter_households())).chain([first_card]));
        // A release lowers the charge of a later period, so the periods go in order.
        let mut keys = BTreeSet::new();
        for card in cards {
            let Overdraws(overdraws) = self.transaction.get(card).unwrap_or_default();
            for overdraw in overdraws.iter().filter(|it| item.is_none_or(|item| item == it.item)) {
                let period = self.get_period(overdraw.item, overdraw.period_start);
                let period = period.filter(|it| it.end > first_date && it.start <= self.globals.date);
                keys.extend(period.map(|period| (period.end, overdraw.item, card)));
            }
        }
        keys.into_iter().for_each(|(end_date, item, card)| _ = self.release_period_overdraws(card, item, end_date));
    }

    /// Releases what a refund of `item` on `date` to `household` has freed in later periods, by lowering an overdraw.
    pub(crate) fn release_later_overdraws(&mut self, household: &Household, item: ItemIndex, date: Date) {
        let period = self.get_period(item, date).filter(|period| period.end <= self.globals.date);
        if let Some((first_card, period)) = household.first_card.zip(period) {
            self.release_overdraws(first_card, Some(item), period.end);
        }
    }

    /// Releases the present period's overdraws of each item whose limit or period the block has changed.
    pub fn release_limit_overdraws(&mut self) {
        if !self.has_version_5_rules() || Arc::ptr_eq(&self.catalog, &self.parent.catalog) {
            return;
        }
        let (start_date, today) = (self.globals.start_date, self.globals.date);
        let get_ration = |it: &Item| (it.household_limit, it.is_limit_per_household, it.get_period(start_date, today));
        let items = (0..).zip(self.parent.catalog.items.iter().zip(&self.catalog.items));
        let items = items.filter(|(_, (old_item, item))| get_ration(old_item) != get_ration(item));
        for item in Vec::from_iter(items.map(|(index, _)| index)) {
            let Some(period) = self.get_period(item, today) else { continue };
            for (first_card, Overdraws(overdraws)) in Vec::from_iter(self.transaction.scan(0..=CardNumber::MAX)) {
                if overdraws.iter().any(|it| it.item == item && period.contains(&it.period_start)) {
                    self.release_period_overdraws(first_card, item, period.end);
                }
            }
        }
    }

    /// Releases the overdraws of `item` by the household with `first_card` in the period that ends on `end_date`. What
    /// its persons have collected in later stages may become an overdraw instead.
    fn release_period_overdraws(&mut self, first_card: CardNumber, item: ItemIndex, end_date: Date) -> Option<()> {
        let date = end_date.subtract_days(1).min(self.globals.date);
        let collection = self.create_collection(item, date, LaterChanges::AfterDate(date));
        let load_family = |executor: &Self| {
            let (_, household) = executor.find_former_holder(first_card)?;
            executor.load_family((first_card, &household), item, date, end_date)
        };
        let mut family: Family = load_family(self).filter(|_| self.is_period_retained(first_card, &collection))?;
        let stages = Vec::from_iter(family.list_stages().into_iter().filter(|it| it.first_card == first_card));
        for (index, &stage) in stages.iter().enumerate() {
            let (period, change_ids) = (&collection.period, family.get_change_ids(stage));
            let overdraws = &family.accounts[&first_card].overdraws;
            if !overdraws.iter().any(|it| it.is_within(item, period, &change_ids)) {
                continue;
            }
            // Goods on a card that was written out before its split went to the persons of that split.
            let end = family.moves.get(stage.end_index);
            let is_opened = end.is_some_and(|it| it.change.is_new_card && it.change.target == first_card);
            let stage = stages[index + usize::from(is_opened)];
            let Some(limit) = self.find_stage_limit(&family, stage, &collection) else { continue };
            let quantity = clamp_quantity(i128::from(limit) - self.compute_used(&family, stage));
            if quantity > 0 {
                self.lower_overdraws(first_card, quantity, |it| it.is_within(item, period, &change_ids));
                self.record_overdraws(first_card, &family, load_family(self)?, &collection);
                family = load_family(self)?;
            }
        }
        Some(())
    }
}
