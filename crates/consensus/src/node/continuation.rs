//! Adopts the unsigned plan that follows a poll (rule G4).

use slotledger_link::GridTime;

use super::state::Node;
use crate::dissemination::erasure::Encoder;
use crate::schedule::{Duty, MAX_CONTINUATION_DELAY_US, Schedule};
use crate::timing::SLOT_US;
use crate::wire::{Continuation, ObjectKind, Plan, encode};

/// A continuation that starts this long after the last one follows a poll that this node has missed.
const MIN_MISSED_POLL_US: i64 = 10 * SLOT_US;

/// Returns the object whose identifier is that of the plan of `continuation`.
pub(super) fn create_continuation_object(continuation: &Continuation) -> Option<Encoder> {
    Encoder::new(ObjectKind::Plan, &encode(continuation), continuation.count_body_bytes())
}

impl Node {
    /// Returns the plan from which a continuation with `start` takes its other fields, if one may start then.
    fn find_continued_plan(&self, start: GridTime) -> Option<Plan> {
        let Schedule { plan, end, .. } = self.grid.plan.as_ref().filter(|plan| plan.is_obeyed())?.schedule();
        if plan.is_continuable() && (0..=MAX_CONTINUATION_DELAY_US).contains(&(start - *end)) {
            return Some(plan.clone());
        }
        // This node still needs the chunks for the next proposal. Without a proposal it accepts no further continuation.
        let max_delay_us = i64::from(self.timing.get_entry_timeout_slots()) * SLOT_US;
        let has_missed_poll = plan.is_continuation
            && plan.proposal.is_some()
            && (MIN_MISSED_POLL_US..max_delay_us).contains(&(start - *end));
        has_missed_poll.then(|| Plan { proposal: None, relays: vec![plan.leader], ..plan.clone() })
    }

    /// Handles a `continuation` from the lent window at `time`.
    pub(super) fn handle_continuation(&mut self, continuation: &Continuation, time: GridTime) {
        let start = continuation.start.expand_near(time);
        let Some(plan) = self.find_continued_plan(start).and_then(|previous| continuation.to_plan(&previous)) else {
            return;
        };
        let is_leader_current = self.grid.own_term.is_none()
            && self.grid.leadership.get_tenure_at(start).is_some_and(|tenure| tenure.leader == plan.leader);
        let is_copy = |schedule: &Schedule| {
            let window = schedule.find_window(time, self.timing.get_tolerance_us());
            window.is_some_and(|window| matches!(window.duty, Duty::Plan(_)))
        };
        let schedule = Schedule::new(plan, start, &self.timing, &mut |slot| self.link.get_owner(slot));
        if let Some(schedule) = schedule.filter(|schedule| is_leader_current && is_copy(schedule))
            && let Some(object) = create_continuation_object(continuation)
        {
            self.adopt_plan(schedule, object.into(), true);
        }
    }
}
