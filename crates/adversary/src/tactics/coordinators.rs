//! Ways to keep the channel from the honest coordinators, or for the hostile ones.

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_consensus::batch::OfferedBatch;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{Frame, Plan, Proposal, SizeClass, Standby};
use slotledger_crypto::NodeSet;
use slotledger_ledger::Ledger;

use super::censor::{Censor, set_first_voters, use_hostile_relays};
use super::entries::sign_unscheduled_batch;
use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// Names another hostile coordinator as its successor, or else itself.
pub struct NameAccomplice;

impl Tactic for NameAccomplice {
    fn edit_proposal(&mut self, context: &LeaderContext, coalition: &mut Coalition, proposal: &mut Proposal) {
        let roster = context.leadership.roster();
        let mut accomplices = coalition.members.iter().filter(|&node| roster.contains(node) && node != context.index);
        if roster.contains(context.index) {
            proposal.lease.standby =
                Some(Standby { node: accomplices.next().unwrap_or(context.index), recall_count: 0 });
        }
    }
}

/// While the coalition leads, hides every frame from the honest coordinators, so that they miss their turns.
pub struct HideFromCoordinators;

impl Tactic for HideFromCoordinators {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if context.is_coalition_leading() {
            let coordinators: NodeSet = context.node.leadership().roster().coordinators().iter().copied().collect();
            turn.hide_from(coordinators.intersection(&context.coalition.honest_nodes));
        }
    }

    fn edit_plan(&mut self, context: &LeaderContext, coalition: &mut Coalition, plan: &mut Plan) {
        let coordinators: NodeSet = context.leadership.roster().coordinators().iter().copied().collect();
        use_hostile_relays(coalition, plan);
        set_first_voters(plan, context.get_followers().difference(&coordinators));
    }
}

/// Makes honest coordinators look like censors. Its signed batches reach every node but them, in half of its owner
/// windows. In the others it forwards a batch with its own signature in the name of an honest depot.
pub struct StageCensorship;

impl Tactic for StageCensorship {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        turn.iter_reports().for_each(|report| report.request = SizeClass::default());
        if matches!(turn.duty, Some(Duty::Chunk(_) | Duty::Contention(_) | Duty::Open)) {
            turn.variants.clear();
        } else if turn.is_owner_window() && turn.get_frame().is_some() {
            let (mut batch, mut depot) = (sign_unscheduled_batch(context, 1), context.index);
            let Coalition { honest_nodes, rng, .. } = &mut *context.coalition;
            if let Some(victim) = honest_nodes.iter().choose(rng).filter(|_| rng.random()) {
                (depot, batch.sequence) = (victim, context.node.chain().ledger().get_next_sequence(victim) as u8);
            }
            turn.set_frame(Frame::ForwardedBatch(depot, batch));
            turn.hide_from(context.node.leadership().roster().coordinators().iter().copied().collect());
        }
    }
}

/// As leader, takes only unscheduled batches from honest depots. No forwarded batch then proves its censorship.
pub struct ServeUnscheduled;

impl Tactic for ServeUnscheduled {
    fn edit_batches(
        &mut self,
        _: &LeaderContext,
        coalition: &mut Coalition,
        _: &Ledger,
        batches: &mut Vec<OfferedBatch>,
    ) {
        batches.retain(|offer| coalition.members.contains(offer.batch.depot) || offer.signature.is_some());
    }

    fn edit_plan(&mut self, context: &LeaderContext, coalition: &mut Coalition, plan: &mut Plan) {
        Censor { nodes_per_victim: 1 }.edit_plan(context, coalition, plan);
    }
}
