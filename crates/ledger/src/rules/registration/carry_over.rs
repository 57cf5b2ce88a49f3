//! The part of a household's collections that follows the persons who leave it, and the order of collections and moves.

use std::collections::BTreeMap;

use super::family::Family;
use crate::{
    CardNumber, Date, ItemIndex,
    rules::{Allowance, Executor, allowances::clamp_quantity},
    state::{ChangeId, Household, MemberChange, Usage},
};

impl Executor<'_> {
    /// Adds to `own`, the allowance of `household` by its own collections, what persons have brought or taken along.
    pub(in crate::rules) fn carry_over(&self, household: &Household, item: ItemIndex, own: Allowance) -> Allowance {
        let Some((card, family)) = self.find_moved_family(household, item, own.period.start) else { return own };
        let totals = self.replay_moves(&family, family.moves.len());
        let carried = totals.get(&card).copied().unwrap_or_default();
        let used = clamp_quantity(self.add_own_charges(&family, family.get_last_stage(card), carried));
        let sources = totals.iter().filter(|(_, other)| other.quantity_out > 0 && carried.quantity_in > 0);
        let collections = sources.filter_map(|(card, _)| family.accounts.get(card)?.own.last_collection);
        let last_collection =
            own.last_collection.or(carried.shared_collection).or_else(|| collections.max_by_key(|last| last.date));
        Allowance { used, last_collection: last_collection.filter(|_| used > 0), ..own }
    }

    /// Returns whether a late issue of `quantity` to `household` on `date` exceeds the present allowance of any
    /// household that bears a part of it, or `None` if no persons have moved. Only rule version 4 needs it.
    pub fn is_family_overdrawn(
        &self,
        household: &Household,
        item: ItemIndex,
        quantity: u64,
        date: Date,
    ) -> Option<bool> {
        let (_, old_family) = self.find_moved_family(household, item, date)?;
        let mut charged_household = household.clone();
        self.add_usage(&mut charged_household, item, quantity, Some(date), None);
        let (_, new_family) = self.find_moved_family(&charged_household, item, date)?;
        Some(new_family.accounts.iter().any(|(&card, account)| {
            let [old_used, new_used] =
                [&old_family, &new_family].map(|family| self.compute_used(family, family.get_last_stage(card)));
            new_used > old_used.max(account.own.limit.into())
        }))
    }

    /// Returns the first card and the family of `household` in the period of `date`, if it has any move.
    fn find_moved_family(&self, household: &Household, item: ItemIndex, date: Date) -> Option<(CardNumber, Family)> {
        let first_card = household.first_card.filter(|&card| self.iter_changes(card).next().is_some())?;
        let family = self.load_family((first_card, household), item, date, Date::MAX)?;
        (!family.moves.is_empty()).then_some((first_card, family))
    }

    /// Returns the standing usages of other households in which present members of the one with `first_card` may have had a
    /// part, each with its household's present card.
    pub fn list_brought_usages(&self, first_card: CardNumber) -> Vec<(CardNumber, Usage)> {
        // By first card, the last move by which persons have left a household on their way.
        let mut departures = BTreeMap::<CardNumber, (ChangeId, MemberChange)>::new();
        let mut undone_ids = Vec::new();
        for (id, change) in self.list_family_changes(first_card, Date::default(), true).into_iter().rev() {
            let Some(departure) = change.departure else { continue };
            let is_on_way = change.target == first_card || departures.contains_key(&change.target);
            undone_ids.extend(departure.undone_id);
            // Persons who go back from a merge leave its collections behind.
            let is_standing = !undone_ids.contains(&id) && (!change.is_undoing() || departure.remaining_size == 0);
            if is_on_way && is_standing && departure.source != first_card {
                departures.entry(departure.source).or_insert((id, change));
            }
        }
        let mut usages = Vec::new();
        for (source, (id, change)) in departures {
            let Some((card, household)) = self.find_former_holder(source) else { continue };
            let is_brought = |usage: &Usage| usage.quantity > 0 && self.precedes_change(source, usage, (id, &change));
            usages.extend(household.usages.into_iter().filter(is_brought).map(|usage| (card, usage)));
        }
        usages
    }

    /// Returns the number of persons who have left `household` from `date` on.
    pub fn count_departed_members(&self, household: &Household, date: Date) -> u64 {
        let departures = self.list_moves(household).into_iter().filter(|it| it.get_source() == household.first_card);
        departures.filter(|change| self.get_change_date(change) >= date).map(|change| u64::from(change.size)).sum()
    }

    /// Returns the stored changes by which persons have passed between `household` and another, oldest first.
    pub(in crate::rules) fn list_moves(&self, household: &Household) -> Vec<MemberChange> {
        let changes = household.first_card.into_iter().flat_map(|card| self.iter_changes(card));
        changes.map(|(_, change, _)| change).filter(|change| change.departure.is_some()).collect()
    }

    /// Returns the lowest ordinal of a collection that follows today's moves of `household`, if there are any.
    pub(in crate::rules) fn get_first_ordinal(&self, household: &Household) -> Option<u16> {
        let changes = self.list_moves(household).into_iter();
        let changes = changes.filter(|change| self.get_change_date(change) == self.globals.date);
        changes.filter_map(|change| Some(change.get_next_ordinal(household.first_card?))).max()
    }

    /// Returns whether `usage` of the household with `first_card` precedes the change `id` of that household. A late issue
    /// of the same date does, unless it has a position.
    pub(in crate::rules) fn precedes_change(
        &self,
        first_card: CardNumber,
        usage: &Usage,
        (id, change): (ChangeId, &MemberChange),
    ) -> bool {
        if let Some(is_earlier) = usage.precedes_move(id, change.height) {
            return is_earlier;
        }
        let next_ordinal = change.get_next_ordinal(first_card);
        let (ordinal, date) = (usage.get_last_ordinal().unwrap_or(u16::MAX), self.get_change_date(change));
        (usage.epoch, usage.collection.date, ordinal) < (change.epoch, change.date, next_ordinal)
            || (usage.collection.date, usage.delay_days) == (date, 0) && ordinal < next_ordinal
            || usage.delay_days > 0 && self.settings.correct_date(usage) <= date
    }
}
