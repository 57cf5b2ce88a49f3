//! The part of the committee that the link layer counts with.

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_ledger::Committee;

use crate::time::{SECOND_US, SLOT_US};

const MIN_RECENT_US: i64 = 3 * SECOND_US;
/// In a ring of any size, a node that hears this many members has too few of the leader's relays among them.
const MIN_GATEWAY_LIMIT: usize = 12;
/// A ring is *sparse* if it has this many times as many slots as depots with the link key.
const SPARSE_RING_FACTOR: usize = 4;
/// The members of a sparse ring together send one further beacon in this many slots.
const SPARE_BEACON_INTERVAL_SLOTS: u32 = 5;

#[derive(Clone, Copy, Debug)]
pub struct Membership {
    pub members: NodeSet,
    /// They follow the members' grid. They found none, and their frames are no samples (rule W1).
    pub joining_depots: NodeSet,
    /// At least 1, so that one member never decides alone.
    pub max_faulty: usize,
    /// A member is *recent* for this long after it was heard: one rotation, or longer in a small ring.
    pub recent_us: i64,
    /// Whether the members send further beacons in the empty slots (rule T13).
    pub is_sparse: bool,
}

impl Membership {
    pub fn new(committee: &Committee) -> Self {
        Self {
            members: committee.members(),
            joining_depots: committee.joining_depots(),
            max_faulty: committee.max_faulty().max(1),
            recent_us: MIN_RECENT_US.max(committee.node_count() as i64 * SLOT_US),
            is_sparse: SPARSE_RING_FACTOR * committee.get_link_depots().len() <= committee.node_count(),
        }
    }

    /// Returns the membership in which the joining depots other than `own_index` count as members (rule W4).
    pub fn include_wave(self, own_index: NodeIndex) -> Self {
        let members = self.members.union(&self.joining_depots);
        let max_faulty = ((members.len() - 1) / 3).max(1);
        Self { members, joining_depots: NodeSet::from_iter([own_index]), max_faulty, ..self }
    }

    /// Returns the most well-connected members that a node can hear and still need a backbone (rule T10).
    pub fn get_max_gateway_count(&self) -> usize {
        (self.max_faulty / 4).max(MIN_GATEWAY_LIMIT)
    }

    /// Returns the member whose turn for a further beacon is `slot`, if the ring is sparse (rule T13).
    pub fn find_spare_beacon_sender(&self, slot: u32) -> Option<NodeIndex> {
        let is_due = self.is_sparse && slot.is_multiple_of(SPARE_BEACON_INTERVAL_SLOTS);
        is_due.then(|| self.members.iter().nth((slot / SPARE_BEACON_INTERVAL_SLOTS) as usize % self.members.len()))?
    }

    /// Returns the time in which each member gives the others about one sample.
    pub fn get_sample_interval_us(&self) -> i64 {
        self.members.len() as i64 * SLOT_US * if self.is_sparse { SPARE_BEACON_INTERVAL_SLOTS.into() } else { 1 }
    }

    pub fn is_majority(&self, member_count: usize) -> bool {
        2 * member_count > self.members.len()
    }
}
