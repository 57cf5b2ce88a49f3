//! The sequence numbers of the entries that a node has generated, which overtake those of its clients.

use super::Executor;
use crate::state::SystemEntries;

const MAX_SYSTEM_ENTRIES: usize = 32;

impl Executor<'_> {
    /// Records that the executing entry, which its node has generated, may have overtaken pending ones.
    pub fn record_system_entry(&mut self) {
        let SystemEntries(mut sequences) = self.transaction.get(self.depot).unwrap_or_default();
        sequences.push(self.depot_record.next_sequence);
        sequences.drain(..sequences.len().saturating_sub(MAX_SYSTEM_ENTRIES));
        self.transaction.put(self.depot, &SystemEntries(sequences));
    }
}
