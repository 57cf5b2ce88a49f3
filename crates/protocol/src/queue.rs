//! The limit on the depot's accepted entries (rule F2).

use slotledger_ledger::{Block, EncodedEntry};

use crate::{PendingQueue, SubmitError};

/// Half a minute of the guaranteed 0.5 entries/s, at 5 bytes each. A queue may always hold this much.
const GUARANTEED_QUEUE_BYTES: usize = 75;
/// The limit of a depot that has committed nothing lately. It grows with each block that carries the depot's entries,
/// so that the depots cannot together accept far more than the channel drains.
const INITIAL_QUEUE_BYTES: usize = 700;
const RETRY_AFTER_S: u32 = 1;

/// The depot's share of airtime, which limits its queue.
#[derive(Clone, Debug)]
pub struct QueueLimit {
    /// The bytes per block that the leader last said a busy depot can count on.
    pub share_bytes: usize,
    last_committed_bytes: usize,
}

impl QueueLimit {
    pub fn new() -> Self {
        Self { share_bytes: INITIAL_QUEUE_BYTES, last_committed_bytes: 0 }
    }

    /// Refuses `entry` if it would not commit within about three blocks.
    pub fn check_room(&self, queue: &PendingQueue, entry: &EncodedEntry) -> Result<(), SubmitError> {
        let limit_bytes = (self.share_bytes * 3 / 2).min(INITIAL_QUEUE_BYTES + 3 * self.last_committed_bytes);
        let has_room =
            queue.is_empty() || queue.total_bytes() + entry.as_bytes().len() <= limit_bytes.max(GUARANTEED_QUEUE_BYTES);
        has_room.then_some(()).ok_or(SubmitError::QueueFull { retry_after_s: RETRY_AFTER_S })
    }

    pub fn record_commit(&mut self, committed_bytes: usize) {
        self.last_committed_bytes = committed_bytes.max(self.last_committed_bytes / 2);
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
