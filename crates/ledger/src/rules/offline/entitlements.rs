//! What a household was entitled to in the period of an offline issue, which officers may have changed before its commit.

use super::issue::Collection;
use crate::{
    Item, ItemIndex,
    rules::{
        Executor,
        registration::{Family, Stage},
    },
    state::{HouseholdHold, ReplacedLimit, ReplacedLimits, SizeChange},
};

impl Executor<'_> {
    /// Records the limit that `new_item` replaces, before the catalog changes.
    pub(in crate::rules) fn record_replaced_limit(&mut self, index: ItemIndex, new_item: &Item) {
        let Item { household_limit, is_limit_per_household, .. } = self.catalog.items[usize::from(index)];
        let is_changed =
            (household_limit, is_limit_per_household) != (new_item.household_limit, new_item.is_limit_per_household);
        if !is_changed || !self.get_offline_settings().has_ever_been_enabled() {
            return;
        }
        let (ReplacedLimits(mut limits), start_date) =
            (self.transaction.get(index).unwrap_or_default(), self.get_retention_start(index));
        limits.retain(|limit| limit.date >= start_date);
        let (date, epoch) = (self.globals.date, self.settings.get_epoch());
        limits.push(ReplacedLimit { household_limit, is_limit_per_household, date, epoch });
        self.transaction.put(index, &ReplacedLimits(limits));
    }

    /// Returns whether the state still has every collection in the period of `collection`.
    pub(super) fn is_period_retained(&self, Collection { item, period, .. }: &Collection) -> bool {
        let horizon = self.get_retention_start(*item).max(self.get_item_history(*item).horizon);
        period.start.max(self.globals.start_date) >= horizon
    }

    /// Returns the household's limit in `stage`, or `None` if the item had none in the period of `collection`.
    pub(super) fn find_stage_limit(&self, family: &Family, stage: Stage, collection: &Collection) -> Option<u64> {
        self.find_period_limit(collection, self.compute_stage_size(family, stage, collection))
    }

    /// Returns the household's size in `stage`, by what officers had set at the end of the period of `collection`. A smaller
    /// size that the depot had not received does not count.
    fn compute_stage_size(&self, family: &Family, stage: Stage, collection: &Collection) -> u64 {
        let (first_card, household) = (stage.first_card, &family.accounts[&stage.first_card].household);
        let hold = self.transaction.get::<HouseholdHold>((first_card, self.depot));
        let size_changes = hold.map(|hold| hold.size_changes).unwrap_or_default();
        let sum_differences = |is_selected: &dyn Fn(&SizeChange) -> bool| -> i64 {
            size_changes.iter().filter(|change| is_selected(change)).map(|change| i64::from(change.difference)).sum()
        };
        let unseen_difference = sum_differences(&|change| change.notice.height > collection.base_height);
        let later_difference = sum_differences(&|change| {
            self.settings.correct_recorded_date(change.notice.date, change.epoch) >= collection.period.end
        });
        // An undoing leaves its new card unregistered, which otherwise means one person.
        let last_departure = self.iter_changes(first_card).last().and_then(|(_, change, _)| change.departure);
        let is_emptied = last_departure.is_some_and(|it| (it.source, it.remaining_size) == (first_card, 0));
        let present_size = if is_emptied && !household.is_registered() { 0 } else { household.get_size() };
        let (end_id, mut size) = (*family.get_change_ids(stage).end(), i64::from(present_size));
        for (id, change, _) in Vec::from_iter(self.iter_changes(first_card)).into_iter().rev() {
            if id >= end_id || self.get_change_date(&change) >= collection.period.end {
                size += i64::from(change.size) * if change.target == first_card { -1 } else { 1 };
                // Persons who go back to a suspended household do not raise its size.
                size = if present_size == 0 { size.max(0) } else { size };
            }
        }
        size -= unseen_difference.min(later_difference);
        size.clamp(0, u8::MAX.into()).unsigned_abs()
    }

    /// Returns the greatest limit for `size` persons from the date of `collection` to the end of its period.
    fn find_period_limit(&self, collection: &Collection, size: u64) -> Option<u64> {
        let ReplacedLimits(replaced_limits) = self.transaction.get(collection.item).unwrap_or_default();
        let (item, mut max_limit) = (self.catalog.get_item(collection.item)?, 0);
        for ReplacedLimit { household_limit, is_limit_per_household, date, epoch } in replaced_limits {
            let date = self.settings.correct_recorded_date(date, epoch);
            if date > collection.date {
                let former_item = Item { household_limit, is_limit_per_household, ..item.clone() };
                max_limit = former_item.get_limit(size)?.max(max_limit);
            }
            if date >= collection.period.end {
                return Some(max_limit);
            }
        }
        Some(item.get_limit(size)?.max(max_limit))
    }
}
