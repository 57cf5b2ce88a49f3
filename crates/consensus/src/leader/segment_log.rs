//! Cuts the data that laggards lack into segments, and remembers those that the leader has served (rule S10).

use std::collections::VecDeque;
use std::ops::Range;

use slotledger_crypto::NodeIndex;
use slotledger_link::GridTime;

use super::context::Context;
use crate::catch_up::segment::iter_served_blocks;
use crate::catch_up::state_sync::{build_served_segment, route_position};
use crate::dissemination::erasure::OBJECT_HEADER_BYTES;
use crate::schedule::get_segment_symbol_bytes;
use crate::wire::{Position, encode};

/// A larger segment needs less redundancy, but takes longer to decode.
const MAX_SEGMENT_BYTES: usize = 4000;
/// An upper bound on the bytes of a segment other than its blocks.
const SEGMENT_HEADER_BYTES: usize = 8;
const MAX_LOG_LENGTH: usize = 256;

/// The identity and the size of a segment.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct Extent {
    /// The positions of the laggards that the segment advances.
    pub range: Range<Position>,
    /// The position by which a plan names it. It differs from the start of `range` only for an offer.
    pub position: Position,
    pub block_count: u8,
    pub size_bytes: usize,
}

impl Extent {
    /// Returns the segment at `start` with about `max_bytes`, and with no block above `max_height`. If it has no
    /// committed block and `includes_tip`, it holds the tip.
    pub fn measure(
        context: &Context,
        start: Position,
        max_height: u64,
        max_bytes: usize,
        includes_tip: bool,
    ) -> Option<Self> {
        let position = route_position(context.chain, start);
        let end = |block_count: u8| match start {
            Position::Chain(height) => Position::Chain(height + u64::from(block_count.max(1))),
            Position::Checkpoint(height, index) => Position::Checkpoint(height, index + 1),
        };
        let (block_count, size_bytes) = match position {
            Position::Chain(height) if height < context.chain.height() => {
                let max_count = max_height.saturating_sub(height).min(u8::MAX.into()) as usize;
                let (mut block_count, mut size_bytes) = (0, SEGMENT_HEADER_BYTES);
                for block in iter_served_blocks(context.chain, height).take(max_count) {
                    let block_bytes = encode(&block).len();
                    let is_full = size_bytes + block_bytes / 2 > max_bytes.min(MAX_SEGMENT_BYTES);
                    if block_count > 0 && (is_full || block_bytes > MAX_SEGMENT_BYTES) {
                        break;
                    }
                    (block_count, size_bytes) = (block_count + 1, size_bytes + block_bytes);
                }
                (block_count > 0).then_some((block_count, size_bytes))?
            }
            Position::Chain(_) if !includes_tip => return None,
            position => {
                let block_count = u8::from(matches!(position, Position::Chain(_)));
                (block_count, encode(&build_served_segment(context.chain, position, block_count)?).len())
            }
        };
        Some(Self { range: start..end(block_count), position, block_count, size_bytes })
    }

    pub fn is_offer(&self) -> bool {
        matches!(self.position, Position::Checkpoint(_, 0))
    }

    /// Returns the number of symbols that decode the segment.
    pub fn count_source_symbols(&self, context: &Context) -> usize {
        (OBJECT_HEADER_BYTES + self.size_bytes).div_ceil(get_segment_symbol_bytes(context.timing))
    }
}

/// A segment that the leader has served.
pub(super) struct ServedSegment {
    pub extent: Extent,
    /// The start of the last plan that had enough of its symbols for a node without any.
    transfer_time: GridTime,
    /// The start of the last plan that had any of its symbols.
    pub symbol_time: GridTime,
}

/// The latest served segments, the newest first.
#[derive(Default)]
pub(super) struct SegmentLog {
    segments: VecDeque<ServedSegment>,
}

impl SegmentLog {
    /// Records that the plan at `time` serves `extent`, and whether it has only the few symbols of a repair.
    pub fn record_segment(&mut self, extent: Extent, time: GridTime, is_repair: bool) {
        let index = self.segments.iter().position(|segment| segment.extent == extent);
        let previous = index.and_then(|index| self.segments.remove(index)).filter(|_| is_repair);
        let transfer_time = previous.map_or(time, |segment| segment.transfer_time);
        self.segments.truncate(MAX_LOG_LENGTH - 1);
        self.segments.push_front(ServedSegment { extent, transfer_time, symbol_time: time });
    }

    /// Iterates over the segments that were served while `node` was listening.
    pub fn iter_overheard(&self, context: &Context, node: NodeIndex) -> impl Iterator<Item = &ServedSegment> {
        let (start_time, _) = context.peers[node].progress.listening_start();
        self.segments.iter().filter(move |segment| segment.transfer_time > start_time)
    }

    /// Returns the latest of those that has the data at `position`.
    pub fn find_overheard(&self, context: &Context, node: NodeIndex, position: Position) -> Option<&ServedSegment> {
        self.iter_overheard(context, node).find(|segment| segment.extent.range.contains(&position))
    }
}
