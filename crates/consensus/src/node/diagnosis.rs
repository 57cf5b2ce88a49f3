//! What nodes tell each other for their operators' sake.

use slotledger_core_api::{Event, PeerProblem, PeerStatus};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::RULE_VERSION;
use slotledger_link::{ForeignCause, GridTime, LocalTime};

use super::Node;
use crate::wire::{Position, Profile};

impl Node {
    pub(super) fn check_divergence(&mut self) {
        let height = self.chain.height() + 1;
        if height <= self.health.confirmed_height && self.health.divergence.record_lag(self.now) {
            self.outbox.emit_event(Event::Diverged { height });
        }
    }

    pub(super) fn get_profile(&self) -> Profile {
        let version_parts =
            [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
        Profile {
            software_version: version_parts.map(|part| part.parse().unwrap_or(u8::MAX)),
            date: self.health.date,
            has_diverged: self.health.divergence.is_confirmed() || self.chain.ledger().rule_version() > RULE_VERSION,
            is_disk_lost: self.mempool.recovery().is_disk_lost(self.chain.ledger()),
            is_deaf: self.grid.peers.count_recent_owners(self.get_slot()) == 0,
        }
    }

    pub(super) fn list_peer_statuses(&self, now: LocalTime) -> Vec<PeerStatus> {
        let (time, foreign_senders) = (self.link.to_grid(now), self.link.list_foreign_senders(now));
        let describe_peer = |depot: NodeIndex| {
            let peer = &self.grid.peers[depot];
            let foreign_cause = foreign_senders.iter().find(|(sender, _)| *sender == depot).map(|(_, cause)| *cause);
            let problem = match (foreign_cause, peer.profile.unwrap_or_default()) {
                (Some(ForeignCause::NotMember), _) => Some(PeerProblem::NotMember),
                (Some(ForeignCause::UnknownSigningKey), _) => Some(PeerProblem::UnknownSigningKey),
                (Some(ForeignCause::OldLinkKey), _) => Some(PeerProblem::OldLinkKey),
                (Some(ForeignCause::RadioFormat(version)), _) => Some(PeerProblem::RadioFormat(version)),
                (_, Profile { is_deaf: true, .. }) => Some(PeerProblem::Deaf),
                (_, Profile { has_diverged: true, .. }) => Some(PeerProblem::Diverged),
                (_, Profile { is_disk_lost: true, .. }) => Some(PeerProblem::DiskLost),
                _ => peer.report.progress.is_lagging().then_some(PeerProblem::Lagging),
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
