//! A depot's queued entries, and the ledger after them. Each entry is executed once, when a request first needs its effects.

use slotledger_crypto::NodeIndex;

use super::{Acceptance, PastEntry};
use crate::{AfterSequence, EncodedEntry, Ledger};

/// The entries that will execute after one committed ledger.
pub struct QueuePreview {
    pub(super) depot: NodeIndex,
    pub(super) committed_ledger: Ledger,
    /// Oldest first. Only those that `next_ledger` includes have their movements.
    pub(super) entries: Vec<PastEntry>,
    client_entry_count: u64,
    next_ledger: Option<Ledger>,
}

impl QueuePreview {
    /// Returns the empty queue of `depot` after `ledger`.
    pub fn new(ledger: &Ledger, depot: NodeIndex) -> Self {
        Self { depot, committed_ledger: ledger.clone(), entries: Vec::new(), client_entry_count: 0, next_ledger: None }
    }

    /// Returns the height of the committed ledger.
    pub fn get_height(&self) -> u64 {
        self.committed_ledger.height()
    }

    /// Appends `entry`.
    pub fn push_entry(&mut self, entry: EncodedEntry, acceptance: Acceptance) {
        let entry = PastEntry {
            sequence: self.get_first_sequence() + self.entries.len() as u64,
            date: self.committed_ledger.date(),
            acceptance: Some(acceptance),
            has_effects: true,
            entry: Some(entry),
            movements: Vec::new(),
        };
        self.client_entry_count += u64::from(!entry.is_system());
        self.entries.push(entry);
    }

    /// Returns the sequence number that the next entry gets if only the clients' entries commit before it.
    pub fn get_next_client_sequence(&self) -> u64 {
        self.get_first_sequence() + self.client_entry_count
    }

    /// Returns the position before the committed or queued entry `sequence`, unless no entry precedes that.
    pub fn get_position_before(&self, sequence: u64) -> Option<AfterSequence> {
        let entries = self.entries.iter().filter(|entry| entry.sequence < sequence && !entry.is_system());
        let checksums = entries.filter_map(|entry| Some(entry.acceptance?.checksum));
        AfterSequence::new(sequence.min(self.get_first_sequence()), checksums)
    }

    /// Iterates over the queued entries, oldest first.
    pub fn iter_entries(&self) -> impl Iterator<Item = &EncodedEntry> {
        self.entries.iter().flat_map(|entry| &entry.entry)
    }

    /// Executes the entries that were appended since the last call, and returns the ledger after all entries.
    pub fn execute_entries(&mut self) -> &Ledger {
        let (depot, ledger) = (self.depot, self.next_ledger.as_ref().unwrap_or(&self.committed_ledger));
        let executed_count = (ledger.get_next_sequence(depot) - self.get_first_sequence()) as usize;
        let new_entries = &mut self.entries[executed_count..];
        if self.next_ledger.is_none() || !new_entries.is_empty() {
            let entries = new_entries.iter().filter_map(|entry| entry.entry.as_ref());
            let (state, movements) = ledger.create_executor().preview_entries(depot, entries);
            for (entry, movements) in new_entries.iter_mut().zip(movements) {
                entry.movements = movements;
                entry.remove_receiver_movements(depot);
            }
            self.next_ledger = Some(ledger.replace_unhashed_state(state));
        }
        self.next_ledger.as_ref().expect("the entries are executed")
    }

    fn get_first_sequence(&self) -> u64 {
        self.committed_ledger.get_next_sequence(self.depot)
    }
}
