//! The coordinators, and the order in which they fill a vacancy before any election (rules O1 and O2).

use slotledger_crypto::{NodeIndex, NodeSet};

use super::lottery::PERIOD_SLOTS;
use crate::timing::Slot;
use crate::wire::Lease;

/// The first candidate's time. If it has missed the release, it starts only after a silence timeout.
const FIRST_TURN_SLOTS: Slot = 3 * PERIOD_SLOTS;

/// One node's view of the coordinators.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// The ledger's list.
    coordinators: Vec<NodeIndex>,
    /// Those that this node has heard lately.
    online_nodes: NodeSet,
    /// Whether they are proven to censor, so that they have no turns.
    is_suspended: bool,
    /// The coordinators that have had a lease, the latest first. Nodes would disagree on trials, which few may have heard.
    last_leaders: Vec<NodeIndex>,
    /// The coordinator of the latest lease, or of a trial since any node's latest lease.
    last_candidate: Option<NodeIndex>,
    /// The node that the current leader has named to succeed it, if that is a coordinator.
    successor: Option<NodeIndex>,
}

impl Roster {
    /// Sets the ledger's `coordinators`, of which `online_nodes` were heard lately.
    pub fn update(&mut self, coordinators: Vec<NodeIndex>, online_nodes: NodeSet, is_suspended: bool) {
        self.last_leaders.retain(|node| coordinators.contains(node));
        (self.coordinators, self.online_nodes, self.is_suspended) = (coordinators, online_nodes, is_suspended);
    }

    /// Returns the ledger's list.
    pub fn coordinators(&self) -> &[NodeIndex] {
        &self.coordinators
    }

    /// Returns whether `node` is a coordinator.
    pub fn contains(&self, node: NodeIndex) -> bool {
        self.coordinators.contains(&node)
    }

    /// Returns whether any coordinator is online and has turns.
    pub fn is_active(&self) -> bool {
        !self.online_nodes.is_empty() && !self.is_suspended
    }

    /// Records the current lease if it `is_certified`, or else the current trial.
    pub fn record_tenure(&mut self, tenure: &Lease, is_certified: bool) {
        self.successor = None;
        if self.contains(tenure.leader) {
            (self.last_candidate, self.successor) = (Some(tenure.leader), tenure.standby.map(|standby| standby.node));
            if is_certified {
                self.last_leaders.retain(|&node| node != tenure.leader);
                self.last_leaders.insert(0, tenure.leader);
            }
        } else if is_certified {
            // Coordinators that have heard different trials before this term would take the same turn after it.
            self.last_candidate = self.last_leaders.first().copied();
        }
    }

    /// Returns the coordinators in the list's order, from the one after the last leader up to that leader.
    fn list_rotation(&self) -> impl Iterator<Item = NodeIndex> + '_ {
        let last_index = self.coordinators.iter().position(|node| self.last_candidate == Some(*node));
        let first_index = last_index.map_or(0, |index| index + 1);
        self.coordinators.iter().copied().cycle().skip(first_index).take(self.coordinators.len())
    }

    /// Returns the coordinators that the last leader may name as its successor. The half that has led last is excluded,
    /// so that a hostile minority cannot pass the channel among itself.
    pub fn list_successors(&self) -> impl Iterator<Item = NodeIndex> + '_ {
        self.list_rotation().filter(|&node| !self.is_recent_leader(node))
    }

    /// Returns whether `node` is the last candidate, or among the half of the coordinators that had a lease last.
    fn is_recent_leader(&self, node: NodeIndex) -> bool {
        let recent_count = self.online_nodes.len() / 2;
        recent_count > 0 && self.last_candidate == Some(node)
            || self.last_leaders.iter().take(recent_count).any(|&leader| leader == node)
    }

    /// Returns each candidate of a vacancy with the delay after which it may start, and the delay after the last. The
    /// named successor is first, and the recent leaders are last. An offline coordinator delays no other. The `last_leader` has a
    /// turn only if it is alone, or it could keep the channel by hiding its blocks from the other coordinators.
    pub fn list_turns(&self, last_leader: Option<NodeIndex>) -> (Vec<(NodeIndex, Slot)>, Slot) {
        if self.is_suspended {
            return Default::default();
        }
        let successor = self.list_successors().find(|&node| Some(node) == self.successor);
        let named_nodes = successor.into_iter().map(|node| (node, true));
        let others = (self.list_successors().chain(self.list_rotation().filter(|&node| self.is_recent_leader(node))))
            .filter(|&node| Some(node) != successor && (Some(node) != last_leader || self.online_nodes.len() <= 1));
        let (mut turns, mut delay_slots) = (Vec::new(), 0);
        for (node, is_expected) in named_nodes.chain(others.map(|node| (node, self.online_nodes.contains(node)))) {
            turns.push((node, delay_slots));
            if is_expected {
                delay_slots += if delay_slots == 0 { FIRST_TURN_SLOTS } else { PERIOD_SLOTS };
            }
        }
        (turns, delay_slots)
    }
}
