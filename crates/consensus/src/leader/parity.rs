//! Sizes the parity over a plan's chunks (rule D10).

use super::context::Context;
use super::redundancy::DESIGN_LOSS;
use crate::dissemination::parity::ChunkCode;

/// The parity frames of the relays.
pub const RELAY_FRAME_COUNT: usize = 7;
/// Each has this many symbols, and this share of the granted ones.
const MIN_SYMBOL_COUNT: usize = 3;
const SYMBOL_PERCENT: usize = 7;
/// The owners that send parity before the votes.
const OWNER_FRAME_COUNT: f32 = 2.2;
/// The standard deviations by which a voter's parity exceeds the symbols that it lacks, and the same if nearly every
/// voter is needed.
const MARGIN_DEVIATIONS: f32 = 3.3;
const SCARCE_MARGIN_DEVIATIONS: f32 = 4.3;
/// The least symbols in a proposal. They complete a chunk that no relay has heard.
const MIN_PROPOSAL_SYMBOL_COUNT: f32 = 8.0;

/// Returns the symbols of each relay's frame.
pub fn count_relay_parity(code: &ChunkCode) -> usize {
    MIN_SYMBOL_COUNT + code.count_granted_symbols() * SYMBOL_PERCENT / 100
}

/// Returns the symbols that the proposal must add, so that almost every voter can complete the chunks.
pub fn count_proposal_parity(context: &Context, code: &ChunkCode) -> usize {
    let (mut mean, mut variance) = code.estimate_unknown_symbols(DESIGN_LOSS);
    let owner_count = code.count_fitting_symbols(context.timing.get_owner_body_bytes()).unwrap_or(0);
    for (frame_count, symbol_count) in
        [(RELAY_FRAME_COUNT as f32, count_relay_parity(code)), (OWNER_FRAME_COUNT, owner_count)]
    {
        mean -= frame_count * (1.0 - DESIGN_LOSS) * symbol_count as f32;
        variance += frame_count * DESIGN_LOSS * (1.0 - DESIGN_LOSS) * symbol_count.pow(2) as f32;
    }
    let deviations = if context.are_voters_scarce() { SCARCE_MARGIN_DEVIATIONS } else { MARGIN_DEVIATIONS };
    (mean + deviations * variance.sqrt()).max(MIN_PROPOSAL_SYMBOL_COUNT) as usize
}
