//! This node's part in the admission of joining depots (rules W1 to W3).

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_link::LocalTime;

use crate::node::state::Node;
use crate::timing::Slot;
use crate::wire::{DivergenceState, Position};

/// A depot stays ready for this many rotations after its last report, or in a small ring for [`MIN_READY_SLOTS`].
/// A joining depot reports once in a rotation, and a shorter time would make the members' entries follow the losses.
const READY_ROTATION_COUNT: Slot = 5;
const MIN_READY_SLOTS: Slot = 300;
/// A node that lacks this many blocks gets them within one poll.
const MAX_READY_LAG_BLOCKS: u64 = 3;

impl Node {
    /// Returns whether the committee at this node's height has this node as a joining depot, with its key.
    pub(in crate::node) fn is_joining(&self) -> bool {
        let committee = self.chain.ledger().committee();
        committee.joining_depots().contains(self.signer.index) && self.signer.has_key_in(committee)
    }

    /// Returns whether the last block may have admitted this depot. The new quorum needs its vote for the very block
    /// that commits its boot entry, as at genesis.
    pub(in crate::node) fn is_just_admitted(&self) -> bool {
        let (ledger, index) = (self.chain.ledger(), self.signer.index);
        ledger.get_link_key_envelope(index).is_some_and(|(height, _)| height == ledger.height())
            && self.is_member()
            && ledger.get_next_sequence(index) == 0
    }

    /// Returns the depots that could vote at once if the wave entered now, or none while no wave is joining. If those make
    /// its quorum, they commit the boot entries of the joining depots with a lost disk, which are then ready too.
    pub(in crate::node) fn list_ready_depots(&self, now: LocalTime) -> NodeSet {
        let committee = self.chain.ledger().committee();
        if committee.joining_depots().is_empty() {
            return NodeSet::new();
        }
        let ready_slots = (READY_ROTATION_COUNT * self.timing.node_count() as Slot).max(MIN_READY_SLOTS);
        let min_slot = self.link.to_grid(now).unwrap_or_default().slot().saturating_sub(ready_slots);
        let is_ready = |&depot: &NodeIndex| {
            let peer = &self.grid.peers[depot];
            let min_position = Position::Chain(peer.progress.report_height().saturating_sub(MAX_READY_LAG_BLOCKS));
            let is_level = !peer.progress.is_lagging()
                || matches!(peer.progress.position(), Some(position @ Position::Chain(_)) if position >= min_position);
            let is_healthy = peer.progress.profile().map(|it| !it.is_deaf && it.divergence == DivergenceState::None);
            // Any holder of the link key can forge another depot's frames, except for its beacons.
            let is_proven =
                committee.members().contains(depot) || is_healthy.is_some() && self.link.has_current_beacon(depot);
            depot == self.signer.index
                || peer.link.heard_slot() >= Some(min_slot) && is_level && is_healthy != Some(false) && is_proven
        };
        let depots: NodeSet = committee.get_link_depots().iter().filter(is_ready).collect();
        let lost_depots =
            self.grid.peers.filter_nodes(depots, |peer| peer.progress.profile().is_some_and(|it| it.is_disk_lost));
        let voters = depots.difference(&lost_depots);
        match voters.len() >= committee.count_wave_quorum() {
            true => voters.union(&lost_depots.intersection(&committee.joining_depots())),
            false => voters,
        }
    }
}
