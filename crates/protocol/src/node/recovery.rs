//! When a node that has just booted may vote, answer and accept entries (rules R1 to R3).
//!
//! A node cannot tell an old disk from an intact one. So it commits an entry with a fresh random boot id. All its
//! earlier votes were at heights up to that block's, which are now decided, so it cannot contradict them.

use slotledger_ledger::EncodedEntry;

use super::Node;
use crate::Event;

/// If nothing commits for this long, the recovering nodes may be needed for a quorum, as after a blackout.
const STALL_TIMEOUT_US: i64 = 9_000_000;

pub struct Recovery {
    /// The entry that has to commit; `None` once it has.
    boot_entry: Option<EncodedEntry>,
    /// Whether the disk has a voting state. An empty disk knows nothing of earlier votes.
    has_voting_state: bool,
    /// Whether nothing has committed for `STALL_TIMEOUT_US`, and the node has not been seen to lag since.
    has_stalled: bool,
    is_at_genesis: bool,
}

impl Recovery {
    pub fn new(boot_id: u64, has_voting_state: bool) -> Self {
        Self {
            boot_entry: Some(EncodedEntry::boot(boot_id)),
            has_voting_state,
            has_stalled: false,
            is_at_genesis: false,
        }
    }

    pub fn boot_entry(&self) -> Option<&EncodedEntry> {
        self.boot_entry.as_ref()
    }

    /// A vote stores the voting state.
    pub fn record_vote(&mut self) {
        self.has_voting_state = true;
    }
}

impl Node {
    /// Returns whether the node has passed its recovery point. Until then it must not answer reads.
    pub fn is_recovered(&self) -> bool {
        self.recovery.boot_entry.is_none()
    }

    /// Called when the boot entry has committed.
    pub(super) fn complete_recovery(&mut self) {
        self.recovery.boot_entry = None;
        self.ensure_voting_state();
        self.emit_event(Event::Recovered);
    }

    /// Returns whether the node may vote: after its recovery point, at genesis (rule R3) or in a stall (rule R2).
    pub(super) fn may_vote(&self) -> bool {
        // A node without a committed entry has no voting state, although it lost nothing.
        let has_nothing_to_lose = || self.ledger.get_next_sequence(self.index) == 0;
        self.is_recovered()
            || self.recovery.is_at_genesis
            || self.recovery.has_stalled && (self.recovery.has_voting_state || has_nothing_to_lose())
    }

    pub(super) fn update_recovery(&mut self) {
        if !self.is_recovered() {
            let is_stalled = self.now_us - self.last_commit.time_us.max(self.grid_joined_us) > STALL_TIMEOUT_US;
            let is_lagging = self.is_lagging();
            self.recovery.has_stalled = (self.recovery.has_stalled || is_stalled) && !is_lagging;
            self.recovery.is_at_genesis &= !is_lagging;
        }
    }

    /// Applies the exception for genesis, when an elected leader works on `height`.
    pub(super) fn allow_voting_at_genesis(&mut self, height: u64) {
        if height == 1 && self.ledger.height() == 0 && !self.is_lagging() {
            self.recovery.is_at_genesis = true;
            self.ensure_voting_state();
        }
    }

    fn ensure_voting_state(&mut self) {
        if !std::mem::replace(&mut self.recovery.has_voting_state, true) {
            self.save_voting_state();
        }
    }
}
