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
    may_vote: bool,
}

impl Recovery {
    pub fn new(boot_id: u64, has_voting_state: bool) -> Self {
        Self { boot_entry: Some(EncodedEntry::boot(boot_id)), has_voting_state, may_vote: false }
    }

    pub fn boot_entry(&self) -> Option<&EncodedEntry> {
        self.boot_entry.as_ref()
    }

    pub fn may_vote(&self) -> bool {
        self.may_vote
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
        self.allow_voting();
        self.emit_event(Event::Recovered);
    }

    /// Applies the exception for a stalled ledger (rule R2).
    pub(super) fn update_recovery(&mut self) {
        let is_stalled = self.now_us - self.last_commit.time_us.max(self.grid_joined_us) > STALL_TIMEOUT_US;
        if !self.recovery.may_vote && self.recovery.has_voting_state && is_stalled && !self.is_lagging() {
            self.allow_voting();
        }
    }

    /// Applies the exception for genesis (rule R3), when an elected leader works on `height`.
    pub(super) fn allow_voting_at_genesis(&mut self, height: u64) {
        if !self.recovery.may_vote && height == 1 && self.ledger.height() == 0 && !self.is_lagging() {
            self.allow_voting();
        }
    }

    fn allow_voting(&mut self) {
        self.recovery.may_vote = true;
        if !std::mem::replace(&mut self.recovery.has_voting_state, true) {
            self.save_voting_state();
        }
    }
}
