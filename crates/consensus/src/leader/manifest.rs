//! Decides whether a large proposal relies on overheard chunks, and how many of its symbols the nodes then need (rule D11).

use rand::Rng;

use super::context::Context;
use super::redundancy::DESIGN_LOSS;
use super::state::Leader;
use crate::dissemination::erasure::Encoder;
use crate::dissemination::overheard::Exposure;
use crate::dissemination::parity::ChunkCode;
use crate::wire::{Grants, Manifest, Plan, Rows, Transfer, encode};

/// A smaller proposal is sooner sent inside its plan.
const MIN_PROPOSAL_BYTES: usize = 1000;
/// The further symbols of a plan with a manifest or its grants. A node that misses either needs the whole proposal.
const SPARE_SYMBOL_COUNT: u16 = 6;
/// The same for a manifest after parity. Serving so large a block to a node that has missed it takes seconds.
const CODED_SPARE_SYMBOL_COUNT: u16 = 10;
/// The simulated receivers from which the leader estimates the symbols that a node needs.
const SAMPLE_COUNT: usize = 24;
/// The standard deviations of margin. As in a whole transfer, about 0.4% of the nodes then need a repair.
const MARGIN_DEVIATIONS: f32 = 2.8;
/// The same after parity. The transfer then has few symbols, so a wider margin costs little.
const CODED_MARGIN_DEVIATIONS: f32 = 4.5;

impl Leader {
    /// Returns whether the nodes are likely to overhear true chunks, and to lose them independently.
    ///
    /// One wrong chunk makes the poll take twice as long. After a failed term, that would outlast a new leader's short
    /// lease while entries are nearly late, so such a leader needs recent evidence that the chunks are true.
    pub(super) fn relies_on_chunks(&self, context: &Context) -> bool {
        self.reach.is_clean(context)
            && (!context.leadership.is_recovering(context.start.slot())
                || context.peers.channel().has_manifest_worked(context.start))
            && context.peers.suspects().is_empty()
            && context.peers.channel().allows_manifest(context.start)
            && context.find_remote_nodes().is_empty()
    }

    /// Returns the symbols that `plan` needs beyond those of an ordinary one.
    pub(super) fn count_spare_symbols(&self, context: &Context, plan: &Plan) -> u16 {
        let granted_bytes = plan.find_grants().map_or(0, Grants::count_bytes);
        let is_needed = plan.find_manifest().is_some()
            || plan.find_large_block_codes().is_some()
            || granted_bytes >= MIN_PROPOSAL_BYTES && self.relies_on_chunks(context);
        match is_needed {
            true if plan.find_manifest().is_some() && context.chunk_code.is_some() => CODED_SPARE_SYMBOL_COUNT,
            true => SPARE_SYMBOL_COUNT,
            false => 0,
        }
    }

    /// Returns the manifest of `proposal`, whose new block has `rows`, with the transfer that replaces `whole`. Returns
    /// `None` if they would not save a fifth of the airtime.
    pub(super) fn select_manifest(
        &mut self,
        context: &Context,
        proposal: &Encoder,
        rows: &Rows,
        whole: Transfer,
    ) -> Option<(Manifest, Transfer)> {
        // The proposal of a small block with parity names its chunks itself (rule D10).
        if proposal.object().len() < MIN_PROPOSAL_BYTES || context.chunk_code.is_some_and(ChunkCode::is_small) {
            return None;
        }
        let manifest = context.overheard.create_manifest(proposal.object(), rows, whole.symbol_bytes)?;
        let mut sample_needed_count = |_| {
            let is_heard = |exposure| match exposure {
                Exposure::Coded if context.chunk_code.is_some() => true,
                Exposure::Direct | Exposure::Coded => self.rng.random::<f32>() > DESIGN_LOSS,
                Exposure::Forwarded => self.rng.random::<f32>() > DESIGN_LOSS.powi(2),
            };
            let known_bytes = context.overheard.find_known_bytes(&manifest, proposal.id(), is_heard)?;
            Some(known_bytes.count_needed_symbols(proposal.get_source_count()) as f32)
        };
        let counts: Vec<_> = (0..SAMPLE_COUNT).map(&mut sample_needed_count).collect::<Option<_>>()?;
        let mean = counts.iter().sum::<f32>() / SAMPLE_COUNT as f32;
        let variance = counts.iter().map(|count| (count - mean).powi(2)).sum::<f32>() / (SAMPLE_COUNT - 1) as f32;
        let deviations = if context.chunk_code.is_some() { CODED_MARGIN_DEVIATIONS } else { MARGIN_DEVIATIONS };
        let is_enough = |&symbol_count: &u16| {
            let received_count = f32::from(symbol_count) * (1.0 - DESIGN_LOSS);
            received_count - mean >= deviations * (variance + received_count * DESIGN_LOSS).sqrt()
        };
        // The plan sends each byte of the manifest about twice.
        let manifest_count = (2 * encode(&manifest).len() / usize::from(whole.symbol_bytes)) as u16;
        let leader_count = (1..(whole.leader_count * 4 / 5).saturating_sub(manifest_count)).find(is_enough)?;
        Some((manifest, Transfer { leader_count, ..whole }))
    }
}
