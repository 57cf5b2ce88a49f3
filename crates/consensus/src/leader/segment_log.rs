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
use crate::wire::{Position, SYMBOL_HEADER_BYTES, encode};

/// A larger segment needs less redundancy, but takes longer to decode.
const MAX_SEGMENT_BYTES: usize = 4000;
/// An upper bound on the bytes of a segment other than its blocks.
const SEGMENT_HEADER_BYTES: usize = 8;
/// On a clean channel, a segment of at least this size has this many symbols per slot. Fewer would carry 4% more bytes,
/// but need as much more margin for loss.
const MIN_LONG_SYMBOL_SEGMENT_BYTES: usize = 1500;
const LONG_SYMBOLS_PER_SLOT: usize = 3;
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
    pub symbol_bytes: usize,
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
        let symbol_bytes = get_segment_symbol_bytes(context.timing, size_bytes);
        Some(Self { range: start..end(block_count), position, block_count, size_bytes, symbol_bytes })
    }

    /// Returns the segment with the longer symbols of a clean channel, if they save airtime.
    pub fn use_long_symbols(self, context: &Context) -> Self {
        let symbol_bytes = context.timing.get_fitting_body_bytes(LONG_SYMBOLS_PER_SLOT) - SYMBOL_HEADER_BYTES;
        if self.size_bytes >= MIN_LONG_SYMBOL_SEGMENT_BYTES { Self { symbol_bytes, ..self } } else { self }
    }

    /// Returns the segment with only the certificate of this segment's first block (rule S13).
    pub fn measure_certificate(&self, context: &Context) -> Option<Self> {
        let size_bytes = encode(&build_served_segment(context.chain, self.position, 0)?).len();
        Some(Self {
            block_count: 0,
            size_bytes,
            symbol_bytes: get_segment_symbol_bytes(context.timing, size_bytes),
            ..self.clone()
        })
    }

    /// Returns whether it is a single block that exceeds the size of any other segment of the chain.
    pub fn is_large_block(&self) -> bool {
        matches!(self.position, Position::Chain(_)) && self.block_count == 1 && self.size_bytes > MAX_SEGMENT_BYTES
    }

    pub fn is_certificate(&self) -> bool {
        matches!(self.position, Position::Chain(_)) && self.block_count == 0
    }

    pub fn is_offer(&self) -> bool {
        matches!(self.position, Position::Checkpoint(_, 0))
    }

    /// Returns the number of symbols that decode the segment.
    pub fn count_source_symbols(&self) -> usize {
        (OBJECT_HEADER_BYTES + self.size_bytes).div_ceil(self.symbol_bytes)
    }
}

/// The symbols that the receivers of a segment need.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Portion {
    /// They have none.
    Whole,
    /// They lack about this many after a whole transfer.
    Repair(usize),
    /// An earlier plan has left this many of a transfer unsent.
    Remainder(usize),
}

/// A segment that the leader has served.
#[derive(Clone)]
pub(super) struct ServedSegment {
    pub extent: Extent,
    /// The start of the last transfer that has enough of its symbols for a node without any.
    transfer_time: GridTime,
    /// The start of the last plan that had any of its symbols. Once that plan has ended, it is the end of its service.
    pub symbol_time: GridTime,
    /// The symbols of its transfer that later plans must send.
    pub unsent_count: usize,
    /// Whether a repair has followed that transfer.
    pub is_repaired: bool,
}

/// The latest served segments, the newest first.
#[derive(Default)]
pub(super) struct SegmentLog {
    segments: VecDeque<ServedSegment>,
}

impl SegmentLog {
    /// Records that the plan at `time` serves `portion` of `extent`, but for `unsent_count` symbols.
    pub fn record_segment(&mut self, extent: Extent, time: GridTime, portion: Portion, unsent_count: usize) {
        let index = self.segments.iter().position(|segment| segment.extent == extent);
        let previous = index.and_then(|index| self.segments.remove(index)).filter(|_| portion != Portion::Whole);
        let (transfer_time, was_repaired) = previous.map_or((time, false), |it| (it.transfer_time, it.is_repaired));
        let is_repaired = was_repaired || matches!(portion, Portion::Repair(_));
        self.segments.truncate(MAX_LOG_LENGTH - 1);
        self.segments.push_front(ServedSegment { extent, transfer_time, symbol_time: time, unsent_count, is_repaired });
    }

    /// Records that the service of the plan at `start` has lasted until `end`.
    pub fn record_service_end(&mut self, start: GridTime, end: GridTime) {
        let segments = self.segments.iter_mut().take_while(|segment| segment.symbol_time == start);
        segments.for_each(|segment| segment.symbol_time = end);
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
