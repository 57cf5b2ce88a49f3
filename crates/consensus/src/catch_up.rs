//! The segments that a laggard has received, and the block that owners serve without the leader (rules S1 and S2).

use std::collections::VecDeque;

use crate::timing::Slot;
use crate::wire::Segment;

const MAX_WAITING_SEGMENT_COUNT: usize = 32;
/// Owners are too slow for a node that lags further.
const MAX_OWNER_LAG_BLOCKS: u64 = 16;
/// Owners serve for this long after a laggard's frame.
const OWNER_SERVICE_SLOTS: Slot = 60;
/// Owners serve each block for this long, in which about eight symbols arrive even if a third of the owners are silent.
const SLOTS_PER_BLOCK: Slot = 18;

#[derive(Default)]
pub struct CatchUp {
    waiting: VecDeque<Segment>,
    is_verifying: bool,
    /// The slot and the height of the report that owners serve.
    request: Option<(Slot, u64)>,
}

impl CatchUp {
    pub fn add_segment(&mut self, segment: Segment) {
        self.waiting.truncate(MAX_WAITING_SEGMENT_COUNT - 1);
        self.waiting.push_front(segment);
    }

    /// Returns a segment that starts at or below the committed `height`. One is verified at a time.
    pub fn start_verification(&mut self, height: u64) -> Option<Segment> {
        let is_due =
            |segment: &Segment| matches!(segment, Segment::Chain { base_height, .. } if *base_height <= height);
        let index = self.waiting.iter().position(is_due).filter(|_| !self.is_verifying)?;
        self.is_verifying = true;
        self.waiting.remove(index)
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
    use super::*;

    #[test]
    fn owners_serve_consecutive_blocks_up_to_their_own_height() {
        let mut catch_up = CatchUp::default();
        catch_up.record_laggard(100, 3, 50);
        assert_eq!(catch_up.get_served_height(101, 50), None);
        catch_up.record_laggard(100, 48, 50);
        let heights =
            [101, 100 + SLOTS_PER_BLOCK, 100 + 2 * SLOTS_PER_BLOCK].map(|slot| catch_up.get_served_height(slot, 50));
        assert_eq!(heights, [Some(48), Some(49), None]);
    }
}
