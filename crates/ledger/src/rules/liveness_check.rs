//! From rule version 5, a scheduled change of the members waits until running members make the resulting quorum.
//!
//! The commands check that when officers approve, but nodes may have stopped since. A member shows that its node runs by a
//! readiness report. The ledger cannot tell how old a report is, so a quorum that has reported must do so once more.

use slotledger_crypto::NodeSet;

use super::Executor;
use crate::{
    Operation, Proposal,
    state::{LivenessCheck, ScheduledProposal},
};

/// A report after this many blocks starts the check again, because the earlier reporters may have stopped.
const MAX_CHECK_BLOCK_COUNT: u64 = 256;

fn changes_voters(operation: &Operation) -> bool {
    operation.rotation().is_some()
        && !matches!(operation, Operation::AddDepots { .. } | Operation::RotateLinkKey { .. })
}

impl LivenessCheck {
    fn new(start_height: u64) -> Self {
        Self { reporters: NodeSet::new(), earlier_reporters: NodeSet::new(), start_height }
    }
}

impl Executor<'_> {
    /// Returns whether the due `proposal` must wait for readiness reports, and then starts the check.
    pub(super) fn await_running_quorum(&mut self, Proposal { operation, .. }: &Proposal) -> bool {
        if !self.has_version_5_rules() || !changes_voters(operation) {
            return false;
        }
        let Ok(next_committee) = operation.derive_committee(&self.committee) else { return false };
        let mut check = self.transaction.get(()).unwrap_or(LivenessCheck::new(self.height));
        // A node with a new key starts only after the change.
        let has_same_key = |&depot: &u16| {
            let index = usize::from(depot);
            self.parent.committee.public_keys().get(index) == next_committee.public_keys().get(index)
        };
        let is_quorum = |depots: NodeSet| {
            depots.intersection(&next_committee.members()).iter().filter(has_same_key).count()
                >= next_committee.quorum()
        };
        let is_confirmed = is_quorum(check.reporters.intersection(&check.earlier_reporters));
        if !is_confirmed && is_quorum(check.reporters) {
            let earlier_reporters = check.earlier_reporters.union(&check.reporters);
            check = LivenessCheck { earlier_reporters, ..LivenessCheck::new(self.height) };
        }
        self.transaction.put((), &check);
        !is_confirmed
    }

    /// Records that the executing depot's node runs.
    pub(super) fn record_liveness(&mut self) {
        if let Some(mut check) = self.transaction.get::<LivenessCheck>(()) {
            if self.height > check.start_height + MAX_CHECK_BLOCK_COUNT && !check.reporters.contains(self.depot) {
                check = LivenessCheck::new(self.height);
            }
            check.reporters.insert(self.depot);
            self.transaction.put((), &check);
        }
    }

    /// Ends the check once no change waits for it.
    pub fn end_liveness_check(&mut self) {
        let is_waiting = |(_, ScheduledProposal(proposal)): (_, _)| {
            let due_height = proposal
                .get_effective_date()
                .map_or(self.height + 1, |_| Proposal::encode_effective_date(self.globals.date));
            changes_voters(&proposal.operation) && proposal.effective_height <= due_height
        };
        if self.transaction.get_size::<LivenessCheck>(()) > 0
            && !self.transaction.scan((0, 0)..=(u64::MAX, u32::MAX)).any(is_waiting)
        {
            self.transaction.delete::<LivenessCheck>(());
        }
    }
}
