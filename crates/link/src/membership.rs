//! The part of the committee that the link layer counts with.

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_ledger::Committee;

use crate::time::{SECOND_US, SLOT_US};

const MIN_RECENT_US: i64 = 3 * SECOND_US;
/// In a ring of any size, the symbols of this many relays seldom suffice to decode a plan.
const MIN_GATEWAY_LIMIT: usize = 6;

#[derive(Clone, Copy, Debug)]
pub struct Membership {
    pub members: NodeSet,
    /// They follow the members' grid. They found none, and their frames are no samples (rule W1).
    pub joining_depots: NodeSet,
    /// At least 1, so that one member never decides alone.
    pub max_faulty: usize,
    /// A member is *recent* for this long after it was heard: one rotation, or longer in a small ring.
    pub recent_us: i64,
}

impl Membership {
    pub fn new(committee: &Committee) -> Self {
        Self {
            members: committee.members(),
            joining_depots: committee.joining_depots(),
            max_faulty: committee.max_faulty().max(1),
            recent_us: MIN_RECENT_US.max(committee.node_count() as i64 * SLOT_US),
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

    pub fn is_majority(&self, member_count: usize) -> bool {
        2 * member_count > self.members.len()
    }
}
