//! Physical counts, and the log that keeps a later entry from repeating a count's correction.

use super::{Executor, stock::Cause};
use crate::{
    Date, ItemIndex, Line, LotCode, MovementKind, Rejection,
    state::{CountLog, CountRecord, Parcel, Stock, UndoRecord, sum_quantities},
};

pub(super) const MAX_COUNTS_PER_LOT: usize = 8;
pub(super) const MAX_COUNTS_PER_ITEM: usize = 48;
const MAX_LEVEL_RANGES: usize = 16;
/// A book quantity is taken to be at most this old if it equals that of an earlier count.
const MAX_SHARED_BOOK_AGE_DAYS: u16 = 35;
/// A book quantity that equals that of no earlier count is taken to be at most this old.
pub const MAX_BOOK_AGE_DAYS: u16 = 7;

impl CountRecord {
    /// Adds `level`, and joins the two closest ranges if there are too many.
    fn insert_level(&mut self, level: u64) {
        let ranges = &mut self.levels;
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

    /// Returns whether a count from `book_quantity` on `date` may replace this one.
    fn is_replaceable(&self, book_quantity: u64, date: Date) -> bool {
        let max_age_days =
            if self.book_quantity == book_quantity { MAX_SHARED_BOOK_AGE_DAYS } else { MAX_BOOK_AGE_DAYS };
        date.count_days_since(self.date) <= max_age_days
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
    pub(super) fn execute_count(
        &mut self,
        line: &Line,
        book_quantity: Option<u64>,
        expires_on: Option<Date>,
    ) -> Result<(), Rejection> {
        self.require_lot_if_tracked(line)?;
        let (item, lot) = (line.item, line.lot.as_ref());
        if !self.has_released_rules() && expires_on.is_some() {
            self.resolve_lot(line, expires_on)?;
        }
        let held_quantity = self.get_stock(item).get_lot_quantity(lot);
        let book_quantity = book_quantity.unwrap_or(held_quantity);
        let applied_difference = self.sum_differences_since(item, lot, book_quantity);
        let difference = line.quantity as i64 - book_quantity as i64 - applied_difference;
        let (quantity, cause) = (difference.unsigned_abs(), MovementKind::CountAdjustment.into());
        self.log_count(item, lot, book_quantity, difference, None);
        let mut parcels = Vec::new();
        if difference == 0 {
            self.record_movement(item, lot, 0, cause);
        } else if difference > 0 {
            parcels.push(Parcel { lot: self.resolve_lot(line, expires_on)?, quantity });
            self.add_stock(item, &parcels, cause)?;
        } else {
            parcels = self.remove_stock(&Line { quantity, ..line.clone() }, cause)?;
        }
        if !self.has_released_rules() {
            self.append_undo_record(&UndoRecord::Count { item, parcels, is_surplus: difference > 0 });
        } else if difference != 0 {
            let mut stock = self.get_stock(item);
            let last_sequence = if difference > 0 { &mut stock.surplus_sequence } else { &mut stock.shortage_sequence };
            *last_sequence = Some(self.depot_record.next_sequence);
            self.put_stock(item, &stock);
        }
        Ok(())
    }

    pub(super) fn undo_count(
        &mut self,
        sequence: u64,
        item: ItemIndex,
        parcels: &[Parcel],
        is_surplus: bool,
    ) -> Result<(), Rejection> {
        let Some(lot) = parcels.first().map(Parcel::lot_code) else { return Ok(()) };
        if let Some(count) = self.get_counts_after(sequence, item, lot).last() {
            return Err(Rejection::CorrectedByCount(count.sequence));
        }
        let difference = sum_quantities(parcels) as i64 * if is_surplus { -1 } else { 1 };
        self.log_count(item, lot, self.get_stock(item).get_lot_quantity(lot), difference, Some(sequence));
        let cause = Cause::create_reversal(MovementKind::CountAdjustment);
        if is_surplus { self.remove_parcels(item, parcels, cause) } else { self.add_stock(item, parcels, cause) }
    }

    /// Rejects the reversal of entry `sequence`, which would add `parcels` to the stock if `is_increase` and otherwise
    /// remove them, if later counts have made more than half of that change to one of their lots.
    pub(super) fn check_not_counted(
        &self,
        sequence: u64,
        item: ItemIndex,
        parcels: &[Parcel],
        is_increase: bool,
    ) -> Result<(), Rejection> {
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
    pub(super) fn check_not_counted_by_released_rules(
        &self,
        sequence: u64,
        item: ItemIndex,
        is_increase: bool,
    ) -> Result<(), Rejection> {
        let stock = self.get_stock(item);
        match if is_increase { stock.surplus_sequence } else { stock.shortage_sequence } {
            Some(count_sequence) if count_sequence > sequence => Err(Rejection::CorrectedByCount(count_sequence)),
            _ => Ok(()),
        }
    }

    /// Records the quantities of `stock` with the latest recent count of each lot.
    pub(super) fn record_levels(&mut self, item: ItemIndex, stock: &Stock) {
        let Some(CountLog(mut counts)) = self.transaction.get((self.depot, item)) else { return };
        let mut is_changed = false;
        for index in 0..counts.len() {
            let (count, later_counts) = counts[index..].split_first_mut().expect("index is within counts");
            if self.globals.date.count_days_since(count.date) <= MAX_SHARED_BOOK_AGE_DAYS
                && later_counts.iter().all(|later| later.lot != count.lot)
            {
                count.insert_level(stock.get_lot_quantity(count.lot.as_ref()));
                is_changed = true;
            }
        }
        if is_changed {
            self.transaction.put((self.depot, item), &CountLog(counts));
        }
    }

    /// Sums the differences of the counts since the ledger last showed `book_quantity`. A count that starts from that
    /// figure has seen the same goods, so those differences are part of its own.
    pub(super) fn sum_differences_since(&self, item: ItemIndex, lot: Option<&LotCode>, book_quantity: u64) -> i64 {
        if book_quantity == self.get_stock(item).get_lot_quantity(lot) {
            return 0;
        }
        let (mut sum, mut accepted_sum) = (0, 0);
        for count in self.get_counts(item, lot).rev().take_while(|count| !count.has_level(book_quantity)) {
            sum += count.difference;
            if count.is_replaceable(book_quantity, self.globals.date) {
                accepted_sum = sum;
            }
        }
        accepted_sum
    }

    pub(super) fn get_counts(
        &self,
        item: ItemIndex,
        lot: Option<&LotCode>,
    ) -> impl DoubleEndedIterator<Item = CountRecord> {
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
        book_quantity: u64,
        difference: i64,
        reversed_sequence: Option<u64>,
    ) {
        if self.has_released_rules() || difference == 0 {
            return;
        }
        let CountLog(mut counts) = self.transaction.get((self.depot, item)).unwrap_or_default();
        for count in &mut counts {
            count.is_reversed |= Some(count.sequence) == reversed_sequence;
            if self.globals.date.count_days_since(count.date) > MAX_SHARED_BOOK_AGE_DAYS {
                count.levels.clear();
            }
        }
        let lot_indexes = Vec::from_iter((0..counts.len()).filter(|&index| counts[index].lot.as_ref() == lot));
        if lot_indexes.len() == MAX_COUNTS_PER_LOT {
            counts.remove(lot_indexes[0]);
        } else if counts.len() == MAX_COUNTS_PER_ITEM {
            counts.remove(0);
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
