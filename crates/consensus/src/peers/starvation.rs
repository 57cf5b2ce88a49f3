//! For how long one depot has waited for the current leader (rule C4).

use slotledger_link::GridTime;

/// A depot's first unscheduled batch in a term.
#[derive(Clone, Copy, Debug)]
pub struct FirstBatch {
    pub time: GridTime,
    /// Whether the depot has lagged in that frame or a later one.
    pub is_lagging: bool,
}

/// The unanswered requests of one depot within one term.
#[derive(Clone, Copy, Debug, Default)]
pub struct Starvation {
    ignored_round_count: u8,
    request_time: Option<GridTime>,
    first_batch: Option<FirstBatch>,
    vote_time: Option<GridTime>,
}

impl Starvation {
    /// Returns the number of rounds in which the depot asked, since its last grant.
    pub fn ignored_round_count(&self) -> u8 {
        self.ignored_round_count
    }

    /// Returns when it first asked, since its last batch.
    pub fn request_time(&self) -> Option<GridTime> {
        self.request_time
    }

    pub fn first_batch(&self) -> Option<FirstBatch> {
        self.first_batch
    }

    /// Returns when a certificate last had its vote.
    pub fn vote_time(&self) -> Option<GridTime> {
        self.vote_time
    }

    pub fn finish_round(&mut self, is_granted: bool, is_ignored: bool) {
        self.ignored_round_count =
            if is_granted { 0 } else { self.ignored_round_count.saturating_add(is_ignored.into()) };
    }

    pub fn record_request(&mut self, time: GridTime) {
        self.request_time.get_or_insert(time);
    }

    pub fn clear_request(&mut self) {
        self.request_time = None;
    }

    pub fn record_unscheduled_batch(&mut self, time: GridTime, is_lagging: bool) {
        self.first_batch.get_or_insert(FirstBatch { time, is_lagging }).is_lagging |= is_lagging;
    }

    pub fn record_vote(&mut self, time: GridTime) {
        self.vote_time = Some(time);
    }
}
