//! When a node that has just booted may vote, answer and accept entries (rules R1 to R3).
//!
//! A node cannot tell an old disk from an intact one. So it commits an entry with a fresh random boot id. All its
//! earlier votes were at heights up to that block's, which are now decided, so it cannot contradict them.

use slotledger_ledger::EncodedEntry;

use super::Node;
use crate::Event;

/// If nothing commits for this long, the recovering nodes may be needed for a quorum, as after a blackout.
const STALL_TIMEOUT_US: i64 = 9_000_000;
/// The most boots that a new disk remembers.
const MAX_NEW_DISK_BOOTS: usize = 16;

pub struct Recovery {
    /// The entry that has to commit; `None` once it has.
    boot_entry: Option<EncodedEntry>,
    /// The ids of the boots from this disk, until one of them commits. Until then the disk is *new*: it may have
    /// replaced one whose votes still matter.
    new_disk_boot_ids: Vec<u64>,
    /// Whether the node saw genesis or a stall, and has not been seen to lag since.
    has_exception: bool,
}

impl Recovery {
    /// `stored_boot_ids` is the stored [`Recovery::new_disk_boot_ids`], or `None` if the disk has no voting state.
    pub fn new(boot_id: u64, stored_boot_ids: Option<Vec<u64>>) -> Self {
        let new_disk_boot_ids = match stored_boot_ids {
            Some(boot_ids) if boot_ids.is_empty() => boot_ids,
            stored => [boot_id].into_iter().chain(stored.into_iter().flatten()).take(MAX_NEW_DISK_BOOTS).collect(),
        };
        Self { boot_entry: Some(EncodedEntry::boot(boot_id)), new_disk_boot_ids, has_exception: false }
    }

    pub fn boot_entry(&self) -> Option<&EncodedEntry> {
        self.boot_entry.as_ref()
    }

    pub fn new_disk_boot_ids(&self) -> &[u64] {
        &self.new_disk_boot_ids
    }

    fn is_disk_new(&self) -> bool {
        !self.new_disk_boot_ids.is_empty()
    }
}

impl Node {
    /// Returns whether the node has passed its recovery point. Until then it must not answer reads.
    pub fn is_recovered(&self) -> bool {
        self.recovery.boot_entry.is_none()
    }

    /// Called when a block with `own_entries`, this depot's batch, has committed.
    pub(super) fn advance_recovery(&mut self, own_entries: &[EncodedEntry]) {
        if self.recovery.is_disk_new() && !own_entries.is_empty() {
            // The exception of rule R3 ends here, since the entries may be from a lost disk.
            self.recovery.has_exception = false;
            if self.recovery.new_disk_boot_ids.iter().any(|&id| own_entries.contains(&EncodedEntry::boot(id))) {
                self.recovery.new_disk_boot_ids.clear();
                self.save_voting_state();
            }
        }
        if self.recovery.boot_entry.take_if(|boot_entry| own_entries.contains(boot_entry)).is_some() {
            self.emit_event(Event::Recovered);
        }
    }

    /// Returns whether the node may vote: after its recovery point, in a stall (rule R2) or at genesis. With a new disk,
    /// these exceptions hold only while the ledger has no entry of this depot (rule R3).
    pub(super) fn may_vote(&self) -> bool {
        self.is_recovered()
            || self.recovery.has_exception
                && (!self.recovery.is_disk_new() || self.ledger.get_next_sequence(self.index) == 0)
    }

    pub(super) fn update_recovery(&mut self) {
        if !self.is_recovered() {
            let is_stalled = self.now_us - self.last_commit.time_us.max(self.grid_joined_us) > STALL_TIMEOUT_US;
            self.set_exception((self.recovery.has_exception || is_stalled) && !self.is_lagging());
        }
    }

    /// Applies the exception for genesis, when an elected leader works on `height`.
    pub(super) fn allow_voting_at_genesis(&mut self, height: u64) {
        if height == 1 && self.ledger.height() == 0 && !self.is_lagging() {
            self.set_exception(true);
        }
    }

    /// A new disk stores its boot ids here, so that it recognizes a boot entry that commits while the node is off.
    fn set_exception(&mut self, has_exception: bool) {
        let had_exception = std::mem::replace(&mut self.recovery.has_exception, has_exception);
        if has_exception && !had_exception && self.recovery.is_disk_new() {
            self.save_voting_state();
        }
    }
}
