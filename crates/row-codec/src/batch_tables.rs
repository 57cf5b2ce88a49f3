//! Learns, within one batch, the values that the trained tables do not expect.
//!
//! A depot's traffic can differ from that of the recent blocks, as when it sends an offline backlog. Each such value then
//! costs an escape only once.

use foldhash::HashMap;

use crate::field::TableKey;

/// The most values of one table, which bounds the time per symbol.
const MAX_VALUE_COUNT: usize = 24;

/// The unexpected values of one field in one context.
#[derive(Default)]
pub struct BatchTable {
    /// Each value with its count, in the order of their first occurrence.
    pub value_counts: Vec<(u64, u64)>,
    /// The number of all values since the first unexpected one.
    pub total_count: u64,
}

#[derive(Default)]
pub struct BatchTables {
    tables: HashMap<TableKey, BatchTable>,
    /// Each update with the index of its value in the table, for [`Self::undo_updates`].
    updates: Vec<(TableKey, Option<usize>)>,
}

impl BatchTables {
    pub fn find_table(&self, key: TableKey) -> Option<&BatchTable> {
        self.tables.get(&key).filter(|table| table.total_count > 0)
    }

    /// Counts `value`. A value enters the table only if it `is_unexpected`.
    pub fn record_value(&mut self, key: TableKey, value: u64, is_unexpected: bool) {
        if !is_unexpected && self.find_table(key).is_none() {
            return;
        }
        let BatchTable { value_counts, total_count } = self.tables.entry(key).or_default();
        let mut index = value_counts.iter().position(|&(known, _)| known == value);
        if index.is_none() && is_unexpected && value_counts.len() < MAX_VALUE_COUNT {
            index = Some(value_counts.len());
            value_counts.push((value, 0));
        }
        index.into_iter().for_each(|index| value_counts[index].1 += 1);
        *total_count += 1;
        self.updates.push((key, index));
    }

    pub fn count_updates(&self) -> usize {
        self.updates.len()
    }

    /// Returns to the state after the first `update_count` updates.
    pub fn undo_updates(&mut self, update_count: usize) {
        for (key, index) in self.updates.drain(update_count..).rev() {
            let BatchTable { value_counts, total_count } = self.tables.entry(key).or_default();
            index.into_iter().for_each(|index| value_counts[index].1 -= 1);
            value_counts.pop_if(|(_, count)| *count == 0);
            *total_count -= 1;
        }
    }
}
