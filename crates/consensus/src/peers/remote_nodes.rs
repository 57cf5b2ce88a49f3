//! Finds the nodes that need a backbone, and rates the gateways by what those nodes have got through (rules D7 and D8).

use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};
use slotledger_ledger::Committee;

use super::link_quality::DEAD_LINK_QUALITY;
use super::table::Peers;
use crate::timing::Slot;
use crate::wire::NeighborList;

/// A node needs no backbone if this node receives this share of its owner frames.
const DIRECT_LINK_QUALITY: f32 = 0.72;

impl Peers {
    /// Returns the members of `committee` that need a backbone: the shadowed nodes and their peers, as far as this node
    /// hears them badly. Frames from before `min_slot` do not count.
    pub fn find_remote_nodes(&self, committee: &Committee, min_slot: Slot) -> NodeSet {
        let is_remote = |&node: &NodeIndex| {
            let quality = self.matrix().get_own_quality(node);
            // Without terrain few nodes publish rows, which could refute a list.
            // A node that lacks the link key calls itself remote, but its beacons arrive.
            quality < DIRECT_LINK_QUALITY
                && (self.channel().has_terrain()
                    || self[node].link.heard_slot() < Some(min_slot) && quality < DEAD_LINK_QUALITY)
        };
        let lists = self.neighbor_lists();
        // An old list must not make a node remote that was heard afterwards, and is now off.
        let list_claimed_nodes = |list: &NeighborList| {
            self.filter_nodes(lists.add_peers([list.node].into_iter().collect()), |peer| {
                self.channel().has_terrain() || peer.link.heard_slot() < Some(list.slot)
            })
        };
        let claims = lists.get_signers().iter().filter_map(|node| lists.find_list(node)).map(list_claimed_nodes);
        let nodes = claims.fold(NodeSet::new(), |all, nodes| all.union(&nodes)).intersection(&committee.members());
        let nodes: NodeSet = nodes.iter().filter(is_remote).collect();
        nodes.difference(&self.matrix().filter_central_nodes(nodes, committee.max_faulty()))
    }

    /// Records that of the backbone's `nodes`, only `active_nodes` have passed on reports in a plan.
    pub fn record_backbone_result(&mut self, nodes: NodeSet, active_nodes: NodeSet) {
        for node in 0..MAX_NODE_COUNT as NodeIndex {
            let has_relayed = nodes.contains(node).then(|| active_nodes.contains(node));
            self.get_peer_mut(node).reputation.record_backbone_result(has_relayed);
        }
    }

    /// Rates the `gateways` since the previous block, before [`Self::record_block`] for the block with batches of
    /// `depots`. One has worked if a node that names it, or a peer of such a node, has a batch in that block or has
    /// voted, which no summary can fake.
    pub fn rate_gateways(&mut self, gateways: NodeSet, depots: NodeSet) {
        let (lists, min_slot) = (self.neighbor_lists(), self.rounds().get_block_time().slot());
        let has_worked = |&gateway: &NodeIndex| {
            let is_client =
                |&node: &NodeIndex| lists.find_list(node).is_some_and(|list| list.get_gateways().contains(gateway));
            let clients = lists.add_peers(lists.get_signers().iter().filter(is_client).collect());
            clients.iter().any(|node| depots.contains(node) || self[node].reputation.vote_slot() > min_slot)
        };
        let working_gateways: NodeSet = gateways.iter().filter(has_worked).collect();
        for node in 0..MAX_NODE_COUNT as NodeIndex {
            let result = gateways.contains(node).then(|| working_gateways.contains(node));
            self.get_peer_mut(node).reputation.record_gateway_result(result);
        }
    }
}
