//! Tells [`Recovery`](crate::Recovery) when the exceptions of rules R2 and R3 apply.

use super::Node;

/// If nothing commits for this long, the recovering nodes may be needed for a quorum, as after a blackout.
const STALL_TIMEOUT_US: i64 = 9_000_000;

impl Node {
    /// Returns whether the node has passed its recovery point. Until then it must not answer reads.
    pub fn is_recovered(&self) -> bool {
        self.recovery.is_recovered()
    }

    pub(super) fn may_vote(&self) -> bool {
        self.recovery.may_vote(&self.ledger)
    }

    pub(super) fn update_recovery(&mut self) {
        if !self.is_recovered() {
            self.update_exception(self.now_us - self.last_commit.time_us.max(self.grid_joined_us) > STALL_TIMEOUT_US);
        }
    }

    /// Applies the exception for genesis, when an elected leader works on `height`.
    pub(super) fn allow_voting_at_genesis(&mut self, height: u64) {
        if height == 1 && self.ledger.height() == 0 && !self.is_lagging() {
            self.update_exception(true);
        }
    }

    fn update_exception(&mut self, is_due: bool) {
        if self.recovery.update_exception(is_due, self.is_lagging()) {
            self.save_voting_state();
        }
    }
}
