//! Notices that this node executes the next block differently from a quorum.
//!
//! A segment carries no hashes, so one that fails its certificate may as well be forged. But a node that truly lags
//! soon gets the real block from an honest peer, so mismatches that persist are its own.

use slotledger_link::LocalTime;

const MIN_MISMATCH_COUNT: usize = 5;
/// Longer than the term of a leader that draws a complaint.
const MIN_DURATION_US: i64 = 45_000_000;

/// The mismatches at the node's next height.
#[derive(Default)]
pub struct Divergence {
    first_time: Option<LocalTime>,
    mismatch_count: usize,
    is_confirmed: bool,
}

impl Divergence {
    /// Records that a served block failed its certificate. Returns whether that confirms the divergence.
    pub fn record_mismatch(&mut self, now: LocalTime) -> bool {
        self.mismatch_count += 1;
        let is_due =
            now - *self.first_time.get_or_insert(now) >= MIN_DURATION_US && self.mismatch_count >= MIN_MISMATCH_COUNT;
        is_due && !std::mem::replace(&mut self.is_confirmed, true)
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_mismatches_over_a_long_time_confirm_a_divergence() {
        let list_confirmations = |times_s: &[i64]| {
            let mut divergence = Divergence::default();
            Vec::from_iter(
                times_s.iter().copied().filter(|time_s| divergence.record_mismatch(LocalTime(time_s * 1_000_000))),
            )
        };
        assert!(list_confirmations(&[0, 1, 2, 3, 4, 44]).is_empty() && list_confirmations(&[0, 100, 200]).is_empty());
        assert_eq!(list_confirmations(&[0, 10, 20, 30, 45, 50]), [45]);
    }
}
