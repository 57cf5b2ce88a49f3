//! Exchanges the signatures that a disk which may be old needs before an early vote (rule R6).

use rand::Rng;

use super::jobs::Computed;
use super::state::Node;
use crate::statement::get_last_block_message;
use crate::timing::SLOT_US;
use crate::wire::{Frame, HeightProof};

impl Node {
    /// A signature stays valid for its height, so a node gives none while the ledger grows.
    fn may_exchange_height_proofs(&self) -> bool {
        let progress_time = self.health.quorum_time().max(self.health.commit_time());
        self.is_member() && self.count_slots_since(progress_time) > self.timing.get_service_slots()
    }

    /// A laggard signs the others' height, since it may need a checkpoint, which only a running ledger serves.
    fn update_proof_height(&mut self) {
        self.height_proofs.set_height(self.chain.height().max(self.network_height.confirmed_height()));
    }

    /// Returns the frame for an owner window, if one is due. Any member can start the exchange, so the frame replaces
    /// only a heartbeat, except at a node that awaits a depot and at a laggard, which has no spare window.
    pub(super) fn build_height_proof(&mut self, replaces_heartbeat: bool) -> Option<Frame> {
        if !self.may_exchange_height_proofs() {
            return None;
        }
        self.update_proof_height();
        let ledger = self.chain.ledger();
        let is_waiting = !self.mempool.recovery().list_awaited_depots(ledger).is_empty();
        let signers = self.height_proofs.signers();
        let is_repeated = signers.contains(self.signer.index);
        let is_urgent = is_waiting || self.is_lagging() && !signers.is_empty() && !is_repeated;
        let is_due = if replaces_heartbeat { !is_urgent && !signers.is_empty() } else { is_urgent };
        let probability = if is_repeated { 0.4 } else { 0.8 };
        (is_due && self.rng.random_bool(probability))
            .then(|| self.height_proofs.build_proof(ledger, &self.signer, &mut self.rng).map(Frame::HeightProof))?
    }

    pub(super) fn handle_height_proof(&mut self, HeightProof { requested_member, aggregate }: HeightProof) {
        self.update_proof_height();
        self.height_proofs.record_request(requested_member);
        if self.may_exchange_height_proofs() && !aggregate.signers.is_subset(&self.height_proofs.signers()) {
            let (signer, ledger, height) =
                (self.signer.clone(), self.chain.ledger().clone(), self.height_proofs.height());
            self.outbox.request_job(self.now + 10 * SLOT_US, move || {
                let message = get_last_block_message(&ledger.chain_id(), height);
                let is_valid = signer.scheme.verify_aggregate(ledger.committee().public_keys(), &message, &aggregate);
                Computed::HeightProof(is_valid.then_some((height, aggregate)))
            });
        }
    }
}
