//! Notices that this node executes the next block differently from a quorum.
//!
//! A segment carries no hashes, so one that fails its certificate may as well be forged. But a node that truly lags
//! soon gets the real block from an honest peer, so a mismatch that no commit follows is its own.

use slotledger_link::LocalTime;

/// Longer than the term of a leader that draws a complaint.
const MIN_DURATION_US: i64 = 45_000_000;

/// The mismatch at the node's next height.
#[derive(Default)]
pub struct Divergence {
    mismatch_time: Option<LocalTime>,
    is_confirmed: bool,
}

impl Divergence {
    /// Records that a served block did not execute, or failed its certificate.
    pub fn record_mismatch(&mut self, now: LocalTime) {
        self.mismatch_time.get_or_insert(now);
    }

    /// Records that an honest node has committed the height. Returns whether that confirms the divergence.
    pub fn record_lag(&mut self, now: LocalTime) -> bool {
        self.mismatch_time.is_some_and(|time| now - time >= MIN_DURATION_US)
            && !std::mem::replace(&mut self.is_confirmed, true)
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lag_long_after_a_mismatch_confirms_a_divergence() {
        let mut divergence = Divergence::default();
        assert!(!divergence.record_lag(LocalTime(100_000_000)));
        divergence.record_mismatch(LocalTime(100_000_000));
        assert_eq!(
            [144, 145, 146].map(|time_s| divergence.record_lag(LocalTime(time_s * 1_000_000))),
            [false, true, false]
        );
    }
}
