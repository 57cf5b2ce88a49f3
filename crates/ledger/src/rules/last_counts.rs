//! The record of the last count of each lot, and the bound that stands for the counts of earlier rule versions.

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{
    Date, ItemIndex, LotCode,
    state::{
        CountHistory, CountLog, CountOrigin, CountRulesStart, CountedLotCount, DepotRecord, IncompleteCount,
        IncompleteCounts, LastCount, LastCounts, LotHistoryStart, Stock, UndoRecord,
    },
};

/// The number of lots per depot and item whose last count is kept.
const MAX_LAST_COUNTS: usize = 96;
/// The same for all items of a depot. Beyond it, the count of a new lot replaces another of its item.
const MAX_COUNTED_LOTS: usize = 4096;
/// The length of [`IncompleteCounts`] beyond which it drops the oldest.
const MAX_INCOMPLETE_COUNTS: usize = 32;

impl LastCount {
    /// Returns the bound for counts up to `sequence` and `last_date`, whose cut-offs and dates are not known.
    fn create_bound(origin: CountOrigin, sequence: u64, last_date: Date, epoch: u32) -> Self {
        Self {
            origin,
            sequence,
            end_sequence: sequence,
            uncertain_entry_count: 0,
            counted_ranges: Vec::new(),
            dates: (Date::default(), last_date),
            epoch,
            has_unbooked_documents: false,
            external_change_count: 0,
            is_reversible: true,
            has_retracted_entry: false,
        }
    }
}

impl Executor<'_> {
    /// Records the start of rule version 4 in its first block.
    pub fn start_count_rules(&mut self) {
        if self.has_version_4_rules() && self.transaction.get_size::<CountRulesStart>(()) == 0 {
            self.transaction.put((), &self.get_count_rules_start());
        }
    }

    pub(super) fn get_count_rules_start(&self) -> CountRulesStart {
        let create_start = || if self.height > 1 { self.create_upgrade_start() } else { CountRulesStart::default() };
        self.transaction.get(()).unwrap_or_else(create_start)
    }

    pub fn create_upgrade_start(&self) -> CountRulesStart {
        // Rule versions 1 and 2 logged no count that matched.
        let has_logged_all_counts = matches!(self.transaction.get(()), Some(LotHistoryStart(None)));
        let depots = (0..self.committee.node_count() as NodeIndex).filter(|_| !has_logged_all_counts);
        let get_end_sequence = |depot| self.transaction.get::<DepotRecord>(depot).map_or(0, |it| it.next_sequence);
        CountRulesStart {
            date: Some(self.get_ledger_date()),
            unlogged_end_sequences: depots.map(get_end_sequence).collect(),
        }
    }

    /// Returns `depot`'s last count of `item` and `lot`, with its dates corrected.
    pub fn find_last_count(&self, depot: NodeIndex, item: ItemIndex, lot: Option<&LotCode>) -> Option<LastCount> {
        let count = self.find_uncorrected_count(depot, item, lot)?;
        let correct_date = |date| self.settings.correct_recorded_date(date, count.epoch);
        let dates = (correct_date(count.dates.0), correct_date(count.dates.1));
        Some(LastCount { dates, epoch: self.settings.get_epoch(), ..count })
    }

    fn find_uncorrected_count(&self, depot: NodeIndex, item: ItemIndex, lot: Option<&LotCode>) -> Option<LastCount> {
        let count = self.transaction.inspect((depot, item), |LastCounts { counts, evicted_count }| {
            let count = counts.iter().find(|(other, _)| other.as_ref() == lot).map(|(_, count)| count);
            count.or(evicted_count.as_ref()).cloned()
        });
        count.or_else(|| self.find_count_of_earlier_rules(depot, item, lot))
    }

    /// Keeps the date of `count`, which has stated unbooked documents, beyond the next count of `item` and `lot`.
    pub fn record_incomplete_count(&mut self, item: ItemIndex, lot: Option<&LotCode>, count: &LastCount) {
        let IncompleteCounts(counts) = self.transaction.edit((self.depot, item));
        let &LastCount { sequence, dates: (_, date), epoch, .. } = count;
        counts.push(IncompleteCount { lot: lot.cloned(), sequence, date, epoch });
        counts.drain(..counts.len().saturating_sub(MAX_INCOMPLETE_COUNTS));
    }

    pub fn delete_incomplete_count(&mut self, item: ItemIndex, sequence: u64) {
        if let Some(IncompleteCounts(mut counts)) = self.transaction.get((self.depot, item)) {
            counts.retain(|count| count.sequence != sequence);
            self.transaction.put((self.depot, item), &IncompleteCounts(counts));
        }
    }

    /// Returns the sequence number of `depot`'s last count of `item` and `lot` on `date` that has stated unbooked documents.
    pub fn find_incomplete_count(
        &self,
        depot: NodeIndex,
        item: ItemIndex,
        lot: Option<&LotCode>,
        date: Date,
    ) -> Option<u64> {
        let IncompleteCounts(counts) = self.transaction.get((depot, item))?;
        let has_date = |count: &IncompleteCount| self.settings.correct_recorded_date(count.date, count.epoch) == date;
        counts.iter().rfind(|count| count.lot.as_ref() == lot && has_date(count)).map(|count| count.sequence)
    }

    /// Records that the stock now rests on the last count of `item` and `lot` in more than that count's own difference.
    pub fn make_count_irreversible(&mut self, item: ItemIndex, lot: Option<&LotCode>) {
        if let Some(count) = self.find_uncorrected_count(self.depot, item, lot).filter(|count| count.is_reversible) {
            self.replace_last_count(item, lot, Some(LastCount { is_reversible: false, ..count }));
        }
    }

    /// Sets [`LastCount::has_retracted_entry`] for the last count of `item` and `lot`.
    pub(super) fn record_retracted_entry(&mut self, item: ItemIndex, lot: Option<&LotCode>) {
        if let Some(count) = self.find_uncorrected_count(self.depot, item, lot) {
            self.replace_last_count(item, lot, Some(LastCount { has_retracted_entry: true, ..count }));
        }
    }

    /// Replaces the depot's last count of `item` and `lot`, and returns the stored one.
    pub fn replace_last_count(
        &mut self,
        item: ItemIndex,
        lot: Option<&LotCode>,
        count: Option<LastCount>,
    ) -> Option<LastCount> {
        let mut record = std::mem::take(self.transaction.edit::<LastCounts>((self.depot, item)));
        let replaced_count = record.counts.extract_if(.., |(other, _)| other.as_ref() == lot).next();
        let previous_length = record.counts.len() + usize::from(replaced_count.is_some());
        record.counts.extend(count.map(|count| (lot.cloned(), count)));
        if record.counts.len() > MAX_LAST_COUNTS || !self.update_count_quota(previous_length, record.counts.len()) {
            let index = self.transaction.inspect((self.depot, item), |stock: &Stock| {
                record.counts.iter().position(|(lot, _)| stock.get_lot_quantity(lot.as_ref()) == 0)
            });
            let (_, count) = record.counts.remove(index.unwrap_or(0));
            let counts = [Some(count), record.evicted_count.take()].into_iter().flatten();
            let bounds = counts.map(|it| (it.sequence, self.settings.correct_recorded_date(it.dates.1, it.epoch)));
            let first_date = self.get_count_rules_start().date.map_or(Date::default(), |it| self.resolve_date(it));
            let (sequence, date) =
                bounds.fold((0, first_date), |left, right| (left.0.max(right.0), left.1.max(right.1)));
            record.evicted_count =
                Some(LastCount::create_bound(CountOrigin::Evicted, sequence, date, self.settings.get_epoch()));
        }
        *self.transaction.edit((self.depot, item)) = record;
        replaced_count.map(|(_, count)| count)
    }

    /// Returns whether an item's number of counts may change from `previous_length` to `length`, and if so records that.
    /// The first count of an item is free.
    fn update_count_quota(&mut self, previous_length: usize, length: usize) -> bool {
        if !self.has_version_5_rules() || length.max(1) == previous_length.max(1) {
            return true;
        }
        let CountedLotCount(lot_count) = self.transaction.edit(self.depot);
        let new_count = (*lot_count + length).saturating_sub(previous_length);
        *lot_count = new_count.min(MAX_COUNTED_LOTS);
        new_count <= MAX_COUNTED_LOTS
    }

    /// Earlier rule versions recorded neither a count's cut-off nor a reliable date, so it may be as late as the upgrade.
    fn find_count_of_earlier_rules(
        &self,
        depot: NodeIndex,
        item: ItemIndex,
        lot: Option<&LotCode>,
    ) -> Option<LastCount> {
        let CountRulesStart { date, unlogged_end_sequences } = self.get_count_rules_start();
        let (date, logged_sequence) = (date?, self.find_logged_sequence(depot, item, lot));
        let unlogged_end_sequence = unlogged_end_sequences.get(usize::from(depot)).copied().filter(|&it| it > 0);
        let origin = CountOrigin::EarlierRules { is_logged: logged_sequence.is_some() };
        let count = LastCount::create_bound(origin, logged_sequence.or(unlogged_end_sequence)?, date.date, date.epoch);
        Some(LastCount { end_sequence: unlogged_end_sequence.unwrap_or(count.sequence), ..count })
    }

    /// Returns the last standing count that the records of rule versions 1 to 3 have, or an upper bound for it.
    fn find_logged_sequence(&self, depot: NodeIndex, item: ItemIndex, lot: Option<&LotCode>) -> Option<u64> {
        let history: CountHistory = self.transaction.get((depot, item)).unwrap_or_default();
        let CountLog(records) = self.transaction.get((depot, item)).unwrap_or_default();
        let stock: Stock = self.transaction.get((depot, item)).unwrap_or_default();
        let counts = history.counts.iter().filter(|count| !count.is_reversed).map(|it| (&it.lot, it.sequence));
        counts
            .chain(history.horizons.iter().map(|horizon| (&horizon.lot, horizon.sequence)))
            .chain(records.iter().filter(|record| !record.is_reversed).map(|it| (&it.lot, it.sequence)))
            .filter(|(other, _)| other.is_none() || other.as_ref() == lot)
            .map(|(_, sequence)| sequence)
            .chain(stock.surplus_sequence.max(stock.shortage_sequence))
            .filter(|&sequence| !matches!(self.transaction.get((depot, sequence)), Some(UndoRecord::Reversed { .. })))
            .max()
    }
}
