//! Abuses of the rules for nodes that have been absent (rules C2 and D15).

use rand::seq::IteratorRandom;
use slotledger_consensus::batch::OfferedBatch;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{Frame, Plan, Progress, Report, Summary, truncate_detail};
use slotledger_crypto::NodeSet;
use slotledger_ledger::Ledger;

use super::censor::remove_grants;
use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// Returns the honest nodes that have reported a lag, or whose own frames have not arrived for a lease's length.
fn list_absent_nodes(context: &Context) -> NodeSet {
    let min_slot = context.time.slot().saturating_sub(context.node.timing().get_max_lease_slots());
    context.node.peers().filter_nodes(context.coalition.honest_nodes, |peer| {
        peer.progress.is_lagging() || peer.link.heard_slot().is_none_or(|slot| slot < min_slot)
    })
}

/// In its owner window, reports a false position for absent nodes, and names a member as their relay. Serves no laggard.
pub struct FalseLagSummaries;

impl FalseLagSummaries {
    /// So many reports fit into an owner frame with their relays.
    const REPORT_COUNT: usize = 8;
    /// A near lag, a far one, and one that no report can express.
    const LAG_BLOCKS: [Option<u64>; 3] = [Some(1), Some(40), None];
}

impl Tactic for FalseLagSummaries {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if matches!(turn.duty, Some(Duty::Serve(..))) {
            turn.variants.clear();
        }
        let nodes = list_absent_nodes(context).iter().choose_multiple(&mut context.coalition.rng, Self::REPORT_COUNT);
        if !turn.is_owner_window() || turn.duty == Some(Duty::Vote) || nodes.is_empty() {
            return;
        }
        let progress = match Self::LAG_BLOCKS[context.coalition.get_rank() % Self::LAG_BLOCKS.len()] {
            Some(lag) => Progress::Behind(truncate_detail(context.node.chain().height().saturating_sub(lag))),
            None => Progress::FarBehind(0),
        };
        let reports = nodes.iter().map(|&node| (node, Report { progress, ..Report::default() })).collect();
        let neighbors = nodes.iter().map(|&node| (node, context.index)).collect();
        turn.set_frame(Frame::Summary(Summary { reports, neighbors, ..Summary::default() }));
    }
}

/// As leader, omits the depots that it has seen absent. While the coalition leads, hides the proposals at every second
/// height from them, so that they alternate between the complaint timeouts of a laggard and of a current node.
#[derive(Default)]
pub struct CensorRestarted {
    victims: NodeSet,
}

impl Tactic for CensorRestarted {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        // The others must form a quorum.
        let max_count = context.node.chain().ledger().committee().max_faulty();
        let new_victims = list_absent_nodes(context).difference(&self.victims);
        self.victims = self.victims.iter().chain(new_victims.iter()).take(max_count).collect();
        let is_hidden = context.is_coalition_leading() && context.node.chain().height().is_multiple_of(2);
        if is_hidden && matches!(turn.get_frame(), Some(Frame::Symbol(_))) {
            turn.hide_from(self.victims);
        }
    }

    fn edit_batches(&mut self, _: &LeaderContext, _: &mut Coalition, _: &Ledger, batches: &mut Vec<OfferedBatch>) {
        batches.retain(|offer| !self.victims.contains(offer.batch.depot));
    }

    fn edit_plan(&mut self, _: &LeaderContext, _: &mut Coalition, plan: &mut Plan) {
        remove_grants(plan, self.victims);
    }
}
