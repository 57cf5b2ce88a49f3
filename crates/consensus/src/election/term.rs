//! One term, as one node has seen it (rules C3 and C4).

use super::lottery::PERIOD_SLOTS;
use super::pace::Pace;
use super::standby::Ending;
use crate::timing::{Slot, Timing};
use crate::wire::Lease;

/// An honest leader's rounds take about as long as expected, and one that stretches each lease does 60 to 80% of that work.
const GOOD_WORK_PERCENT: Slot = 90;
const ADEQUATE_WORK_PERCENT: Slot = 65;

/// Returns whether the holder of `tenure` is the standby.
pub fn is_recall(tenure: &Lease) -> bool {
    tenure.standby.is_some_and(|standby| standby.node == tenure.leader)
}

/// What a node has seen of the term that it follows or last followed.
#[derive(Clone, Copy, Debug)]
pub struct Term {
    /// The lease or trial.
    pub tenure: Lease,
    /// The pace at the term's start. The leader cannot lengthen its notice by a later one.
    pub first_pace: Pace,
    pub release_slot: Option<Slot>,
    /// Whether the leader has sent its last plan, even if that has ended too late to release the channel.
    pub has_last_plan: bool,
    /// When the notice after the first complaint ends.
    pub notice_end: Option<Slot>,
    /// Whether this node has seen the leader ignore depots.
    pub has_starved_depots: bool,
    /// Whether it has withdrawn that once, because the term went on.
    pub was_resumed: bool,
    /// Whether several laggards still waited at the release, or this node has seen starvation that did not end the term.
    pub has_unserved_depots: bool,
    /// A recent slot, and the time that an honest leader needs for the rounds that were certified since.
    pub work: (Slot, Slot),
    /// The end of the last idle plan, segment or pause, until which the lent time may be silent.
    pub idle_end: Slot,
}

impl Term {
    pub fn new(tenure: Lease, timing: &Timing) -> Self {
        Self {
            tenure,
            first_pace: Pace::new(tenure.pace, timing),
            release_slot: None,
            has_last_plan: false,
            notice_end: None,
            has_starved_depots: false,
            was_resumed: false,
            has_unserved_depots: false,
            work: (tenure.start, PERIOD_SLOTS),
            idle_end: 0,
        }
    }

    /// Starts or shortens the notice for a complaint in `slot`. The block in progress lengthens it by `extension_slots`.
    /// Unless this node `is_censorship_observer`, the term lasts `min_term_slots`.
    pub fn start_notice(
        &mut self,
        slot: Slot,
        is_censorship_observer: bool,
        min_term_slots: Slot,
        extension_slots: Slot,
        timing: &Timing,
    ) {
        if slot >= self.tenure.start + self.first_pace.get_grace_slots().min(timing.get_service_slots()) {
            let pace = Pace::new(self.tenure.pace, timing);
            let (min_end, notice_slots) = match is_censorship_observer {
                // A standby inherits the backlog of the leader before it, which looks like starvation.
                true if is_recall(&self.tenure) => (self.tenure.start + timing.get_short_term_slots(), pace.to_slots()),
                true => (0, pace.to_slots()),
                false => (self.tenure.start + min_term_slots, pace.get_notice_slots() + extension_slots),
            };
            let end = (slot + notice_slots).max(min_end).next_multiple_of(PERIOD_SLOTS);
            self.has_starved_depots |= is_censorship_observer;
            self.notice_end =
                Some(self.notice_end.map_or(end, |known| if is_censorship_observer { known.min(end) } else { known }));
        }
    }

    /// Returns how the term ends if nothing more is heard of it.
    pub fn judge_ending(&self, timing: &Timing) -> Ending {
        let Some(slot) = self.release_slot else { return Ending::Unproven };
        let is_long = slot > self.tenure.start + timing.get_short_term_slots();
        match 100 * self.work.1 / slot.saturating_sub(self.work.0).max(1) {
            _ if is_long && self.notice_end.is_none() => Ending::Proven,
            GOOD_WORK_PERCENT.. if !self.has_unserved_depots => Ending::Good,
            ADEQUATE_WORK_PERCENT.. if !self.has_unserved_depots => Ending::Slow,
            ADEQUATE_WORK_PERCENT.. => Ending::Adequate,
            _ => Ending::Unproven,
        }
    }
}
