//! A hostile coordinator's ways to keep the channel from the honest ones.

use slotledger_consensus::wire::{Plan, Proposal, Standby};
use slotledger_crypto::NodeSet;

use super::censor::{set_first_voters, use_hostile_relays};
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
