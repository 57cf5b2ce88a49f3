//! Sizes the parity over a plan's chunks (rule D10).

use std::cmp::Reverse;

use slotledger_crypto::NodeSet;

use super::context::Context;
use super::planner::Planner;
use super::redundancy::DESIGN_LOSS;
use super::relays::get_reliable_nodes;
use super::state::Leader;
use crate::batch::ChunkSpec;
use crate::dissemination::parity::ChunkCode;
use crate::timing::{LEAD_US, SLOT_US};
use crate::wire::{KIND_BYTES, Plan, Section};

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

/// The same two margins for a large block. A node that cannot decode its chunks needs a repair and a confirmation.
/// The relays that have decoded them send shorter bands, which adds about 0.4.
const LARGE_MARGIN_DEVIATIONS: [f32; 2] = [3.1, 3.6];
/// If the leader's own margin is lower, relays have probably failed, and a further plan restores the full margin.
const MIN_MARGIN_DEVIATIONS: f32 = 0.8;
/// The most relays that share a large block's parity, so that one that fails takes little of it.
pub const MAX_RELAY_COUNT: usize = 16;
/// The parity frames of a large block that may fill the lent time of a slot.
const FRAMES_PER_SLOT: std::ops::RangeInclusive<usize> = 2..=6;
/// The share of the online owners whose windows carry parity. The others send beacons and heartbeats.
const OWNER_PARITY_SHARE: f32 = 0.85;
/// About one standard deviation of the online share that the latest owner windows suggest.
const HEARD_SHARE_TOLERANCE: f32 = 0.08;

/// The frames of parity that the report of a node without credibility can claim.
const MAX_DOUBTED_FRAME_COUNT: usize = 3;

impl Leader {
    /// Adds the parity that `nodes` lack to restore an inline proposal.
    pub(super) fn add_parity_repair(&self, context: &Context, nodes: NodeSet, planner: &mut Planner) {
        let Some(poll) = self.poll.as_ref().filter(|poll| poll.is_inline) else { return };
        let is_quorum_late = self.is_polling && poll.count_missing_votes() > 0 && poll.pass_count > 1;
        // A false report must cost no more than the proposal's symbols would.
        let count_frames = |node| {
            let is_believed = context.peers[node].reputation.is_credible() || is_quorum_late;
            let is_unanswered = context.peers[node].progress.report_time() > poll.parity_repair_start;
            let report = context.peers.get_current_report(node).filter(|_| is_unanswered)?;
            let (frame_count, _) = report.progress.find_parity_deficit()?;
            Some(frame_count.min(if is_believed { poll.source_count } else { MAX_DOUBTED_FRAME_COUNT }))
        };
        if let Some(frame_count) = nodes.difference(&poll.get_signers()).iter().filter_map(count_frames).max() {
            planner.add_parity_repair(frame_count, poll.is_coded, self.is_polling && self.pass_count > 0);
        }
    }
}

/// Returns the mean and the variance of the source symbols of `code` that a node loses.
fn estimate_lost_symbols(code: &ChunkCode) -> (f32, f32) {
    code.list_symbol_counts().fold((0.0, 0.0), |(mean, variance), count| {
        (mean + DESIGN_LOSS * count as f32, variance + DESIGN_LOSS * (1.0 - DESIGN_LOSS) * count.pow(2) as f32)
    })
}

/// Returns the shortest parity from which almost every node completes the `chunks` of a large block under `code`.
pub fn select_large_parity(context: &Context, code: &ChunkCode, chunks: &[ChunkSpec]) -> Option<Section> {
    let (timing, (mean, variance)) = (context.timing, estimate_lost_symbols(code));
    let chunks_us: i64 = chunks.iter().map(|chunk| timing.get_window_us(KIND_BYTES + chunk.range.len())).sum();
    size_large_parity(context, code, mean, variance, chunks_us as f32 / (SLOT_US - timing.get_owner_window_us()) as f32)
}

/// Returns a plan with more parity over the last plan's chunks, if the leader has received far too little.
pub fn create_parity_extension(context: &Context) -> Option<Plan> {
    let code = context.chunk_code.filter(|_| context.may_extend_parity)?;
    let parity_variance: f32 = code.list_parity_counts().map(|count| DESIGN_LOSS * count.pow(2) as f32).sum();
    let (surplus, variance) = (code.count_surplus_symbols() as f32, estimate_lost_symbols(code).1 + parity_variance);
    if surplus >= MIN_MARGIN_DEVIATIONS * variance.sqrt() && !code.lacks_covered_chunk() {
        return None;
    }
    let parity = size_large_parity(context, code, -surplus, variance, 0.0)?;
    // These nodes still ran at the end of that plan.
    let mut relays = Vec::from_iter(get_reliable_nodes(context).intersection(&context.get_followers()).iter());
    relays.sort_by_key(|&node| Reverse(context.peers[node].link.heard_slot()));
    relays.truncate(MAX_RELAY_COUNT);
    let sections = vec![Section::Pause((LEAD_US / 1000) as u16), parity];
    (!relays.is_empty()).then(|| Plan { relays, sections, ..Plan::default() })
}

/// Returns the shortest parity for nodes that lack symbols with `mean` and `variance`. Owners send parity during it, and
/// for `chunk_slots` before.
fn size_large_parity(
    context: &Context,
    code: &ChunkCode,
    mean: f32,
    variance: f32,
    chunk_slots: f32,
) -> Option<Section> {
    let timing = context.timing;
    let online_share = context.get_online_followers().len() as f32 / timing.node_count() as f32;
    // A node counts as online for long after its crash, but the latest owner windows show that at once.
    let heard_share = context.peers.channel().count_recent_owners(context.start.slot()) as f32 / u64::BITS as f32;
    let online_share = online_share.min(heard_share / (1.0 - DESIGN_LOSS) + HEARD_SHARE_TOLERANCE);
    let deviations = LARGE_MARGIN_DEVIATIONS[usize::from(context.are_voters_scarce())];
    let owner_rate =
        if context.are_owners_busy { 0.0 } else { OWNER_PARITY_SHARE * online_share * (1.0 - DESIGN_LOSS) };
    let owner_count = code.count_fitting_symbols(timing.get_owner_body_bytes()).unwrap_or(0);
    let size_parity = |frames_per_slot: usize| {
        let body_bytes = timing.get_fitting_body_bytes(frames_per_slot);
        let symbol_count = code.count_fitting_symbols(body_bytes)?;
        let is_enough = |&window_count: &u8| {
            let (mut surplus, mut variance) = (-mean, variance);
            let owner_slots = chunk_slots + f32::from(window_count) / frames_per_slot as f32;
            for (frame_count, rate, symbol_count) in
                [(window_count.into(), 1.0 - DESIGN_LOSS, symbol_count), (owner_slots, owner_rate, owner_count)]
            {
                surplus += frame_count * rate * symbol_count as f32;
                variance += frame_count * rate * (1.0 - rate) * symbol_count.pow(2) as f32;
            }
            surplus >= deviations * variance.sqrt()
        };
        let window_count = (RELAY_FRAME_COUNT as u8..=u8::MAX).find(is_enough)?;
        let section = Section::Parity { window_count, body_bytes: body_bytes as u8 };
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
