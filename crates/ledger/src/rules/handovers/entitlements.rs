//! What a household was entitled to in the period of a past handover, which officers may have changed before its commit.

use super::{Collection, LaterChanges, Position};
use crate::{
    CardNumber, Date, Item, ItemIndex,
    rules::{
        Executor,
        registration::{Family, Stage},
    },
    state::{
        ChangeId, Household, HouseholdHold, ReopenedCard, ReplacedLimit, ReplacedLimits, Setting, SizeChange,
        SizeChanges,
    },
};

/// The number of changes of one household's size, and of one item's limit, that the state keeps.
const MAX_KEPT_CHANGES: usize = 32;

impl Executor<'_> {
    /// Records the limit that `new_item` replaces, before the catalog changes.
    pub(in crate::rules) fn record_replaced_limit(&mut self, index: ItemIndex, new_item: &Item) {
        let Item { household_limit, is_limit_per_household, .. } = self.catalog.items[usize::from(index)];
        let is_changed =
            (household_limit, is_limit_per_household) != (new_item.household_limit, new_item.is_limit_per_household);
        // A limit that a wrong date has applied early was never due.
        let was_early = self.is_restoring_setting && self.has_version_5_rules();
        if !is_changed || was_early || !self.may_have_overdraws() {
            return;
        }
        let (ReplacedLimits(mut limits), start_date) =
            (self.transaction.get(index).unwrap_or_default(), self.get_retention_start(index));
        match self.has_version_5_rules() {
            true => _ = limits.drain(..limits.len().saturating_sub(MAX_KEPT_CHANGES)),
            false => limits.retain(|limit| limit.date >= start_date),
        }
        let (date, epoch) = (self.globals.date, self.settings.get_epoch());
        limits.push(ReplacedLimit { household_limit, is_limit_per_household, date, epoch });
        self.transaction.put(index, &ReplacedLimits(limits));
    }

    /// Records that officers have changed the size of the household with `first_card` by `difference`.
    pub(in crate::rules) fn record_size_change(&mut self, first_card: CardNumber, difference: i16) {
        let SizeChanges(mut changes) = self.transaction.get(first_card).unwrap_or_default();
        // A size that a wrong date has applied early was never due.
        if changes.pop_if(|last| self.is_restoring_setting && last.difference == -difference).is_none() {
            changes.push(SizeChange { notice: self.create_notice(), epoch: self.settings.get_epoch(), difference });
        }
        changes.drain(..changes.len().saturating_sub(MAX_KEPT_CHANGES));
        self.transaction.put(first_card, &SizeChanges(changes));
    }

    /// Returns whether the household at `position` has had no persons at any time from the handover on.
    pub(super) fn was_suspended(&self, position: &Position, later_changes: LaterChanges) -> bool {
        let Some((_, household)) = self.find_former_holder(position.first_card) else { return false };
        let stage = (position.first_card, position.next_move.map_or(ChangeId::MAX, |(id, _)| id));
        self.compute_size(&household, stage, later_changes, Date::MAX) == 0
    }

    /// Returns the household's limit in `stage`, or `None` if the item had none in the period of `collection`.
    pub(in crate::rules) fn find_stage_limit(
        &self,
        family: &Family,
        stage: Stage,
        collection: &Collection,
    ) -> Option<u64> {
        let (household, end_id) = (&family.accounts[&stage.first_card].household, *family.get_change_ids(stage).end());
        let size =
            self.compute_size(household, (stage.first_card, end_id), collection.later_changes, collection.period.end);
        self.find_period_limit(collection, size)
    }

    /// Returns the size of `household` with `first_card` before its changes from `end_id` on: the greatest that officers
    /// had set from the handover until `end_date`.
    fn compute_size(
        &self,
        household: &Household,
        (first_card, end_id): (CardNumber, ChangeId),
        later_changes: LaterChanges,
        end_date: Date,
    ) -> u64 {
        // An undoing leaves its new card unregistered, which otherwise means one person.
        let changes = Vec::from_iter(self.iter_changes(first_card));
        let reopening_id = self.transaction.get(first_card).map_or(0, |ReopenedCard(first_id)| first_id);
        let is_emptied =
            changes.last().is_some_and(|&(id, it, _)| it.empties_household(first_card) && id >= reopening_id);
        let present_size = if is_emptied && !household.is_registered() { 0 } else { household.get_size() };
        let (mut size, mut end_height) = (i64::from(present_size), u64::MAX);
        for (id, change, _) in changes.into_iter().rev() {
            // A household that is registered after a handover has had that size all along.
            let is_move = change.departure.is_some() || !self.has_version_5_rules();
            if is_move && (id >= end_id || self.get_change_date(&change) >= end_date) {
                // The card may have passed to other persons since.
                if self.has_version_5_rules() && change.is_undoing() && change.empties_household(first_card) {
                    (size, end_height) = (0, change.height);
                }
                size += i64::from(change.size) * if change.target == first_card { -1 } else { 1 };
                // Persons who go back to a suspended household do not raise its size.
                size = if present_size == 0 { size.max(0) } else { size };
            }
        }
        size -= self.sum_size_growth(first_card, later_changes, (end_date, end_height));
        size.clamp(0, u8::MAX.into()).unsigned_abs()
    }

    /// Returns by how much officers have changed the size of the household with `first_card` since it was greatest between
    /// the handover and `end_date`. The changes from `end_height` on concern other persons.
    fn sum_size_growth(
        &self,
        first_card: CardNumber,
        later_changes: LaterChanges,
        (end_date, end_height): (Date, u64),
    ) -> i64 {
        let SizeChanges(changes) = self.transaction.get(first_card).unwrap_or_default();
        // Rule version 4 recorded the changes only in the depot's hold.
        let hold = self.transaction.get::<HouseholdHold>((first_card, self.depot));
        let held_changes = hold.into_iter().flat_map(|hold| hold.size_changes);
        let first_height = changes.first().map_or(u32::MAX, |change| change.notice.height);
        let changes = held_changes.filter(|it| it.notice.height < first_height).chain(changes);
        let mut changes = Vec::from_iter(changes.filter(|it| u64::from(it.notice.height) < end_height));
        let get_date = |change: &SizeChange| self.settings.correct_recorded_date(change.notice.date, change.epoch);
        self.remove_dated_changes(&mut changes, get_date, Setting::Size(first_card), later_changes);
        let is_later = |change: &SizeChange| match later_changes {
            LaterChanges::AboveHeight(height) => change.notice.height > height,
            LaterChanges::FromDate(date) => get_date(change) >= date,
            LaterChanges::AfterDate(date) => get_date(change) > date,
        };
        let sum_changes = |first_index: usize, is_selected: &dyn Fn(&SizeChange) -> bool| -> i64 {
            changes[first_index..].iter().filter(|it| is_selected(it)).map(|change| i64::from(change.difference)).sum()
        };
        let first_indexes = 0..if self.has_version_5_rules() { changes.len() } else { 1 };
        let sums = first_indexes.filter(|&index| index == 0 || get_date(&changes[index - 1]) < end_date);
        sums.map(|index| sum_changes(index, &is_later)).fold(sum_changes(0, &|it| get_date(it) >= end_date), i64::min)
    }

    /// Removes from the `changes` of `setting` those that were scheduled for the first date of `later_changes`. They are the
    /// first of that date, and precede all its handovers.
    fn remove_dated_changes<T>(
        &self,
        changes: &mut Vec<T>,
        get_date: impl Fn(&T) -> Date,
        setting: Setting,
        later_changes: LaterChanges,
    ) {
        if let LaterChanges::FromDate(date) = later_changes
            && changes.iter().any(|change| get_date(change) == date)
        {
            let count = self.count_dated_changes(&setting, date);
            changes.extract_if(.., |change| get_date(change) == date).take(count).for_each(drop);
        }
    }

    /// Returns the greatest limit for `size` persons from the date of `collection` to the end of its period.
    fn find_period_limit(&self, collection: &Collection, size: u64) -> Option<u64> {
        let ReplacedLimits(mut replaced_limits) = self.transaction.get(collection.item).unwrap_or_default();
        let (item, mut max_limit) = (self.catalog.get_item(collection.item)?, 0);
        let first_date = match collection.later_changes {
            LaterChanges::AboveHeight(_) => collection.date.add_days(1),
            LaterChanges::AfterDate(date) => date.add_days(1),
            LaterChanges::FromDate(date) => date,
        };
        let get_date = |it: &ReplacedLimit| self.settings.correct_recorded_date(it.date, it.epoch);
        let setting = Setting::Limit(collection.item);
        self.remove_dated_changes(&mut replaced_limits, get_date, setting, collection.later_changes);
        for ReplacedLimit { household_limit, is_limit_per_household, date, epoch } in replaced_limits {
            let date = self.settings.correct_recorded_date(date, epoch);
            if date >= first_date {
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
