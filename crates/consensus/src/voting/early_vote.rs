//! The wait before a vote that precedes a node's recovery point (rules R2 and R3).

use slotledger_link::LocalTime;

/// An unproven claim of later blocks withholds an early vote for this long after the first grid or the last commit.
const HEIGHT_CLAIM_TIMEOUT_US: i64 = 30_000_000;
/// The same for a later rotation, whose proof may have to cross from another grid. A shorter wait would keep the promised
/// time of a restart under a false claim, and let old images fork more often.
const EPOCH_CLAIM_TIMEOUT_US: i64 = 120_000_000;

pub struct EarlyVoteTimer {
    /// The time at which the node joined its first grid, and so could ask for proofs.
    first_grid_time: Option<LocalTime>,
    isolation_time: LocalTime,
    has_claim_expired: bool,
}

impl EarlyVoteTimer {
    pub fn new(now: LocalTime) -> Self {
        Self { first_grid_time: None, isolation_time: now, has_claim_expired: false }
    }

    /// Returns the last time at which the node had heard no owner for a whole window, and so could have heard no claim.
    pub fn isolation_time(&self) -> LocalTime {
        self.isolation_time
    }

    /// Returns whether a claim has outlasted its timeout. A liar thus causes one delay per boot, not one per block.
    pub fn has_claim_expired(&self) -> bool {
        self.has_claim_expired
    }

    pub fn record_new_grid(&mut self, now: LocalTime) {
        self.first_grid_time.get_or_insert(now);
    }

    pub fn record_isolation(&mut self, now: LocalTime) {
        self.isolation_time = now;
    }

    /// Records that a claim of a later ledger, or if it `is_rotation` of a later rotation, still withholds the vote.
    pub fn record_claim(&mut self, is_rotation: bool, commit_time: LocalTime, now: LocalTime) {
        let wait_start = self.first_grid_time.unwrap_or(now).max(commit_time).max(self.isolation_time);
        let timeout_us = if is_rotation { EPOCH_CLAIM_TIMEOUT_US } else { HEIGHT_CLAIM_TIMEOUT_US };
        self.has_claim_expired |= now - wait_start > timeout_us;
    }
}
