//! The defence against a leader that admits only a trickle of a depot's entries (rule C4).
//!
//! An appeal proves that a few entries were left out, but nothing short of the entries proves that many were. So a
//! depot's word alone deposes the leader, and the rate of such depositions is limited instead.

use slotledger_ledger::Block;

use super::Node;
use crate::StepKind;
use crate::queue::count_entry_bytes;
use crate::statement::get_complaint_message;
use crate::wire::{Complaint, Frame};

/// The number of consecutive blocks with too few of its entries after which a depot complains.
const THROTTLED_BLOCK_COUNT: u32 = 2;
/// A depot has no cause to complain if it got this many bytes, or the guaranteed ones in a block that may be full.
const AMPLE_BYTES: usize = 60;
const GUARANTEED_BYTES: usize = 12;
const UNCONTENDED_BLOCK_BYTES: usize = 2_400;
/// The copies of a complaint after which owners stop relaying it.
const MAX_COPY_COUNT: usize = 10;
/// Complaints are ignored for this long after one took effect. The time doubles with each, up to `MAX_DOUBLINGS`.
const FIRST_PAUSE_US: i64 = 20_000_000;
const MAX_DOUBLINGS: u32 = 5;
/// The doubling starts anew after this long without a complaint.
const MEMORY_US: i64 = 3_600_000_000;

#[derive(Default)]
pub struct Complaints {
    /// The entries that this depot had queued when the current height began.
    queued_count: usize,
    throttled_block_count: u32,
    has_partial_batch: bool,
    /// The complaint against the current leader, with the number of copies heard.
    held: Option<(Complaint, usize)>,
    /// The time of the last deposition by complaint, and the number of doublings of its pause.
    last_effect: Option<(i64, u32)>,
}

impl Complaints {
    pub fn start_term(&mut self) {
        *self = Self { last_effect: self.last_effect, ..Self::default() };
    }

    fn is_paused(&self, now_us: i64) -> bool {
        self.last_effect.is_some_and(|(time_us, doublings)| now_us < time_us + (FIRST_PAUSE_US << doublings))
    }
}

impl Node {
    /// Checks this depot's share of the committed `block`, and deposes the leader if a complaint names its height.
    pub(super) fn review_block_for_complaints(&mut self, block: &Block, block_bytes: usize) {
        let entries =
            block.batches.iter().find(|batch| batch.depot == self.index).map_or(&[][..], |batch| &batch.entries);
        let due_bytes = if block_bytes < UNCONTENDED_BLOCK_BYTES { AMPLE_BYTES } else { GUARANTEED_BYTES };
        let is_throttled =
            3 * entries.len() + 2 < self.complaints.queued_count && count_entry_bytes(entries) < due_bytes;
        let (is_live, queued_count) = (self.is_recovered() && !self.is_lagging(), self.queue.len());
        let complaints = &mut self.complaints;
        complaints.queued_count = queued_count;
        (complaints.throttled_block_count, complaints.has_partial_batch) = match is_throttled && is_live {
            true => (complaints.throttled_block_count + 1, complaints.has_partial_batch || !entries.is_empty()),
            false => (0, false),
        };
        if complaints.held.take_if(|(complaint, _)| complaint.height <= block.height).is_some() {
            let recent_effect = complaints.last_effect.filter(|(time_us, _)| self.now_us - time_us < MEMORY_US);
            complaints.last_effect =
                Some((self.now_us, recent_effect.map_or(0, |(_, doublings)| (doublings + 1).min(MAX_DOUBLINGS))));
            tracing::warn!(height = block.height, "a depot complained of the leader");
            self.pacemaker.condemn_leader(self.now_us);
        }
    }

    /// Returns this depot's own complaint, or a copy of the one that it holds.
    pub(super) fn build_complaint(&mut self) -> Option<Frame> {
        if let Some((complaint, copy_count)) = &self.complaints.held {
            return (*copy_count < MAX_COPY_COUNT).then_some(Frame::Complaint(*complaint));
        }
        let has_cause =
            self.complaints.throttled_block_count >= THROTTLED_BLOCK_COUNT && self.complaints.has_partial_batch;
        if !has_cause || self.complaints.is_paused(self.now_us) {
            return None;
        }
        // All nodes act at the same commit, so the complaint needs time to spread before it.
        let is_commit_near = self.plan.as_ref().is_some_and(|plan| plan.step().kind() == StepKind::Finalize);
        let height = self.get_next_height() + u64::from(is_commit_near);
        let signature =
            self.sign(&get_complaint_message(&self.ledger.chain_id(), &self.pacemaker.term()?.claim, height));
        Some(Frame::Complaint(Complaint { depot: self.index, height, signature }))
    }

    pub(super) fn handle_complaint(&mut self, complaint: Complaint) {
        if let Some((_, copy_count)) = &mut self.complaints.held {
            *copy_count += 1;
            return;
        }
        let Some(term) = self.pacemaker.term() else { return };
        let message = get_complaint_message(&self.ledger.chain_id(), &term.claim, complaint.height);
        let is_timely = (self.get_next_height()..=self.get_next_height() + 1).contains(&complaint.height);
        if is_timely
            && !self.complaints.is_paused(self.now_us)
            && self.get_verifier().verify(complaint.depot, &message, &complaint.signature)
        {
            self.complaints.held = Some((complaint, 1));
        }
    }
}
