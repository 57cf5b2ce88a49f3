//! Entries that describe the stock of an earlier time, and whose change a later count may have made.
//!
//! A count has no date of its own, and its difference may have another cause. Only the submitter can tell, so a node
//! refuses such an entry at admission unless the request has `ignore_later_counts` or a late enough `after_sequence`.

use std::collections::BTreeMap;

use slotledger_crypto::NodeIndex;

use super::{BookSearch, Executor, book_search::LaterEntries, counts::get_max_age_days};
use crate::{
    Date, EncodedEntry, Entry, Line, Movement,
    state::{CountHistory, LoggedCount},
};

/// An entry may repeat or undo the change of the depot's entry with this `sequence` number and `date`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is documented by its message")]
pub enum CountConflict {
    #[error(
        "the count of {date}, entry {sequence}, may already have taken these goods from the stock; reverse it, submit \
         this entry and count again, or set ignore_later_counts if the goods left after that count"
    )]
    CountedGoods { sequence: u64, date: Date },
    #[error(
        "the ledger has not shown book_quantity since the count of {date}, entry {sequence}, whose difference would \
         apply twice; count again from the ledger's present stock, or omit book_quantity if the count is current"
    )]
    OutdatedBookQuantity { sequence: u64, date: Date },
    #[error(
        "book_quantity may have been read before or after entry {sequence} of {date}, whose change could apply twice; \
         count again, omit book_quantity if the count is current, or set ignore_later_counts if it was read after"
    )]
    AmbiguousBookQuantity { sequence: u64, date: Date },
    #[error(
        "entry {sequence} of {date}, a late issue, reversal or return, was booked after the ledger showed \
         book_quantity, and this count may include its goods; count again, omit book_quantity if the count is \
         current, or set ignore_later_counts if those goods moved after the count"
    )]
    BackdatedEntry { sequence: u64, date: Date },
    #[error(
        "the count of {date}, entry {sequence}, has another result and may be newer than this one; count again, or \
         set ignore_later_counts to replace it"
    )]
    NewerCount { sequence: u64, date: Date },
    #[error(
        "this node's records of the depot's entries do not reach back to a time at which the ledger showed \
         book_quantity; count again, omit book_quantity if the count is current, or set ignore_later_counts if no \
         count, late issue or reversal of these goods has been booked since"
    )]
    UnknownBookQuantity,
}

/// A pending entry with the movements that it would cause now.
struct PendingEntry {
    sequence: u64,
    reversed_sequence: Option<u64>,
    movements: Vec<Movement>,
}

impl Executor<'_> {
    pub fn check_later_counts<E: From<CountConflict>>(
        mut self,
        depot: NodeIndex,
        pending_entries: &[EncodedEntry],
        entry: &EncodedEntry,
        after_sequence: Option<u64>,
        read_history: impl FnOnce(&mut BookSearch) -> Result<(), E>,
    ) -> Result<(), E> {
        self.start_batch(depot);
        let first_pending_sequence = self.depot_record.next_sequence;
        let conflict = match entry.decode() {
            Entry::LateIssue { lines, issued_on, .. } => {
                // Only these kinds change the history, and an import may have a full queue of other entries.
                let is_logged = |it: &EncodedEntry| matches!(it.decode(), Entry::Count { .. } | Entry::Reverse { .. });
                if pending_entries.iter().any(is_logged) {
                    self.execute_pending_entries(pending_entries);
                }
                let counts =
                    lines.iter().flat_map(|line| self.list_including_counts(line, issued_on, first_pending_sequence));
                let count = counts.max().filter(|&(sequence, _)| Some(sequence) > after_sequence);
                count.map(|(sequence, date)| CountConflict::CountedGoods { sequence, date })
            }
            Entry::Count { line, book_quantity: Some(book_quantity), .. } => {
                let pending_entries = self.execute_pending_entries(pending_entries);
                let mut search = self.start_book_search(line, book_quantity, after_sequence, &pending_entries);
                read_history(&mut search)?;
                search.subtract_stock_moves(0);
                self.find_book_conflict(&search)
            }
            _ => None,
        };
        conflict.map_or(Ok(()), |conflict| Err(conflict.into()))
    }

    fn execute_pending_entries(&mut self, entries: &[EncodedEntry]) -> Vec<PendingEntry> {
        let execute = |entry: &EncodedEntry| {
            let sequence = self.depot_record.next_sequence;
            let reversed_sequence = match (self.execute_entry(entry).is_applied(), entry.decode()) {
                (true, Entry::Reverse { sequence, .. }) => Some(sequence),
                _ => None,
            };
            PendingEntry { sequence, reversed_sequence, movements: std::mem::take(&mut self.movements) }
        };
        entries.iter().map(execute).collect()
    }

    /// Returns the sequence number and date of each count that may have seen the stock without the goods of `line`: one
    /// of a later date than `issued_on`, whatever it found, or one of that date that found a difference.
    fn list_including_counts(&self, line: &Line, issued_on: Date, first_pending_sequence: u64) -> Vec<(u64, Date)> {
        let history = self.get_count_history(line.item);
        let is_relevant = |count: &LoggedCount| {
            count.is_correction() || !count.is_reversed && self.resolve_date(count.date) > issued_on
        };
        let counts = history
            .iter_bounds(line.lot.as_ref(), is_relevant)
            .map(|(sequence, date)| (sequence, self.resolve_date(date)));
        // The ledger's date may lag at this node, so a pending count follows every handover.
        counts.filter(|&(sequence, date)| sequence >= first_pending_sequence || date >= issued_on).collect()
    }

    fn start_book_search(
        &self,
        line: Line,
        book_quantity: u64,
        after_sequence: Option<u64>,
        pending_entries: &[PendingEntry],
    ) -> BookSearch {
        let (history, lot, today) = (self.get_count_history(line.item), line.lot.as_ref(), self.globals.date);
        let is_repeat = history.iter_counts(lot).any(|count| {
            count.is_correction() && (count.quantity, count.book_quantity) == (line.quantity, book_quantity)
        });
        let reversals = pending_entries.iter().filter_map(|entry| Some((entry.reversed_sequence?, entry.sequence)));
        let mut search = BookSearch {
            depot: self.depot,
            book_quantity,
            level: self.get_stock(line.item).get_lot_quantity(lot) as i64,
            today,
            first_date: today.subtract_days(get_max_age_days(is_repeat)),
            after_sequence,
            logged_book_quantities: BTreeMap::from_iter(
                history.counts.iter().map(|it| (it.sequence, it.book_quantity)),
            ),
            pending_reversals: reversals.collect(),
            stock_moves: history.stock_moves.iter().filter(|it| it.lot.as_ref() == lot).cloned().collect(),
            end_sequence: self.depot_record.next_sequence,
            first_sequence: self.depot_record.next_sequence,
            added_entries: LaterEntries::default(),
            latest_reading: None,
            ambiguous_entry: None,
            is_finished: false,
            line,
        };
        search.check_level();
        pending_entries.iter().rev().for_each(|it| search.add_entry(it.sequence, today, &it.movements, None));
        search
    }

    /// Returns a conflict unless all possible readings give the count one result, and execution would give it too.
    fn find_book_conflict(&self, search: &BookSearch) -> Option<CountConflict> {
        let BookSearch { line, book_quantity, .. } = search;
        let (history, lot) = (self.get_count_history(line.item), line.lot.as_ref());
        let found_difference = line.quantity as i64 - *book_quantity as i64;
        let find_backdated_entry = |entries: &LaterEntries| {
            let (&sequence, &date) = search.iter_backdated_entries(entries).next_back()?;
            Some(CountConflict::BackdatedEntry { sequence, date })
        };
        let last_change = history.iter_bounds(lot, |count| count.difference != 0).max_by_key(|(sequence, _)| *sequence);
        let last_change = last_change.map(|(sequence, date)| (sequence, self.resolve_date(date)));
        let replaced_difference = self.sum_replaced_differences(line.item, lot, *book_quantity).ok();
        let Some(entries) = &search.latest_reading else {
            // The figure is from other books, or from before the entries that the node has.
            return match last_change {
                Some((sequence, date)) if !search.is_finished || replaced_difference != Some(0) => {
                    Some(CountConflict::OutdatedBookQuantity { sequence, date })
                }
                _ if search.is_finished => Some(CountConflict::UnknownBookQuantity),
                _ => find_backdated_entry(&search.added_entries),
            };
        };
        if replaced_difference != Some(entries.count_difference) {
            let (sequence, date) = entries.last_count.or(last_change)?;
            return Some(CountConflict::OutdatedBookQuantity { sequence, date });
        }
        if let Some((sequence, date)) = search.ambiguous_entry.or_else(|| self.find_unsearched_count(&history, search))
        {
            return Some(CountConflict::AmbiguousBookQuantity { sequence, date });
        }
        let other_count = entries.other_count.filter(|_| found_difference != entries.count_difference);
        find_backdated_entry(entries)
            .or(other_count.map(|(sequence, date)| CountConflict::NewerCount { sequence, date }))
    }

    /// Returns a count that the search has missed at a gap, and that the reading may precede.
    fn find_unsearched_count(&self, history: &CountHistory, search: &BookSearch) -> Option<(u64, Date)> {
        let counts = history.iter_counts(search.line.lot.as_ref());
        let counts = counts.filter(|count| count.difference != 0 && count.sequence < search.first_sequence);
        let mut counts = counts.map(|count| (count.sequence, self.resolve_date(count.date)));
        counts.rfind(|&(sequence, date)| search.may_follow_reading(sequence, date))
    }
}
