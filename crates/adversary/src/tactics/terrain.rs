//! False statements about links, remote nodes, the backbone and the pace.

use rand::seq::IteratorRandom;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::wire::{
    Backbone, BackboneDuty, Frame, LinkClass, LinkRow, Plan, Proposal, Section, SizeClass, Summary, encode,
};
use slotledger_crypto::NodeSet;

use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// More would not fit in a heartbeat.
const CLAIMED_NODE_COUNT: usize = 15;

/// Returns the honest nodes that honest gateways call remote or, without any, those that this node receives worst.
fn select_claimed_nodes(context: &Context) -> NodeSet {
    let (matrix, honest_nodes) = (context.node.peers().matrix(), context.coalition.honest_nodes);
    let claims =
        honest_nodes.iter().fold(matrix.own_remote_nodes(), |all, node| all.union(&matrix.get_remote_nodes(node)));
    let mut nodes = Vec::from_iter(if claims.is_empty() { honest_nodes } else { claims }.iter());
    nodes.sort_by(|&left, &right| matrix.get_own_quality(left).total_cmp(&matrix.get_own_quality(right)));
    nodes.into_iter().take(CLAIMED_NODE_COUNT).collect()
}

/// Publishes a false row of the link matrix in each heartbeat.
pub enum FalseLinks {
    /// Claims strong links to the remote nodes and to every node that it hears, to become a relay or a gateway.
    Strong,
    /// Claims that every link is dead, so that the terrain seems rugged.
    Dead,
}

impl Tactic for FalseLinks {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let max_bytes = turn.body_bytes;
        for frame in turn.iter_frames() {
            let Frame::Heartbeat(report, heartbeat) = frame else { continue };
            let (remote_nodes, matrix) = (select_claimed_nodes(context), context.node.peers().matrix());
            (heartbeat.remote_nodes, heartbeat.links, heartbeat.profile) = (remote_nodes, LinkRow::default(), None);
            heartbeat.weak_link_count = if matches!(self, Self::Dead) { u8::MAX } else { 0 };
            let free_bytes = max_bytes.saturating_sub(encode(&(*report, &*heartbeat)).len());
            let node_count = context.node.timing().node_count();
            let senders = node_count.saturating_sub(LinkRow::count_fitting_nodes(free_bytes)) as u16..node_count as u16;
            heartbeat.links = LinkRow::new(senders, |node| match self {
                Self::Strong if remote_nodes.contains(node) || matrix.get_own_quality(node) > 0.0 => LinkClass::Strong,
                _ => LinkClass::Dead,
            });
        }
    }
}

/// Leaves its windows as a relay or a gateway unused, but for its summaries.
pub struct DropTransit;

impl Tactic for DropTransit {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let is_transit = matches!(turn.duty, Some(Duty::Plan(_) | Duty::Proposal(_) | Duty::Serve(..) | Duty::Forward));
        if is_transit && !context.is_coalition_leading() {
            turn.variants.clear();
        }
    }
}

/// In the backbone, reports that the remote nodes are ready and need nothing, so that it seems to reach them.
pub struct FalseSummaries;

impl Tactic for FalseSummaries {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let is_gateway = context.node.schedule().is_some_and(|schedule| schedule.plan.is_in_backbone(context.index));
        if turn.duty == Some(Duty::Summary) && is_gateway {
            let depots = select_claimed_nodes(context);
            let requests = vec![SizeClass::default(); depots.len()];
            turn.set_frame(Frame::Summary(Summary { depots, requests, ..Summary::default() }));
        }
    }
}

/// As leader, names members as gateways and head, on any terrain, and gives them a second of each plan with a proposal.
pub struct FalseBackbone;

impl Tactic for FalseBackbone {
    fn edit_plan(&mut self, _: &LeaderContext, coalition: &mut Coalition, plan: &mut Plan) {
        let members = coalition.members.iter().choose_multiple(&mut coalition.rng, 4);
        let (heads, gateways) = members.split_at(members.len() / 4);
        plan.backbone =
            Some(Backbone { gateways: gateways.iter().copied().collect(), heads: heads.iter().copied().collect() });
        if plan.has_proposal() {
            let duty = BackboneDuty::Proposal;
            plan.sections.push(Section::Backbone {
                duty,
                gateway_window_count: 25,
                head_window_count: 10,
                body_bytes: 90,
            });
        }
    }
}

/// As leader, raises the pace toward the greatest on the wire, whatever the terrain, and takes the lease of that pace.
pub struct LongPace;

impl Tactic for LongPace {
    fn edit_proposal(&mut self, context: &LeaderContext, _: &mut Coalition, proposal: &mut Proposal) {
        let (leadership, slot) = (context.leadership, context.start.slot());
        let max_pace = leadership.get_max_pace(slot);
        let pace = leadership.get_pace(slot).approach(max_pace, 2).min(max_pace);
        let end = leadership.get_max_lease_end(slot, pace, encode(&proposal.motion).len());
        (proposal.lease.pace, proposal.lease.end) = (pace.to_wire(), end);
    }

    fn allows_release(&self, context: &LeaderContext) -> bool {
        context.leadership.get_term_end() < context.start.slot() + context.timing.get_max_lease_slots()
    }
}
