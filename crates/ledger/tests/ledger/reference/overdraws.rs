//! The model's rules for what a late issue has given beyond an allowance.

use std::{collections::BTreeSet, ops::Range};

use slotledger_ledger::{Catalog, Date};

use super::model::Model;

/// A quantity that leaves the period of `date`, and counts in that of `due_date`.
#[derive(Clone, Copy, PartialEq)]
pub struct Overdraw {
    pub household_index: usize,
    pub item: u16,
    quantity: u64,
    date: Date,
    pub due_date: Date,
    /// The index of the first change that follows it.
    position: usize,
}

impl Overdraw {
    fn get_charge(&self, period: &Range<Date>) -> i64 {
        self.quantity as i64 * (i64::from(period.contains(&self.due_date)) - i64::from(period.contains(&self.date)))
    }
}

/// A change of a size or a limit.
#[derive(Clone, Copy)]
pub struct SettingChange<T> {
    value: T,
    date: Date,
    /// The last date of a handover that may precede it.
    last_handover_date: Date,
    /// The number of earlier registrations and moves.
    position: usize,
}

/// The interval between two moves of a household.
#[derive(Clone, Copy)]
struct Stage {
    household_index: usize,
    /// The index after that of the move which starts it, or 0.
    position: usize,
    /// The index of the move which ends it, or `usize::MAX`.
    end_index: usize,
}

impl Stage {
    fn has_overdraw(&self, overdraw: &Overdraw, item: u16, period: &Range<Date>) -> bool {
        (overdraw.household_index, overdraw.item) == (self.household_index, item)
            && period.contains(&overdraw.date)
            && (self.position..=self.end_index).contains(&overdraw.position)
    }
}

pub fn clamp_quantity(quantity: i64) -> u64 {
    quantity.max(0).unsigned_abs()
}

impl Model {
    pub fn get_period(&self, item: u16, date: Date) -> Range<Date> {
        let period_days = self.catalog.items[usize::from(item)].period_days.unwrap_or(1);
        let day_index = i32::from(date.to_epoch_days()) - i32::from(self.start_date.to_epoch_days());
        let start = date.subtract_days(day_index.rem_euclid(period_days.into()) as u16);
        start..start.add_days(period_days)
    }

    fn iter_overdraws(&self, household_index: usize, item: u16) -> impl Iterator<Item = &Overdraw> {
        self.overdraws.iter().filter(move |it| (it.household_index, it.item) == (household_index, item))
    }

    pub fn sum_overdraw_charges(
        &self,
        household_index: usize,
        item: u16,
        period: &Range<Date>,
        end_index: usize,
    ) -> i64 {
        let overdraws = self.iter_overdraws(household_index, item).filter(|it| it.position <= end_index);
        overdraws.map(|overdraw| overdraw.get_charge(period)).sum()
    }

    pub fn sum_deferred_quantity(&self, household_index: usize, item: u16) -> u64 {
        let period = self.get_period(item, self.date);
        self.iter_overdraws(household_index, item).map(|it| clamp_quantity(-it.get_charge(&period))).sum()
    }

    pub fn has_due_overdraw(&self, item: u16) -> bool {
        self.overdraws.iter().any(|it| it.item == item && it.get_charge(&self.get_period(item, self.date)) > 0)
    }

    fn create_setting_change<T>(&self, value: T) -> SettingChange<T> {
        let last_handover_date = self.date.subtract_days(self.is_scheduled.into());
        SettingChange { value, date: self.date, last_handover_date, position: self.changes.len() }
    }

    pub fn record_limit_change(&mut self, item: u16, new_limit: Option<u64>) {
        let change = self.create_setting_change(self.catalog.items[usize::from(item)].household_limit);
        self.replaced_limits.entry(item).or_default().extend((change.value != new_limit).then_some(change));
    }

    /// Records that officers or an undoing have replaced the household's `old_size`.
    pub fn record_size_change(&mut self, household_index: usize, old_size: Option<u8>) {
        let new_size = self.households[household_index].size.unwrap_or((old_size != Some(0)).into());
        let change = self.create_setting_change(i64::from(new_size) - i64::from(old_size.unwrap_or(1)));
        self.households[household_index].size_changes.extend(old_size.and(Some(change)).filter(|it| it.value != 0));
        if change.value > 0 {
            self.release_overdraws(household_index, None, old_size.map_or(Date::default(), |_| self.date));
        }
    }

    /// Returns the stages of all households up to the end of `period`, in the order of their ends.
    fn list_stages(&self, period: &Range<Date>) -> Vec<Stage> {
        let moves = self.changes.iter().enumerate().filter(|(_, it)| it.date < period.end);
        let ends = moves.filter_map(|(index, it)| Some([(it.target, index), (it.source?, index)])).flatten();
        let mut positions = vec![0; self.households.len()];
        let ends = ends.chain((0..positions.len()).map(|index| (index, usize::MAX)));
        Vec::from_iter(ends.map(|(household_index, end_index)| {
            let position = std::mem::replace(&mut positions[household_index], end_index.saturating_add(1));
            Stage { household_index, position, end_index }
        }))
    }

    /// Returns the greatest size that officers had given the persons of `stage` from `first_date` to the end of `period`.
    fn compute_stage_size(&self, stage: Stage, first_date: Date, period: &Range<Date>) -> u64 {
        let (index, household) = (stage.household_index, &self.households[stage.household_index]);
        let changes = self.changes.iter().enumerate().filter(|(_, it)| it.source == Some(index) || it.target == index);
        let is_emptied = changes.clone().next_back().is_some_and(|(_, it)| it.source == Some(index));
        let present_size = household.size.unwrap_or((!is_emptied).into());
        let (mut size, mut end_position) = (i64::from(present_size), usize::MAX);
        for (change_index, change) in changes.rev().filter(|(_, it)| it.source.is_some()) {
            if change_index >= stage.end_index || change.date >= period.end {
                if change.undone_index.is_some() && (change.source, change.remaining_size) == (Some(index), 0) {
                    (size, end_position) = (0, change_index);
                }
                size += i64::from(change.size) * if change.target == index { -1 } else { 1 };
                size = if present_size == 0 { size.max(0) } else { size };
            }
        }
        let size_changes = household.size_changes.iter().rev().filter(|it| it.position <= end_position);
        let mut max_size = 0;
        for change in size_changes.take_while(|it| it.last_handover_date >= first_date) {
            max_size = if change.date < period.end { max_size.max(size) } else { max_size };
            size -= change.value;
        }
        clamp_quantity(max_size.max(size))
    }

    /// Returns the greatest limit of `stage` from `first_date` to the end of `period`, unless it had none at some time.
    fn find_stage_limit(&self, stage: Stage, item: u16, first_date: Date, period: &Range<Date>) -> Option<i64> {
        let changes = self.replaced_limits.get(&item).into_iter().flatten();
        let present_limit = self.catalog.items[usize::from(item)].household_limit?;
        let last_limit = changes.clone().find(|it| it.date >= period.end).map_or(Some(present_limit), |it| it.value)?;
        let mut changes = changes.filter(|it| it.last_handover_date >= first_date && it.date < period.end);
        let limit = changes.try_fold(last_limit, |limit, change| Some(limit.max(change.value?)))?;
        Some((limit * self.compute_stage_size(stage, first_date, period)) as i64)
    }

    fn compute_stage_usage(&self, stage: Stage, item: u16, period: &Range<Date>) -> i64 {
        self.compute_stage_usages(item, period, stage.end_index)[stage.household_index]
    }

    /// Returns the part of the household's own charges in `stage` that lies beyond `limit`.
    fn compute_excess(&self, stage: Stage, item: u16, period: &Range<Date>, limit: i64) -> u64 {
        let sum_charges = |end_index| self.sum_own_charges(stage.household_index, item, period, end_index);
        match sum_charges(stage.end_index) - stage.position.checked_sub(1).map_or(0, sum_charges) {
            ..=0 => 0,
            quantity => clamp_quantity(quantity.min(self.compute_stage_usage(stage, item, period) - limit)),
        }
    }

    /// Defers what each stage has beyond its limit since `old_model`, in the period of `date`, and returns whether any has.
    /// The officers' changes from `first_date` on may follow the handover.
    pub fn defer_excesses(&mut self, old_model: &Self, item: u16, date: Date, first_date: Date) -> bool {
        let [period, present_period] = [date, self.date].map(|date| self.get_period(item, date));
        let mut has_excess = false;
        for stage @ Stage { household_index, position, .. } in self.list_stages(&period) {
            let Some(limit) = self.find_stage_limit(stage, item, first_date, &period) else { continue };
            let [old_excess, excess] = [old_model, self].map(|it| it.compute_excess(stage, item, &period, limit));
            has_excess |= excess > old_excess;
            if excess <= old_excess || limit == 0 {
                continue;
            }
            let has_later_move = self.changes[position..].iter().any(|it| {
                it.source.is_some_and(|source| [source, it.target].contains(&household_index))
                    && it.date >= period.start
            });
            let present_limit = self.catalog.items[usize::from(item)].household_limit.unwrap_or(0)
                * u64::from(self.households[household_index].size.unwrap_or(1));
            let remaining_quantity = present_limit.saturating_sub(self.compute_used(item)[household_index]);
            let present_quantity = if period == present_period || has_later_move {
                0
            } else {
                remaining_quantity.min(excess - old_excess)
            };
            let parts = [
                (present_quantity, present_period.start),
                (excess - old_excess - present_quantity, present_period.end),
            ];
            for (quantity, due_date) in parts.into_iter().filter(|&(quantity, _)| quantity > 0) {
                let overdraw = Overdraw { household_index, item, quantity, date, due_date, position };
                match self.overdraws.iter_mut().find(|it| Overdraw { quantity, ..**it } == overdraw) {
                    Some(other) => other.quantity += quantity,
                    None => self.overdraws.push(overdraw),
                }
            }
        }
        has_excess
    }

    /// Takes `quantity` from the overdraws of `stage`, newest first.
    fn lower_overdraws(&mut self, stage: Stage, item: u16, period: &Range<Date>, quantity: i64) {
        let mut quantity = clamp_quantity(quantity);
        for overdraw in self.overdraws.iter_mut().rev().filter(|it| stage.has_overdraw(it, item, period)) {
            let part = quantity.min(overdraw.quantity);
            (overdraw.quantity, quantity) = (overdraw.quantity - part, quantity - part);
        }
        self.overdraws.retain(|overdraw| overdraw.quantity > 0);
    }

    /// Removes the collections of the selected entries, and the overdraws that they caused. Returns whether there were any.
    pub fn refund_collections(&mut self, is_selected: impl Fn((u16, u64)) -> bool) -> bool {
        let mut refunds = Vec::new();
        for household_index in 0..self.households.len() {
            while let Some(index) = (self.households[household_index].collections.iter())
                .position(|&(sequence, _, collection)| is_selected((collection.depot, sequence)))
            {
                let old_model = self.clone();
                let (_, line, collection) = self.households[household_index].collections.remove(index);
                let period = self.get_period(line.item, collection.date);
                if self.catalog.items[usize::from(line.item)].household_limit.is_some() {
                    for stage in self.list_stages(&period) {
                        if self.overdraws.iter().any(|it| stage.has_overdraw(it, line.item, &period)) {
                            let [old_used, used] =
                                [&old_model, self].map(|it| it.compute_stage_usage(stage, line.item, &period));
                            self.lower_overdraws(stage, line.item, &period, old_used - used);
                        }
                    }
                }
                refunds.push((household_index, line.item, period.end));
            }
        }
        refunds.iter().for_each(|&(index, item, end_date)| self.release_overdraws(index, Some(item), end_date));
        !refunds.is_empty()
    }

    /// Releases the overdraws of the items whose ration differs from that in `old_catalog`.
    pub fn release_limit_overdraws(&mut self, old_catalog: &Catalog) {
        for (item, old_item) in (0..).zip(&old_catalog.items) {
            let new_item = &self.catalog.items[usize::from(item)];
            if (old_item.household_limit, old_item.period_days) != (new_item.household_limit, new_item.period_days) {
                (0..self.households.len()).for_each(|index| self.release_overdraws(index, Some(item), self.date));
            }
        }
    }

    /// Returns each overdraw in the household's family to its period, as far as that has room and ends after `first_date`.
    pub fn release_overdraws(&mut self, household_index: usize, item: Option<u16>, first_date: Date) {
        let mut family = BTreeSet::from([household_index]);
        while let Some(pair) = (self.changes.iter().filter_map(|it| Some([it.source?, it.target])))
            .find(|[source, target]| family.contains(source) != family.contains(target))
        {
            family.extend(pair);
        }
        let overdraws = self.overdraws.iter().filter(|it| family.contains(&it.household_index));
        let overdraws = overdraws.filter(|it| item.is_none_or(|item| item == it.item));
        let keys = overdraws.map(|it| (self.get_period(it.item, it.date).end, it.item, it.household_index));
        for (end_date, item, household_index) in
            BTreeSet::from_iter(keys.filter(|&(end_date, ..)| end_date > first_date))
        {
            let date = end_date.subtract_days(1).min(self.date);
            let (period, next_date) = (self.get_period(item, date), date.add_days(1));
            let stages = Vec::from_iter(
                self.list_stages(&period).into_iter().filter(|it| it.household_index == household_index),
            );
            for (index, &stage) in stages.iter().enumerate() {
                let end = self.changes.get(stage.end_index);
                let is_opened = end.is_some_and(|it| it.is_new_card && it.target == household_index);
                let limited_stage = stages[index + usize::from(is_opened)];
                let Some(limit) = self.find_stage_limit(limited_stage, item, next_date, &period) else { continue };
                let old_model = self.clone();
                self.lower_overdraws(
                    stage,
                    item,
                    &period,
                    limit - self.compute_stage_usage(limited_stage, item, &period),
                );
                self.defer_excesses(&old_model, item, date, next_date);
            }
        }
    }
}
