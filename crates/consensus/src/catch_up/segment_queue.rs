//! The segments that a laggard has received, and the block that owners serve without the leader (rules S1 and S2).

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use crate::timing::Slot;
use crate::wire::{Segment, decode, encode};

/// These hold the blocks between two checkpoints.
const MAX_WAITING_SEGMENT_COUNT: usize = 1024;
const MAX_WAITING_BYTES: usize = 2 << 20;
/// Owners are too slow for a node that lags further.
const MAX_OWNER_LAG_BLOCKS: u64 = 16;
/// Beside a leader, owners serve no larger blocks. A laggard's frame brings it at most 18 symbols of about 70 bytes.
pub const MAX_OWNER_BLOCK_BYTES: usize = 4000;
/// Owners serve for this long after a laggard's frame.
const OWNER_SERVICE_SLOTS: Slot = 60;
/// Owners serve each block for this long, in which about eight symbols arrive even if a third of the owners are silent.
const SLOTS_PER_BLOCK: Slot = 18;

struct WaitingSegment {
    /// The committed heights at which it is of use.
    heights: RangeInclusive<u64>,
    /// The encoded segment, whose size is bounded.
    bytes: Vec<u8>,
    /// Whether it may still be verified on top of the tip, before that has committed.
    may_follow_tip: bool,
}

#[derive(Default)]
pub struct SegmentQueue {
    /// The newest first.
    waiting: VecDeque<WaitingSegment>,
    waiting_bytes: usize,
    is_verifying: bool,
    /// The slot and the height of the report that owners serve.
    request: Option<(Slot, u64)>,
}

impl SegmentQueue {
    /// Keeps `segment` until the node reaches it. One transfer thus serves every laggard, whatever each has missed of it.
    pub fn add_segment(&mut self, segment: Segment) {
        let (heights, may_follow_tip) = match segment {
            Segment::Chain { base_height, ref blocks, .. } => {
                (base_height..=base_height.saturating_add(blocks.len() as u64), true)
            }
            Segment::Certificate { base_height, .. } => (base_height..=base_height, false),
            Segment::Checkpoint(_) => return,
        };
        let bytes = encode(&segment);
        self.waiting_bytes += bytes.len();
        self.waiting.push_front(WaitingSegment { heights, bytes, may_follow_tip });
        while self.waiting.len() > MAX_WAITING_SEGMENT_COUNT || self.waiting_bytes > MAX_WAITING_BYTES {
            self.remove_segment(self.waiting.len() - 1);
        }
    }

    fn remove_segment(&mut self, index: usize) -> Option<WaitingSegment> {
        self.waiting.remove(index).inspect(|segment| self.waiting_bytes -= segment.bytes.len())
    }

    /// Returns a segment that is of use at the committed `height`, or else one that starts at `tip_height`. The latter
    /// stays in the queue, since none of its blocks can commit before the tip. One is verified at a time.
    pub fn start_verification(&mut self, height: u64, tip_height: u64) -> Option<Segment> {
        while !self.is_verifying {
            let segment = match self.waiting.iter().position(|segment| *segment.heights.start() <= height) {
                Some(index) => (self.remove_segment(index).filter(|segment| segment.heights.contains(&height)))
                    .and_then(|segment| decode(&segment.bytes).ok()),
                None => {
                    let follows_tip = |segment: &&mut WaitingSegment| {
                        segment.may_follow_tip && *segment.heights.start() == tip_height
                    };
                    let segment = self.waiting.iter_mut().find(follows_tip)?;
                    segment.may_follow_tip = false;
                    decode(&segment.bytes).ok()
                }
            };
            if segment.is_some() {
                self.is_verifying = true;
                return segment;
            }
        }
        None
    }

    pub fn finish_verification(&mut self) {
        self.is_verifying = false;
    }

    pub fn is_verifying(&self) -> bool {
        self.is_verifying
    }

    /// Records that the owner of `slot` is at `laggard_height`, while this node is at `height`.
    pub fn record_laggard(&mut self, slot: Slot, laggard_height: u64, height: u64) {
        let is_served = self.request.is_some_and(|(request_slot, _)| slot < request_slot + SLOTS_PER_BLOCK);
        if !is_served && (height.saturating_sub(MAX_OWNER_LAG_BLOCKS)..height).contains(&laggard_height) {
            self.request = Some((slot, laggard_height));
        }
    }

    /// Returns the height before the block that the owner of `slot` serves, if it is at `height`.
    pub fn get_served_height(&self, slot: Slot, height: u64) -> Option<u64> {
        let (request_slot, laggard_height) = self.request?;
        let age_slots = slot.checked_sub(request_slot).filter(|&age_slots| age_slots < OWNER_SERVICE_SLOTS)?;
        Some(laggard_height + u64::from(age_slots / SLOTS_PER_BLOCK)).filter(|&base_height| base_height < height)
    }
}

#[cfg(test)]
mod tests {
    use slotledger_crypto::{Aggregate, NodeSet, Signature};

    use super::*;
    use crate::wire::{Rows, ServedBlock, Votes};

    fn create_segment(base_height: u64, row_bytes: usize) -> Segment {
        let rows = Rows { batches: vec![vec![0; row_bytes]], ..Rows::default() };
        let votes = Votes(Aggregate { signers: NodeSet::new(), signature: Signature([0; Signature::BYTES]) });
        let block = Box::new(ServedBlock { rows, round: 0, child_hash: None, votes });
        Segment::Chain { base_height, blocks: vec![block; 10], tip: None }
    }

    #[test]
    fn overheard_segments_wait_for_a_missing_one() {
        let mut queue = SegmentQueue::default();
        (1..400).for_each(|index| queue.add_segment(create_segment(10 * index, 100)));
        assert_eq!(queue.start_verification(0, 0), None);
        // The node has reached the later heights in another way.
        for index in (1..200).chain(300..400) {
            assert_eq!(queue.start_verification(10 * index, 10 * index), Some(create_segment(10 * index, 100)));
            queue.finish_verification();
        }
        assert_eq!((queue.start_verification(5000, 5000), queue.waiting_bytes), (None, 0));
    }

    #[test]
    fn segment_after_the_tip_is_kept_until_the_tip_commits() {
        let mut queue = SegmentQueue::default();
        queue.add_segment(create_segment(8, 100));
        for (height, is_expected) in [(7, true), (7, false), (8, true), (8, false)] {
            assert_eq!(queue.start_verification(height, 8).is_some(), is_expected, "height {height}");
            queue.finish_verification();
        }
    }

    #[test]
    fn waiting_segments_are_bounded() {
        for row_bytes in [0, 2000] {
            let mut queue = SegmentQueue::default();
            (0..2000).for_each(|index| queue.add_segment(create_segment(u64::MAX - index, row_bytes)));
            let total_bytes: usize = queue.waiting.iter().map(|segment| segment.bytes.len()).sum();
            assert!(queue.waiting.len() <= MAX_WAITING_SEGMENT_COUNT && total_bytes <= MAX_WAITING_BYTES);
        }
    }

    #[test]
    fn owners_serve_consecutive_blocks_up_to_their_own_height() {
        let mut queue = SegmentQueue::default();
        queue.record_laggard(100, 3, 50);
        assert_eq!(queue.get_served_height(101, 50), None);
        queue.record_laggard(100, 48, 50);
        let heights =
            [101, 100 + SLOTS_PER_BLOCK, 100 + 2 * SLOTS_PER_BLOCK].map(|slot| queue.get_served_height(slot, 50));
        assert_eq!(heights, [Some(48), Some(49), None]);
    }
}
