//! Finds votes of this node's key in certificates that are later than its vote record (rule R3).
//!
//! They expose an image of the whole machine, and a `resume_height` that is too low. Any two quorums of a committee share
//! more than f members, so the nodes that one such certificate leaves unexposed have no quorum.

use slotledger_core_api::RESUME_HEIGHT_COUNT;
use slotledger_ledger::{Certificate, Committee};

use super::Node;

impl Node {
    /// Checks the `certificate` of `committee` at `height`. Returns whether the voting state must be stored.
    #[must_use]
    pub(super) fn check_certificate_votes(
        &mut self,
        height: u64,
        certificate: &Certificate,
        committee: &Committee,
    ) -> bool {
        let is_forgotten = !self.mempool.is_recovered()
            && height > self.vote_recorder.get_known_height(self.mempool.recovery().disk_state())
            && certificate.aggregate.signers.contains(self.signer.index)
            && self.is_member_of(committee);
        is_forgotten && self.mempool.recovery_mut().record_forgotten_vote(height)
    }

    /// Checks the last blocks at a boot, since `restore` may have added them.
    pub(super) fn check_stored_certificates(&mut self) {
        let (last_height, committee) = (self.chain.height(), self.chain.ledger().committee().clone());
        let known_height = self.vote_recorder.get_known_height(self.mempool.recovery().disk_state());
        for height in (known_height.max(last_height.saturating_sub(RESUME_HEIGHT_COUNT)) + 1..=last_height).rev() {
            // Before a change of this depot, its index may have stood for another key. Other changes keep its membership.
            let change = self.chain.store().get_committee_change(height - 1);
            let is_own_change = change.is_some_and(|change| change.changes_depot(self.signer.index));
            let Some(block) = self.chain.get_block(height).filter(|_| !is_own_change) else { return };
            // The first tick stores the state of a lost disk.
            let _ = self.check_certificate_votes(height, &block.certificate, &committee);
        }
    }
}
