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
/// Owners serve for this long after a laggard's frame.
const OWNER_SERVICE_SLOTS: Slot = 60;
/// Owners serve each block for this long, in which about eight symbols arrive even if a third of the owners are silent.
const SLOTS_PER_BLOCK: Slot = 18;

#[derive(Default)]
pub struct SegmentQueue {
    /// Each segment, newest first, with the tip heights at which it is of use. Encoded, its size is bounded.
    waiting: VecDeque<(RangeInclusive<u64>, Vec<u8>)>,
    waiting_bytes: usize,
    is_verifying: bool,
    /// The slot and the height of the report that owners serve.
    request: Option<(Slot, u64)>,
}

impl SegmentQueue {
    /// Keeps `segment` until the node reaches it. One transfer thus serves every laggard, whatever each has missed of it.
    pub fn add_segment(&mut self, segment: Segment) {
        let Segment::Chain { base_height, ref blocks, .. } = segment else { return };
        let bytes = encode(&segment);
        self.waiting_bytes += bytes.len();
        self.waiting.push_front((base_height..=base_height.saturating_add(blocks.len() as u64 + 1), bytes));
        while self.waiting.len() > MAX_WAITING_SEGMENT_COUNT || self.waiting_bytes > MAX_WAITING_BYTES {
            self.remove_segment(self.waiting.len() - 1);
        }
    }

    fn remove_segment(&mut self, index: usize) -> Option<(RangeInclusive<u64>, Vec<u8>)> {
        self.waiting.remove(index).inspect(|(_, bytes)| self.waiting_bytes -= bytes.len())
    }

    /// Returns a segment that starts at or below `height`, that of the tip, and may still be of use. One is verified at a time.
    pub fn start_verification(&mut self, height: u64) -> Option<Segment> {
        while !self.is_verifying {
            let index = self.waiting.iter().position(|(heights, _)| *heights.start() <= height)?;
            let (heights, bytes) = self.remove_segment(index)?;
            if heights.contains(&height) {
                let segment = decode(&bytes).ok()?;
                self.is_verifying = true;
                return Some(segment);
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
        assert_eq!(queue.start_verification(0), None);
        // The node has reached the later heights in another way.
        for index in (1..200).chain(300..400) {
            assert_eq!(queue.start_verification(10 * index), Some(create_segment(10 * index, 100)));
            queue.finish_verification();
        }
        assert_eq!((queue.start_verification(5000), queue.waiting_bytes), (None, 0));
    }

    #[test]
    fn waiting_segments_are_bounded() {
        for row_bytes in [0, 2000] {
            let mut queue = SegmentQueue::default();
            (0..2000).for_each(|index| queue.add_segment(create_segment(u64::MAX - index, row_bytes)));
            let total_bytes: usize = queue.waiting.iter().map(|(_, bytes)| bytes.len()).sum();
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
