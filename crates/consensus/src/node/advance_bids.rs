//! Runs the next term's lottery in the owner windows, during a long term (rule L12).

use super::state::Node;
use crate::election::vacancy::Vacancy;
use crate::timing::Slot;
use crate::wire::{Bid, Frame};

/// An owner repeats the lowest bid until it has heard it this often.
const MIN_FRAME_COUNT: u8 = 7;

impl Node {
    /// Keeps `bid` if it is the lowest of its draw, and counts its frame if the draw is that of the next term.
    pub(super) fn add_verified_bid(&mut self, bid: Bid) {
        self.grid.leadership.add_bid(bid);
        if self.grid.leadership.find_advance_draw(self.get_slot()) == Some(bid.draw) {
            self.grid.leadership.record_advance_frame(&bid);
        }
    }

    /// Returns `frame`, or a bid instead of one that can wait. This node learns of its own bid only from the repetitions,
    /// so it never counts on one that nobody has heard.
    pub(super) fn offer_window_to_bid(&self, frame: Frame, slot: Slot) -> Frame {
        let leadership = &self.grid.leadership;
        let Some(draw) = leadership.find_advance_draw(slot) else { return frame };
        let is_heartbeat =
            matches!(&frame, Frame::Heartbeat(report, _) if !report.has_complaint && !report.progress.is_lagging());
        let is_fit = |vacancy| self.may_stand(&Vacancy { standby: None, ..vacancy }, slot);
        let own_bid = self.candidacy.find_own_bid(draw, leadership.members().len()).filter(|bid| {
            (is_heartbeat || matches!(frame, Frame::Parity(_) | Frame::Aggregate(..)))
                && leadership.bids().is_lowest(bid)
                && self.grid.own_term.is_none()
                && leadership.get_vacancy(Slot::MAX).is_some_and(is_fit)
        });
        let is_repeated = is_heartbeat && leadership.bids().count_advance_frames(draw) < MIN_FRAME_COUNT;
        let lowest_bid = leadership.bids().find_lowest(draw).filter(|_| is_repeated);
        own_bid.or(lowest_bid.copied()).map_or(frame, Frame::Bid)
    }
}
