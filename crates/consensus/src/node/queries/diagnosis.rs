//! What nodes tell each other for their operators' sake.

use slotledger_core_api::{PeerProblem, PeerStatus};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::RULE_VERSION;
use slotledger_link::{ForeignCause, GridTime, LocalTime};

use crate::node::state::Node;
use crate::timing::Slot;
use crate::wire::{DivergenceState, Position, Profile};

/// A node is deaf if it hears none of this many owners in a row.
const DEAF_SLOTS: Slot = 64;

impl Node {
    pub(in crate::node) fn get_divergence_state(&self) -> DivergenceState {
        if self.chain.ledger().rule_version() > RULE_VERSION {
            return DivergenceState::Confirmed;
        }
        self.divergence.get_state(self.now, self.network_height.confirmed_height() > self.chain.height())
    }

    pub(in crate::node) fn get_profile(&self) -> Profile {
        let version_parts =
            [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Profile {
            software_version: version_parts.map(|part| part.parse().unwrap_or(u8::MAX)),
            divergence: self.get_divergence_state(),
            is_disk_lost: self.mempool.recovery().is_disk_lost(self.chain.ledger()),
            // A node that has just joined its grid has had no time to hear an owner.
            is_deaf: self.get_slot() >= self.grid.start_slot + self.scale_owner_slots(DEAF_SLOTS) && self.is_isolated(),
        }
    }

    /// Returns the duration in which members own about `slot_count` slots. Those of suspended depots stay empty.
    pub(in crate::node) fn scale_owner_slots(&self, slot_count: Slot) -> Slot {
        let member_count = self.chain.ledger().committee().members().len();
        slot_count * (self.timing.node_count() / member_count.max(1)).max(1) as Slot
    }

    /// Returns whether this node has heard no owner for long, or none at all on a grid that is no longer new.
    pub(in crate::node) fn is_isolated(&self) -> bool {
        let last_slot =
            (0..self.timing.node_count() as NodeIndex).filter_map(|node| self.grid.peers[node].link.owner_slot()).max();
        let end_slot = last_slot.map_or(0, |slot| slot + self.scale_owner_slots(DEAF_SLOTS));
        // Nodes that await a proof send requests, and leave most of their owner windows unused.
        let hears_requests =
            self.proof_receiver.frame_time().is_some_and(|time| self.count_slots_since(time) < DEAF_SLOTS);
        self.get_slot() >= end_slot.max(self.grid.start_slot + DEAF_SLOTS)
            && !hears_requests
            && !self.link.is_key_missing()
    }

    pub(in crate::node) fn list_peer_statuses(&self, now: LocalTime) -> Vec<PeerStatus> {
        let (time, foreign_senders) = (self.link.to_grid(now), self.link.list_foreign_senders(now));
        let network_height = self.chain.height().max(self.network_height.confirmed_height());
        let describe_peer = |depot: NodeIndex| {
            let peer = &self.grid.peers[depot];
            let foreign_cause = foreign_senders.iter().find(|(sender, _)| *sender == depot).map(|(_, cause)| *cause);
            // A node also reports a lag when it only misses the plans, as in a stall.
            let is_behind =
                peer.progress.is_lagging() && peer.progress.position() < Some(Position::Chain(network_height));
            let problem = match (foreign_cause, peer.progress.profile().unwrap_or_default()) {
                (Some(ForeignCause::NotMember), _) => Some(PeerProblem::NotMember),
                (Some(ForeignCause::UnknownSigningKey), _) => Some(PeerProblem::UnknownSigningKey),
                (Some(ForeignCause::OldLinkKey), _) => Some(PeerProblem::OldLinkKey),
                (Some(ForeignCause::RadioFormat(version)), _) => Some(PeerProblem::RadioFormat(version)),
                (_, Profile { is_deaf: true, .. }) => Some(PeerProblem::Deaf),
                (_, Profile { divergence: DivergenceState::Confirmed, .. }) => Some(PeerProblem::Diverged),
                (_, Profile { is_disk_lost: true, .. }) => Some(PeerProblem::DiskLost),
                _ => is_behind.then_some(PeerProblem::Lagging),
            };
            let get_age_us = |slot| Some((time? - GridTime::of_slot(slot)).max(0));
            PeerStatus {
                depot,
                heard_age_us: peer.link.heard_slot().and_then(get_age_us),
                heartbeat: match peer.progress.own_position() {
                    Some(Position::Chain(height)) => Some(height).zip(get_age_us(peer.progress.heartbeat_slot())),
                    _ => None,
                },
                height: peer.progress.estimate_height(),
                software_version: peer.progress.profile().map(|profile| profile.software_version),
                problem,
            }
        };
        (0..self.timing.node_count() as NodeIndex)
            .filter(|&depot| depot != self.signer.index)
            .map(describe_peer)
            .collect()
    }
}
