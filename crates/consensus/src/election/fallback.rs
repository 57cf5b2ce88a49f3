//! The order that replaces the lottery once no leader has served for a while (rule L6).
//!
//! An insider can jam bids and forge the hints by which honest nodes abstain. The order depends only on the grid's time
//! and on an old block, and its first candidate ignores every hint.

use slotledger_core_api::Options;
use slotledger_crypto::{Digest, NodeIndex, NodeSet};

use super::lottery::{PERIOD_SLOTS, hash_to_number, select_member};
use crate::timing::Slot;

/// Each epoch has its own order. It is longer than a useless term, so that a leader cannot choose its successor by the
/// time at which it stops.
const EPOCH_SLOTS: Slot = 25 * PERIOD_SLOTS;
/// The order applies this long after the last lease of a long term.
const TIMEOUT_SLOTS: Slot = 300;
/// The key changes after this many blocks. Whoever proposes that block can choose among a few orders, but cannot keep the
/// channel until the next one.
const KEY_INTERVAL_BLOCKS: u64 = 256;
/// Nodes that implement only earlier rules use the block as the key even if a checkpoint covers it.
const EMPTY_KEY_RULE_VERSION: u32 = 3;

/// Returns the height of the block that keys the order at `height`. A young ledger changes it sooner. It is 0, for no
/// block, if a node that has installed a checkpoint may lack that block.
pub fn get_key_height(height: u64, rule_version: u32, options: &Options) -> u64 {
    let interval_blocks = (1 << height.max(1).ilog2()).min(KEY_INTERVAL_BLOCKS);
    let key_height = height - height % interval_blocks;
    let is_covered = (key_height..=height).any(|height| options.is_checkpoint_height(height));
    if is_covered && rule_version >= EMPTY_KEY_RULE_VERSION { 0 } else { key_height }
}

/// One node's view of the order.
#[derive(Clone, Debug)]
pub struct FallbackOrder {
    key_height: u64,
    key: Digest,
    /// The end of the last lease of a long term.
    service_end: Slot,
    /// The slot by which the lottery must have led to a lease, while there is none.
    deadline: Option<Slot>,
    /// An epoch, and the nodes that have had a term in it.
    former_leaders: (Slot, NodeSet),
}

impl FallbackOrder {
    /// Returns the view of a node that joins a grid in `slot`.
    pub fn new(slot: Slot) -> Self {
        Self {
            key_height: 0,
            key: Digest::default(),
            service_end: slot,
            deadline: None,
            former_leaders: Default::default(),
        }
    }

    /// Loads the key of the block at `key_height`, if that has changed.
    pub fn update_key(&mut self, key_height: u64, load_key: impl FnOnce(u64) -> Digest) {
        if key_height != self.key_height {
            (self.key_height, self.key) = (key_height, load_key(key_height));
        }
    }

    /// Records that a leader of long standing holds a lease until `end`.
    pub fn record_service(&mut self, end: Slot) {
        self.service_end = self.service_end.max(end);
    }

    /// Sets the slot from which the order applies unless a new leader has a lease by then.
    pub fn set_deadline(&mut self, deadline: Option<Slot>) {
        self.deadline = deadline;
    }

    /// Records that `leader` has begun a term in `slot`.
    pub fn record_term(&mut self, leader: NodeIndex, slot: Slot) {
        if slot / EPOCH_SLOTS > self.former_leaders.0 {
            self.former_leaders = (slot / EPOCH_SLOTS, NodeSet::new());
        }
        self.former_leaders.1.insert(leader);
    }

    /// Returns the first slot in which the order applies.
    pub fn get_start(&self) -> Slot {
        (self.service_end + TIMEOUT_SLOTS).min(self.deadline.unwrap_or(Slot::MAX)).next_multiple_of(PERIOD_SLOTS)
    }

    /// Returns whether `candidate` is so early in the order of `slot` that the others may have followed it.
    pub fn may_lead(&self, candidate: NodeIndex, slot: Slot, members: &NodeSet) -> bool {
        self.find_turn(candidate, slot, 0, members).is_some_and(|(rank, _)| rank <= 1)
    }

    /// Returns the node at `index` in the order of the epoch of `slot`.
    pub fn get_candidate(&self, slot: Slot, index: Slot, members: &NodeSet) -> NodeIndex {
        let number =
            hash_to_number(&[&self.key[..], &(slot / EPOCH_SLOTS).to_le_bytes(), &index.to_le_bytes()].concat());
        select_member(members, number as usize)
    }

    /// Returns how many candidates precede `candidate` in the epoch of `slot`, and from when it may fill a vacancy that
    /// is open from `vacancy_start`. Each candidate has one period in which to start.
    pub fn find_turn(
        &self,
        candidate: NodeIndex,
        slot: Slot,
        vacancy_start: Slot,
        members: &NodeSet,
    ) -> Option<(Slot, Slot)> {
        let epoch = slot / EPOCH_SLOTS;
        let former_leaders = if self.former_leaders.0 == epoch { self.former_leaders.1 } else { NodeSet::new() };
        let get_candidate = |index| self.get_candidate(slot, index, members);
        let mut candidates =
            (0..EPOCH_SLOTS / PERIOD_SLOTS).map(get_candidate).filter(|&node| !former_leaders.contains(node));
        let rank = candidates.position(|node| node == candidate)? as Slot;
        Some((rank, vacancy_start.max(epoch * EPOCH_SLOTS).max(self.get_start()) + rank * PERIOD_SLOTS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn find_first_candidate(order: &FallbackOrder, slot: Slot) -> NodeIndex {
        (0..150).find(|&node| order.find_turn(node, slot, slot, &NodeSet::full(150)) == Some((0, slot))).unwrap()
    }

    #[test]
    fn vacancy_time_does_not_change_the_first_candidate_within_an_epoch() {
        let mut order = FallbackOrder::new(0);
        let candidate = find_first_candidate(&order, 600);
        assert!((600..900).all(|slot| find_first_candidate(&order, slot) == candidate));
        order.record_term(candidate, 600);
        assert_eq!(order.find_turn(candidate, 700, 700, &NodeSet::full(150)), None);
        assert_ne!(find_first_candidate(&order, 700), candidate);
    }

    #[test]
    fn only_members_are_candidates() {
        let (order, members) = (FallbackOrder::new(0), NodeSet::from_iter([7, 100, 299]));
        assert_eq!(NodeSet::from_iter((0..25).map(|index| order.get_candidate(600, index, &members))), members);
    }

    #[test]
    fn key_changes_at_powers_of_two_and_then_at_a_fixed_interval() {
        assert_eq!(
            [0, 1, 3, 255, 256, 767, 768].map(|height| get_key_height(height, 3, &Options::default())),
            [0, 1, 2, 128, 256, 512, 768]
        );
    }

    #[test]
    fn no_block_up_to_a_checkpoint_is_the_key_after_it() {
        assert_eq!(
            [4095, 4096, 4351, 4352].map(|height| get_key_height(height, 3, &Options::default())),
            [3840, 0, 0, 4352]
        );
        let options = Options { checkpoint_interval_blocks: 300.try_into().ok(), ..Options::default() };
        assert_eq!([299, 300, 512].map(|height| get_key_height(height, 3, &options)), [256, 0, 512]);
    }

    #[test]
    fn key_ignores_checkpoints_before_rule_version_3() {
        assert_eq!(get_key_height(4100, 2, &Options::default()), 4096);
    }
}
