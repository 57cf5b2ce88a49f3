//! The defence against a leader that admits only a trickle of a depot's entries (rule C4).
//!
//! An appeal proves that a few entries were left out, but nothing short of the entries proves that many were. So a
//! depot's word deposes the leader if it agrees with the chunks that a node overheard. A liar can arrange that too, so
//! the rate of such depositions is limited.

use std::collections::BTreeMap;

use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_ledger::Block;

use super::Node;
use crate::StepKind;
use crate::queue::{count_block_bytes, count_entry_bytes};
use crate::statement::get_complaint_message;
use crate::wire::{Chunk, Complaint, Frame};

/// The number of blocks with too few of its entries after which a depot complains.
const THROTTLED_BLOCK_COUNT: u32 = 2;
/// A depot has no cause to complain if it got this many bytes, or the guaranteed ones in a block that may be full.
const AMPLE_BYTES: usize = 60;
const GUARANTEED_BYTES: usize = 12;
const UNCONTENDED_BLOCK_BYTES: usize = 2_400;
/// The owners that must pass on a complaint before it takes effect, so that a node does not act on it alone, and the
/// number after which owners stop relaying it.
const MIN_SUPPORTER_COUNT: usize = 5;
const MAX_SUPPORTER_COUNT: usize = 12;
/// The shortchanged depots in one block that make any depot's complaint plausible.
const MIN_OTHER_VICTIMS: usize = 4;
/// Complaints are ignored for this long after one took effect. The time doubles with each, up to `MAX_DOUBLINGS`.
const FIRST_PAUSE_US: i64 = 20_000_000;
const MAX_DOUBLINGS: u32 = 5;
/// The doubling starts anew after this long without a complaint.
const MEMORY_US: i64 = 3_600_000_000;

/// How a block treats the depots whose chunks a node overheard.
#[derive(Clone, Copy, Default)]
struct Review {
    /// The depots that got little, and less than they offered.
    shortchanged_depots: NodeSet,
    satisfied_depots: NodeSet,
    waiting_depots: NodeSet,
}

#[derive(Default)]
pub struct Complaints {
    /// The entries that this depot had queued when the current height began.
    queued_count: usize,
    /// Whether the latest proposal has too few of them.
    is_throttled_now: bool,
    /// The blocks with some but too few of this depot's entries, since the last one with enough.
    throttled_block_count: u32,
    /// For each depot, the entries that this node has heard it send at the current height.
    offered_counts: BTreeMap<NodeIndex, usize>,
    /// The depots that have announced a backlog, and have had no window for it.
    waiting_depots: NodeSet,
    /// What this node has seen of the current proposal, and then of each of the last blocks.
    reviews: [Review; 3],
    /// The complaint against the current leader, with the owners that have sent it or another plausible one.
    held: Option<(Complaint, NodeSet)>,
    /// The time of the last deposition by complaint, and the number of doublings of its pause.
    last_effect: Option<(i64, u32)>,
}

impl Complaints {
    pub fn start_term(&mut self) {
        *self = Self { last_effect: self.last_effect, ..Self::default() };
    }

    /// Records a chunk that was overheard in a window of `capacity_bytes`.
    pub fn record_chunk(&mut self, depot: NodeIndex, chunk: &Chunk, capacity_bytes: usize) {
        if let Chunk::Entries(chunk) = chunk {
            let has_backlog = !chunk.entries.is_empty() && chunk.get_plausible_backlog(capacity_bytes).bytes() > 0;
            self.offered_counts.insert(depot, usize::from(chunk.offset) + chunk.entries.len());
            if has_backlog {
                self.waiting_depots.insert(depot);
            } else {
                self.waiting_depots.remove(depot);
            }
        }
    }

    /// Records that the leader has given `depots` another window, whether or not this node hears what they send in it.
    pub fn record_grants(&mut self, depots: &NodeSet) {
        self.waiting_depots = self.waiting_depots.difference(depots);
    }

    fn review_block(&self, block: &Block) -> Review {
        let (mut review, due_bytes) =
            (Review { waiting_depots: self.waiting_depots, ..Review::default() }, get_due_bytes(block));
        for batch in &block.batches {
            let Some(&offered_count) = self.offered_counts.get(&batch.depot) else { continue };
            // An honest leader may leave a backlog for the next block, but then grants a window for it.
            let has_waited_twice =
                self.waiting_depots.intersection(&self.reviews[1].waiting_depots).contains(batch.depot);
            if (offered_count > batch.entries.len() || has_waited_twice)
                && count_entry_bytes(&batch.entries) < due_bytes
            {
                review.shortchanged_depots.insert(batch.depot);
            } else {
                review.satisfied_depots.insert(batch.depot);
            }
        }
        review
    }

    /// A deposition that only some nodes support fails and costs time. So a node that has not overheard `depot` believes it
    /// if it has seen others shortchanged.
    fn is_plausible(&self, depot: NodeIndex) -> bool {
        let has_seen_others = self.reviews.iter().any(|review| review.shortchanged_depots.len() >= MIN_OTHER_VICTIMS);
        self.reviews.iter().any(|review| review.shortchanged_depots.contains(depot))
            || has_seen_others && !self.reviews[..2].iter().any(|review| review.satisfied_depots.contains(depot))
    }

    fn is_paused(&self, now_us: i64) -> bool {
        self.last_effect.is_some_and(|(time_us, doublings)| now_us < time_us + (FIRST_PAUSE_US << doublings))
    }
}

/// Returns the bytes with which a depot has no cause to complain of `block`.
fn get_due_bytes(block: &Block) -> usize {
    if count_block_bytes(block) < UNCONTENDED_BLOCK_BYTES { AMPLE_BYTES } else { GUARANTEED_BYTES }
}

impl Node {
    /// Returns whether `block` has too few of this depot's entries, or `None` if it has none of them, which is a matter for
    /// an appeal.
    fn is_throttled(&self, block: &Block) -> Option<bool> {
        let expected_count = self.complaints.queued_count;
        if !self.is_recovered() || self.is_lagging() || expected_count == 0 {
            return Some(false);
        }
        let entries = &block.find_batch(self.index)?.entries;
        Some(count_entry_bytes(entries) < get_due_bytes(block) && 3 * entries.len() + 2 < expected_count)
    }

    /// Checks this depot's share of the proposed `block`, so that a complaint can spread before it commits.
    pub(super) fn review_proposal_for_complaints(&mut self, block: &Block) {
        self.complaints.reviews[0] = self.complaints.review_block(block);
        self.complaints.is_throttled_now = self.is_throttled(block) == Some(true);
    }

    /// Checks this depot's share of the committed `block`, and acts on a complaint that names its height.
    pub(super) fn review_block_for_complaints(&mut self, block: &Block) {
        let (is_throttled, queued_count) = (self.is_throttled(block), self.queue.len());
        let complaints = &mut self.complaints;
        complaints.reviews = [Review::default(), complaints.review_block(block), complaints.reviews[1]];
        (complaints.offered_counts, complaints.waiting_depots) = Default::default();
        (complaints.queued_count, complaints.is_throttled_now) = (queued_count, false);
        complaints.throttled_block_count = match is_throttled {
            Some(true) => complaints.throttled_block_count + 1,
            Some(false) => 0,
            None => complaints.throttled_block_count,
        };
        complaints.held.take_if(|(complaint, _)| complaint.height < block.height);
        self.apply_complaint();
    }

    /// Deposes the leader if the complaint's height has committed and enough owners support it.
    fn apply_complaint(&mut self) {
        let (height, min_count) =
            (self.ledger.height(), MIN_SUPPORTER_COUNT.min(self.ledger.committee().max_faulty() + 1));
        let complaints = &mut self.complaints;
        if complaints
            .held
            .is_some_and(|(complaint, supporters)| complaint.height == height && supporters.len() >= min_count)
            && !complaints.is_paused(self.now_us)
        {
            let recent_effect = complaints.last_effect.filter(|(time_us, _)| self.now_us - time_us < MEMORY_US);
            complaints.last_effect =
                Some((self.now_us, recent_effect.map_or(0, |(_, doublings)| (doublings + 1).min(MAX_DOUBLINGS))));
            tracing::warn!(height, "a depot complained of the leader");
            self.pacemaker.condemn_leader(self.now_us);
        }
    }

    /// Returns this depot's own complaint, or a copy of the one that it holds.
    pub(super) fn build_complaint(&mut self) -> Option<Frame> {
        if let Some((complaint, supporters)) = &mut self.complaints.held {
            return (supporters.len() < MAX_SUPPORTER_COUNT && supporters.insert(self.index))
                .then_some(Frame::Complaint(*complaint));
        }
        let has_cause = self.complaints.throttled_block_count + u32::from(self.complaints.is_throttled_now)
            >= THROTTLED_BLOCK_COUNT;
        if !has_cause || self.complaints.is_paused(self.now_us) {
            return None;
        }
        // All nodes act at the same commit, so the complaint needs time to spread before it.
        let is_commit_near = self.plan.as_ref().is_some_and(|plan| plan.step().kind() == StepKind::Finalize);
        let height = self.get_next_height() + u64::from(is_commit_near);
        let signature =
            self.sign(&get_complaint_message(&self.ledger.chain_id(), &self.pacemaker.term()?.claim, height));
        let complaint = Complaint { depot: self.index, height, signature };
        self.complaints.held = Some((complaint, NodeSet::from_iter([self.index])));
        Some(Frame::Complaint(complaint))
    }

    pub(super) fn handle_complaint(&mut self, sender: NodeIndex, complaint: Complaint) {
        let is_plausible = self.complaints.is_plausible(complaint.depot);

        if let Some((held, supporters)) = &mut self.complaints.held {
            if is_plausible || *held == complaint {
                supporters.insert(sender);
            }
            return self.apply_complaint();
        }
        let Some(term) = self.pacemaker.term() else { return };
        let message = get_complaint_message(&self.ledger.chain_id(), &term.claim, complaint.height);
        let is_timely = (self.get_next_height()..=self.get_next_height() + 1).contains(&complaint.height);

        if is_timely
            && is_plausible
            && !self.complaints.is_paused(self.now_us)
            && self.get_verifier().verify(complaint.depot, &message, &complaint.signature)
        {
            self.complaints.held = Some((complaint, NodeSet::from_iter([sender])));
        }
    }
}
