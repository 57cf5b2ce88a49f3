//! Entries that describe the stock of an earlier time, and whose change a later count may have made.
//!
//! A count has no date of its own, and its difference may have another cause. Only the submitter can tell, so a node
//! refuses such an entry at admission unless the request has `ignore_later_counts`.

use std::collections::BTreeSet;

use slotledger_crypto::NodeIndex;

use super::{
    BookSearch, Executor,
    counts::{MAX_BOOK_AGE_DAYS, MAX_COUNTS_PER_ITEM, MAX_COUNTS_PER_LOT},
};
use crate::{Date, EncodedEntry, Entry, Line, state::CountLog};

/// An entry would repeat the correction of the depot's count with this `sequence` number and `date`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant is documented by its message")]
pub enum CountConflict {
    #[error(
        "the count of {date}, entry {sequence}, may already have taken these goods from the stock; reverse it, submit \
         this entry and count again, or set ignore_later_counts if its difference had another cause"
    )]
    CountedGoods { sequence: u64, date: Date },
    #[error(
        "the ledger has not shown book_quantity since the count of {date}, entry {sequence}, whose difference would \
         apply twice; count again, or set ignore_later_counts if book_quantity includes that count"
    )]
    OutdatedBookQuantity { sequence: u64, date: Date },
    #[error(
        "book_quantity may have been read before or after the count of {date}, entry {sequence}, whose difference \
         could apply twice; count again from the ledger's present stock, or omit book_quantity if the count is current"
    )]
    AmbiguousBookQuantity { sequence: u64, date: Date },
}

impl Executor<'_> {
    pub fn check_later_counts(
        mut self,
        depot: NodeIndex,
        pending_entries: &[EncodedEntry],
        entry: &EncodedEntry,
        book_search: Option<&BookSearch>,
    ) -> Result<(), CountConflict> {
        self.start_batch(depot);
        let first_pending_sequence = self.depot_record.next_sequence;
        // Only these kinds depend on the log or change it, and an import may have a full queue of other entries.
        let uses_log = |entry: &EncodedEntry| matches!(entry.decode(), Entry::Count { .. } | Entry::Reverse { .. });
        if uses_log(entry) || pending_entries.iter().any(uses_log) {
            for pending_entry in pending_entries {
                self.execute_entry(pending_entry);
            }
        }
        let conflict = match entry.decode() {
            Entry::LateIssue { lines, issued_on, .. } => lines
                .iter()
                .find_map(|line| self.find_including_count(line, issued_on))
                .map(|(sequence, date)| CountConflict::CountedGoods { sequence, date }),
            Entry::Count { line, book_quantity: Some(book_quantity), .. } => {
                match book_search.filter(|search| search.is_found()) {
                    Some(search) => self.compare_with_history(&line, book_quantity, search, first_pending_sequence),
                    None => self.compare_with_log(&line, book_quantity),
                }
                .or_else(|| self.find_ambiguous_count(&line, book_quantity))
            }
            _ => None,
        };
        conflict.map_or(Ok(()), Err)
    }

    /// Returns a conflict unless the count would replace exactly the counts since the ledger last showed `book_quantity`.
    fn compare_with_history(
        &self,
        line: &Line,
        book_quantity: u64,
        search: &BookSearch,
        first_pending_sequence: u64,
    ) -> Option<CountConflict> {
        let get_counts = || self.get_counts(line.item, line.lot.as_ref());
        let pending_counts = get_counts().filter(|count| count.sequence >= first_pending_sequence);
        let expected_sum = search.count_difference + pending_counts.map(|count| count.difference).sum::<i64>();
        if expected_sum == self.sum_differences_since(line.item, line.lot.as_ref(), book_quantity) {
            return None;
        }
        let last_count = get_counts().next_back().map(|count| (count.sequence, count.date));
        let (sequence, date) = search.last_count.or(last_count)?;
        Some(match expected_sum {
            0 => CountConflict::AmbiguousBookQuantity { sequence, date },
            _ => CountConflict::OutdatedBookQuantity { sequence, date },
        })
    }

    /// Without the history, returns a conflict unless the log proves which counts are later than `book_quantity`.
    fn compare_with_log(&self, line: &Line, book_quantity: u64) -> Option<CountConflict> {
        if book_quantity == self.get_stock(line.item).get_lot_quantity(line.lot.as_ref()) {
            return None;
        }
        let (mut expected_sum, mut last_count, mut is_found) = (0, None, false);
        for count in self.get_counts(line.item, line.lot.as_ref()).rev() {
            // Only the bounds of a joined range are quantities that the ledger has shown.
            is_found = count.levels.iter().any(|&(first, last)| [first, last].contains(&book_quantity));
            if is_found {
                break;
            }
            expected_sum += count.difference;
            last_count.get_or_insert((count.sequence, count.date));
            is_found = count.book_quantity == book_quantity;
            if is_found {
                break;
            }
        }
        let applied_sum = self.sum_differences_since(line.item, line.lot.as_ref(), book_quantity);
        let is_exact = expected_sum == applied_sum && (is_found || expected_sum == 0);
        let (sequence, date) = last_count.filter(|_| !is_exact)?;
        Some(CountConflict::OutdatedBookQuantity { sequence, date })
    }

    /// Returns a conflict if a recent count started from `book_quantity` too, and the stock has since returned to it.
    fn find_ambiguous_count(&self, line: &Line, book_quantity: u64) -> Option<CountConflict> {
        let count = self.get_counts(line.item, line.lot.as_ref()).next_back()?;
        let is_same_start = !count.is_reversed
            && count.book_quantity == book_quantity
            && self.globals.date.count_days_since(count.date) <= MAX_BOOK_AGE_DAYS;
        let is_replaced = self.sum_differences_since(line.item, line.lot.as_ref(), book_quantity) != 0;
        // A count from the present stock sets that stock, which is wrong only if it restates an earlier count.
        let is_current = book_quantity == self.get_stock(line.item).get_lot_quantity(line.lot.as_ref());
        let repeats_surplus = count.difference > 0 && line.quantity as i64 == book_quantity as i64 + count.difference;
        (is_same_start && !is_replaced && (!is_current || repeats_surplus))
            .then_some(CountConflict::AmbiguousBookQuantity { sequence: count.sequence, date: count.date })
    }

    /// Returns the sequence number and date of a count that may have seen the stock without the goods of `line`: one that
    /// changed the stock after `issued_on`, found a shortage on that date, or follows a count that the log has dropped.
    fn find_including_count(&self, line: &Line, issued_on: Date) -> Option<(u64, Date)> {
        let CountLog(mut counts) = self.transaction.get((self.depot, line.item)).unwrap_or_default();
        counts.retain(|count| count.date >= issued_on);
        let mut is_log_incomplete = counts.len() == MAX_COUNTS_PER_ITEM;
        counts.retain(|count| line.lot.is_none() || line.lot == count.lot);
        for lot in BTreeSet::from_iter(counts.iter().map(|count| &count.lot)) {
            is_log_incomplete |= counts.iter().filter(|count| count.lot == *lot).count() == MAX_COUNTS_PER_LOT;
        }
        let mut counts = counts.iter().filter(|count| !count.is_reversed);
        let count = counts.rfind(|count| is_log_incomplete || count.difference < 0 || count.date > issued_on)?;
        Some((count.sequence, count.date))
    }
}
