//! What a change of an item's ration needs of the recorded collections.

use super::{Executor, allowances::CORRECTION_DAYS};
use crate::{
    AdminError, CardNumber, Date, Item, ItemIndex,
    state::{AwaitedHorizon, CardRecord, FormerLimit, ItemHistory, Usage},
};

impl Executor<'_> {
    /// Rejects `new_item` if its period would have to count collections that are deleted, or a part of a sum.
    pub(super) fn check_period_change(&self, index: ItemIndex, new_item: &Item) -> Result<(), AdminError> {
        let old_item = &self.catalog.items[usize::from(index)];
        let get_period = |item: &Item| item.get_period(self.globals.start_date, self.globals.date);
        let (old_start, Some(period)) = (get_period(old_item).map(|period| period.start), get_period(new_item)) else {
            return Ok(());
        };
        let horizon = self.get_retention_start(index).max(self.get_item_history(index).horizon);
        // The sums of earlier rule versions fit a period that the item has had since.
        let horizon = if self.is_restoring_setting { horizon } else { horizon.max(self.settings.history_start) };
        let horizon = old_start.map_or(horizon, |date| date.min(horizon));
        let cause = if period.start.max(self.globals.start_date) < horizon {
            format!("collections are recorded only from {horizon}")
        } else if self.has_version_3_rules()
            && old_start != Some(period.start)
            && let Some(card) = self.find_split_sum(index, period.start)
        {
            format!("card {} has collections around that date that are recorded only as a sum", self.get_card(card))
        } else {
            return Ok(());
        };
        Err(AdminError::Invalid(format!(
            "the new period of {} began on {}, and {cause}; make the change effective on {}",
            old_item.code, period.start, period.end
        )))
    }

    /// Records what `new_item` replaces, before the catalog changes.
    pub(super) fn record_ration_change(&mut self, index: ItemIndex, new_item: &Item) {
        if !self.has_version_3_rules() {
            return;
        }
        self.record_replaced_limit(index, new_item);
        let (old_item, awaited_horizon) = (&self.catalog.items[usize::from(index)], self.get_awaited_horizon(index));
        let is_same_period =
            (old_item.period_days, old_item.period_months) == (new_item.period_days, new_item.period_months);
        self.record_horizon(index);
        if is_same_period && self.has_version_5_rules() {
            self.transaction.put(index, &AwaitedHorizon(awaited_horizon));
        }
        let former_retention = Some(self.get_retention_start(index)..self.globals.date.add_days(CORRECTION_DAYS));
        self.transaction.put(index, &ItemHistory { former_retention, ..self.get_item_history(index) });
        let household_limit = self.catalog.items[usize::from(index)].household_limit;
        let period = new_item.get_period(self.globals.start_date, self.globals.date);
        if self.find_former_limit(index, period.map_or(self.globals.date, |period| period.start)).is_none() {
            let former_limit =
                FormerLimit { household_limit, date: self.globals.date, epoch: self.settings.get_epoch() };
            self.transaction
                .put(index, &ItemHistory { former_limit: Some(former_limit), ..self.get_item_history(index) });
        }
    }

    /// Records up to which date the collections of an item may be deleted, before its retention becomes longer.
    pub(super) fn record_horizon(&mut self, index: ItemIndex) {
        let mut history = self.get_item_history(index);
        history.horizon = history.horizon.max(self.get_retention_start(index));
        self.transaction.put(index, &history);
        if self.transaction.get_size::<AwaitedHorizon>(index) > 0 {
            self.transaction.delete::<AwaitedHorizon>(index);
        }
    }

    /// Returns the date from which no collection of an item is deleted that a silent depot may need.
    pub(super) fn get_awaited_horizon(&self, index: ItemIndex) -> Date {
        self.transaction.get(index).map_or_else(|| self.get_item_history(index).horizon, |AwaitedHorizon(date)| date)
    }

    /// Returns the limit that an item had before `period_start`, if it has changed since.
    pub(super) fn find_former_limit(&self, index: ItemIndex, period_start: Date) -> Option<FormerLimit> {
        let former_limit = self.get_item_history(index).former_limit;
        former_limit.filter(|limit| self.settings.correct_recorded_date(limit.date, limit.epoch) >= period_start)
    }

    pub(super) fn get_item_history(&self, index: ItemIndex) -> ItemHistory {
        self.transaction.get(index).unwrap_or_default()
    }

    /// Returns a card with a sum of `item` that may have collections on both sides of `start_date`.
    fn find_split_sum(&self, item: ItemIndex, start_date: Date) -> Option<CardNumber> {
        let is_split = |usage: &Usage| {
            let last_date = self.settings.correct_date(usage);
            let first_date = match usage.ordinal {
                Some(_) => self.settings.correct_recorded_date(usage.get_first_date(), usage.epoch),
                None if self.is_restoring_setting => last_date,
                None => self.get_period(item, last_date).map_or(self.globals.start_date, |period| period.start),
            };
            first_date < start_date && start_date <= last_date
        };
        self.transaction.scan::<CardRecord>(0..=CardNumber::MAX).find_map(|(card, record)| {
            let usages = self.read_household(record)?.usages;
            usages.iter().any(|usage| usage.item == item && usage.quantity > 0 && is_split(usage)).then_some(card)
        })
    }
}
