//! Physical counts, and the checks that keep a later entry from repeating a count's correction.

use slotledger_crypto::NodeIndex;

use crate::rules::{Executor, stock::Cause};
use crate::{
    Date, ItemIndex, Line, LotCode, MovementKind, ReasonCode, Rejection,
    state::{CountLog, CountRecord, LoggedCount, Parcel, Stock, StockLevels, UndoRecord, Waybill, sum_quantities},
};

pub(super) const MAX_COUNTS_PER_LOT: usize = 8;
pub(super) const MAX_COUNTS_PER_ITEM: usize = 48;
const MAX_LEVEL_RANGES: usize = 16;
/// A book quantity is taken to be at most this old if it equals that of an earlier count.
pub(super) const MAX_SHARED_BOOK_AGE_DAYS: u16 = 35;
/// A book quantity that equals that of no earlier count is taken to be at most this old.
pub(super) const MAX_BOOK_AGE_DAYS: u16 = 7;

/// Returns the age up to which a count is replaced by one that has the same book quantity if `is_same_start`.
pub(in crate::rules) fn get_max_age_days(is_same_start: bool) -> u16 {
    if is_same_start { MAX_SHARED_BOOK_AGE_DAYS } else { MAX_BOOK_AGE_DAYS }
}

/// Returns the index of the count that a new one evicts from a log. `lot_matches` has, for each logged count, whether
/// it is of the new one's lot.
pub(in crate::rules) fn find_evicted_index(
    mut lot_matches: impl ExactSizeIterator<Item = bool> + Clone,
) -> Option<usize> {
    match lot_matches.clone().filter(|&is_match| is_match).count() {
        MAX_COUNTS_PER_LOT.. => lot_matches.position(|is_match| is_match),
        _ => (lot_matches.len() >= MAX_COUNTS_PER_ITEM).then_some(0),
    }
}

/// Adds `level`, and joins the two closest `ranges` if there are too many.
pub(in crate::rules) fn insert_level(ranges: &mut StockLevels, level: u64) {
    let index = ranges.partition_point(|&(_, last)| last < level);
    if ranges.get(index).is_none_or(|&(first, _)| level < first) {
        ranges.insert(index, (level, level));
    }
    if ranges.len() > MAX_LEVEL_RANGES
        && let Some(index) = (1..ranges.len()).min_by_key(|&index| ranges[index].0 - ranges[index - 1].1)
    {
        ranges[index - 1].1 = ranges.remove(index).1;
    }
}

impl CountRecord {
    /// Returns whether a count from `book_quantity` on `date` may replace this one.
    fn is_replaceable(&self, book_quantity: u64, date: Date) -> bool {
        date.count_days_since(self.date) <= get_max_age_days(self.book_quantity == book_quantity)
    }

    /// Returns whether the ledger has shown `book_quantity` since this count. Within a joined range that is uncertain,
    /// and the count's own book quantity is then more likely to have been read before it.
    fn has_level(&self, book_quantity: u64) -> bool {
        self.levels.iter().any(|&(first, last)| {
            [first, last].contains(&book_quantity)
                || (first..last).contains(&book_quantity) && book_quantity != self.book_quantity
        })
    }
}

impl Executor<'_> {
    pub fn execute_frozen_count(
        &mut self,
        line: &Line,
        book_quantity: Option<u64>,
        expires_on: Option<Date>,
        reason: Option<ReasonCode>,
    ) -> Result<(), Rejection> {
        self.require_lot_if_tracked(line)?;
        let (item, lot) = (line.item, line.lot.as_ref());
        if !self.has_legacy_rules() && expires_on.is_some() {
            self.resolve_lot(line, expires_on)?;
        }
        let stock = self.get_stock(item);
        if let Some(code) = lot.filter(|_| self.has_version_3_rules() && expires_on.is_some())
            && stock.parcels.iter().filter(|parcel| line.allows_parcel(parcel)).count() > 1
        {
            return Err(Rejection::SeveralExpiryDates(code.clone()));
        }
        if self.has_version_3_rules() {
            self.check_stock_moves(line, book_quantity)?;
        }
        let book_quantity = book_quantity.unwrap_or(stock.get_lot_quantity(lot));
        let applied_difference = self.sum_replaced_differences(item, lot, book_quantity)?;
        let difference = line.quantity as i64 - book_quantity as i64 - applied_difference;
        if self.has_version_3_rules() {
            let surplus = if reason == Some(ReasonCode::Opening) { 0 } else { difference.max(0) as u64 };
            self.check_cancelled_arrivals(item, lot, surplus)?;
        }
        let (quantity, cause) = (difference.unsigned_abs(), MovementKind::CountAdjustment.into());
        self.log_count(
            item,
            lot,
            (line.quantity, book_quantity),
            difference,
            None,
            reason == Some(ReasonCode::Opening),
        );
        let mut parcels = Vec::new();
        if difference == 0 {
            self.record_movement(item, lot, 0, cause);
        } else if difference > 0 {
            parcels.push(Parcel { lot: self.resolve_lot(line, expires_on)?, quantity });
            self.add_stock(item, &parcels, cause)?;
        } else {
            parcels = self.remove_stock(&Line { quantity, ..line.clone() }, cause)?;
        }
        if !self.has_legacy_rules() {
            let is_surplus = difference > 0 || difference == 0 && self.has_version_3_rules();
            self.append_undo_record(&UndoRecord::Count { item, parcels, is_surplus });
        } else if difference != 0 {
            let mut stock = self.get_stock(item);
            let last_sequence = if difference > 0 { &mut stock.surplus_sequence } else { &mut stock.shortage_sequence };
            *last_sequence = Some(self.depot_record.next_sequence);
            self.put_stock(item, &stock);
        }
        Ok(())
    }

    pub fn undo_frozen_count(
        &mut self,
        sequence: u64,
        item: ItemIndex,
        parcels: &[Parcel],
        is_surplus: bool,
    ) -> Result<(), Rejection> {
        let Some(lot) = parcels.first().map(Parcel::lot_code) else {
            if self.has_version_3_rules() {
                self.withdraw_count(item, sequence);
            }
            return Ok(());
        };
        if self.has_version_3_rules() {
            self.check_last_count(sequence, item, lot)?;
        } else if let Some(count) = self.get_counts_after(sequence, item, lot).last() {
            return Err(Rejection::CorrectedByCount(count.sequence));
        }
        let difference = sum_quantities(parcels) as i64 * if is_surplus { -1 } else { 1 };
        let held_quantity = self.get_stock(item).get_lot_quantity(lot);
        let quantities = (held_quantity.saturating_add_signed(difference), held_quantity);
        self.log_count(item, lot, quantities, difference, Some(sequence), false);
        let cause = Cause::create_reversal(MovementKind::CountAdjustment);
        if is_surplus { self.remove_parcels(item, parcels, cause) } else { self.add_stock(item, parcels, cause) }
    }

    /// Rejects the reversal of entry `sequence`, which would add `parcels` to the stock if `is_increase` and otherwise
    /// remove them, if a later count of one of their lots may have made that change.
    pub fn check_not_counted(
        &self,
        sequence: u64,
        item: ItemIndex,
        parcels: &[Parcel],
        is_increase: bool,
    ) -> Result<(), Rejection> {
        if self.has_version_3_rules() {
            return parcels
                .iter()
                .try_for_each(|parcel| self.check_no_correction_since(sequence, item, parcel.lot_code()));
        }
        for parcel in parcels {
            let counts = self.get_counts_after(sequence, item, parcel.lot_code());
            let difference =
                counts.iter().map(|count| count.difference).sum::<i64>() * if is_increase { 1 } else { -1 };
            if let Some(count) = counts.last().filter(|_| 2 * difference > parcel.quantity as i64) {
                return Err(Rejection::CorrectedByCount(count.sequence));
            }
        }
        Ok(())
    }

    /// The first rule version recorded only the direction of a count, so any such count may have corrected the entry.
    /// From version 3, [`Self::check_not_counted`] covers those counts.
    pub fn check_not_counted_by_legacy_rules(
        &self,
        sequence: u64,
        item: ItemIndex,
        is_increase: bool,
    ) -> Result<(), Rejection> {
        let stock = self.get_stock(item);
        match if is_increase { stock.surplus_sequence } else { stock.shortage_sequence } {
            Some(count_sequence) if count_sequence > sequence && !self.has_version_3_rules() => {
                Err(Rejection::CorrectedByCount(count_sequence))
            }
            _ => Ok(()),
        }
    }

    /// Records the quantities of `stock` with the latest recent count of each lot.
    pub(in crate::rules) fn record_levels(&mut self, item: ItemIndex, stock: &Stock) {
        if self.has_version_3_rules() {
            return self.update_levels(item, stock);
        }
        let Some(CountLog(mut counts)) = self.transaction.get((self.depot, item)) else { return };
        let mut is_changed = false;
        for index in 0..counts.len() {
            let (count, later_counts) = counts[index..].split_first_mut().expect("index is within counts");
            if self.globals.date.count_days_since(count.date) <= MAX_SHARED_BOOK_AGE_DAYS
                && later_counts.iter().all(|later| later.lot != count.lot)
            {
                insert_level(&mut count.levels, stock.get_lot_quantity(count.lot.as_ref()));
                is_changed = true;
            }
        }
        if is_changed {
            self.transaction.put((self.depot, item), &CountLog(counts));
        }
    }

    /// Sums the differences of the counts since the ledger last showed `book_quantity`. A count that starts from that
    /// figure has seen the same goods, so those differences are part of its own.
    pub(in crate::rules) fn sum_replaced_differences(
        &self,
        item: ItemIndex,
        lot: Option<&LotCode>,
        book_quantity: u64,
    ) -> Result<i64, Rejection> {
        if book_quantity == self.get_stock(item).get_lot_quantity(lot) {
            return Ok(0);
        }
        if self.has_version_3_rules() {
            return self.sum_logged_differences(item, lot, book_quantity);
        }
        let (mut sum, mut accepted_sum) = (0, 0);
        for count in self.get_counts(item, lot).rev().take_while(|count| !count.has_level(book_quantity)) {
            sum += count.difference;
            if count.is_replaceable(book_quantity, self.globals.date) {
                accepted_sum = sum;
            }
        }
        Ok(accepted_sum)
    }

    pub(in crate::rules) fn iter_inbound_waybills(&self, item: ItemIndex) -> impl Iterator<Item = Waybill> {
        (0..self.committee.node_count() as NodeIndex).flat_map(move |sender| {
            let route = ((self.depot, sender), item);
            self.transaction.scan::<Waybill>((route, 0)..=(route, u64::MAX)).map(|(_, waybill)| waybill)
        })
    }

    fn get_counts(&self, item: ItemIndex, lot: Option<&LotCode>) -> impl DoubleEndedIterator<Item = CountRecord> {
        let CountLog(counts) = self.transaction.get((self.depot, item)).unwrap_or_default();
        counts.into_iter().filter(move |count| count.lot.as_ref() == lot)
    }

    fn get_counts_after(&self, sequence: u64, item: ItemIndex, lot: Option<&LotCode>) -> Vec<CountRecord> {
        self.get_counts(item, lot).filter(|count| count.sequence > sequence && !count.is_reversed).collect()
    }

    /// Logs a count, or the reversal of the count `reversed_sequence`, before it changes the stock.
    fn log_count(
        &mut self,
        item: ItemIndex,
        lot: Option<&LotCode>,
        (quantity, book_quantity): (u64, u64),
        difference: i64,
        reversed_sequence: Option<u64>,
        is_opening: bool,
    ) {
        if self.has_version_3_rules() {
            let level = self.get_stock(item).get_lot_quantity(lot).saturating_add_signed(difference);
            let count = LoggedCount {
                lot: lot.cloned(),
                sequence: self.depot_record.next_sequence,
                date: self.get_depot_date(),
                quantity,
                book_quantity,
                difference,
                is_reversed: reversed_sequence.is_some(),
                is_opening,
                has_transit: (difference > 0 || quantity > book_quantity)
                    && self.iter_inbound_waybills(item).next().is_some(),
                has_departed_stock: self.sum_departed_stock(item, lot) > 0,
                levels: vec![(level, level)],
            };
            return self.record_count(item, count, reversed_sequence);
        }
        if self.has_legacy_rules() || difference == 0 {
            return;
        }
        let CountLog(mut counts) = self.transaction.get((self.depot, item)).unwrap_or_default();
        for count in &mut counts {
            count.is_reversed |= Some(count.sequence) == reversed_sequence;
            if self.globals.date.count_days_since(count.date) > MAX_SHARED_BOOK_AGE_DAYS {
                count.levels.clear();
            }
        }
        if let Some(index) = find_evicted_index(counts.iter().map(|count| count.lot.as_ref() == lot)) {
            counts.remove(index);
        }
        counts.push(CountRecord {
            lot: lot.cloned(),
            sequence: self.depot_record.next_sequence,
            date: self.globals.date,
            book_quantity,
            difference,
            is_reversed: reversed_sequence.is_some(),
            levels: Vec::new(),
        });
        self.transaction.put((self.depot, item), &CountLog(counts));
    }
}
