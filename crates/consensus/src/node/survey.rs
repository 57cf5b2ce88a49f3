//! Gives some of this node's owner windows to the survey (rule G5).

use super::state::Node;
use crate::timing::Slot;
use crate::wire::Frame;

/// After this long without a quorum, operators need the survey more than the other nodes need each of this node's frames.
const LONG_STALL_SLOTS: Slot = 1_200;

impl Node {
    /// Keeps every owner window for the protocol's frames. A simulated faulty node thus loses no chance to lie.
    pub fn stop_sending_survey(&mut self) {
        self.sends_survey = false;
    }

    /// Returns `frame`, or a part of the survey instead of every second one that can wait.
    pub(super) fn offer_window_to_survey(&mut self, frame: Frame, slot: Slot) -> Frame {
        let can_wait = match &frame {
            Frame::Heartbeat(report, _) if !report.has_complaint && !report.progress.is_lagging() => true,
            // A gateway, which alone can pass on the parts of a side valley, sends hardly any heartbeat.
            Frame::NeighborList(_) => true,
            Frame::Vote(..)
            | Frame::ExtendedVote(..)
            | Frame::HeightProof(_)
            | Frame::ChallengeReport(_)
            | Frame::Result(_) => false,
            _ => self.count_slots_since(self.health.quorum_time()) > LONG_STALL_SLOTS,
        };
        (can_wait && self.sends_survey)
            .then(|| self.grid.survey.take_due_part(slot))
            .flatten()
            .map_or(frame, Frame::Survey)
    }
}
