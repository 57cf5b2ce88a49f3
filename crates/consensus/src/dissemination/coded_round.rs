//! The progress of decoding one plan's chunks from parity.

use slotledger_link::GridTime;

use super::erasure::Encoder;
use super::parity::{ChunkCode, RestoreError};
use crate::batch::ChunkSpec;
use crate::wire::{InlineProposal, ObjectId, Progress};

/// The chunks of one plan with parity.
pub struct CodedRound {
    pub code: ChunkCode,
    pub chunks: Vec<ChunkSpec>,
    pub plan_start: GridTime,
    /// The start of the plan that has added more parity, if there is one.
    pub extension_start: Option<GridTime>,
    /// The start of the last granted chunk, after which owners send parity.
    pub chunks_end: GridTime,
    /// The proposal that names the chunks, until it is restored.
    pub proposal: Option<(ObjectId, InlineProposal)>,
    /// The identifier of the proposal, and the codes by which it names the chunks.
    pub naming: Option<(ObjectId, Vec<u8>)>,
    /// The number of parity symbols from which on the next decoding can succeed.
    pub needed_count: usize,
    pub is_decoding: bool,
    /// Whether the parity was wrong, or too little for the leader of a large block. Only the leader's repair counts then.
    pub has_failed: bool,
}

impl CodedRound {
    pub fn new(code: ChunkCode, chunks: Vec<ChunkSpec>, plan_start: GridTime, chunks_end: GridTime) -> Self {
        Self {
            code,
            chunks,
            plan_start,
            extension_start: None,
            chunks_end,
            proposal: None,
            naming: None,
            needed_count: 0,
            is_decoding: false,
            has_failed: false,
        }
    }

    /// Returns whether the plan at `start` has the chunks or their parity.
    pub fn is_collected_in(&self, start: GridTime) -> bool {
        self.extension_start.unwrap_or(self.plan_start) == start
    }

    /// Drops the parity of the relays and the owners, of which some is wrong.
    pub fn discard_parity(&mut self) {
        self.code.discard_parity();
        (self.has_failed, self.needed_count) = (true, 0);
    }

    /// Records that a decoding from `symbol_count` parity symbols has not restored the proposal.
    pub fn record_error(&mut self, error: RestoreError, symbol_count: usize) {
        match error {
            RestoreError::MissingSymbols(count) => self.needed_count = symbol_count + count,
            // The symbols of such a proposal take little longer than a repair by parity.
            RestoreError::Unsolvable if self.code.is_small() => self.has_failed = true,
            RestoreError::Unsolvable if !self.has_failed => self.discard_parity(),
            // A chunk or the proposal is wrong, so the node needs the proposal's symbols.
            RestoreError::Unsolvable => self.proposal = None,
        }
    }

    /// Returns what this node lacks of the proposal with `id`, if parity can still restore it.
    pub fn find_progress(&self, id: &ObjectId) -> Option<Progress> {
        self.proposal.as_ref().filter(|(own_id, _)| own_id == id && !(self.code.is_small() && self.has_failed))?;
        Some(match self.needed_count.saturating_sub(self.code.count_parity_symbols()) {
            _ if self.is_decoding => Progress::Busy,
            count => Progress::from_parity_deficit(self.code.count_repair_frames(count), self.has_failed),
        })
    }
}

/// The chunks of the latest plan with parity, and those of the polled block for as long as the plans can repair its proposal.
#[derive(Default)]
pub struct CodedRounds {
    pub latest: Option<CodedRound>,
    pub polled: Option<CodedRound>,
}

impl CodedRounds {
    /// Replaces the latest round with `round`.
    pub fn replace_latest(&mut self, round: Option<CodedRound>) {
        let previous = std::mem::replace(&mut self.latest, round);
        self.polled = previous.filter(|round| round.naming.is_some()).or(self.polled.take());
    }

    pub fn iter(&self) -> impl Iterator<Item = &CodedRound> {
        self.polled.iter().chain(&self.latest)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut CodedRound> {
        self.polled.iter_mut().chain(&mut self.latest)
    }
}

/// The result of a decoding for the plan with this start.
pub enum Decoded {
    /// The recovered chunks, unless the parity is wrong.
    Chunks(GridTime, Option<Vec<(u16, Vec<u8>)>>),
    /// The proposal, and the number of parity symbols that the decoding had.
    Proposal(GridTime, Result<Encoder, RestoreError>, usize),
}
