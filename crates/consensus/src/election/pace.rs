//! The timeouts of leadership. They follow the duration of a round, on which the nodes agree through the lease (rule L8).

use crate::timing::{Slot, Timing};

/// Without a certificate, the pace rises by one slot in this many, so that a slower channel does not defeat every leader.
const STALL_SLOTS_PER_STEP: Slot = 12;
/// The time that a leader needs beyond its rounds, for a lost plan or a retry.
const MARGIN_SLOTS: Slot = 20;

/// The expected duration of a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pace(Slot);

impl Pace {
    /// Returns the allowed pace that is closest to `slot_count`.
    pub fn new(slot_count: impl Into<Slot>, timing: &Timing) -> Self {
        let range = timing.get_pace_range();
        Self(slot_count.into().clamp(*range.start(), *range.end()))
    }

    /// Returns the highest pace without rugged terrain. A node that knows no lease starts with it.
    pub fn get_ordinary_limit(timing: &Timing) -> Self {
        Self(timing.get_ordinary_pace_slots())
    }

    /// Returns the round's length.
    pub fn to_slots(self) -> Slot {
        self.0
    }

    /// Returns the value for a lease or a claim.
    pub fn to_wire(self) -> u16 {
        self.0 as u16
    }

    /// Returns the pace after `stall_slots` without a lease.
    pub fn add_stall(self, stall_slots: Slot, timing: &Timing) -> Self {
        self.max(Self((self.0 + stall_slots / STALL_SLOTS_PER_STEP).min(timing.get_ordinary_pace_slots())))
    }

    /// Returns the pace closest to `target` that `step_count` renewals can reach. A leader can change it only slowly.
    pub fn approach(self, target: Self, step_count: Slot) -> Self {
        let step_slots = step_count * (1 + self.0 / 16);
        Self(target.0.clamp(self.0.saturating_sub(step_slots), self.0 + step_slots))
    }

    /// Returns the length of a trial (rule L5).
    pub fn get_trial_slots(self) -> Slot {
        5 * self.0 / 2 + MARGIN_SLOTS
    }

    /// Returns the lease of a new leader for a small proposal (rule L1). It covers that poll and one more round.
    pub fn get_short_lease_slots(self) -> Slot {
        11 * self.0 / 4 + MARGIN_SLOTS
    }

    /// Returns the least time that a lease has left once its certificate is complete (rule L1).
    pub fn get_min_remaining_slots(self) -> Slot {
        self.get_trial_slots() - MARGIN_SLOTS / 2
    }

    /// Returns the lease of the standby and of an established leader (rule L1).
    pub fn get_long_lease_slots(self, timing: &Timing) -> Slot {
        (3 * self.0 + MARGIN_SLOTS).max(timing.get_max_lease_slots())
    }

    /// Returns the length of a contested term while a coordinator is online (rule O3).
    pub fn get_turn_slots(self, timing: &Timing) -> Slot {
        2 * self.0 + timing.get_service_slots()
    }

    /// Returns the age from which a complaint can be about a term's own leader (rule C3).
    pub fn get_grace_slots(self) -> Slot {
        5 * self.0 / 2
    }

    /// Returns for how long a term goes on after a complaint, in which its leader can finish a poll (rule C3).
    pub fn get_notice_slots(self) -> Slot {
        self.0 + MARGIN_SLOTS
    }
}

#[cfg(test)]
mod tests {
    use slotledger_radio::RadioParameters;

    use super::*;

    #[test]
    fn pace_changes_in_small_steps_within_its_range() {
        let timing = Timing::new(RadioParameters::DEFAULT, 150);
        let (pace, slowest) = (Pace::new(32_u16, &timing), Pace::new(u16::MAX, &timing));
        assert_eq!(slowest.to_slots(), 72);
        assert_eq!(pace.approach(slowest, 1).to_slots(), 35);
        assert_eq!(pace.approach(Pace::new(0_u16, &timing), 2).to_slots(), 26);
        assert_eq!(pace.add_stall(120, &timing).to_slots(), 42);
    }
}
