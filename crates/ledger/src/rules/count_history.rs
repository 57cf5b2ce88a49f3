//! The record of counts under rule version 3. It keeps a horizon for what it evicts and for what earlier versions
//! did not log, so that a missing count never reads as no count.

use slotledger_crypto::NodeIndex;

use super::{
    Executor,
    counts::{MAX_COUNTS_PER_ITEM, MAX_COUNTS_PER_LOT, MAX_SHARED_BOOK_AGE_DAYS, get_max_age_days, insert_level},
};
use crate::{
    Entry, ItemIndex, LotCode, Rejection,
    state::{
        CountHistory, CountHorizon, CountLog, CountRecord, DateCorrection, DepotRecord, LoggedCount, Parcel,
        RecordedDate, Stock, StockMove, UndoRecord,
    },
};

const MAX_HORIZONS: usize = 32;
const MAX_STOCK_MOVES: usize = 64;

/// Which later counts reject an entry that takes back an earlier movement.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum CountCheck {
    /// The movement may never have happened, and any difference may then include it.
    Difference,
    /// The goods have come back, perhaps before a count.
    Surplus,
    /// The submitter states that no count includes the change.
    Ignore,
}

impl From<&Entry> for CountCheck {
    fn from(entry: &Entry) -> Self {
        match entry {
            _ if entry.ignores_later_counts() => Self::Ignore,
            Entry::Return { .. } => Self::Surplus,
            _ => Self::Difference,
        }
    }
}

impl CountHistory {
    /// Returns the logged counts of `lot`, oldest first.
    pub(super) fn iter_counts(&self, lot: Option<&LotCode>) -> impl DoubleEndedIterator<Item = &LoggedCount> {
        self.counts.iter().filter(move |count| count.lot.as_ref() == lot)
    }

    /// Iterates over the sequence numbers and dates of the counts that meet `is_relevant`, and of the horizons. Without
    /// `lot`, those of every lot are included.
    pub(super) fn iter_bounds(
        &self,
        lot: Option<&LotCode>,
        is_relevant: impl Fn(&LoggedCount) -> bool,
    ) -> impl Iterator<Item = (u64, RecordedDate)> {
        let counts = self.counts.iter().filter(move |count| is_relevant(count));
        let counts = counts.map(|count| (&count.lot, count.sequence, count.date));
        let horizons = self.horizons.iter().map(|horizon| (&horizon.lot, horizon.sequence, horizon.date));
        counts
            .chain(horizons)
            .filter(move |(other_lot, ..)| lot.is_none() || other_lot.is_none() || other_lot.as_ref() == lot)
            .map(|(_, sequence, date)| (sequence, date))
    }

    fn add_horizon(&mut self, horizon: CountHorizon) {
        let index = self.horizons.partition_point(|other| other.sequence < horizon.sequence);
        self.horizons.insert(index, horizon);
        if self.horizons.len() > MAX_HORIZONS {
            // The next horizon of its lot covers the oldest one, or else the next of any lot does.
            let CountHorizon { lot, .. } = self.horizons.remove(0);
            let index = self.horizons.iter().position(|other| other.lot == lot);
            let successor = &mut self.horizons[index.unwrap_or(0)];
            (successor.lot, successor.is_exact) = (index.and(lot), false);
        }
    }

    fn push_count(&mut self, count: LoggedCount) {
        let lot_indexes = Vec::from_iter((0..self.counts.len()).filter(|&index| self.counts[index].lot == count.lot));
        let evicted_index = match lot_indexes.len() {
            MAX_COUNTS_PER_LOT.. => Some(lot_indexes[0]),
            _ => (self.counts.len() >= MAX_COUNTS_PER_ITEM).then_some(0),
        };
        if let Some(LoggedCount { lot, sequence, date, .. }) =
            evicted_index.map(|index| self.counts.remove(index)).filter(LoggedCount::is_correction)
        {
            self.add_horizon(CountHorizon { lot, sequence, date, is_exact: true });
        }
        self.counts.push(count);
    }
}

impl Executor<'_> {
    pub(super) fn get_count_history(&self, item: ItemIndex) -> CountHistory {
        self.transaction.get((self.depot, item)).unwrap_or_else(|| self.convert_count_log(item))
    }

    /// Logs the executing count, or its reversal of the count `reversed_sequence`, before it changes the stock.
    pub(super) fn record_count(
        &mut self,
        item: ItemIndex,
        lot: Option<&LotCode>,
        (quantity, book_quantity): (u64, u64),
        difference: i64,
        reversed_sequence: Option<u64>,
    ) {
        let mut history = self.get_count_history(item);
        for index in 0..history.counts.len() {
            let (count, later_counts) = history.counts[index..].split_first_mut().expect("index is within counts");
            count.is_reversed |= Some(count.sequence) == reversed_sequence;
            // No count can replace the next one of this lot any more.
            let next_count = later_counts.iter().find(|later| later.lot == count.lot);
            if next_count.is_some_and(|later| self.get_age_days(later.date) > MAX_SHARED_BOOK_AGE_DAYS) {
                count.levels.clear();
            }
        }
        history.horizons.retain(|horizon| !horizon.is_exact || Some(horizon.sequence) != reversed_sequence);
        let level = self.get_stock(item).get_lot_quantity(lot).saturating_add_signed(difference);
        history.push_count(LoggedCount {
            lot: lot.cloned(),
            sequence: self.depot_record.next_sequence,
            date: self.get_depot_date(),
            quantity,
            book_quantity,
            difference,
            is_reversed: reversed_sequence.is_some(),
            levels: vec![(level, level)],
        });
        self.put_count_history(item, &history);
    }

    /// Marks the count `sequence`, which did not change the stock, as reversed.
    pub(super) fn withdraw_count(&mut self, item: ItemIndex, sequence: u64) {
        let mut history = self.get_count_history(item);
        history.counts.iter_mut().for_each(|count| count.is_reversed |= count.sequence == sequence);
        history.horizons.retain(|horizon| !horizon.is_exact || horizon.sequence != sequence);
        self.put_count_history(item, &history);
    }

    /// Records the quantities of `stock` with the latest count of each lot.
    pub(super) fn update_levels(&mut self, item: ItemIndex, stock: &Stock) {
        let id = (self.depot, item);
        if self.transaction.get_size::<CountHistory>(id) + self.transaction.get_size::<CountLog>(id) == 0 {
            return;
        }
        let mut history = self.get_count_history(item);
        for index in 0..history.counts.len() {
            let (count, later_counts) = history.counts[index..].split_first_mut().expect("index is within counts");
            if later_counts.iter().all(|later| later.lot != count.lot) {
                insert_level(&mut count.levels, stock.get_lot_quantity(count.lot.as_ref()));
            }
        }
        self.put_count_history(item, &history);
    }

    /// Records that officers moved `parcels` here in an entry of `submitting_depot`, or between entries.
    pub(super) fn record_stock_move(
        &mut self,
        submitting_depot: NodeIndex,
        from: NodeIndex,
        item: ItemIndex,
        parcels: &[Parcel],
    ) {
        if !self.has_version_3_rules() {
            return;
        }
        let stored_record: DepotRecord = self.transaction.get(self.depot).unwrap_or_default();
        let batch_sequence = if submitting_depot == self.depot { self.depot_record.next_sequence } else { 0 };
        let (sequence, mut history) = (stored_record.next_sequence.max(batch_sequence), self.get_count_history(item));
        let moves = &mut history.stock_moves;
        moves.extend(parcels.iter().map(|parcel| StockMove {
            sequence,
            from,
            lot: parcel.lot_code().cloned(),
            quantity: parcel.quantity,
        }));
        moves.drain(..moves.len().saturating_sub(MAX_STOCK_MOVES));
        self.put_count_history(item, &history);
    }

    /// Sums the differences of the counts since the ledger last showed `book_quantity`, which a count from that figure
    /// replaces. The levels of a lot's last count never expire, so a count that waits until it is too late is rejected.
    pub(super) fn sum_logged_differences(
        &self,
        item: ItemIndex,
        lot: Option<&LotCode>,
        book_quantity: u64,
    ) -> Result<i64, Rejection> {
        let (history, mut sum) = (self.get_count_history(item), 0);
        for count in history.iter_counts(lot).rev() {
            let is_same_start = count.book_quantity == book_quantity;
            let is_replaceable = self.get_age_days(count.date) <= get_max_age_days(is_same_start);
            // Within a joined range, a recent count's own book quantity is more likely to have been read before it.
            let is_recount = is_same_start && is_replaceable && count.difference != 0;
            if count.levels.iter().any(|&(first, last)| {
                [first, last].contains(&book_quantity) || (first..last).contains(&book_quantity) && !is_recount
            }) {
                break;
            }
            if !is_replaceable && count.difference != 0 {
                return Err(Rejection::OutdatedBookQuantity(count.sequence));
            }
            sum += count.difference;
        }
        Ok(sum)
    }

    /// Rejects the executing entry, which takes back the movement of `lot` in entry `sequence`, if a count since then
    /// meets `is_relevant` or is no longer logged.
    pub(super) fn check_no_count_since(
        &self,
        sequence: u64,
        item: ItemIndex,
        lot: Option<&LotCode>,
        is_relevant: impl Fn(&LoggedCount) -> bool,
    ) -> Result<(), Rejection> {
        let history = self.get_count_history(item);
        match history.iter_bounds(lot, is_relevant).map(|(count_sequence, _)| count_sequence).max() {
            Some(count_sequence) if count_sequence > sequence && self.count_check != CountCheck::Ignore => {
                Err(Rejection::CorrectedByCount(count_sequence))
            }
            _ => Ok(()),
        }
    }

    /// Rejects the reversal of the count `sequence` if a later one stands. Even one that matched has confirmed it.
    pub(super) fn check_last_count(
        &self,
        sequence: u64,
        item: ItemIndex,
        lot: Option<&LotCode>,
    ) -> Result<(), Rejection> {
        self.check_no_count_since(sequence, item, lot, |count| !count.is_reversed)?;
        // Only the undo log has a matching count that is evicted or of rule version 2, and without its lot.
        let history = self.get_count_history(item);
        let unlogged_count = self.scan_undo_log(self.depot).find(|(later_sequence, record)| {
            *later_sequence > sequence
                && matches!(record, UndoRecord::Count { item: counted_item, parcels, .. } if *counted_item == item && parcels.is_empty())
                && history.counts.iter().all(|count| count.sequence != *later_sequence)
        });
        match unlogged_count.filter(|_| self.count_check != CountCheck::Ignore) {
            Some((later_sequence, _)) => Err(Rejection::CorrectedByCount(later_sequence)),
            None => Ok(()),
        }
    }

    fn put_count_history(&mut self, item: ItemIndex, history: &CountHistory) {
        self.transaction.put((self.depot, item), history);
        if self.transaction.get_size::<CountLog>((self.depot, item)) > 0 {
            self.transaction.delete::<CountLog>((self.depot, item));
        }
    }

    /// Returns the history that the records of rule versions 1 and 2 imply.
    fn convert_count_log(&self, item: ItemIndex) -> CountHistory {
        let (mut history, stock) = (CountHistory::default(), self.get_stock(item));
        if let Some(sequence) = stock.surplus_sequence.max(stock.shortage_sequence) {
            // Version 1 recorded neither the lot nor the date, which is at most that of the upgrade.
            let date = if self.has_released_rules() { self.globals.date } else { self.settings.history_start };
            history.add_horizon(CountHorizon {
                lot: None,
                sequence,
                date: RecordedDate::new(date, 0),
                is_exact: false,
            });
        }
        let CountLog(records) = self.transaction.get((self.depot, item)).unwrap_or_default();
        history.counts.extend(records.into_iter().map(|record| self.convert_count_record(record)));
        // A full log of version 2 may have evicted counts before its oldest one.
        let is_full = history.counts.len() == MAX_COUNTS_PER_ITEM;
        for index in 0..history.counts.len() {
            let LoggedCount { lot, sequence, date, .. } = &history.counts[index];
            let counts = Vec::from_iter(history.iter_counts(lot.as_ref()));
            if is_full && index == 0 || counts.len() == MAX_COUNTS_PER_LOT && counts[0].sequence == *sequence {
                let lot = lot.clone().filter(|_| !is_full || index > 0);
                history.add_horizon(CountHorizon { lot, sequence: *sequence, date: *date, is_exact: false });
            }
        }
        history
    }

    fn convert_count_record(&self, record: CountRecord) -> LoggedCount {
        let CountRecord { lot, sequence, date, book_quantity, difference, is_reversed, mut levels } = record;
        // Version 2 recorded no epoch. Only a date after the ledger's is known to precede a set-back.
        let is_later_set_back = |correction: &DateCorrection| matches!(*correction, DateCorrection::SetBack { from, to, .. } if to < date && date <= from);
        let epoch = self.settings.date_corrections.iter().rposition(is_later_set_back);
        let epoch = epoch.filter(|_| date > self.globals.date).map_or(self.settings.get_epoch(), |index| index as u32);
        if self.globals.date.count_days_since(date) > MAX_SHARED_BOOK_AGE_DAYS {
            // Version 2 has stopped recording the levels.
            levels = vec![(0, u64::MAX)];
        }
        let (date, quantity) = (RecordedDate::new(date, epoch), book_quantity.saturating_add_signed(difference));
        LoggedCount { lot, sequence, date, quantity, book_quantity, difference, is_reversed, levels }
    }
}
