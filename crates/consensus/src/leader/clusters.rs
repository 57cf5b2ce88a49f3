//! Groups the shadowed nodes into clusters, and draws each cluster's gateways and head (rules D7 and D8).

use rand::Rng;
use rand::seq::SliceRandom;
use slotledger_crypto::{NodeIndex, NodeSet};

use super::context::Context;
use crate::peers::NeighborLists;
use crate::wire::{Backbone, LinkClass, MAX_BACKBONE_COUNT, Progress};

/// The probability that a gateway serves a remote node over a link of each class. It allows for a faulty gateway.
const DELIVERY_RATES: [f32; 4] = [0.0, 0.3, 0.55, STRONG_DELIVERY_RATE];
pub const STRONG_DELIVERY_RATE: f32 = 0.75;
const GATEWAY_COUNT: usize = 2;
/// A further gateway needs this share of the best one's rating.
const MIN_RATING_SHARE: f32 = 0.55;
/// Each rating is multiplied by a random factor from this to 1.
const MIN_GATEWAY_DRAW: f32 = 0.6;
/// A head is added if the gateways miss a remote node with a greater probability.
const MAX_MISS_RATE: f32 = 0.1;

/// Remote nodes that hear each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cluster {
    /// The first node, and those of its peers whose lists name it too. Only their lists choose the backbone.
    pub signers: NodeSet,
    /// Those, the later nodes that hear many of them, and the peers of both.
    pub nodes: NodeSet,
}

/// Returns the clusters of the shadowed nodes in `order`. Only a node's own list assigns it to a cluster, so that liars
/// cannot draw it into theirs.
pub fn list_clusters(lists: &NeighborLists, order: &[NodeIndex]) -> Vec<Cluster> {
    let (shadowed_nodes, mut clusters) = (NodeSet::from_iter(order.iter().copied()), Vec::<Cluster>::new());
    let get_peers =
        |node| lists.find_list(node).map(|list| list.peers.intersection(&shadowed_nodes)).unwrap_or_default();
    for &node in order {
        let peers = get_peers(node);
        let is_member = |cluster: &Cluster| {
            cluster.signers.contains(node) || 3 * peers.intersection(&cluster.signers).len() > peers.len()
        };
        let index = clusters.iter().position(is_member).unwrap_or_else(|| {
            let signers = shadowed_nodes
                .iter()
                .filter(|&other| other == node || peers.contains(other) && get_peers(other).contains(node));
            clusters.push(Cluster { signers: signers.collect(), nodes: NodeSet::new() });
            clusters.len() - 1
        });
        clusters[index].nodes = clusters[index].nodes.union(&lists.add_peers([node].into_iter().collect()));
    }
    clusters
}

/// Returns each cluster's remote nodes with its backbone. The order is random, so that false clusters cannot displace
/// a true one for long.
pub fn select_backbones(context: &Context, rng: &mut impl Rng) -> Vec<(NodeSet, Backbone)> {
    let (mut order, remote_nodes) = (Vec::from_iter(context.find_shadowed_nodes().iter()), context.find_remote_nodes());
    order.shuffle(rng);
    let mut routes: Vec<(NodeSet, Backbone)> = Vec::new();
    for cluster in list_clusters(context.peers.neighbor_lists(), &order) {
        let nodes = cluster.nodes.intersection(&remote_nodes);
        let Some(backbone) = select_backbone(context, &Cluster { nodes, ..cluster }, rng) else { continue };
        // While few lists are known, one side valley can look like several.
        match routes.iter_mut().find(|(_, known)| !known.gateways.intersection(&backbone.gateways).is_empty()) {
            Some((known_nodes, known)) => {
                *known_nodes = known_nodes.union(&nodes);
                (known.gateways, known.heads) =
                    (known.gateways.union(&backbone.gateways), known.heads.union(&backbone.heads));
            }
            None => routes.push((nodes, backbone)),
        }
        if routes.len() == MAX_BACKBONE_COUNT {
            break;
        }
    }
    routes
}

/// Returns the probability that `gateway` serves `node`. The link has the lower class of its two ends.
pub fn get_delivery_rate(context: &Context, gateway: NodeIndex, node: NodeIndex) -> f32 {
    let listed_class = context.peers.neighbor_lists().find_list(node).map(|list| list.get_class(gateway));
    let class = listed_class.into_iter().chain(context.peers.matrix().find_class(gateway, node)).min();
    DELIVERY_RATES[class.unwrap_or(LinkClass::Dead) as usize]
}

/// Each signer of a cluster with the probability that the gateways so far miss it.
type MissRates = Vec<(NodeIndex, f32)>;

/// Draws the gateways and the head of `cluster`. Returns `None` if no node can be a gateway.
fn select_backbone(context: &Context, cluster: &Cluster, rng: &mut impl Rng) -> Option<Backbone> {
    let peers = context.peers;
    let unserved_nodes = peers.filter_nodes(cluster.nodes, |peer| {
        peer.progress.is_lagging() || peers.rounds().count_rounds_since(peer.progress.report_time()) > 1
    });
    let gateway_count = GATEWAY_COUNT + usize::from(4 * unserved_nodes.len() > cluster.nodes.len());
    let (gateways, miss_rates) = select_gateways(context, cluster.signers, gateway_count, rng);
    let needs_head = cluster.nodes.len() > 1
        && (!unserved_nodes.is_empty() || miss_rates.iter().any(|&(_, rate)| rate > MAX_MISS_RATE));
    let heads = needs_head.then(|| select_head(context, &miss_rates, rng)).flatten().into_iter().collect();
    (!gateways.is_empty()).then_some(Backbone { gateways, heads })
}

/// Draws up to `count` of the gateways that `signers` name. The draw is random, so that a slightly better claim does
/// not always win.
fn select_gateways(context: &Context, signers: NodeSet, count: usize, rng: &mut impl Rng) -> (NodeSet, MissRates) {
    let (peers, lists) = (context.peers, context.peers.neighbor_lists());
    let min_slot = context.start.slot().saturating_sub(context.timing.get_short_term_slots());
    let named_nodes = signers
        .iter()
        .filter_map(|node| lists.find_list(node))
        .fold(NodeSet::new(), |all, list| all.union(&list.get_gateways()));
    let candidates = named_nodes.intersection(&context.get_followers()).difference(&peers.suspects());
    let mut candidates = peers.filter_nodes(candidates, |peer| peer.link.active_slot() >= min_slot);
    if named_nodes.contains(context.index) {
        candidates.insert(context.index);
    }
    let rate_gateway = |gateway: NodeIndex, miss_rates: &MissRates| {
        let reputation = &peers[gateway].reputation;
        let gain: f32 = miss_rates.iter().map(|&(node, rate)| rate * get_delivery_rate(context, gateway, node)).sum();
        // The leader does not hear itself, and so is the last choice.
        gain * reputation.gateway_trust()
            * (0.1 + peers.matrix().get_own_quality(gateway))
            * (1.05 - reputation.gateway_failure_rate().max(reputation.relay_failure_rate()))
    };
    let initial_rates = MissRates::from_iter(signers.iter().map(|node| (node, 1.0)));
    // The gateways share their windows equally, so a poor one would take windows from a good one.
    let (mut gateways, mut miss_rates, mut min_rating) = (NodeSet::new(), initial_rates.clone(), 0.0_f32);
    while gateways.len() < count {
        let is_adequate = |&gateway: &NodeIndex| rate_gateway(gateway, &initial_rates) > min_rating;
        let draws = candidates.difference(&gateways).iter().filter(is_adequate).map(|gateway| {
            let readiness = if peers[gateway].progress.is_lagging() { 0.5 } else { 1.0 };
            (rate_gateway(gateway, &miss_rates) * readiness * rng.random_range(MIN_GATEWAY_DRAW..1.0), gateway)
        });
        let Some((_, gateway)) = draws.max_by(|left, right| left.0.total_cmp(&right.0)) else { break };
        gateways.insert(gateway);
        min_rating = min_rating.max(MIN_RATING_SHARE * rate_gateway(gateway, &initial_rates));
        miss_rates.iter_mut().for_each(|(node, rate)| *rate *= 1.0 - get_delivery_rate(context, gateway, *node));
    }
    (gateways, miss_rates)
}

/// Draws one of the signers that receive the gateways best.
fn select_head(context: &Context, miss_rates: &MissRates, rng: &mut impl Rng) -> Option<NodeIndex> {
    let peers = context.peers;
    let rate_head = |&(node, miss_rate): &(NodeIndex, f32)| {
        let peer = &peers[node];
        let readiness = match peer.progress.state() {
            _ if peers.rounds().count_rounds_since(peer.progress.report_time()) > 2 => 0.3,
            Progress::Ready(_) => 1.0,
            _ => 0.6,
        };
        let reception_rate = (1.0 - miss_rate).powi(2) * (1.05 - peer.reputation.gateway_failure_rate());
        (reception_rate * readiness * rng.random_range(0.7..1.0), node)
    };
    let heads = miss_rates.iter().filter(|&&(node, rate)| rate < 1.0 && !peers.suspects().contains(node));
    heads.map(rate_head).max_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, node)| node)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use slotledger_crypto::Signature;

    use super::*;
    use crate::wire::{NeighborList, SignedNeighborList};

    /// Returns the lists in which each node of a first range names those of the second as its peers.
    fn create_lists(groups: &[(Range<NodeIndex>, Range<NodeIndex>)]) -> NeighborLists {
        let mut lists = NeighborLists::default();
        for (nodes, peers) in groups {
            for node in nodes.clone() {
                let list = NeighborList {
                    node,
                    peers: peers.clone().filter(|&peer| peer != node).collect(),
                    ..Default::default()
                };
                lists.insert_list(SignedNeighborList { list, signature: Signature([0; Signature::BYTES]) });
            }
        }
        lists
    }

    fn list_signers(lists: &NeighborLists, first_node: NodeIndex) -> Vec<NodeSet> {
        let order = Vec::from_iter([first_node].into_iter().chain(lists.get_signers().iter()));
        list_clusters(lists, &order).iter().map(|cluster| cluster.signers).collect()
    }

    #[test]
    fn each_side_valley_is_one_cluster_although_some_lists_omit_its_first_node() {
        let lists = create_lists(&[(120..135, 120..135), (135..145, 135..145), (145..150, 138..150)]);
        assert_eq!(list_signers(&lists, 135), [NodeSet::from_iter(135..145), NodeSet::from_iter(120..135)]);
    }

    #[test]
    fn liars_that_name_a_side_valley_as_their_peers_do_not_absorb_it() {
        let lists = create_lists(&[(110..135, 110..150), (135..150, 135..150)]);
        let clusters = list_signers(&lists, 110);
        assert_eq!(clusters[0], NodeSet::from_iter(110..135));
        assert_eq!(clusters[1], NodeSet::from_iter(135..150));
    }
}
