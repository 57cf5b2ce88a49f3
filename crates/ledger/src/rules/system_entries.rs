//! The sequence numbers of the entries that a node has generated, which overtake those of its clients.

use super::Executor;
use crate::state::{BootEntries, SystemEntries};

const MAX_SYSTEM_ENTRIES: usize = 32;
const MAX_BOOT_ENTRIES: usize = 16;

impl Executor<'_> {
    /// Records that the executing entry, which its node has generated, may have overtaken pending ones.
    pub fn record_system_entry(&mut self, is_boot: bool) {
        let SystemEntries(mut sequences) = self.transaction.get(self.depot).unwrap_or_default();
        sequences.push(self.depot_record.next_sequence);
        sequences.drain(..sequences.len().saturating_sub(MAX_SYSTEM_ENTRIES));
        self.transaction.put(self.depot, &SystemEntries(sequences));
        if self.has_version_5_rules() {
            self.record_boot_entries(is_boot);
        }
    }

    /// Lets a node that skips blocks tell whether another process has sent any of its depot's entries in them.
    fn record_boot_entries(&mut self, is_boot: bool) {
        let sequence = self.depot_record.next_sequence;
        let mut boots = match self.transaction.get(self.depot) {
            Some(_) if !is_boot => return,
            boots => boots.unwrap_or(BootEntries { first_sequence: sequence, sequences: Vec::new() }),
        };
        boots.sequences.extend(is_boot.then_some(sequence));
        if boots.sequences.len() > MAX_BOOT_ENTRIES {
            boots.first_sequence = boots.sequences.remove(0) + 1;
        }
        self.transaction.put(self.depot, &boots);
    }
}
