//! Exchanges the signatures that a disk which may be old needs before an early vote (rule R6).

use rand::Rng;
use slotledger_crypto::{Aggregate, NodeIndex};

use super::jobs::Computed;
use super::state::Node;
use crate::statement::get_last_block_message;
use crate::timing::SLOT_US;
use crate::voting::height_proofs::HeightStatement;
use crate::wire::{Challenge, ChallengeId, ChallengeReport, Frame, HeightProof, Plan};

impl Node {
    /// A signature stays valid for its height and its challenge, so a node gives none while the ledger grows.
    fn may_exchange_height_proofs(&self) -> bool {
        let progress_time = self.health.quorum_time().max(self.health.commit_time());
        self.is_member() && self.count_slots_since(progress_time) > self.timing.get_service_slots()
    }

    /// A laggard signs the others' height, since it may need a checkpoint, which only a running ledger serves.
    fn update_proof_statement(&mut self) {
        let height = self.chain.height().max(self.network_height.confirmed_height());
        self.height_proofs.set_statement(height, self.challenges.get_id());
    }

    /// Returns the frame for an owner window, if one is due. Any member can start the exchange, so the frame replaces
    /// only a heartbeat, unless this node awaits a depot or no peer has repeated its signature yet.
    pub(super) fn build_height_proof(&mut self, replaces_heartbeat: bool) -> Option<Frame> {
        if !self.may_exchange_height_proofs() {
            return None;
        }
        let is_waiting = !self.mempool.recovery().list_awaited_depots(self.chain.ledger()).is_empty();
        if is_waiting {
            self.challenges.request_signatures(self.signer.index, &mut self.rng, self.now);
        }
        if !self.challenges.is_requested(&self.timing, self.now) {
            return None;
        }
        self.update_proof_statement();
        let has_challenge = self.challenges.get_id().is_some();
        let is_repeated = self.height_proofs.get_signers().contains(self.signer.index);
        let is_trusted = self.challenges.is_from_plan() || has_challenge && self.is_lagging();
        let is_urgent = is_waiting || is_trusted && !is_repeated;
        let is_unlisted = is_waiting && !self.challenges.is_fresh();
        let (probability, report_share) = match (is_repeated, is_unlisted) {
            (true, true) => (0.9, 0.7),
            (true, false) => (0.8, if self.challenges.has_unlisted_nonce() { 0.3 } else { 0.1 }),
            (false, true) => (0.9, 0.7),
            (false, false) => (0.9, 0.05),
        };
        if is_urgent == replaces_heartbeat || !self.rng.random_bool(probability) {
            return None;
        }
        if !has_challenge || self.rng.random_bool(report_share) {
            return Some(Frame::ChallengeReport(self.challenges.build_report(is_waiting, &mut self.rng)));
        }
        self.height_proofs.build_proof(self.chain.ledger(), &self.signer, &mut self.rng).map(Frame::HeightProof)
    }

    /// Returns the challenge under which this node signs its height.
    pub fn get_challenge_id(&self) -> Option<ChallengeId> {
        self.challenges.get_id()
    }

    /// Returns the challenge for this leader's next plan, if one is due.
    pub(super) fn select_challenge(&self) -> Option<Challenge> {
        self.may_exchange_height_proofs().then(|| self.challenges.select_challenge(&self.timing, self.now))?
    }

    pub(super) fn record_challenge(&mut self, plan: &Plan, is_obeyed: bool) {
        if let Some(challenge) = plan.find_challenge() {
            self.challenges.record_plan(challenge, is_obeyed, &self.timing, self.now);
            self.update_proof_statement();
            self.height_proofs.add_challenge(challenge.compute_id());
        }
    }

    pub(super) fn handle_challenge_report(&mut self, owner: NodeIndex, mut report: ChallengeReport) {
        if self.may_exchange_height_proofs() {
            report.nonces.retain(|&(node, _)| self.chain.ledger().committee().members().contains(node));
            self.challenges.record_report(owner, &report, &self.timing, self.now);
            self.update_proof_statement();
            report.id.into_iter().for_each(|id| _ = self.height_proofs.add_challenge(id));
        }
    }

    pub(super) fn handle_height_proof(&mut self, HeightProof { requested_member, aggregate }: HeightProof) {
        self.update_proof_statement();
        self.height_proofs.record_request(requested_member);
        let awaited_depots = self.mempool.recovery().list_awaited_depots(self.chain.ledger());
        let is_awaited = !aggregate.signers.intersection(&awaited_depots).is_empty();
        let mut challenge_ids = self.height_proofs.list_incomplete_challenges(aggregate.signers);
        for id in self.challenges.fresh_ids().iter().filter(|_| is_awaited) {
            challenge_ids.extend((!challenge_ids.contains(id)).then_some(id));
        }
        if self.may_exchange_height_proofs() && !challenge_ids.is_empty() {
            let (signer, ledger, height) =
                (self.signer.clone(), self.chain.ledger().clone(), self.height_proofs.height());
            self.outbox.request_job(self.now + 10 * SLOT_US, move || {
                let challenge_id = challenge_ids.into_iter().find(|challenge_id| {
                    let message = get_last_block_message(&ledger.chain_id(), height, challenge_id);
                    signer.scheme.verify_aggregate(ledger.committee().public_keys(), &message, &aggregate)
                });
                Computed::HeightProof(
                    challenge_id.map(|challenge_id| (HeightStatement { height, challenge_id }, aggregate)),
                )
            });
        }
    }

    /// Applies a verified sum of signatures on `statement`.
    pub(super) fn apply_height_proof(&mut self, statement: HeightStatement, aggregate: Aggregate) {
        let is_fresh = self.challenges.fresh_ids().contains(&statement.challenge_id);
        self.height_proofs.add_aggregate(statement, is_fresh, aggregate);
    }
}
