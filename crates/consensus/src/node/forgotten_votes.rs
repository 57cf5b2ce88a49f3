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
            let Some(block) = self.chain.get_block(height).filter(|_| !self.may_have_got_key_since(height)) else {
                return;
            };
            // The first tick stores the state of a lost disk.
            let _ = self.check_certificate_votes(height, &block.certificate, &committee);
        }
    }

    /// Returns whether block `height` may have replaced another key of this depot, whose votes are not this node's.
    fn may_have_got_key_since(&self, height: u64) -> bool {
        let index = self.signer.index;
        // A change does not say whether the key or the weight differs, but a new key also rotates the link key.
        self.vote_recorder.get_latest_record().height == 0
            && self
                .chain
                .ledger()
                .get_link_key_envelope(index)
                .is_some_and(|(rotation_height, _)| rotation_height >= height)
            && self.chain.store().get_committee_change(height - 1).is_some_and(|change| change.changes_depot(index))
    }
}
