//! The progress of decoding one plan's chunks from parity.

use slotledger_link::GridTime;

use super::erasure::Encoder;
use super::parity::ChunkCode;
use crate::wire::{InlineProposal, ObjectId};

/// The chunks of the latest plan with parity, until the plan after their proposal.
pub struct CodedRound {
    pub code: ChunkCode,
    pub plan_start: GridTime,
    /// The start of the last granted chunk, after which owners send parity.
    pub chunks_end: GridTime,
    /// The proposal that names the chunks, until it is restored.
    pub proposal: Option<(ObjectId, InlineProposal)>,
    /// The number of parity frames in the last decoding.
    pub decoded_count: Option<usize>,
    pub is_decoding: bool,
    /// Whether the parity of a large block was wrong or too little, so that the nodes lack chunks.
    pub has_failed: bool,
}

/// The result of a decoding for the plan with this start.
pub enum Decoded {
    /// The recovered chunks, unless the parity is wrong.
    Chunks(GridTime, Option<Vec<(u16, Vec<u8>)>>),
    Proposal(GridTime, Option<Encoder>),
}
