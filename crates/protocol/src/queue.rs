//! The depot's accepted entries, and the limit on their number (rule F2).

use std::collections::VecDeque;

use slotledger_ledger::{Block, EncodedEntry};

use crate::{SubmitError, Ticket, WriteId};

/// Half a minute of the guaranteed 0.5 entries/s, at 5 bytes each. A queue may always hold this much.
const GUARANTEED_QUEUE_BYTES: usize = 75;
/// The limit of a depot that has committed nothing lately. It grows with each block that carries the depot's entries,
/// so that the depots cannot together accept far more than the channel drains.
const INITIAL_QUEUE_BYTES: usize = 700;
const RETRY_AFTER_S: u32 = 1;

#[derive(Clone, Debug)]
struct PendingEntry {
    ticket: Ticket,
    entry: EncodedEntry,
    /// The write that puts the entry on disk.
    write_id: WriteId,
}

/// Accepted entries in submission order. The first has the depot's next sequence number.
#[derive(Clone, Debug)]
pub struct Queue {
    entries: VecDeque<PendingEntry>,
    total_bytes: usize,
    /// The bytes per block that the leader last said a busy depot can count on.
    share_bytes: usize,
    last_committed_bytes: usize,
}

impl Queue {
    pub fn new(entries_on_disk: Vec<(Ticket, EncodedEntry)>) -> Self {
        let mut queue = Self {
            entries: VecDeque::new(),
            total_bytes: 0,
            share_bytes: INITIAL_QUEUE_BYTES,
            last_committed_bytes: 0,
        };
        entries_on_disk.into_iter().for_each(|(ticket, entry)| queue.push(ticket, entry, 0));
        queue
    }

    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn share_bytes(&self) -> usize {
        self.share_bytes
    }

    pub fn set_share(&mut self, share_bytes: usize) {
        self.share_bytes = share_bytes;
    }

    /// Refuses `entry` if it would not commit within about three blocks.
    pub fn check_room(&self, entry: &EncodedEntry) -> Result<(), SubmitError> {
        let limit_bytes = (self.share_bytes * 3 / 2).min(INITIAL_QUEUE_BYTES + 3 * self.last_committed_bytes);
        let has_room = self.entries.is_empty()
            || self.total_bytes + entry.as_bytes().len() <= limit_bytes.max(GUARANTEED_QUEUE_BYTES);
        has_room.then_some(()).ok_or(SubmitError::QueueFull { retry_after_s: RETRY_AFTER_S })
    }

    pub fn push(&mut self, ticket: Ticket, entry: EncodedEntry, write_id: WriteId) {
        self.total_bytes += entry.as_bytes().len();
        self.entries.push_back(PendingEntry { ticket, entry, write_id });
    }

    /// Iterates over the entries that are on disk. Only these may go on air (rule R4).
    pub fn iter_synced(&self, synced_id: WriteId) -> impl Iterator<Item = &EncodedEntry> {
        self.entries.iter().take_while(move |pending| pending.write_id <= synced_id).map(|pending| &pending.entry)
    }

    /// Returns whether `entries` are this depot's next entries.
    pub fn starts_with(&self, entries: &[EncodedEntry]) -> bool {
        self.entries.iter().map(|pending| &pending.entry).take(entries.len()).eq(entries)
    }

    /// Removes the entries of this depot's committed batch. Returns each one's ticket, or `None` if it was not queued.
    pub fn resolve_batch(&mut self, entries: &[EncodedEntry]) -> Vec<Option<Ticket>> {
        let bytes_before = self.total_bytes;
        let tickets = entries.iter().map(|entry| self.remove(entry)).collect();
        self.last_committed_bytes = (bytes_before - self.total_bytes).max(self.last_committed_bytes / 2);
        tickets
    }

    /// Removes up to `max_count` entries from the head, and returns their tickets.
    pub fn remove_head(&mut self, max_count: usize) -> Vec<Ticket> {
        let removed = Vec::from_iter(self.entries.drain(..max_count.min(self.entries.len())));
        self.total_bytes -= removed.iter().map(|pending| pending.entry.as_bytes().len()).sum::<usize>();
        removed.into_iter().map(|pending| pending.ticket).collect()
    }

    fn remove(&mut self, entry: &EncodedEntry) -> Option<Ticket> {
        let index = self.entries.iter().position(|pending| pending.entry == *entry)?;
        self.total_bytes -= entry.as_bytes().len();
        self.entries.remove(index).map(|pending| pending.ticket)
    }
}

/// Returns the encoded size of `entries`.
pub fn count_entry_bytes(entries: &[EncodedEntry]) -> usize {
    entries.iter().map(|entry| entry.as_bytes().len()).sum()
}

/// Returns the encoded size of the entries of `block`.
pub fn count_block_bytes(block: &Block) -> usize {
    block.batches.iter().map(|batch| count_entry_bytes(&batch.entries)).sum()
}

/// Returns the longest prefix of `entries` that fits in `room_bytes`.
pub fn take_fitting(entries: &[EncodedEntry], room_bytes: usize) -> &[EncodedEntry] {
    let mut total_bytes = 0;
    let fits = |entry: &&EncodedEntry| {
        total_bytes += entry.as_bytes().len();
        total_bytes <= room_bytes
    };
    &entries[..entries.iter().take_while(fits).count()]
}
