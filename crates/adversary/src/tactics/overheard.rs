//! Abuses of the overheard chunks from which nodes decode a large proposal.

use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{Frame, Plan, Section};

use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// Sends its true chunks to the leader, and wrong ones to others. As leader, states a wrong manifest in every fourth block.
pub struct FalseChunks;

impl FalseChunks {
    /// The coalition deceives all honest followers for this many blocks, and then as long only one.
    const PERIOD_BLOCKS: u64 = 16;
}

impl Tactic for FalseChunks {
    fn needs_inline_proposal(&self) -> bool {
        true
    }

    fn edit_plan(&mut self, context: &LeaderContext, _: &mut Coalition, plan: &mut Plan) {
        for section in plan.sections.iter_mut().filter(|_| context.chain.height().is_multiple_of(4)) {
            if let Section::Manifest(manifest) = section {
                manifest.offset += 1;
            }
        }
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let (Some(Duty::Chunk(_)), Some(Frame::Chunk(data))) = (turn.duty, turn.get_frame()) else { return };
        let (height, followers) = (context.node.chain().height(), context.get_honest_followers());
        let receivers = match (height / Self::PERIOD_BLOCKS).is_multiple_of(2) {
            true => followers,
            false => followers.iter().nth(height as usize % followers.len().max(1)).into_iter().collect(),
        };
        turn.add_variant(Frame::Chunk(data.iter().map(|byte| !byte).collect()), receivers);
    }
}
