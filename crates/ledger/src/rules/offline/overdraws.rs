//! What an offline issue has given beyond an allowance counts against the household's next one.

use std::ops::Range;

use crate::{
    CardNumber, Date, ItemIndex,
    rules::Executor,
    state::{Household, Overdraw, Overdraws},
};

impl Executor<'_> {
    /// Returns what earlier periods' overdraws of `item` take from the allowance of `household` in `period`.
    pub(in crate::rules) fn sum_due_overdraws(
        &self,
        household: &Household,
        item: ItemIndex,
        period: &Range<Date>,
    ) -> u64 {
        let overdraws =
            household.first_card.and_then(|card| self.transaction.get::<Overdraws>(card)).unwrap_or_default();
        let due_overdraws = overdraws.0.into_iter().filter(|it| it.item == item && period.contains(&it.due_date));
        due_overdraws.fold(0, |sum, overdraw| sum.saturating_add(overdraw.quantity))
    }

    /// Records that `household` of `card` has had `quantity` of `item` too much in `period`. What the present allowance
    /// cannot bear counts against the one after it.
    pub(super) fn add_overdraw(
        &mut self,
        card: CardNumber,
        household: &mut Household,
        item: ItemIndex,
        quantity: u64,
        period: &Range<Date>,
    ) {
        let Some(allowance) = self.get_allowance(household, item) else { return };
        let present_quantity = if allowance.period == *period { 0 } else { quantity.min(allowance.get_remaining()) };
        let parts = [(present_quantity, allowance.period.start), (quantity - present_quantity, allowance.period.end)];
        // Only a household that names its first card looks for overdraws.
        self.update_overdraws(*household.first_card.get_or_insert(card), |overdraws| {
            for (quantity, due_date) in parts {
                let key = (item, period.start, due_date);
                match overdraws.iter_mut().find(|it| (it.item, it.period_start, it.due_date) == key) {
                    Some(overdraw) => overdraw.quantity = overdraw.quantity.saturating_add(quantity),
                    None => overdraws.push(Overdraw { item, quantity, period_start: period.start, due_date }),
                }
            }
        });
    }

    /// Lowers the overdraws of `item` in the period of `date`, since `household` was refunded `quantity` of that period.
    pub(in crate::rules) fn refund_overdraws(
        &mut self,
        household: &Household,
        item: ItemIndex,
        date: Date,
        mut quantity: u64,
    ) {
        let Some((first_card, period)) = household.first_card.zip(self.get_period(item, date)) else { return };
        self.update_overdraws(first_card, |overdraws| {
            for overdraw in overdraws.iter_mut().rev().filter(|it| it.item == item && period.contains(&it.period_start))
            {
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
