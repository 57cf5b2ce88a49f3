//! Signs this node's neighbor list, and verifies and repeats those of others (rule D7).

use slotledger_crypto::NodeIndex;

use super::jobs::Computed;
use super::state::Node;
use crate::peers::create_neighbor_list;
use crate::statement::get_neighbor_list_message;
use crate::timing::{SLOT_US, Slot};
use crate::wire::{Frame, NeighborList, SignedNeighborList};

impl Node {
    pub(super) fn is_shadowed(&self, node: NodeIndex) -> bool {
        self.grid.peers.neighbor_lists().find_list(node).is_some()
    }

    /// Signs a list in `slot` if this node is shadowed, or revokes its list if it no longer is.
    pub(super) fn renew_neighbor_list(&mut self, slot: Slot) {
        let (node, ledger, peers) = (self.signer.index, self.chain.ledger(), &mut self.grid.peers);
        // A laggard needs a backbone to get the block that has made it a member.
        let (committee, depots) = (self.link.committee(), self.link.followed_depots());
        let may_be_member = depots.contains(node) && self.signer.has_key_in(committee);
        peers.neighbor_lists_mut().remove_expired(depots, slot, &self.timing);
        let mut links = if self.link.follows_sources() { self.link.list_links(self.now) } else { Vec::new() };
        links.retain(|link| !peers.suspects().contains(link.node));
        let list = create_neighbor_list(node, slot, links, self.timing.get_owner_body_bytes());
        // After a start or a jammer, every node has heard only a few others.
        self.grid.shadow_start = (!list.is_empty()).then(|| self.grid.shadow_start.unwrap_or(slot));
        let is_due = match self.grid.shadow_start {
            Some(start) => slot >= start + self.timing.get_offline_slots() / 2,
            None => peers.neighbor_lists().find_list(node).is_some(),
        };
        if is_due && peers.neighbor_lists().is_renewal_due(node, slot, &self.timing) && may_be_member {
            let signature = self.signer.sign(&get_neighbor_list_message(&ledger.chain_id(), &list));
            self.grid.peers.neighbor_lists_mut().insert_list(SignedNeighborList { list, signature });
        }
    }

    /// Returns the frame for the owner window of `slot`, if a list is due.
    pub(super) fn build_neighbor_list(&mut self, slot: Slot) -> Option<Frame> {
        self.grid.peers.neighbor_lists().select_list(slot, &self.timing, &mut self.rng).map(Frame::NeighborList)
    }

    /// Handles `signed`, which `owner` has sent in `slot`.
    pub(super) fn handle_neighbor_list(&mut self, owner: NodeIndex, signed: SignedNeighborList, slot: Slot) {
        let (SignedNeighborList { list, signature }, ledger) = (signed, self.chain.ledger());
        if !self.grid.peers.neighbor_lists().is_new(&list, slot, &self.timing) {
            return self.record_list_sender(owner, &list, slot);
        }
        if ledger.committee().members().contains(list.node) {
            let (signer, chain_id) = (self.signer.clone(), ledger.chain_id());
            let public_key = ledger.committee().public_keys()[usize::from(list.node)];
            self.outbox.request_job(self.now + 10 * SLOT_US, move || {
                let message = get_neighbor_list_message(&chain_id, &list);
                let is_valid = signer.scheme.verify(&public_key, &message, &signature);
                Computed::NeighborList(is_valid.then(|| (owner, Box::new(signed))))
            });
        }
    }

    pub(super) fn apply_neighbor_list(&mut self, owner: NodeIndex, signed: SignedNeighborList) {
        self.grid.peers.neighbor_lists_mut().insert_list(signed);
        self.record_list_sender(owner, &signed.list, self.get_slot());
    }

    /// A gateway must pass on what it hears from a side valley, whatever the nodes there repeat among themselves.
    fn record_list_sender(&mut self, owner: NodeIndex, list: &NeighborList, slot: Slot) {
        if self.is_shadowed(self.signer.index) || owner != list.node && !self.is_shadowed(owner) {
            self.grid.peers.neighbor_lists_mut().record_repetition(list, slot);
        }
    }
}
