//! Decides whether a node may vote before its recovery point (rules R2 and R3).

use crate::node::state::Node;
use crate::wire::Position;

const MIN_UNANIMOUS_PEER_COUNT: usize = 8;

impl Node {
    /// Returns whether the ledger has stalled, is at its genesis or has just admitted this depot, so that it may need this node's early vote.
    pub(in crate::node) fn is_early_vote_due(&self) -> bool {
        let progress_time =
            self.health.quorum_time().max(self.health.commit_time()).max(self.early_vote.isolation_time());
        let is_genesis = self.chain.height() == 0 && self.schedule().is_none_or(|schedule| schedule.plan.height == 0);
        let is_obeying = self.grid.plan.as_ref().is_some_and(|plan| plan.is_obeyed());
        self.count_slots_since(progress_time) > self.timing.get_service_slots()
            || self.is_just_admitted()
            || is_genesis && (is_obeying || self.is_height_shared() || self.is_height_unanimous())
    }

    /// Returns whether a claim of a later ledger withholds an early vote. The node may be an old image, whose vote record
    /// is as old as its disk. After a power cut, a single node is often ahead by one block.
    pub(in crate::node) fn has_claim_of_later_ledger(&self) -> bool {
        let (height, members) = (self.chain.height(), self.chain.ledger().committee().members());
        let max_position = Some(Position::Chain(height + 1));
        if self.early_vote.has_claim_expired() {
            return false;
        }
        self.get_claimed_rotation() > height
            || !self.grid.peers.filter_nodes(members, |peer| peer.progress.own_position() > max_position).is_empty()
    }

    /// Returns whether an unproven claim of a later rotation is the only evidence against an early vote.
    pub(in crate::node) fn is_vote_withheld_by_rotation(&self) -> bool {
        !self.mempool.is_recovered()
            && self.is_member()
            && !self.early_vote.has_claim_expired()
            && self.get_claimed_rotation() > self.chain.height()
            && !self.mempool.recovery().is_disk_lost(self.chain.ledger())
            && !self.is_lagging()
    }

    /// Returns whether an honest node has recently reported this node's height, which refutes a plan of a greater one.
    pub(in crate::node) fn is_height_shared(&self) -> bool {
        self.count_peers_at_height() > self.chain.ledger().committee().max_faulty()
    }

    /// Returns whether several members' heartbeats have this node's height, and none has another. That proves nothing, but
    /// neither does the plan that would otherwise let the node vote at genesis.
    fn is_height_unanimous(&self) -> bool {
        let position = Some(Position::Chain(self.chain.height()));
        self.count_peers_at_height() >= MIN_UNANIMOUS_PEER_COUNT
            && self
                .grid
                .peers
                .filter_nodes(self.chain.ledger().committee().members(), |peer| peer.progress.position() > position)
                .is_empty()
    }

    /// Returns how many members' recent heartbeats have this node's height.
    pub(in crate::node) fn count_peers_at_height(&self) -> usize {
        let committee = self.chain.ledger().committee();
        let min_slot = self.get_slot().saturating_sub(self.timing.get_offline_slots());
        let position = Some(Position::Chain(self.chain.height()));
        let peers = self.grid.peers.filter_nodes(committee.members(), |peer| {
            peer.progress.position() == position && peer.progress.heartbeat_slot() >= min_slot
        });
        peers.len()
    }
}
