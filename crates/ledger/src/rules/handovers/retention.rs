//! Keeps the collections of the periods that a silent depot may have served offline, until it has had time to book those.

use std::ops::Range;

use slotledger_crypto::NodeIndex;

use super::Collection;
use crate::{
    CardNumber, Date, ItemIndex, MAX_OFFLINE_DAYS,
    rules::Executor,
    state::{DepotPresence, ExpiredMove, Household},
};

/// A depot without entries may still follow the ledger, and be cut off later. The periods that start in this many days
/// after its last entry are kept, which bounds the records of the households of a depot that never returns.
const MAX_AWAITED_DAYS: u16 = 366;

impl Executor<'_> {
    /// Records that the depot commits an entry.
    pub fn record_presence(&mut self) {
        let (today, old_record) = (self.globals.date, self.transaction.get::<DepotPresence>(self.depot));
        let last_absence = old_record.as_ref().and_then(|record| self.find_absence(record));
        if old_record.is_none_or(|record| record.last_date != today) {
            self.transaction.put(self.depot, &DepotPresence { last_date: today, last_absence });
        }
    }

    /// Returns the present or recent interval of over [`MAX_OFFLINE_DAYS`] between two entries of a depot.
    fn find_absence(&self, record: &DepotPresence) -> Option<Range<Date>> {
        let is_recent = |date: Date| date.add_days(MAX_OFFLINE_DAYS) >= self.globals.date;
        match is_recent(record.last_date) {
            true => record.last_absence.clone().filter(|absence| is_recent(absence.end)),
            false => Some(record.last_date..self.globals.date),
        }
    }

    /// Returns the earliest date on which the depot can have accepted an entry that commits now. Its entries commit in
    /// order, so one stays pending for over [`MAX_OFFLINE_DAYS`] only in an absence.
    pub(super) fn get_first_pending_date(&self) -> Date {
        let absence = self.transaction.get(self.depot).and_then(|record| self.find_absence(&record));
        absence.map_or(self.globals.date, |absence| absence.start).subtract_days(MAX_OFFLINE_DAYS)
    }

    /// Returns the first date of each absence of a depot that may have served persons of `household` offline.
    pub(in crate::rules) fn list_absence_dates(&self, card: CardNumber, household: &Household) -> Vec<Date> {
        if !self.has_version_5_rules() || !self.get_offline_settings().has_ever_been_enabled() {
            return Vec::new();
        }
        let holds = self.iter_blocking_holds(household.first_card.unwrap_or(card));
        let depots = holds.map(|(depot, _)| depot).chain(household.get_home_depot());
        let find_date = |depot: NodeIndex| Some(self.find_absence(&self.transaction.get(depot)?)?.start);
        depots.filter_map(find_date).collect()
    }

    /// Returns whether a depot may have served the period of `item` and `date` in an absence from one of `absence_dates`.
    pub(in crate::rules) fn is_period_awaited(&self, item: ItemIndex, date: Date, absence_dates: &[Date]) -> bool {
        absence_dates.iter().any(|&first_date| {
            self.get_period(item, date)
                .is_some_and(|period| first_date < period.end && period.start <= first_date.add_days(MAX_AWAITED_DAYS))
        })
    }

    /// Returns whether the state still has every collection and move of the household with `first_card` in the period of
    /// `collection`.
    pub(in crate::rules) fn is_period_retained(&self, first_card: CardNumber, collection: &Collection) -> bool {
        let Collection { item, date, ref period, .. } = *collection;
        let start_date = period.start.max(self.globals.start_date);
        let is_awaited = |(card, household)| {
            let has_moved = self.iter_changes(first_card).any(|(_, change, _)| change.departure.is_some())
                || self.transaction.get(first_card).is_some_and(|ExpiredMove(date)| date >= start_date);
            self.is_period_awaited(item, date, &self.list_absence_dates(card, &household))
                && start_date >= self.get_awaited_horizon(item)
                && (!has_moved || self.find_offline_change_start(item).is_some_and(|date| date <= start_date))
        };
        start_date >= self.get_item_history(item).horizon.max(self.get_retention_start(item))
            || self.find_former_holder(first_card).is_some_and(is_awaited)
    }
}
