//! A time without a leader, and its lotteries (rules L3 and L4).

use slotledger_crypto::NodeIndex;

use super::lottery::{LOTTERY_SLOTS, Lottery, PERIOD_SLOTS};
use crate::timing::Slot;
use crate::wire::Draw;

/// The time in which a candidate's first plan arrives.
pub const FIRST_PLAN_SLOTS: Slot = 4;
/// The head start of the standby or the next coordinator, in which it can repeat a lost plan.
pub const HEAD_START_SLOTS: Slot = 2 * PERIOD_SLOTS;

/// The reason why the channel has no leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VacancyCause {
    /// The leader gave it up.
    Release,
    /// The lent time was silent.
    Silence,
    /// The lease or the trial ended, or this node knows of none.
    Expiry,
    /// The notice after a complaint ended.
    Complaint,
}

/// A time without a leader.
#[derive(Clone, Copy, Debug)]
pub struct Vacancy {
    /// The first slot.
    pub start: Slot,
    /// The reason.
    pub cause: VacancyCause,
    /// The next term, if this node knows the last.
    pub term: Option<u32>,
    /// Whether the last term has had a lease, so that the nodes agree on it.
    pub follows_lease: bool,
    /// The node that may take the channel without a lottery.
    pub standby: Option<NodeIndex>,
    /// The time in which only coordinators may start.
    pub reserved_slots: Slot,
}

impl Vacancy {
    /// Returns when the first candidate starts. The last leader may have heard a complaint a period later than this node.
    pub fn get_first_slot(&self) -> Slot {
        self.start + if self.cause == VacancyCause::Complaint { PERIOD_SLOTS } else { 0 }
    }

    /// Returns when the standby starts.
    pub fn get_recall_slot(&self) -> Slot {
        self.get_first_slot() + self.reserved_slots
    }

    /// Returns when the standby's head start ends.
    pub(super) fn get_open_slot(&self) -> Slot {
        self.get_recall_slot() + self.standby.map_or(0, |_| HEAD_START_SLOTS)
    }

    /// Returns the latest lottery that has started by `slot`. The tickets of the first depend on the term's number, which
    /// a leader cannot influence by the time at which it stops. The later ones follow from the grid's time alone.
    pub fn get_lottery(&self, slot: Slot) -> Option<Lottery> {
        let first_start = self.get_open_slot();
        let period = slot / PERIOD_SLOTS;
        // After a complaint, nodes may disagree on the start by a whole period.
        let has_term_draw = self.follows_lease && first_start == self.start;
        if period * PERIOD_SLOTS >= first_start + if has_term_draw { LOTTERY_SLOTS + FIRST_PLAN_SLOTS } else { 0 } {
            return Some(Lottery { draw: Draw::Period(period), start: period * PERIOD_SLOTS });
        }
        Some(Lottery { draw: Draw::Term(self.term?), start: first_start })
            .filter(|_| has_term_draw && slot >= first_start)
    }
}
