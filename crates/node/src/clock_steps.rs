//! How far the host's wall clock has been set since each submission of this process.

use std::collections::BTreeMap;

use rustix::time::{ClockId, clock_gettime};

use crate::unix_time::get_unix_time;

/// Returns the wall clock minus the time since boot, which includes suspends. Only setting the wall clock changes it.
pub(crate) fn read_clock_offset_ms() -> i64 {
    let uptime = clock_gettime(ClockId::Boottime);
    get_unix_time().as_millis() as i64 - uptime.tv_sec * 1000 - uptime.tv_nsec / 1_000_000
}

/// The results of [`read_clock_offset_ms`], by the first ticket to which each applies.
#[derive(Default)]
pub(crate) struct ClockSteps(BTreeMap<u64, i64>);

impl ClockSteps {
    pub fn record_submission(&mut self, ticket: u64, offset_ms: i64) {
        if self.get_step_s(ticket, offset_ms) != Some(0) {
            self.0.entry(ticket).or_insert(offset_ms);
        }
    }

    /// Returns the first ticket that this process has issued.
    pub fn get_first_ticket(&self) -> Option<u64> {
        self.0.keys().next().copied()
    }

    /// Returns the whole seconds by which the clock was set forward since the submission of `ticket`, or `None` if an
    /// earlier process accepted it.
    pub fn get_step_s(&self, ticket: u64, offset_ms: i64) -> Option<i64> {
        self.0.range(..=ticket).next_back().map(|(_, earlier_offset_ms)| (offset_ms - earlier_offset_ms) / 1000)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_applies_only_to_earlier_submissions_of_this_process() {
        let mut steps = ClockSteps::default();
        for (ticket, offset_ms) in [(5, 0), (6, 3), (7, 9_000_000), (8, 8_999_998), (9, -60_000)] {
            steps.record_submission(ticket, offset_ms);
        }
        let steps_s = Vec::from_iter((4..=9).map(|ticket| steps.get_step_s(ticket, 9_000_000)));
        assert_eq!(steps_s, [None, Some(9000), Some(9000), Some(0), Some(0), Some(9060)]);
        assert_eq!((steps.get_first_ticket(), steps.0.len()), (Some(5), 3));
    }
}
