//! What one peer has reported about its blocks and its software (rule S1).

use slotledger_link::GridTime;

use crate::timing::Slot;
use crate::wire::{DETAIL_COUNT, Heartbeat, Position, Profile, Progress, Report, SizeClass, expand_detail};

/// A node that lags by fewer blocks reports [`Progress::Behind`].
pub const MAX_NEAR_LAG_BLOCKS: u64 = DETAIL_COUNT as u64 - 32;
/// A relayed report can be this many blocks or segments older than the known position.
const MAX_REGRESSION: u64 = 64;
/// A laggard that has not reported for this long may have been off.
const MAX_REPORT_INTERVAL_SLOTS: Slot = 200;
/// The least time that a restart takes.
const RESTART_SLOTS: Slot = 100;

/// Returns the height that `detail` of [`Progress::Behind`] stands for, if the network has `height`.
fn expand_near_height(detail: u16, height: u64) -> u64 {
    expand_detail(detail, height.saturating_sub((DETAIL_COUNT - 1).into()))
}

/// The reports of one peer.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerProgress {
    report: Report,
    report_time: GridTime,
    report_height: u64,
    is_report_direct: bool,
    position: Option<Position>,
    own_position: Option<Position>,
    heartbeat_slot: Slot,
    /// The last slot in which it voted or said that it was ready, with the committed height at that time.
    readiness: (Slot, u64),
    first_lag: Option<(u64, u64)>,
    listening_start: (GridTime, u64),
    profile: Option<Profile>,
}

impl PeerProgress {
    /// Returns the latest report.
    pub fn report(&self) -> Report {
        self.report
    }

    /// Returns the progress in the latest report.
    pub fn state(&self) -> Progress {
        self.report.progress
    }

    /// Returns whether the latest report is of a lag.
    pub fn is_lagging(&self) -> bool {
        self.report.progress.is_lagging()
    }

    /// Returns whether the latest report asks for a grant.
    pub fn has_request(&self) -> bool {
        self.report.request > SizeClass::default()
    }

    /// Returns when the latest report arrived.
    pub fn report_time(&self) -> GridTime {
        self.report_time
    }

    /// Returns the committed height at that time.
    pub fn report_height(&self) -> u64 {
        self.report_height
    }

    /// Returns whether the report came from the peer itself, as its reply to a plan.
    pub fn is_report_direct(&self) -> bool {
        self.is_report_direct
    }

    /// Returns the start of the data that the peer claims to need next.
    pub fn position(&self) -> Option<Position> {
        self.position
    }

    /// Returns the peer's committed height, as far as its reports show it.
    pub fn estimate_height(&self) -> Option<u64> {
        let claimed_height = match self.position {
            Some(Position::Chain(height)) => Some(height),
            _ => None,
        };
        // A node that follows the plans has at least their height, which its last heartbeat may predate.
        let follows_plans = self.report_time.slot() > self.heartbeat_slot && !self.is_lagging();
        let lead_blocks = u64::from(matches!(self.report.progress, Progress::Ahead(_)));
        claimed_height.max(follows_plans.then_some(self.report_height + lead_blocks))
    }

    /// Returns the position in its latest heartbeat. Unlike a report, that cannot come from a forged summary.
    pub fn own_position(&self) -> Option<Position> {
        self.own_position
    }

    /// Returns the slot of its latest heartbeat.
    pub fn heartbeat_slot(&self) -> Slot {
        self.heartbeat_slot
    }

    /// While it lags, returns the committed height at its first such report, and the number of blocks that it lacked then.
    pub fn first_lag(&self) -> Option<(u64, u64)> {
        self.first_lag
    }

    /// While it lags, returns its position in that report.
    pub fn get_first_position(&self) -> Option<Position> {
        self.first_lag.map(|(height, lag_blocks)| Position::Chain(height - lag_blocks))
    }

    /// While it lags, returns the time from which it has probably received the channel, and the committed height then.
    pub fn listening_start(&self) -> (GridTime, u64) {
        self.listening_start
    }

    /// Returns its software and faults.
    pub fn profile(&self) -> Option<Profile> {
        self.profile
    }

    /// Returns whether `progress` in `slot` contradicts the peer's readiness. A height falls only with a lost disk,
    /// and a restart takes time.
    pub(super) fn is_contradiction(&self, progress: Progress, height: u64, slot: Slot) -> bool {
        let (ready_slot, ready_height) = self.readiness;
        slot < ready_slot + RESTART_SLOTS
            && match progress {
                Progress::Behind(detail) => expand_near_height(detail, height) + 1 < ready_height,
                progress => progress.is_lagging(),
            }
    }

    /// Records that the peer itself has said in `slot` that it is ready at the committed `height`.
    pub(super) fn record_readiness(&mut self, height: u64, slot: Slot) {
        self.readiness = (slot, height);
    }

    /// Records `report`, whose details are relative to the committed `height`.
    pub(super) fn record_report(&mut self, report: Report, height: u64, time: GridTime, is_direct: bool) {
        let previous_position = self.position;
        self.position = match (report.progress, self.position) {
            (Progress::Behind(detail), _) => Some(Position::Chain(expand_near_height(detail, height))),
            (Progress::FarBehind(detail), Some(Position::Chain(known_height))) => {
                Some(Position::Chain(expand_detail(detail, known_height.saturating_sub(MAX_REGRESSION))))
                    .filter(|&position| position < Position::Chain(height))
            }
            (Progress::Downloading(detail), Some(Position::Checkpoint(checkpoint_height, index))) => {
                let index = expand_detail(detail, u64::from(index).saturating_sub(MAX_REGRESSION));
                Some(Position::Checkpoint(checkpoint_height, index as u32))
            }
            (Progress::FarBehind(_) | Progress::Downloading(_), _) => None,
            (_, position) => position,
        };
        // A report may count a notarized block, so only a larger step back shows a lost disk.
        let has_regressed = matches!((self.position, previous_position),
            (Some(Position::Chain(own_height)), Some(Position::Chain(previous_height))) if own_height + 1 < previous_height);
        if !self.is_lagging() || has_regressed || time.slot() > self.report_time.slot() + MAX_REPORT_INTERVAL_SLOTS {
            self.listening_start = (time, height);
        }
        self.first_lag = match self.position {
            // A relay must not move a laggard to the end of the queue.
            _ if !report.progress.is_lagging() => self.first_lag.filter(|_| !is_direct),
            Some(Position::Chain(own_height)) => self.first_lag.or(Some((height, height.saturating_sub(own_height)))),
            _ => self.first_lag,
        };
        (self.report, self.report_time, self.report_height, self.is_report_direct) = (report, time, height, is_direct);
    }

    /// Records the `heartbeat` that came with the latest report.
    pub(super) fn record_heartbeat(&mut self, heartbeat: &Heartbeat) {
        (self.position, self.own_position) = (Some(heartbeat.position), Some(heartbeat.position));
        (self.heartbeat_slot, self.profile) = (self.report_time.slot(), heartbeat.profile.or(self.profile));
    }

    /// Records a vote in `slot`. Returns whether it refutes a reported lag of many blocks.
    pub(super) fn record_vote(&mut self, slot: Slot) -> bool {
        (self.readiness, self.first_lag) = ((slot, self.report_height.max(self.readiness.1)), None);
        let was_lagging = self.is_lagging();
        if was_lagging {
            self.report.progress = Progress::READY;
        }
        was_lagging && self.position < Some(Position::Chain(self.report_height.saturating_sub(4)))
    }

    /// Clears the faults that a committed block with the peer's entry, or with its vote if it `has_voted`, refutes.
    pub(super) fn clear_faults(&mut self, has_voted: bool) {
        if let Some(profile) = &mut self.profile {
            profile.is_disk_lost = false;
            profile.is_deaf &= !has_voted;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reply_to_the_plan_of_a_lagging_leader_does_not_lower_the_height_of_a_peer() {
        for (heartbeat_height, progress, expected_height) in
            [(90, Progress::READY, 90), (5, Progress::READY, 10), (10, Progress::Ahead(1), 11)]
        {
            let mut peer =
                PeerProgress { position: Some(Position::Chain(heartbeat_height)), ..PeerProgress::default() };
            peer.record_report(Report { progress, ..Report::default() }, 10, GridTime::of_slot(1), true);
            assert_eq!(peer.estimate_height(), Some(expected_height), "{progress:?}");
        }
    }
}
