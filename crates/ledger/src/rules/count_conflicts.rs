//! Entries that describe the stock of an earlier time, and whose change a later count may have made.
//!
//! A count has no date of its own, and its difference may have another cause. Only the submitter can tell, so a node
//! refuses such an entry at admission unless the request has `ignore_later_counts`.

use std::collections::BTreeSet;

use slotledger_crypto::NodeIndex;

use super::{
    Executor,
    counts::{MAX_COUNTS_PER_ITEM, MAX_COUNTS_PER_LOT},
    issues::sum_requested,
};
use crate::{
    Date, EncodedEntry, Entry, Line,
    state::{CountLog, CountRecord},
};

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
}

impl Executor<'_> {
    pub fn check_later_counts(
        mut self,
        depot: NodeIndex,
        pending_entries: &[EncodedEntry],
        entry: &EncodedEntry,
    ) -> Result<(), CountConflict> {
        self.start_batch(depot);
        // Only these kinds change the differences in the log, and an import may have a full queue of other entries.
        if pending_entries.iter().any(|entry| matches!(entry.decode(), Entry::Count { .. } | Entry::Reverse { .. })) {
            for pending_entry in pending_entries {
                self.execute_entry(pending_entry);
            }
        }
        let conflict = match entry.decode() {
            Entry::LateIssue { lines, issued_on, .. } => lines
                .iter()
                .find_map(|line| self.find_including_count(line, &lines, issued_on))
                .map(|(sequence, date)| CountConflict::CountedGoods { sequence, date }),
            Entry::Count { line, book_quantity: Some(book_quantity), .. } => self
                .find_unreplaceable_count(&line, book_quantity)
                .map(|CountRecord { sequence, date, .. }| CountConflict::OutdatedBookQuantity { sequence, date }),
            _ => None,
        };
        conflict.map_or(Ok(()), Err)
    }

    /// Returns the sequence number and date of a count, if the counts of `issued_on` or later found more than half of
    /// `line` missing, or if the log may have dropped one of them. `lines` are all lines of the entry.
    fn find_including_count(&self, line: &Line, lines: &[Line], issued_on: Date) -> Option<(u64, Date)> {
        let CountLog(mut counts) = self.transaction.get((self.depot, line.item)).unwrap_or_default();
        counts.retain(|count| count.date >= issued_on);
        let mut is_log_incomplete = counts.len() == MAX_COUNTS_PER_ITEM;
        counts.retain(|count| line.lot.is_none() || line.lot == count.lot);
        let mut shortage = 0;
        for lot in BTreeSet::from_iter(counts.iter().map(|count| &count.lot)) {
            let lot_counts = counts.iter().filter(|count| count.lot == *lot);
            is_log_incomplete |= lot_counts.clone().count() == MAX_COUNTS_PER_LOT;
            // A surplus of one lot does not explain a shortage of another.
            let difference: i64 = lot_counts.filter(|count| !count.is_reversed).map(|count| count.difference).sum();
            shortage += difference.min(0).unsigned_abs();
        }
        let quantity = if line.lot.is_some() { line.quantity } else { sum_requested(lines, line) };
        let count = counts.iter().rfind(|count| !count.is_reversed && (is_log_incomplete || count.difference < 0))?;
        (is_log_incomplete || 2 * shortage > quantity).then_some((count.sequence, count.date))
    }
}
