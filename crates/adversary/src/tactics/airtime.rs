//! An attack on the airtime budget.

use slotledger_consensus::leader::Context as LeaderContext;
use slotledger_consensus::wire::{Plan, Section};

use super::Tactic;
use crate::coalition::Coalition;

/// As leader, makes one honest node the only relay, for a further two seconds of certificates and twenty votes in each poll.
/// The victim is the first honest coordinator, or else the first honest node.
pub struct ExhaustAirtime;

impl Tactic for ExhaustAirtime {
    fn edit_plan(&mut self, context: &LeaderContext, coalition: &mut Coalition, plan: &mut Plan) {
        let nodes = context.ledger().list_coordinators().into_iter().chain(coalition.honest_nodes.iter());
        let Some(victim) = nodes.into_iter().find(|&node| coalition.honest_nodes.contains(node)) else { return };
        plan.relays = vec![victim];
        if plan.has_proposal() {
            let votes = Section::Votes { voters: [victim].into_iter().collect(), uses_owner_windows: false };
            plan.sections.extend(vec![votes; 20]);
            plan.sections.push(Section::Certificate(120));
        }
    }
}
