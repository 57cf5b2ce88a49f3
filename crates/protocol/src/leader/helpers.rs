//! Finds helpers for nodes whose links are too poor for the relays to reach, as at the end of a valley (rule D4).
//!
//! A node that keeps lagging names the peer that it hears best. That peer then repeats each directive and sends
//! enough symbols of each transfer for its neighbours to decode it.

use std::collections::{BTreeMap, VecDeque};

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};
use slotledger_crypto::{NodeIndex, NodeSet};

const MAX_HELPERS: usize = 4;
/// More laggards than this have returned from an outage, or lie.
const MAX_HELPED_NODES: usize = 12;
/// On an even channel, a node gets a helper when it lags in this many collections that are at most `MEMORY_BLOCKS` apart.
const LAG_COUNT_THRESHOLD: u32 = 2;
const MEMORY_BLOCKS: u64 = 20;
/// How long a helper serves. On an even channel the node has probably only been away, so it is brief.
const UNEVEN_SERVICE_BLOCKS: u64 = 150;
const EVEN_SERVICE_BLOCKS: u64 = 3;
/// A node that still lags this long after it got a helper also gets the peer that it names then.
const TRIAL_BLOCKS: u64 = 3;

struct Assignment {
    node: NodeIndex,
    helper: NodeIndex,
    since_height: u64,
    until_height: u64,
}

#[derive(Default)]
pub struct Helpers {
    /// The peer that each node has last named.
    best_peers: BTreeMap<NodeIndex, NodeIndex>,
    /// For each node, the number of collections in which it lagged, and the height of the last.
    lag_counts: BTreeMap<NodeIndex, (u32, u64)>,
    /// Oldest first.
    assignments: VecDeque<Assignment>,
}

impl Helpers {
    pub fn get_best_peer(&self, node: NodeIndex) -> Option<NodeIndex> {
        self.best_peers.get(&node).copied()
    }

    pub fn record_peers(&mut self, best_peers: BTreeMap<NodeIndex, NodeIndex>) {
        self.best_peers.extend(best_peers);
    }

    /// Returns the best peers of a few of `nodes`. A random one of `eligible_nodes` stands in for an unknown peer.
    pub fn pick_peers(&self, nodes: &NodeSet, eligible_nodes: &NodeSet, rng: &mut impl Rng) -> Vec<NodeIndex> {
        let mut nodes: Vec<_> = nodes.iter().collect();
        nodes.shuffle(rng);
        nodes.sort_by_key(|node| !self.best_peers.contains_key(node));
        let pick_peer = |node| {
            let best_peer = self.best_peers.get(node).copied().filter(|&peer| eligible_nodes.contains(peer));
            best_peer.or_else(|| eligible_nodes.iter().choose(rng))
        };
        nodes.iter().take(MAX_HELPERS).filter_map(pick_peer).collect()
    }

    /// Records the nodes that lagged at `height`.
    pub fn record_laggards(&mut self, laggards: &NodeSet, height: u64, is_uneven: bool) {
        self.assignments.retain(|assignment| height <= assignment.until_height);
        for node in laggards.iter().filter(|_| laggards.len() <= MAX_HELPED_NODES) {
            let Some(&helper) = self.best_peers.get(&node) else { continue };
            let (count, last_height) = self.lag_counts.entry(node).or_default();
            *count = if height <= *last_height + MEMORY_BLOCKS { count.saturating_add(1) } else { 1 };
            *last_height = height;
            // One new helper at a time, since it may serve several nodes.
            let is_on_trial = self.assignments.iter().any(|assignment| {
                assignment.since_height == height
                    || assignment.node == node
                        && (assignment.helper == helper || height < assignment.since_height + TRIAL_BLOCKS)
            });
            if (is_uneven || *count >= LAG_COUNT_THRESHOLD) && !is_on_trial {
                if self.assignments.len() == MAX_HELPERS {
                    self.assignments.pop_front();
                }
                let until_height = height + if is_uneven { UNEVEN_SERVICE_BLOCKS } else { EVEN_SERVICE_BLOCKS };
                self.assignments.push_back(Assignment { node, helper, since_height: height, until_height });
            }
        }
    }

    /// Returns up to `max_count` helpers among `eligible_nodes`.
    pub fn get_helpers(&self, eligible_nodes: &NodeSet, max_count: usize) -> NodeSet {
        let helpers = self.assignments.iter().rev().map(|assignment| assignment.helper);
        helpers.filter(|&helper| eligible_nodes.contains(helper)).take(max_count).collect()
    }
}
