//! Creates, keeps and repeats the neighbor lists of shadowed nodes (rule D7).

use std::collections::BTreeMap;

use rand::Rng;
use slotledger_crypto::{NodeIndex, NodeSet, Signature};
use slotledger_link::LinkEstimate;

use crate::timing::{Slot, Timing};
use crate::wire::{Frame, LinkClass, NeighborList, SignedNeighborList};

/// Ordinary relays can serve a remote node that receives more nodes of the main valley.
const MAX_GATEWAY_COUNT: usize = 12;
const LISTED_GATEWAY_COUNT: usize = 5;
const MIN_GATEWAY_QUALITY: f32 = 0.25;
/// These durations are multiples of [`Timing::get_offline_slots`].
const RENEWAL_PERIODS: Slot = 2;
const LIFETIME_PERIODS: Slot = 12;
/// The most owner windows that a node uses for lists which have been repeated before.
const REPETITION_SHARE: f64 = 1.0 / 3.0;

/// Returns the list of `node`, a remote node with `links`. It is empty unless the node is shadowed.
pub fn create_neighbor_list(
    node: NodeIndex,
    slot: Slot,
    mut links: Vec<LinkEstimate>,
    max_body_bytes: usize,
) -> NeighborList {
    links.sort_by(|left, right| right.quality.total_cmp(&left.quality));
    let (peers, gateways): (Vec<_>, Vec<_>) = links.into_iter().partition(|link| link.is_remote);
    let is_good = |link: &&LinkEstimate| LinkClass::from_quality(link.quality) >= LinkClass::Good;
    let mut list = NeighborList { node, slot, ..NeighborList::default() };
    if gateways.len() > MAX_GATEWAY_COUNT {
        return list;
    }
    for link in gateways.iter().filter(|link| link.quality >= MIN_GATEWAY_QUALITY).take(LISTED_GATEWAY_COUNT) {
        match LinkClass::from_quality(link.quality) {
            LinkClass::Strong => list.strong_gateways.insert(link.node),
            LinkClass::Good => list.good_gateways.insert(link.node),
            LinkClass::Weak | LinkClass::Dead => list.weak_gateways.insert(link.node),
        };
    }
    for link in peers.iter().filter(is_good) {
        list.peers.insert(link.node);
        let signed = SignedNeighborList { list, signature: Signature([0; Signature::BYTES]) };
        if Frame::NeighborList(signed).to_bytes().len() > max_body_bytes {
            list.peers.remove(link.node);
        }
    }
    list
}

#[derive(Clone, Debug)]
struct Entry {
    signed: SignedNeighborList,
    /// The last slot in which the list was passed on within this node's part of the network.
    repetition_slot: Option<Slot>,
}

/// The latest verified list of each node.
#[derive(Clone, Debug, Default)]
pub struct NeighborLists(BTreeMap<NodeIndex, Entry>);

impl NeighborLists {
    /// Returns the list of `node`, if that node is shadowed.
    pub fn find_list(&self, node: NodeIndex) -> Option<&NeighborList> {
        self.0.get(&node).map(|entry| &entry.signed.list).filter(|list| !list.is_empty())
    }

    /// Returns the nodes that call themselves shadowed.
    pub fn get_signers(&self) -> NodeSet {
        self.0.keys().copied().filter(|&node| self.find_list(node).is_some()).collect()
    }

    /// Returns `nodes` and the peers in their lists.
    pub fn add_peers(&self, nodes: NodeSet) -> NodeSet {
        nodes.iter().filter_map(|node| self.find_list(node)).fold(nodes, |all, list| all.union(&list.peers))
    }

    /// Returns whether the time has come for a list of `node` from `slot`. That also limits a liar's lists.
    pub fn is_renewal_due(&self, node: NodeIndex, slot: Slot, timing: &Timing) -> bool {
        let interval_slots = RENEWAL_PERIODS * timing.get_offline_slots();
        self.0.get(&node).is_none_or(|entry| slot >= entry.signed.list.slot + interval_slots)
    }

    /// Returns whether `list`, which has arrived in `slot`, is current and would replace the known one.
    pub fn is_new(&self, list: &NeighborList, slot: Slot, timing: &Timing) -> bool {
        is_current(list, slot, timing) && self.is_renewal_due(list.node, list.slot, timing)
    }

    /// Keeps `signed`, whose signature is valid, unless a later list of its node is known.
    pub fn insert_list(&mut self, signed: SignedNeighborList) {
        if self.0.get(&signed.list.node).is_none_or(|entry| entry.signed.list.slot < signed.list.slot) {
            self.0.insert(signed.list.node, Entry { signed, repetition_slot: None });
        }
    }

    /// Records that `list` was passed on in `slot`.
    pub fn record_repetition(&mut self, list: &NeighborList, slot: Slot) {
        if let Some(entry) = self.0.get_mut(&list.node).filter(|entry| entry.signed.list == *list) {
            entry.repetition_slot = Some(slot);
        }
    }

    /// Drops the lists that have expired by `slot`, and those of nodes other than `members`.
    pub fn remove_expired(&mut self, members: NodeSet, slot: Slot, timing: &Timing) {
        self.0.retain(|&node, entry| members.contains(node) && is_current(&entry.signed.list, slot, timing));
    }

    /// Returns the list for an owner window in `slot`: a new one, or in some windows one that nobody has repeated for
    /// a rotation.
    pub fn select_list(&self, slot: Slot, timing: &Timing, rng: &mut impl Rng) -> Option<SignedNeighborList> {
        let entry = self.0.values().min_by_key(|entry| (entry.repetition_slot, rng.random::<u16>()))?;
        let is_due = |last_slot| slot > last_slot + timing.node_count() as Slot && rng.random_bool(REPETITION_SHARE);
        entry.repetition_slot.is_none_or(is_due).then_some(entry.signed)
    }

    /// Returns a list that names `gateway`, and that nobody has passed on although the gateways have had several windows.
    pub fn find_overdue_list(&self, gateway: NodeIndex, slot: Slot, timing: &Timing) -> Option<SignedNeighborList> {
        let get_due_slot = |entry: &&Entry| match entry.repetition_slot {
            Some(last_slot) => last_slot + timing.get_offline_slots(),
            None => entry.signed.list.slot + 3 * timing.node_count() as Slot,
        };
        let entries = self.0.values().filter(|entry| entry.signed.list.get_gateways().contains(gateway));
        entries.min_by_key(get_due_slot).filter(|entry| slot > get_due_slot(entry)).map(|entry| entry.signed)
    }
}

fn is_current(list: &NeighborList, slot: Slot, timing: &Timing) -> bool {
    slot.checked_sub(list.slot).is_some_and(|age_slots| age_slots < LIFETIME_PERIODS * timing.get_offline_slots())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the list of a node that hears `gateway_count` nodes of the main valley, each better than the one before,
    /// and 30 remote nodes.
    fn create_list(gateway_count: NodeIndex) -> NeighborList {
        let gateways =
            (0..gateway_count).map(|node| LinkEstimate { node, quality: f32::from(node) / 12.0, is_remote: false });
        let peers = (0..30).map(|index| LinkEstimate { node: 20 + 9 * index, quality: 0.9, is_remote: true });
        create_neighbor_list(299, Slot::MAX / 2, gateways.chain(peers).collect(), 76)
    }

    #[test]
    fn list_names_the_best_gateways_and_as_many_peers_as_fit() {
        let list = create_list(12);
        assert_eq!((list.good_gateways, list.strong_gateways), (NodeSet::from_iter(7..10), NodeSet::from_iter(10..12)));
        let frame = Frame::NeighborList(SignedNeighborList { list, signature: Signature([0; Signature::BYTES]) });
        assert_eq!(frame.to_bytes().len(), 76);
    }

    #[test]
    fn node_that_hears_13_nodes_of_the_main_valley_is_not_shadowed() {
        assert!(create_list(13).is_empty());
    }
}
