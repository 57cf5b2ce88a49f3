//! Sizes the parity over a plan's chunks (rule D10).

use super::context::Context;
use super::redundancy::DESIGN_LOSS;
use crate::batch::ChunkSpec;
use crate::dissemination::parity::ChunkCode;
use crate::timing::SLOT_US;
use crate::wire::{KIND_BYTES, Section};

/// The parity frames of the relays.
pub const RELAY_FRAME_COUNT: usize = 7;
/// Each has this many symbols, and this share of the granted ones.
const MIN_SYMBOL_COUNT: usize = 5;
const SYMBOL_PERCENT: usize = 7;
/// The owners that send parity before the votes.
const OWNER_FRAME_COUNT: f32 = 2.2;
/// The standard deviations by which a voter's parity exceeds the symbols that it lacks, and the same if nearly every
/// voter is needed.
const MARGIN_DEVIATIONS: f32 = 3.3;
const SCARCE_MARGIN_DEVIATIONS: f32 = 4.3;
/// The least symbols in a proposal. They complete a chunk that no relay has heard.
const MIN_PROPOSAL_SYMBOL_COUNT: f32 = 8.0;

/// The same margin for a large block. A node that cannot decode its chunks needs a third of the proposal.
const LARGE_MARGIN_DEVIATIONS: f32 = 3.7;
/// The parity frames of a large block that may fill the lent time of a slot.
const FRAMES_PER_SLOT: std::ops::RangeInclusive<usize> = 2..=6;
/// The share of the online owners whose windows carry parity. The others send beacons and heartbeats.
const OWNER_PARITY_SHARE: f32 = 0.75;

/// Returns the shortest parity from which almost every node completes the `chunks` of a large block under `code`.
pub fn select_large_parity(context: &Context, code: &ChunkCode, chunks: &[ChunkSpec]) -> Option<Section> {
    let timing = context.timing;
    let (mean, variance) = code.list_symbol_counts().fold((0.0, 0.0), |(mean, variance), count| {
        (mean + DESIGN_LOSS * count as f32, variance + DESIGN_LOSS * (1.0 - DESIGN_LOSS) * count.pow(2) as f32)
    });
    let chunks_us: i64 = chunks.iter().map(|chunk| timing.get_window_us(KIND_BYTES + chunk.range.len())).sum();
    let chunk_slots = chunks_us as f32 / (SLOT_US - timing.get_owner_window_us()) as f32;
    let online_share = context.get_online_followers().len() as f32 / timing.node_count() as f32;
    let owner_rate =
        if context.are_owners_busy { 0.0 } else { OWNER_PARITY_SHARE * online_share * (1.0 - DESIGN_LOSS) };
    let owner_count = code.count_fitting_symbols(timing.get_owner_body_bytes()).unwrap_or(0);
    let size_parity = |frames_per_slot: usize| {
        let symbol_count = code.count_fitting_symbols(timing.get_fitting_body_bytes(frames_per_slot))?;
        let is_enough = |&window_count: &u8| {
            let (mut surplus, mut variance) = (-mean, variance);
            let owner_slots = chunk_slots + f32::from(window_count) / frames_per_slot as f32;
            for (frame_count, rate, symbol_count) in
                [(window_count.into(), 1.0 - DESIGN_LOSS, symbol_count), (owner_slots, owner_rate, owner_count)]
            {
                surplus += frame_count * rate * symbol_count as f32;
                variance += frame_count * rate * (1.0 - rate) * symbol_count.pow(2) as f32;
            }
            surplus >= LARGE_MARGIN_DEVIATIONS * variance.sqrt()
        };
        let window_count = (RELAY_FRAME_COUNT as u8..=u8::MAX).find(is_enough)?;
        let section = Section::Parity { window_count, body_bytes: code.count_frame_bytes(symbol_count) as u8 };
        Some((1000 * usize::from(window_count) / frames_per_slot, section))
    };
    FRAMES_PER_SLOT.filter_map(size_parity).min_by_key(|(cost, _)| *cost).map(|(_, section)| section)
}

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
