//! What the leader reads when it plans.

use slotledger_crypto::{NodeIndex, NodeSet, Scheme};
use slotledger_ledger::Ledger;
use slotledger_link::GridTime;

use crate::ballot::Ballot;
use crate::chain::Chain;
use crate::leadership::Leadership;
use crate::mempool::Mempool;
use crate::peers::Peers;
use crate::timing::{HostSpeed, Slot, Timing};
use crate::wire::{Lease, Progress};

/// Read access to the node's components.
pub struct Context<'a> {
    /// The leader.
    pub index: NodeIndex,
    /// The start of the next plan.
    pub start: GridTime,
    /// The leader's lease or trial.
    pub tenure: Lease,
    /// The durations.
    pub timing: &'a Timing,
    /// The speed of the leader's own host.
    pub host_speed: HostSpeed,
    /// The signature scheme.
    pub scheme: &'a Scheme,
    /// The blocks.
    pub chain: &'a Chain,
    /// The ballot of the leader's latest proposal.
    pub ballot: Option<&'a Ballot>,
    /// The estimates of the other nodes.
    pub peers: &'a Peers,

    /// The leases.
    pub leadership: &'a Leadership,
    /// The leader's own entries.
    pub mempool: &'a Mempool,
    /// Returns the owner of a slot, unless the link layer may need its window.
    pub find_free_owner: &'a dyn Fn(Slot) -> Option<NodeIndex>,
    /// The highest era in which the leader itself would vote.
    pub max_era: u16,
    /// Whether owners serve a laggard in their windows.
    pub are_owners_busy: bool,
}

impl Context<'_> {
    /// Returns the committed state.
    pub fn ledger(&self) -> &Ledger {
        self.chain.ledger()
    }

    /// Returns the members other than the leader.
    pub fn get_followers(&self) -> NodeSet {
        // The ring grows a few seconds after the committee.
        let mut followers = self.ledger().committee().members().intersection(&NodeSet::full(self.timing.node_count()));
        followers.remove(self.index);
        followers
    }

    /// Returns the followers with recent evidence that they run.
    pub fn get_online_followers(&self) -> NodeSet {
        let min_slot = self.start.slot().saturating_sub(self.timing.get_offline_slots());
        self.peers.filter_nodes(self.get_followers(), |peer| peer.active_slot >= min_slot)
    }

    /// Returns the followers whose scheduled frames have not arrived lately. A jammer may aim at them.
    pub fn get_unheard_followers(&self) -> NodeSet {
        let min_slot = self.start.slot().saturating_sub(self.timing.get_service_slots());
        // After a stall, nobody has been heard lately.
        let is_unheard = |slot: Slot| slot < min_slot && self.peers.count_rounds_since(GridTime::of_slot(slot)) > 2;
        self.peers.filter_nodes(self.get_followers(), |peer| peer.heard_slot.is_none_or(is_unheard))
    }

    /// Returns the followers whose report since the latest proposal satisfies `predicate`.
    pub fn filter_by_progress(&self, predicate: impl Fn(Progress) -> bool) -> NodeSet {
        let is_match =
            |&node: &NodeIndex| self.peers.get_current_report(node).is_some_and(|report| predicate(report.progress));
        self.get_followers().iter().filter(is_match).collect()
    }

    /// Returns the time until the lease or trial ends.
    pub fn get_remaining_slots(&self) -> Slot {
        self.tenure.end.saturating_sub(self.start.slot())
    }
}
