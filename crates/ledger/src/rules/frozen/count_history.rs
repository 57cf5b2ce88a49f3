//! The record of counts under rule version 3. It keeps a horizon for what it evicts and for what earlier versions
//! did not log, so that a missing count never reads as no count.

use slotledger_crypto::NodeIndex;

use super::{
    counted_arrivals::may_include_arrival,
    counted_arrivals::{MAX_MOVE_DELAY_DAYS, may_include_move},
    counts::{
        MAX_COUNTS_PER_ITEM, MAX_COUNTS_PER_LOT, MAX_SHARED_BOOK_AGE_DAYS, find_evicted_index, get_max_age_days,
        insert_level,
    },
};
use crate::rules::Executor;
use crate::{
    ItemIndex, Line, LotCode, Rejection,
    state::{
        CountHistory, CountHorizon, CountLog, CountRecord, DepotRecord, LoggedCount, Parcel, RecordedDate, Stock,
        StockMove, UndoRecord,
    },
};

const MAX_HORIZONS: usize = 32;
const MAX_STOCK_MOVES: usize = 64;

fn may_be_same_lot(lot: Option<&LotCode>, other_lot: &Option<LotCode>) -> bool {
    lot.is_none() || other_lot.is_none() || other_lot.as_ref() == lot
}

impl CountHistory {
    /// Returns the logged counts of `lot`, oldest first.
    pub(in crate::rules) fn iter_counts(&self, lot: Option<&LotCode>) -> impl DoubleEndedIterator<Item = &LoggedCount> {
        self.counts.iter().filter(move |count| count.lot.as_ref() == lot)
    }

    /// Iterates over the sequence numbers and dates of the counts that meet `is_relevant`, and of the horizons: those of
    /// corrections, or all if `includes_matches`. Without `lot`, those of every lot are included.
    pub(in crate::rules) fn iter_bounds(
        &self,
        lot: Option<&LotCode>,
        includes_matches: bool,
        is_relevant: impl Fn(&LoggedCount) -> bool,
    ) -> impl Iterator<Item = (u64, RecordedDate)> {
        let counts = self.counts.iter().filter(move |count| is_relevant(count));
        let counts = counts.map(|count| (&count.lot, count.sequence, count.date));
        let horizons = self.horizons.iter().filter(move |horizon| includes_matches || horizon.is_correction);
        counts
            .chain(horizons.map(|horizon| (&horizon.lot, horizon.sequence, horizon.date)))
            .filter(move |(other_lot, ..)| may_be_same_lot(lot, other_lot))
            .map(|(_, sequence, date)| (sequence, date))
    }

    /// Iterates over the horizons and the logged counts of `lot`, or of every lot.
    pub(in crate::rules) fn iter_as_horizons(&self, lot: Option<&LotCode>) -> impl Iterator<Item = CountHorizon> {
        let horizons = self.horizons.iter().cloned().chain(self.counts.iter().map(LoggedCount::to_horizon));
        horizons.filter(move |horizon| may_be_same_lot(lot, &horizon.lot))
    }

    fn add_horizon(&mut self, horizon: CountHorizon) {
        let index = self.horizons.partition_point(|other| other.sequence < horizon.sequence);
        self.horizons.insert(index, horizon);
        if self.horizons.len() > MAX_HORIZONS {
            // The next horizon of its lot covers the oldest one, or else the next of any lot does. Matching counts go first.
            let index = self.horizons[..MAX_HORIZONS].iter().position(|other| !other.is_correction).unwrap_or(0);
            let CountHorizon { lot, is_correction, surplus, increase, has_transit, .. } = self.horizons.remove(index);
            let offset = self.horizons[index..].iter().position(|other| other.lot == lot);
            let successor = &mut self.horizons[index + offset.unwrap_or(0)];
            (successor.lot, successor.is_exact) = (offset.and(lot), false);
            successor.is_correction |= is_correction;
            successor.surplus = successor.surplus.max(surplus);
            successor.increase = successor.increase.max(increase);
            successor.has_transit |= has_transit;
        }
    }

    fn push_count(&mut self, count: LoggedCount) {
        let evicted_index = find_evicted_index(self.counts.iter().map(|other| other.lot == count.lot));
        if let Some(evicted) = evicted_index.map(|index| self.counts.remove(index)).filter(|it| !it.is_reversed) {
            self.add_horizon(evicted.to_horizon());
        }
        self.counts.push(count);
    }
}

impl Executor<'_> {
    pub(in crate::rules) fn get_count_history(&self, item: ItemIndex) -> CountHistory {
        self.transaction.get((self.depot, item)).unwrap_or_else(|| self.convert_count_log(item))
    }

    /// Logs the executing count, or its reversal of the count `reversed_sequence`.
    pub(in crate::rules) fn record_count(
        &mut self,
        item: ItemIndex,
        count: LoggedCount,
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
        history.push_count(count);
        self.put_count_history(item, &history);
    }

    /// Marks the count `sequence`, which did not change the stock, as reversed.
    pub(in crate::rules) fn withdraw_count(&mut self, item: ItemIndex, sequence: u64) {
        let mut history = self.get_count_history(item);
        history.counts.iter_mut().for_each(|count| count.is_reversed |= count.sequence == sequence);
        history.horizons.retain(|horizon| !horizon.is_exact || horizon.sequence != sequence);
        self.put_count_history(item, &history);
    }

    /// Records the quantities of `stock` with the latest count of each lot.
    pub(in crate::rules) fn update_levels(&mut self, item: ItemIndex, stock: &Stock) {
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

    /// Records that officers moved `parcels` from `from`, which may be this depot, in an entry of `submitting_depot`, or between entries.
    pub(in crate::rules) fn record_stock_move(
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
            quantity: parcel.quantity as i64 * if from == self.depot { -1 } else { 1 },
            date: self.get_operation_date(),
            is_counted: false,
        }));
        moves.drain(..moves.len().saturating_sub(MAX_STOCK_MOVES));
        self.put_count_history(item, &history);
    }

    /// Sums the differences of the counts since the ledger last showed `book_quantity`, which a count from that figure
    /// replaces. The levels of a lot's last count never expire, so a count that waits until it is too late is rejected.
    pub(in crate::rules) fn sum_logged_differences(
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

    /// Rejects the executing entry, which takes back the movement of `lot` in entry `sequence`, if a later count has found
    /// a difference.
    pub(in crate::rules) fn check_no_correction_since(
        &self,
        sequence: u64,
        item: ItemIndex,
        lot: Option<&LotCode>,
    ) -> Result<(), Rejection> {
        let history = self.get_count_history(item);
        self.check_count_sequences(
            sequence,
            history.iter_bounds(lot, false, LoggedCount::is_correction).map(|it| it.0),
        )?;
        let count = self.find_destination_count(item, lot, |stock_move| stock_move.sequence > sequence);
        let count = count.filter(|_| !self.ignores_later_counts);
        count.map_or(Ok(()), |(depot, sequence)| Err(Rejection::CountedAtDestination { depot, sequence }))
    }

    /// Returns the depot and sequence number of a count that found a difference after it got this depot's stock of `lot`
    /// by a move that `is_relevant`.
    pub(in crate::rules) fn find_destination_count(
        &self,
        item: ItemIndex,
        lot: Option<&LotCode>,
        is_relevant: impl Fn(&StockMove) -> bool,
    ) -> Option<(NodeIndex, u64)> {
        let mut moves = self.get_count_history(item).stock_moves;
        moves.retain(|it| it.from == self.depot && may_be_same_lot(lot, &it.lot) && is_relevant(it));
        moves.first()?;
        let is_arrival = |arrival: &&StockMove| {
            moves.iter().any(|it| {
                (it.from, &it.lot, it.date, -it.quantity)
                    == (arrival.from, &arrival.lot, arrival.date, arrival.quantity)
            })
        };
        (0..self.committee.node_count() as NodeIndex).filter(|&depot| depot != self.depot).find_map(|depot| {
            let history: CountHistory = self.transaction.get((depot, item))?;
            let first_sequence = history.stock_moves.iter().find(is_arrival)?.sequence;
            let sequence = history.iter_bounds(lot, false, LoggedCount::is_correction).map(|it| it.0).max()?;
            (sequence >= first_sequence).then_some((depot, sequence))
        })
    }

    /// Rejects a count of `line` that may have been pending during a stock move, and would undo or repeat
    /// it. Only such a move changes the stock out of the depot's own order. A count from the present stock shows that
    /// the depot has seen it.
    pub(in crate::rules) fn check_stock_moves(
        &mut self,
        line: &Line,
        book_quantity: Option<u64>,
    ) -> Result<(), Rejection> {
        let (mut history, stock) =
            (self.get_count_history(line.item), self.get_stock(line.item).get_lot_quantity(line.lot.as_ref()));
        // The count that has seen a move may have been pending together with this one.
        let is_open = |it: &StockMove| !it.is_counted || self.get_age_days(it.date) <= MAX_MOVE_DELAY_DAYS;
        let moves = Vec::from_iter(history.stock_moves.iter_mut().filter(|it| it.lot == line.lot && is_open(it)));
        if moves.is_empty() {
            return Ok(());
        }
        // At the source, the rejection of pending issues may have hidden any part of the moved quantity.
        let is_undone = |stock_move: &&mut StockMove| match stock_move.quantity {
            _ if stock_move.is_counted => false,
            ..0 => line.quantity > stock,
            quantity => may_include_arrival(stock.saturating_sub(line.quantity), quantity as u64),
        };
        // At the destination, entries during the count leave its book quantity nearer to the stock after the move.
        let is_read_after = |stock_move: &StockMove| {
            book_quantity.is_none_or(|quantity| quantity.abs_diff(stock) <= stock_move.quantity.max(0) as u64 / 2)
        };
        let surplus = book_quantity.map_or(0, |quantity| line.quantity.saturating_sub(quantity));
        let total = moves.iter().map(|it| it.quantity.max(0) as u64).sum::<u64>()
            + self.sum_departed_stock(line.item, line.lot.as_ref());
        // Pending issues can return the stock to a figure from before the move, so only the submitter can tell.
        let is_repeated = |stock_move: &&mut StockMove| {
            !(self.ignores_later_counts && (stock_move.is_counted || is_read_after(stock_move)))
                && stock_move.quantity > 0
                && may_include_move(surplus, stock_move.quantity as u64, total, stock)
        };
        if book_quantity.is_none() && moves.iter().any(is_undone) || moves.iter().any(is_repeated) {
            return Err(Rejection::StockMoved(self.get_item(line.item)?.code.clone()));
        }
        moves.into_iter().for_each(|stock_move| stock_move.is_counted |= is_read_after(stock_move));
        self.put_count_history(line.item, &history);
        Ok(())
    }

    /// Rejects the reversal of the count `sequence` if a later one stands. Even one that matched has confirmed it.
    pub(in crate::rules) fn check_last_count(
        &self,
        sequence: u64,
        item: ItemIndex,
        lot: Option<&LotCode>,
    ) -> Result<(), Rejection> {
        let history = self.get_count_history(item);
        self.check_count_sequences(
            sequence,
            history.iter_bounds(lot, true, |count| !count.is_reversed).map(|it| it.0),
        )?;
        // Only the undo log has a matching count of rule version 2, and without its lot.
        let unlogged_counts = self.scan_undo_log(self.depot).filter(|(_, record)| {
            matches!(record, UndoRecord::Count { item: other, parcels, is_surplus: false } if *other == item && parcels.is_empty())
        });
        self.check_count_sequences(sequence, unlogged_counts.map(|(sequence, _)| sequence))
    }

    fn check_count_sequences(
        &self,
        sequence: u64,
        count_sequences: impl Iterator<Item = u64>,
    ) -> Result<(), Rejection> {
        let later_sequence = count_sequences.max().filter(|&other| other > sequence && !self.ignores_later_counts);
        later_sequence.map_or(Ok(()), |sequence| Err(Rejection::CorrectedByCount(sequence)))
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
            let date = if self.has_legacy_rules() { self.globals.date } else { self.settings.history_start };
            history.add_horizon(CountHorizon {
                lot: None,
                sequence,
                date: RecordedDate::new(date, 0),
                is_exact: false,
                is_correction: true,
                surplus: 0,
                increase: 0,
                has_transit: false,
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
                history.add_horizon(CountHorizon {
                    lot,
                    sequence: *sequence,
                    date: *date,
                    is_exact: false,
                    is_correction: true,
                    surplus: u64::MAX,
                    increase: 0,
                    has_transit: true,
                });
            }
        }
        history
    }

    fn convert_count_record(&self, record: CountRecord) -> LoggedCount {
        let CountRecord { lot, sequence, date, book_quantity, difference, is_reversed, mut levels } = record;
        // Version 2 recorded no epoch. Only a date after the ledger's is known to precede a set-back.
        let epoch = self.settings.find_set_back(date).filter(|_| date > self.globals.date);
        let epoch = epoch.unwrap_or(self.settings.get_epoch());
        if self.globals.date.count_days_since(date) > MAX_SHARED_BOOK_AGE_DAYS {
            // Version 2 has stopped recording the levels.
            levels = vec![(0, u64::MAX)];
        }
        let (date, quantity) = (RecordedDate::new(date, epoch), book_quantity.saturating_add_signed(difference));
        LoggedCount {
            lot,
            sequence,
            date,
            quantity,
            book_quantity,
            difference,
            is_reversed,
            is_opening: false,
            has_transit: true,
            has_departed_stock: false,
            levels,
        }
    }
}
