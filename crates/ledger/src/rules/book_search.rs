//! Finds when the ledger last showed the `book_quantity` of a count. The state keeps only a summary of past quantities,
//! so a node feeds the search with its depot's stored movements.

use slotledger_crypto::NodeIndex;

use super::Executor;
use crate::{Date, EncodedEntry, Entry, Line, Movement, MovementKind};

/// A search from the latest entry of a depot backwards.
#[derive(Clone, Debug)]
pub struct BookSearch {
    depot: NodeIndex,
    line: Line,
    /// The stock before the entries that were added, minus the `book_quantity`.
    offset: i64,
    /// The sum of the differences of the counts among those entries.
    pub(super) count_difference: i64,
    /// The sequence number and date of the latest of those counts.
    pub(super) last_count: Option<(u64, Date)>,
}

impl BookSearch {
    /// Returns whether the stock before the entries that were added equals the `book_quantity`.
    pub fn is_found(&self) -> bool {
        self.offset == 0
    }

    /// Adds the entry that precedes those already added.
    pub fn add_entry(&mut self, sequence: u64, date: Date, movements: &[Movement]) {
        let Line { item, lot, .. } = &self.line;
        let is_relevant = |movement: &&Movement| {
            (movement.depot, movement.item, &movement.lot) == (self.depot, *item, lot)
                && movement.kind != MovementKind::TransitLoss
        };
        for movement in movements.iter().filter(is_relevant) {
            self.offset -= movement.quantity;
            if movement.kind == MovementKind::CountAdjustment && movement.quantity != 0 {
                self.count_difference += movement.quantity;
                self.last_count.get_or_insert((sequence, date));
            }
        }
    }
}

impl Executor<'_> {
    pub fn start_book_search(mut self, depot: NodeIndex, entry: &EncodedEntry) -> Option<BookSearch> {
        let Entry::Count { line, book_quantity: Some(book_quantity), .. } = entry.decode() else { return None };
        self.start_batch(depot);
        let offset = self.get_stock(line.item).get_lot_quantity(line.lot.as_ref()) as i64 - book_quantity as i64;
        Some(BookSearch { depot, line, offset, count_difference: 0, last_count: None })
    }
}
