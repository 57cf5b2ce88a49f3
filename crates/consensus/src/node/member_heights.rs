//! Collects the members' heights, which a disk that may be an old backup needs before an early vote (rule F1).

use slotledger_crypto::NodeIndex;

use super::Node;
use crate::wire::{DiskClaim, Position};

impl Node {
    /// Passes on to the recovery each recent bulletin that claims no later block than this node has.
    pub(super) fn record_member_heights(&mut self) {
        let ledger = self.chain.ledger();
        if self.mempool.recovery().list_awaited_depots(ledger).is_empty() {
            return;
        }
        let min_slot = self.get_slot().saturating_sub(self.timing.get_offline_slots());
        for member in ledger.committee().members().iter() {
            let peer = &self.grid.peers[member];
            let Some(Position::Chain(height) | Position::Checkpoint(height, _)) = peer.own_position else { continue };
            if height <= ledger.height() && peer.bulletin_slot >= min_slot {
                let range = match peer.profile.unwrap_or_default().disk {
                    DiskClaim::Unproven(start, end) => start..end,
                    DiskClaim::Trusted | DiskClaim::Lost => 0..0,
                };
                self.mempool.recovery_mut().record_heard_peer(member, range);
            }
        }
    }

    pub(super) fn get_disk_claim(&self) -> DiskClaim {
        let (recovery, ledger) = (self.mempool.recovery(), self.chain.ledger());
        if recovery.is_disk_lost(ledger) {
            return DiskClaim::Lost;
        }
        if !recovery.needs_member_heights(ledger) {
            return DiskClaim::Trusted;
        }
        // Each owner of a rotation starts from another index, and from the next one in the next rotation.
        let (slot, node_count) = (self.get_slot() as usize, self.timing.node_count());
        let range = recovery.get_heard_range(ledger, ((slot + slot / node_count) % node_count) as NodeIndex);
        DiskClaim::Unproven(range.start, range.end)
    }
}
