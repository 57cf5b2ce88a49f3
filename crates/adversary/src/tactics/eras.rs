//! Leaves two honest nodes in a later era than the rest, and keeps honest leaders from learning of it (rules V4 and V8).

use slotledger_consensus::compose_round;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{Body, Frame, Motion, Objection, Plan, Progress, Proposal, Report, get_hash_prefix};
use slotledger_crypto::NodeSet;

use super::entries::create_receipt;
use super::plans::make_plan_idle;
use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// Without this many honest nodes and without the coalition, no quorum is left.
const SEPARATED_COUNT: usize = 2;

/// Returns all nodes but the separated ones, which are the last honest ones.
fn get_majority(coalition: &Coalition) -> NodeSet {
    let honest_count = coalition.honest_nodes.len().saturating_sub(SEPARATED_COUNT);
    coalition.honest_nodes.iter().take(honest_count).chain(coalition.members.iter()).collect()
}

/// As leader, shows only the separated nodes a proposal in the highest era, and then idles.
pub struct RaiseEra;

impl Tactic for RaiseEra {
    fn edit_proposal(&mut self, context: &LeaderContext, _: &mut Coalition, proposal: &mut Proposal) {
        let (view, round) = (context.chain.view(), compose_round(context.max_era, context.start.slot()));
        if let Some(tip) = view.tip() {
            proposal.motion = Motion::Amend(round, get_hash_prefix(&tip.candidate.hash()), tip.attestation);
        } else if let Some(model) = view.get_model(proposal.height) {
            let mut body = Body::default();
            body.rows.depots.insert(context.index);
            body.rows.batches.push(model.encode(&[create_receipt(1)]));
            proposal.motion = Motion::Notarize(round, body);
        }
    }

    fn edit_plan(&mut self, context: &LeaderContext, _: &mut Coalition, plan: &mut Plan) {
        plan.relays = vec![context.index];
        if !plan.has_proposal() {
            make_plan_idle(context, plan, context.tenure.end);
        }
    }

    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if context.is_leading() && matches!(turn.duty, Some(Duty::Proposal(_))) {
            turn.hide_from(get_majority(context.coalition));
        }
    }
}

/// Answers an honest leader with an objection that names the wrong era, until its term has a notarized block.
pub struct FalseObjections;

impl Tactic for FalseObjections {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let Some(schedule) = context.node.schedule().filter(|_| !context.is_coalition_leading()) else { return };
        let lacks_tip = context.node.ballot().is_some_and(|ballot| ballot.get_new_block().is_some())
            && context.node.chain().view().tip().is_none();
        if schedule.plan.claim.is_none() && !lacks_tip {
            return;
        }
        let report = Report { progress: Progress::Refusing(Objection::StaleRound(0)), ..Report::default() };
        match turn.duty {
            Some(Duty::Vote | Duty::Status { .. }) => turn.set_frame(Frame::Status(report)),
            Some(Duty::Aggregate | Duty::Summary) => turn.variants.clear(),
            _ => {}
        }
    }
}
