//! Passes on the lag of a node that neither the leader nor its relays hear (rule D15).

use slotledger_crypto::NodeIndex;
use slotledger_link::GridTime;

use super::state::Node;
use crate::peers::WEAK_LINK_QUALITY;
use crate::timing::{SLOT_US, Slot};
use crate::wire::{Frame, Summary};

impl Node {
    /// Returns the frame for the owner window of `slot`, if this node links the leader with such a laggard.
    pub(super) fn build_lag_summary(&mut self, slot: Slot) -> Option<Frame> {
        let (peers, leader) = (&self.grid.peers, self.schedule()?.plan.leader);
        let is_linked = leader != self.signer.index && peers[leader].link.quality() > WEAK_LINK_QUALITY;
        if !is_linked {
            return None;
        }
        // Some relay hears a node with many links, and a backbone passes on the reports of a side valley.
        let committee = self.chain.ledger().committee();
        let nodes = peers.filter_nodes(committee.members().difference(&peers.neighbor_lists().get_signers()), |peer| {
            peer.link.weak_link_count().is_some_and(|count| usize::from(count) > committee.max_faulty())
        });
        let min_slot = slot.saturating_sub(self.timing.node_count() as Slot);
        let summary = peers.build_lag_summary(nodes, min_slot, self.timing.get_owner_body_bytes(), &mut self.rng);
        (!summary.reports.is_empty()).then_some(Frame::Summary(summary))
    }

    /// Records the lags in the `summary` of `owner`. Any member can send one, so it counts only for nodes that have not
    /// answered for a lease's length.
    pub(super) fn handle_lag_summary(&mut self, owner: NodeIndex, summary: Summary, time: GridTime) {
        let min_time = time - i64::from(self.timing.get_max_lease_slots()) * SLOT_US;
        let is_unanswered = |node: NodeIndex| {
            let peer = &self.grid.peers[node];
            peer.reputation.vote_slot() < min_time.slot()
                && (peer.progress.is_lagging() || peer.progress.report_time() < min_time)
        };
        let Summary { mut reports, mut neighbors, .. } = summary;
        reports.retain(|&(node, report)| report.progress.is_lagging() && is_unanswered(node));
        neighbors.retain(|&(node, _)| is_unanswered(node));
        if !self.grid.peers.suspects().contains(owner) {
            let (summary, height) = (Summary { reports, neighbors, ..Summary::default() }, self.get_known_height());
            self.grid.peers.record_summary(owner, &summary, height, time, time);
        }
    }
}
