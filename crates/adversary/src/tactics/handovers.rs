//! A hostile coordinator's ways to spoil the start and the end of a turn.

use slotledger_consensus::batch::OfferedBatch;
use slotledger_consensus::wire::Plan;
use slotledger_ledger::Ledger;

use super::censor::use_hostile_relays;
use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// Shows the plan that releases the channel to only half of the honest nodes. Successive terms take different halves.
#[derive(Default)]
pub struct SplitRelease {
    /// The term that the latest plan releases.
    released_term: Option<u32>,
}

impl Tactic for SplitRelease {
    fn edit_plan(&mut self, context: &LeaderContext, coalition: &mut Coalition, plan: &mut Plan) {
        self.released_term = plan.is_last.then_some(context.tenure.term);
        if plan.is_last {
            plan.relays = vec![context.index];
        } else {
            use_hostile_relays(coalition, plan);
        }
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if let Some(term) = self.released_term.filter(|_| context.is_leading()) {
            turn.hide_from(context.coalition.get_honest_half(term as usize));
        }
    }
}

/// Votes and reports like a healthy node, but transmits no plan in its own turn.
pub struct SkipTurn;

impl Tactic for SkipTurn {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if context.is_leading() && !turn.is_owner_window() {
            turn.variants.clear();
        }
    }
}

/// Includes the honest depots' batches only in the last two rounds of a term, by whose end it is judged.
pub struct ServeLast;

impl Tactic for ServeLast {
    fn edit_batches(
        &mut self,
        context: &LeaderContext,
        coalition: &mut Coalition,
        _: &Ledger,
        batches: &mut Vec<OfferedBatch>,
    ) {
        let slot = context.start.slot();
        if slot + 2 * context.leadership.get_pace(slot).to_slots() < context.leadership.get_term_end() {
            batches.retain(|offer| coalition.members.contains(offer.batch.depot));
        }
    }
}
