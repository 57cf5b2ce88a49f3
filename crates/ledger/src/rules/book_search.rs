//! Finds when the ledger showed the `book_quantity` of a count, and what has been booked since. The state keeps only a
//! summary of past quantities, so a node feeds the search with its depot's stored movements.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use super::counts::MAX_SHARED_BOOK_AGE_DAYS;
use crate::{Date, Line, Movement, MovementKind, state::StockMove};

/// A search ends when it has covered both this many entries and [`MAX_SHARED_BOOK_AGE_DAYS`].
const MIN_SEARCH_ENTRIES: u64 = 50_000;

/// Returns whether a count's `surplus` may be an arrival of `quantity`. Any surplus may, but a delivery after an ordinary
/// count must need no statement.
pub(super) fn may_include_arrival(surplus: u64, quantity: u64) -> bool {
    surplus > quantity / 2
}

/// The entries after a reading of the stock that may not have happened after it.
#[derive(Clone, Debug, Default)]
pub(super) struct LaterEntries {
    /// The sum of the differences of the counts and their reversals.
    pub count_difference: i64,
    /// The sequence number and date of the latest count with a difference.
    pub last_count: Option<(u64, Date)>,
    /// The sequence number and date of the latest standing count from another book quantity.
    pub other_count: Option<(u64, Date)>,
    /// The dates of the standing late issues, and of the reversals of entries before the reading.
    pub backdated_entries: BTreeMap<u64, Date>,
    /// The sequence number and date of the latest standing late issue.
    pub late_issue: Option<(u64, Date)>,
    /// The quantity, sequence number and date of the smallest standing confirmation, receiver's return or stock move.
    pub smallest_arrival: Option<(u64, u64, Date)>,
}

impl LaterEntries {
    fn add_arrival(&mut self, quantity: i64, sequence: u64, date: Date) {
        let arrival = (quantity > 0).then_some((quantity as u64, sequence, date));
        self.smallest_arrival = self.smallest_arrival.into_iter().chain(arrival).min();
    }
}

/// A search from the latest entry of a depot backwards.
#[derive(Clone, Debug)]
pub struct BookSearch {
    pub(super) depot: NodeIndex,
    pub(super) line: Line,
    pub(super) book_quantity: u64,
    /// The stock before the entries that were added.
    pub(super) level: i64,
    pub(super) today: Date,
    /// Without `after_sequence`, a reading before the latest one is possible only from this date on.
    pub(super) first_date: Date,
    /// The submitter states that the reading followed this entry.
    pub(super) after_sequence: Option<u64>,
    /// By sequence number, the book quantities of the logged counts.
    pub(super) logged_book_quantities: BTreeMap<u64, u64>,
    /// The sequence numbers of the pending reversals, by their targets.
    pub(super) pending_reversals: BTreeMap<u64, u64>,
    /// The moves that are not yet subtracted from `level`, oldest first.
    pub(super) stock_moves: Vec<StockMove>,
    /// The sequence number after the depot's last entry.
    pub(super) end_sequence: u64,
    /// The sequence number of the last entry that was added.
    pub(super) first_sequence: u64,
    pub(super) added_entries: LaterEntries,
    /// What follows the latest time at which the stock was `book_quantity`.
    pub(super) latest_reading: Option<LaterEntries>,
    /// An entry between that time and an earlier one, if the count's result depends on which one is meant.
    pub(super) ambiguous_entry: Option<(u64, Date)>,
    pub(super) is_finished: bool,
    /// Whether the search needed an entry that is not stored.
    pub(super) has_gap: bool,
    /// If present, the search is for the latest matching count after this date that the state has not logged.
    pub(super) handover_date: Option<Date>,
}

impl BookSearch {
    /// Returns whether the search needs no earlier entry.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Ends the search because the next earlier entry is not stored.
    pub fn stop_at_gap(&mut self) {
        // The stock may also have been `book_quantity` within the gap.
        let may_precede_search =
            self.after_sequence.is_none_or(|sequence| sequence.saturating_add(1) < self.first_sequence);
        if !self.is_finished && may_precede_search {
            self.has_gap = true;
            if self.handover_date.is_none() {
                self.compare_readings();
            }
        }
        self.is_finished = true;
    }

    /// Adds the entry that precedes those already added. `reversed_by` is the sequence number of its reversal.
    pub fn add_entry(&mut self, sequence: u64, date: Date, movements: &[Movement], reversed_by: Option<u64>) {
        let reversed_by = reversed_by.or(self.pending_reversals.get(&sequence).copied());
        if let Some(handover_date) = self.handover_date {
            self.is_finished |= date <= handover_date;
            self.first_sequence = sequence;
            if !self.is_finished && reversed_by.is_none() && self.is_unlogged_count(sequence, movements) {
                (self.added_entries.last_count, self.is_finished) = (Some((sequence, date)), true);
            }
            return;
        }
        self.subtract_stock_moves(sequence + 1);
        self.is_finished |= self.latest_reading.is_some() && !self.may_follow_reading(sequence, date)
            || self.end_sequence - sequence > MIN_SEARCH_ENTRIES
                && self.today.count_days_since(date) > MAX_SHARED_BOOK_AGE_DAYS;
        if self.is_finished {
            return;
        }
        self.first_sequence = sequence;
        let movements = Vec::from_iter(movements.iter().filter(|movement| self.is_relevant(movement, sequence)));
        let Some(&&Movement { kind, is_reversal, .. }) = movements.first() else { return };
        let change: i64 = movements.iter().map(|movement| movement.quantity).sum();
        self.level -= change;
        let entries = &mut self.added_entries;
        if kind == MovementKind::CountAdjustment {
            entries.count_difference += change;
            entries.last_count = entries.last_count.or((change != 0).then_some((sequence, date)));
            let book_quantity = self.logged_book_quantities.get(&sequence).copied().unwrap_or(self.level as u64);
            if !is_reversal && reversed_by.is_none() && book_quantity != self.book_quantity {
                entries.other_count.get_or_insert((sequence, date));
            }
        } else if let Some(reversing_sequence) = reversed_by {
            entries.backdated_entries.remove(&reversing_sequence);
        } else if change != 0 && (is_reversal || kind == MovementKind::LateIssue) {
            entries.backdated_entries.insert(sequence, date);
            entries.late_issue = entries.late_issue.or((!is_reversal).then_some((sequence, date)));
        } else if !is_reversal {
            // The receiver's return has an arrival too, and a departure.
            let arrivals = movements.iter().filter(|movement| movement.kind == MovementKind::TransferIn);
            entries.add_arrival(arrivals.map(|movement| movement.quantity).sum(), sequence, date);
        }
        self.check_level();
    }

    fn is_unlogged_count(&self, sequence: u64, movements: &[Movement]) -> bool {
        let is_matching_count = |movement: &Movement| {
            (movement.kind, movement.item, movement.quantity) == (MovementKind::CountAdjustment, self.line.item, 0)
                && (self.line.lot.is_none() || self.line.lot == movement.lot)
        };
        movements.iter().any(is_matching_count) && !self.logged_book_quantities.contains_key(&sequence)
    }

    /// Returns whether an entry may have followed the reading, if the ledger has also shown `book_quantity` after it.
    pub(super) fn may_follow_reading(&self, sequence: u64, date: Date) -> bool {
        self.after_sequence.map_or(date >= self.first_date, |after_sequence| sequence > after_sequence)
    }

    /// Subtracts the goods that officers moved here in or after the entry `first_sequence`.
    pub(super) fn subtract_stock_moves(&mut self, first_sequence: u64) {
        while let Some(stock_move) = self.stock_moves.pop_if(|stock_move| stock_move.sequence >= first_sequence) {
            self.level -= stock_move.quantity;
            self.added_entries.add_arrival(stock_move.quantity, stock_move.sequence, self.today);
            self.check_level();
        }
    }

    /// Records a possible reading if the stock before the added entries is `book_quantity`.
    pub(super) fn check_level(&mut self) {
        if self.is_finished || self.level != self.book_quantity as i64 {
            return;
        }
        self.compare_readings();
        self.latest_reading.get_or_insert_with(|| self.added_entries.clone());
    }

    /// Ends the search if a reading before the added entries gives the count another result than the latest one.
    fn compare_readings(&mut self) {
        let Some(later) = &self.latest_reading else { return };
        let earlier = &self.added_entries;
        self.ambiguous_entry = if earlier.count_difference != later.count_difference {
            earlier.last_count
        } else {
            let mut entries = earlier.backdated_entries.iter().filter(|_| self.is_correction(earlier));
            let entry = entries.find(|(sequence, _)| !later.backdated_entries.contains_key(sequence));
            entry
                .map(|(&it, &date)| (it, date))
                .or(self.find_surplus_arrival(earlier).filter(|_| self.find_surplus_arrival(later).is_none()))
        };
        self.is_finished = self.ambiguous_entry.is_some();
    }

    /// Returns a confirmation among `entries` whose goods the count may have seen. If a surplus before its reading has
    /// been reversed since, the count adds that again.
    pub(super) fn find_surplus_arrival(&self, entries: &LaterEntries) -> Option<(u64, Date)> {
        let surplus = self.line.quantity as i64 - self.book_quantity as i64 - entries.count_difference.min(0);
        let (quantity, sequence, date) = entries.smallest_arrival?;
        may_include_arrival(surplus.max(0) as u64, quantity).then_some((sequence, date))
    }

    /// Returns whether the count has a difference, or replaces one among `entries`.
    pub(super) fn is_correction(&self, entries: &LaterEntries) -> bool {
        self.line.quantity != self.book_quantity || entries.count_difference != 0
    }

    /// Returns whether `movement` of the entry `sequence` changed the counted stock, and is not one of `stock_moves`.
    fn is_relevant(&self, movement: &Movement, sequence: u64) -> bool {
        let is_stock_move = |stock_move: &StockMove| {
            (stock_move.sequence, Some(stock_move.from), stock_move.quantity)
                == (sequence, movement.counterparty, movement.quantity)
        };
        (movement.depot, movement.item, &movement.lot) == (self.depot, self.line.item, &self.line.lot)
            && movement.kind != MovementKind::TransitLoss
            && !self.stock_moves.iter().any(is_stock_move)
    }
}
