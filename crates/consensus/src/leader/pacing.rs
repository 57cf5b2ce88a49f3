//! Spaces the rounds of a leader whose airtime budget falls (rule U4).
//!
//! A small ledger's rounds are so short that its few nodes would exceed the duty limit together, whoever leads.

use super::context::Context;
use super::idle::MAX_PAUSE_US;
use super::lease_time::{MIN_BLOCK_SLOTS, MIN_PROPOSAL_SLOTS};
use super::planner::Planner;
use super::state::Leader;
use crate::timing::SLOT_US;

/// The least duration of a round at an empty budget. It falls to 0 at a full one.
const MAX_ROUND_US: f64 = 3_600_000.0;

impl Leader {
    /// Delays the windows of `planner`, which start a round or an idle pass, until the last one is old enough.
    pub(super) fn delay_round(&mut self, context: &Context, planner: &mut Planner) {
        let Some(level) = context.airtime_level else { return };
        let due_time = self.round_start + (MAX_ROUND_US * (1.0 - level)) as i64;
        let mut delay_us = (due_time - context.start).max(0);
        let has_time = |delay_us| {
            self.has_time_before_poll(context, MIN_BLOCK_SLOTS + MIN_PROPOSAL_SLOTS + (delay_us / SLOT_US) as f32)
        };
        while delay_us > 0 && !has_time(delay_us) {
            delay_us = (delay_us - SLOT_US).max(0);
        }
        self.round_start = context.start + delay_us;
        let pause_count = (delay_us + MAX_PAUSE_US - 1) / MAX_PAUSE_US;
        (0..pause_count).for_each(|_| planner.prepend_wait(delay_us / pause_count));
    }
}
