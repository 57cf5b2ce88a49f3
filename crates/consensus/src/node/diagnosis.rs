//! What nodes tell each other for their operators' sake.

use slotledger_core_api::{Event, PeerProblem, PeerStatus};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::RULE_VERSION;
use slotledger_link::{ForeignCause, GridTime, LocalTime};

use super::Node;
use super::outbox::Computed;
use crate::divergence::Mismatch;
use crate::statement::{compute_content_hash, get_result_message};
use crate::timing::{SLOT_US, Slot};
use crate::wire::{Bulletin, DiskClaim, DivergenceState, Frame, Position, Profile, SignedResult, get_hash_prefix};

/// A node is deaf if it hears none of this many owners in a row.
const DEAF_SLOTS: Slot = 64;

impl Node {
    pub(super) fn get_divergence_state(&self) -> DivergenceState {
        if self.chain.ledger().rule_version() > RULE_VERSION {
            return DivergenceState::Confirmed;
        }
        self.health.divergence.get_state(self.now, self.health.confirmed_height > self.chain.height())
    }

    pub(super) fn record_result_request(&mut self, bulletin: &Bulletin) {
        if let Position::Chain(height) = bulletin.position
            && height < self.chain.height()
            && bulletin.profile.is_some_and(|profile| profile.divergence == DivergenceState::Suspected)
        {
            self.health.result_requests.record_request(height + 1);
        }
    }

    /// Returns the answer to a request, if one is due in the owner window of `slot`.
    pub(super) fn build_result_frame(&mut self, slot: Slot) -> Option<Frame> {
        let height = self.health.result_requests.take_height(slot, self.timing.node_count())?;
        let certified = self.chain.get_block(height)?;
        let (content_hash, hash_prefix) =
            (compute_content_hash(&certified.block), get_hash_prefix(&certified.block_hash));
        let signature =
            self.signer.sign(&get_result_message(&self.chain.ledger().chain_id(), &content_hash, hash_prefix));
        Some(Frame::Result(SignedResult { content_prefix: get_hash_prefix(&content_hash), hash_prefix, signature }))
    }

    pub(super) fn request_result_check(&mut self, owner: NodeIndex, result: SignedResult) {
        let (chain_id, committee) = (self.chain.ledger().chain_id(), self.chain.ledger().committee());
        if let Some(mismatch) = self.health.divergence.find_mismatch(owner, &result)
            && committee.members().contains(owner)
        {
            let (signer, public_key) = (self.signer.clone(), committee.public_keys()[usize::from(owner)]);
            self.outbox.request_job(self.now + 10 * SLOT_US, move || {
                let message = get_result_message(&chain_id, &mismatch.content_hash, result.hash_prefix);
                let is_valid = signer.scheme.verify(&public_key, &message, &result.signature);
                Computed::OtherResult(is_valid.then_some((mismatch, owner)))
            });
        }
    }

    pub(super) fn apply_other_result(&mut self, result: Option<(Mismatch, NodeIndex)>) {
        if let Some((mismatch, signer)) = result
            && self.health.divergence.record_signer(&mismatch, signer, self.chain.ledger().committee().max_faulty())
        {
            self.outbox.emit_event(Event::Diverged { height: mismatch.height });
        }
    }

    pub(super) fn get_profile(&self) -> Profile {
        let version_parts =
            [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Profile {
            software_version: version_parts.map(|part| part.parse().unwrap_or(u8::MAX)),
            date: self.health.date,
            divergence: self.get_divergence_state(),
            disk: self.get_disk_claim(),
            // A node that has just joined its grid has had no time to hear an owner.
            is_deaf: self.get_slot() >= self.grid.start_slot + self.scale_owner_slots(DEAF_SLOTS) && self.is_isolated(),
        }
    }

    /// Returns the duration in which members own about `slot_count` slots. Those of suspended depots stay empty.
    pub(super) fn scale_owner_slots(&self, slot_count: Slot) -> Slot {
        let member_count = self.chain.ledger().committee().members().len();
        slot_count * (self.timing.node_count() / member_count.max(1)).max(1) as Slot
    }

    /// Returns whether this node has heard no owner for long, or none at all on a grid that is no longer new.
    pub(super) fn is_isolated(&self) -> bool {
        let last_slot =
            (0..self.timing.node_count() as NodeIndex).filter_map(|node| self.grid.peers[node].owner_slot).max();
        let end_slot = last_slot.map_or(0, |slot| slot + self.scale_owner_slots(DEAF_SLOTS));
        // Nodes that await a proof send requests, and leave most of their owner windows unused.
        let hears_requests =
            self.proof_receiver.frame_time.is_some_and(|time| self.count_slots_since(time) < DEAF_SLOTS);
        self.get_slot() >= end_slot.max(self.grid.start_slot + DEAF_SLOTS)
            && !hears_requests
            && !self.link.is_key_missing()
    }

    pub(super) fn list_peer_statuses(&self, now: LocalTime) -> Vec<PeerStatus> {
        let (time, foreign_senders) = (self.link.to_grid(now), self.link.list_foreign_senders(now));
        let network_height = self.chain.height().max(self.health.confirmed_height);
        let describe_peer = |depot: NodeIndex| {
            let peer = &self.grid.peers[depot];
            let foreign_cause = foreign_senders.iter().find(|(sender, _)| *sender == depot).map(|(_, cause)| *cause);
            // A node also reports a lag when it only misses the plans, as in a stall.
            let is_behind = peer.report.progress.is_lagging() && peer.position < Some(Position::Chain(network_height));
            let problem = match (foreign_cause, peer.profile.unwrap_or_default()) {
                (Some(ForeignCause::NotMember), _) => Some(PeerProblem::NotMember),
                (Some(ForeignCause::UnknownSigningKey), _) => Some(PeerProblem::UnknownSigningKey),
                (Some(ForeignCause::OldLinkKey), _) => Some(PeerProblem::OldLinkKey),
                (Some(ForeignCause::RadioFormat(version)), _) => Some(PeerProblem::RadioFormat(version)),
                (_, Profile { is_deaf: true, .. }) => Some(PeerProblem::Deaf),
                (_, Profile { divergence: DivergenceState::Confirmed, .. }) => Some(PeerProblem::Diverged),
                (_, Profile { disk: DiskClaim::Lost, .. }) => Some(PeerProblem::DiskLost),
                _ => is_behind.then_some(PeerProblem::Lagging),
            };
            let height = match peer.position {
                // A node that follows the plans has their height, which its last bulletin may predate.
                _ if peer.report_time.slot() > peer.bulletin_slot && !peer.report.progress.is_lagging() => {
                    Some(peer.report_height)
                }
                Some(Position::Chain(height)) => Some(height),
                _ => None,
            };
            PeerStatus {
                depot,
                heard_age_us: time.zip(peer.heard_slot).map(|(time, slot)| (time - GridTime::of_slot(slot)).max(0)),
                height,
                software_version: peer.profile.map(|profile| profile.software_version),
                date: peer.profile.and_then(|profile| profile.date),
                problem,
            }
        };
        (0..self.timing.node_count() as NodeIndex)
            .filter(|&depot| depot != self.signer.index)
            .map(describe_peer)
            .collect()
    }
}
