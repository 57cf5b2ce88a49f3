//! Finds the nodes that need a backbone, and rates the gateways by what those nodes have got through (rules D7 and D8).

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};
use slotledger_ledger::Committee;

use super::link_quality::{DEAD_LINK_QUALITY, WEAK_LINK_QUALITY};
use super::table::Peers;
use crate::timing::Slot;

/// A node needs no backbone if this node receives this share of its owner frames.
const DIRECT_LINK_QUALITY: f32 = 0.72;

impl Peers {
    /// Returns the members of `committee` that need a backbone: others call them remote, and this node hears them
    /// badly. Evidence from before `min_slot` does not count.
    pub fn find_remote_nodes(&self, committee: &Committee, min_slot: Slot) -> NodeSet {
        let matrix = self.matrix();
        let online_nodes = self.filter_nodes(committee.members(), |peer| peer.link.active_slot() >= min_slot);
        // A claim from a cold start must not make a node remote that was heard afterwards, and is now off.
        let list_claimed_nodes = |claimant: NodeIndex| {
            self.filter_nodes(matrix.get_remote_nodes(claimant), |peer| {
                self.channel().has_terrain() || peer.link.heard_slot() < Some(self[claimant].progress.heartbeat_slot())
            })
        };
        let claimed_nodes = online_nodes.iter().fold(NodeSet::new(), |all, node| all.union(&list_claimed_nodes(node)));
        let is_remote = |&node: &NodeIndex| {
            let (link, quality) = (&self[node].link, matrix.get_own_quality(node));
            // Some nodes hear only a head.
            let is_relayed = link.relayed_slot() >= Some(min_slot) && quality < WEAK_LINK_QUALITY;
            (claimed_nodes.contains(node) || is_relayed)
                && quality < DIRECT_LINK_QUALITY
                // Without terrain few nodes publish rows, and frames from a cold start list nodes that are not remote.
                // A node that lacks the link key calls itself remote, but its beacons arrive.
                && (self.channel().has_terrain() || link.heard_slot() < Some(min_slot) && quality < DEAD_LINK_QUALITY)
        };
        let nodes: NodeSet = committee.members().iter().filter(is_remote).collect();
        nodes.difference(&matrix.filter_central_nodes(nodes, committee.max_faulty()))
    }

    /// Records that the backbone has passed on reports of `nodes` in `slot`.
    pub fn record_relayed_nodes(&mut self, nodes: NodeSet, slot: Slot) {
        nodes.iter().for_each(|node| self.get_peer_mut(node).link.record_backbone_report(slot));
    }

    /// Records that of the backbone's `nodes`, only `active_nodes` have passed on reports in a plan.
    pub fn record_backbone_result(&mut self, nodes: NodeSet, active_nodes: NodeSet) {
        for node in 0..MAX_NODE_COUNT as NodeIndex {
            let has_relayed = nodes.contains(node).then(|| active_nodes.contains(node));
            self.get_peer_mut(node).reputation.record_backbone_result(has_relayed);
        }
    }

    /// Rates the `gateways` since the previous block, before [`Self::record_block`] for the block with batches of
    /// `depots`. They have worked if one of `remote_nodes` has a batch in it or has voted, which no summary can fake.
    pub fn rate_gateways(&mut self, gateways: NodeSet, remote_nodes: NodeSet, depots: NodeSet) {
        let min_slot = self.rounds().get_block_time().slot();
        let has_worked =
            remote_nodes.iter().any(|node| depots.contains(node) || self[node].reputation.vote_slot() > min_slot);
        for node in 0..MAX_NODE_COUNT as NodeIndex {
            self.get_peer_mut(node).reputation.record_gateway_result(gateways.contains(node).then_some(has_worked));
        }
    }
}
