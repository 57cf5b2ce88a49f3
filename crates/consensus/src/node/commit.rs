//! Applies verified proofs to the chain: certificates, attestations and segments (rules V7 and S1).

use std::sync::Arc;

use slotledger_core_api::{CertifiedState, Commit, Event, Write};
use slotledger_ledger::{Certificate, Ledger};

use super::Node;
use super::outbox::Computed;
use crate::chain::{AttestedBlock, Candidate};
use crate::segment::{VerifiedSegment, verify_segment};
use crate::timing::SLOT_US;
use crate::voter::Voter;
use crate::wire::{Lease, Segment};

impl Node {
    /// Commits `candidate` with its verified `certificate`, if it is the next block.
    pub(super) fn commit_block(&mut self, candidate: &Arc<Candidate>, certificate: Certificate) {
        if !self.chain.is_next(candidate) {
            return;
        }
        // Every later block would stay in memory. The node catches up once the write returns, maybe from the same segment.
        if self.is_disk_blocked(self.now) {
            return self.dissemination.discard_segments();
        }
        let was_recovered = self.mempool.is_recovered();
        let is_disk_refuted =
            self.check_certificate_votes(candidate.block.height, &certificate, candidate.parent.committee());
        let (resolution, is_disk_confirmed) =
            self.mempool.resolve_block(&candidate.block, self.outbox.get_next_write_id());
        if !resolution.own_entries.is_empty() {
            self.health.service_time = self.now;
        }
        let depots = candidate.block.batches.iter().map(|batch| batch.depot);
        self.grid.peers.update_profiles(depots.collect(), certificate.aggregate.signers);
        let block = self.chain.commit(candidate, certificate);
        let commit = Box::new(Commit::new(block, *candidate.parent.header(), &candidate.execution, resolution));
        let is_committee_changed = commit.header.next_committee_hash != commit.parent_header.next_committee_hash;
        let proof = commit.get_proof();
        self.outbox.request_write(Write::Commit(commit));
        if self.options.is_checkpoint_height(candidate.block.height) {
            self.outbox
                .request_write(Write::Checkpoint(Box::new(CertifiedState { ledger: candidate.ledger.clone(), proof })));
        }
        self.follow_ledger(&candidate.parent, is_committee_changed);
        if is_disk_confirmed {
            // Every earlier vote is now at a decided height, so the record is complete even without a new one.
            self.save_state_and_record(Some(self.create_vote_record()));
        } else if is_disk_refuted {
            self.save_voting_state();
        }
        if self.mempool.is_recovered() && !was_recovered {
            self.link.record_quorum(self.now);
            self.outbox.emit_event(Event::Recovered);
        }
    }

    /// Moves the other components from `previous` to the chain's new height.
    pub(super) fn follow_ledger(&mut self, previous: &Ledger, is_committee_changed: bool) {
        self.voter = Voter::new(self.vote_recorder.get_votes(self.chain.height() + 1, Default::default()));
        let index = self.signer.index;
        if self.chain.ledger().get_next_sequence(index) > previous.get_next_sequence(index)
            && self.is_member_of(previous.committee())
            && self.mempool.recovery_mut().record_key_entries()
        {
            self.save_voting_state();
        }
        self.health.record_commit(self.now);
        self.dissemination.discard_segments();
        self.link.follow_ledger(self.chain.ledger(), self.now);

        if is_committee_changed {
            self.prepared.pair_keys.clear();
            self.grid.own_term.iter_mut().for_each(|term| term.leader.collector.discard_batches());
        }
        self.update_download();
        self.request_segment_check();
    }

    /// Applies the verified attestation of `block`.
    pub(super) fn apply_attestation(&mut self, block: &AttestedBlock) {
        let parent = self.chain.view().find_candidate(&block.candidate.parent.block_hash());
        // The attestation was verified against the committee after the parent.
        let parent = parent.filter(|parent| parent.allows_child()).cloned();
        if let Some((parent, certificate)) = parent.zip(block.get_parent_certificate()) {
            self.commit_block(&parent, certificate);
        }
        self.chain.add_candidate(&block.candidate);
        self.chain.offer_tip(block);
        self.adopt_lease(block.attestation.lease);
    }

    pub(super) fn adopt_lease(&mut self, lease: Lease) {
        let time = self.get_grid_time();
        let margin_slots = 2 * self.timing.get_silence_slots();
        let is_late = self.grid.leadership.tenure().is_some_and(|tenure| time.slot() + margin_slots > tenure.end);
        if self.grid.leadership.adopt_lease(lease, time) && lease.end > time.slot() {
            // The next certificate is due that much later under an idle ledger's longer lease.
            let ordinary_end = time.slot() + self.timing.get_max_lease_slots();
            let is_idle = self.grid.leadership.is_ledger_idle();
            let extension_slots = if is_idle { lease.end.saturating_sub(ordinary_end) } else { 0 };
            self.record_quorum(i64::from(extension_slots) * SLOT_US);
            if self.mempool.is_recovered() {
                self.link.record_quorum(self.now);
            }
            if is_late {
                // Nodes that lack the certificate are about to open a vacancy.
                self.grid.repetition_end = time.slot() + margin_slots;
            }
            self.review_obedience();
        }
    }

    /// Returns whether a segment could be of use. Other nodes save the work of decoding it.
    pub(super) fn needs_segments(&self) -> bool {
        self.grid.own_term.is_some()
            || self.ballot().is_none()
            || self.is_lagging()
            || self.count_slots_since(self.health.quorum_time) > self.timing.get_appeal_slots() / 2
    }

    pub(super) fn handle_segment(&mut self, segment: Segment) {
        if let Segment::Checkpoint(segment) = segment {
            return self.handle_checkpoint_segment(segment);
        }
        self.catch_up.add_segment(segment);
        self.request_segment_check();
    }

    fn request_segment_check(&mut self) {
        if let Some(segment @ Segment::Chain { base_height, .. }) =
            self.catch_up.start_verification(self.chain.view().get_tip_ledger().height())
        {
            let model = self.chain.load_model(base_height + 1);
            let base = if base_height > self.chain.height() {
                self.chain.view().get_tip_ledger()
            } else {
                self.chain.ledger()
            };
            let (ledger, signer) = (base.clone(), self.signer.clone());
            self.outbox.request_job(self.now + SLOT_US, move || {
                Computed::Segment(Box::new(verify_segment(&segment, ledger, &model, &signer.scheme)))
            });
        }
    }

    pub(super) fn apply_segment(&mut self, segment: VerifiedSegment) {
        segment.commits.iter().for_each(|(candidate, certificate)| self.commit_block(candidate, *certificate));
        // A child of the tip commits nothing yet, but an overheard proposal may build on it.
        segment.commits.iter().take(1).for_each(|(candidate, _)| self.chain.add_candidate(candidate));
        segment.tip.iter().for_each(|tip| self.apply_attestation(tip));
        if let Some(mismatch) = segment.mismatch.filter(|mismatch| mismatch.height == self.chain.height() + 1) {
            self.health.divergence.record_mismatch(mismatch, self.now);
        }
        self.catch_up.finish_verification();
        self.request_segment_check();
        self.request_evaluation();
    }
}
