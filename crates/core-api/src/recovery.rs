//! When a node that has just booted may vote, answer and accept entries (rules R1 to R3).
//!
//! A node cannot tell an old disk from an intact one. So it commits an entry with a fresh random boot id. All its
//! earlier votes were at heights up to that block's, which are now decided, so it cannot contradict them.

use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Block, EncodedEntry, Ledger};

/// The most boots that a new disk remembers.
const MAX_NEW_DISK_BOOTS: usize = 16;
/// The number of heights for which an operator's `resume_height` holds, so that a forgotten setting expires.
const RESUME_HEIGHT_COUNT: u64 = 32;

/// A node's progress from its boot to its recovery point.
#[derive(Clone, Debug)]
pub struct Recovery {
    depot: NodeIndex,
    /// The entry that has to commit; `None` once it has.
    boot_entry: Option<EncodedEntry>,
    /// The ids of the boots from this disk, until one of them commits. Until then the disk is *new*: it may have
    /// replaced one whose votes still matter.
    new_disk_boot_ids: Vec<u64>,
    /// Whether the node saw genesis or a stall, and has not been seen to lag since.
    has_exception: bool,
    resume_height: Option<u64>,
}

impl Recovery {
    /// `stored_boot_ids` is the stored [`Recovery::new_disk_boot_ids`], or `None` if the disk has no voting state.
    /// `resume_height` is [`Options::resume_height`](crate::Options::resume_height).
    pub fn new(depot: NodeIndex, boot_id: u64, stored_boot_ids: Option<Vec<u64>>, resume_height: Option<u64>) -> Self {
        let new_disk_boot_ids = match stored_boot_ids {
            Some(boot_ids) if boot_ids.is_empty() => boot_ids,
            stored => [boot_id].into_iter().chain(stored.into_iter().flatten()).take(MAX_NEW_DISK_BOOTS).collect(),
        };
        Self {
            depot,
            boot_entry: Some(EncodedEntry::boot(boot_id)),
            new_disk_boot_ids,
            has_exception: false,
            resume_height,
        }
    }

    /// Returns the entry that has to commit before any other of this depot, until it has.
    pub fn boot_entry(&self) -> Option<&EncodedEntry> {
        self.boot_entry.as_ref()
    }

    /// Returns the ids to store with the voting state.
    pub fn new_disk_boot_ids(&self) -> &[u64] {
        &self.new_disk_boot_ids
    }

    /// Returns whether the node has passed its recovery point. Until then it must not answer reads.
    pub fn is_recovered(&self) -> bool {
        self.boot_entry.is_none()
    }

    /// Returns whether the node may vote on the successor of `committed`: after its recovery point, or, unless its disk
    /// is lost, in a stall (rule R2) and at genesis.
    pub fn may_vote(&self, committed: &Ledger) -> bool {
        self.is_recovered() || self.has_exception && !self.is_disk_lost(committed)
    }

    /// Returns whether the disk is new although `committed` has an entry of this depot, and no operator has permitted
    /// votes at this height (rule R3).
    pub fn is_disk_lost(&self, committed: &Ledger) -> bool {
        let resumed_count = self.resume_height.and_then(|height| committed.height().checked_sub(height));
        self.is_disk_new()
            && committed.get_next_sequence(self.depot) > 0
            && resumed_count.is_none_or(|count| count >= RESUME_HEIGHT_COUNT)
    }

    /// Grants the exception of rules R2 and R3 if it `is_due`, in a stall or at genesis, and withdraws it from a node that
    /// `is_lagging`. Returns whether the voting state must be stored, so that a new disk recognizes a boot entry that
    /// commits while the node is off.
    #[must_use]
    pub fn update_exception(&mut self, is_due: bool, is_lagging: bool) -> bool {
        let had_exception = self.has_exception;
        self.has_exception = (had_exception || is_due) && !is_lagging;
        self.has_exception && !had_exception && self.is_disk_new()
    }

    /// Follows the committed `block`. Returns whether the voting state must be stored.
    #[must_use]
    pub fn record_block(&mut self, block: &Block) -> bool {
        let Some(batch) = block.find_batch(self.depot) else { return false };
        self.boot_entry.take_if(|boot_entry| batch.entries.contains(boot_entry));
        if self.is_disk_new() && self.resume_height.is_none() {
            // The exception of rule R3 ends here, since the entries may be from a lost disk.
            self.has_exception = false;
        }
        let is_confirmed = self.new_disk_boot_ids.iter().any(|&id| batch.entries.contains(&EncodedEntry::boot(id)));
        if is_confirmed {
            self.new_disk_boot_ids.clear();
        }
        is_confirmed
    }

    fn is_disk_new(&self) -> bool {
        !self.new_disk_boot_ids.is_empty()
    }
}
