//! Carries checkpoints in segments, and queues the received ones for the worker (rules S4 to S6).

use std::collections::VecDeque;

use slotledger_core_api::DownloadStatus;
use slotledger_link::LocalTime;
use slotledger_state_sync::{Downloader, SEGMENT_BYTES, SegmentId, choose_checkpoint, get_segment};

use super::segment::{build_certificate_segment, build_segment};
use crate::chain::Chain;
use crate::wire::{CheckpointSegment, Position, Segment, encode};

/// The most blocks in an offer. Entries that a node sent before it fell behind commit in the first three.
const MAX_OFFERED_BLOCKS: u8 = 4;
const MAX_WAITING_SEGMENT_COUNT: usize = 16;

/// Returns the position from which `chain` serves a node that reports `position`.
pub fn route_position(chain: &Chain, position: Position) -> Position {
    let Position::Chain(height) = position else { return position };
    choose_checkpoint(chain.store(), height).map_or(position, |id| Position::Checkpoint(id.height, id.index))
}

/// Returns the segment at `position`. `block_count` applies only to a position in the chain.
pub fn build_served_segment(chain: &Chain, position: Position, block_count: u8) -> Option<Segment> {
    let (height, index) = match position {
        Position::Chain(base_height) if block_count == 0 => return build_certificate_segment(chain, base_height),
        Position::Chain(base_height) => return build_segment(chain, base_height, block_count),
        Position::Checkpoint(height, index) => (height, index),
    };
    let id = SegmentId { height, index };
    let bytes = get_segment(chain.store(), id)?;
    let block_counts =
        (1..=MAX_OFFERED_BLOCKS).rev().filter(|&count| id.is_offer() && height + u64::from(count) <= chain.height());
    let mut encodings =
        block_counts.filter_map(|count| build_segment(chain, height, count)).map(|segment| encode(&segment));
    let blocks = encodings.find(|blocks| blocks.len() <= 2 * SEGMENT_BYTES).unwrap_or_default();
    Some(Segment::Checkpoint(CheckpointSegment { height, index, blocks, bytes }))
}

/// The node's download. A job borrows the downloader to verify a segment.
pub struct StateSync {
    downloader: Option<Box<Downloader>>,
    /// The downloader's request and status when the running job started.
    borrowed_state: (Option<SegmentId>, Option<DownloadStatus>),
    waiting: VecDeque<CheckpointSegment>,
}

impl StateSync {
    pub fn new(downloader: Downloader) -> Self {
        Self { downloader: Some(Box::new(downloader)), borrowed_state: (None, None), waiting: VecDeque::new() }
    }

    pub fn get_request(&self, now: LocalTime) -> Option<SegmentId> {
        self.downloader.as_ref().map_or(self.borrowed_state.0, |downloader| downloader.get_request(now.0))
    }

    pub fn get_status(&self) -> Option<DownloadStatus> {
        self.downloader.as_ref().map_or(self.borrowed_state.1, |downloader| downloader.get_status())
    }

    pub fn add_segment(&mut self, segment: CheckpointSegment) {
        self.waiting.truncate(MAX_WAITING_SEGMENT_COUNT - 1);
        self.waiting.push_back(segment);
    }

    pub fn start_verification(&mut self, now: LocalTime) -> Option<(Box<Downloader>, CheckpointSegment)> {
        let segment = self.waiting.pop_front_if(|_| self.downloader.is_some())?;
        self.borrowed_state = (self.get_request(now), self.get_status());
        Some((self.downloader.take()?, segment))
    }

    pub fn finish_verification(&mut self, downloader: Box<Downloader>) {
        self.downloader = Some(downloader);
    }

    /// Returns the downloader, unless a job has it.
    pub fn get_downloader_mut(&mut self) -> Option<&mut Downloader> {
        self.downloader.as_deref_mut()
    }
}
