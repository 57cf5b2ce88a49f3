//! False statements about links, remote nodes, the backbone and the pace.

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_consensus::schedule::Duty;
use slotledger_consensus::statement::get_neighbor_list_message;
use slotledger_consensus::wire::{
    Backbone, BackboneDuty, Frame, LinkClass, LinkLevel, LinkRow, MAX_BACKBONE_COUNT, NeighborList, Plan, Proposal,
    Section, SignedNeighborList, SizeClass, Summary, SurveyPart, encode,
};
use slotledger_crypto::NodeSet;

use super::{Coalition, Context, LeaderContext, Tactic, Turn};

/// The size of a side valley of `ridge`.
const CLAIMED_NODE_COUNT: usize = 15;

/// Returns the honest nodes that are remote or, without any, those that this node receives worst.
fn select_claimed_nodes(context: &Context) -> NodeSet {
    let (peers, honest_nodes) = (context.node.peers(), context.coalition.honest_nodes);
    let (matrix, lists) = (peers.matrix(), peers.neighbor_lists());
    let remote_nodes = lists.add_peers(lists.get_signers().intersection(&honest_nodes));
    let mut nodes = Vec::from_iter(if remote_nodes.is_empty() { honest_nodes } else { remote_nodes }.iter());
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
            (heartbeat.links, heartbeat.profile) = (LinkRow::default(), None);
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

/// Sends a new part of the survey, in any node's name, instead of each heartbeat. It says that only liars are heard.
pub struct FalseSurvey;

impl Tactic for FalseSurvey {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        if !matches!(turn.get_frame(), Some(Frame::Heartbeat(..))) {
            return;
        }
        let node_count = context.node.timing().node_count() as u16;
        let Coalition { members, rng, .. } = &mut *context.coalition;
        let levels =
            Vec::from_iter((0..node_count).map(|node| LinkLevel::from_counts(members.contains(node).into(), 1)));
        let (index, levels) = (0..).zip(levels.chunks(SurveyPart::SENDER_COUNT)).choose(rng).expect("a ring has nodes");
        turn.set_frame(Frame::Survey(SurveyPart::new(
            rng.random_range(0..node_count),
            index,
            turn.start.slot(),
            levels,
        )));
    }
}

/// In half of its heartbeats' windows, sends a list for a false side valley, which is to take the true one's backbone.
/// The list names liars as gateways, and liars and remote nodes as peers. Every fourth is in an honest node's name.
pub struct FalseNeighbors;

impl Tactic for FalseNeighbors {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let is_heartbeat = matches!(turn.get_frame(), Some(Frame::Heartbeat(..) | Frame::NeighborList(_)));
        if !is_heartbeat || context.coalition.rng.random() {
            return;
        }
        let (remote_nodes, members) = (select_claimed_nodes(context), context.coalition.members);
        let (rank, rng) = (context.coalition.get_rank(), &mut context.coalition.rng);
        // The liars form three clusters, which is as many as a plan has backbones.
        let cluster = members.iter().skip(rank % MAX_BACKBONE_COUNT).step_by(MAX_BACKBONE_COUNT);
        let cluster = Vec::from_iter(cluster);
        let (gateways, peers) = cluster.split_at(cluster.len().min(2));
        let peers = peers.iter().copied().take(8).chain(remote_nodes.iter().choose_multiple(rng, 5)).collect();
        let victim = remote_nodes.iter().choose(rng).filter(|_| rng.random_ratio(1, 4));
        let list = NeighborList {
            node: victim.unwrap_or(context.index),
            slot: turn.start.slot(),
            strong_gateways: gateways.iter().copied().collect(),
            peers,
            ..NeighborList::default()
        };
        let message = get_neighbor_list_message(&context.node.chain().ledger().chain_id(), &list);
        turn.set_frame(Frame::NeighborList(SignedNeighborList { list, signature: context.coalition.sign(&message) }));
    }
}

/// Leaves its windows as a relay or a gateway unused, but for its summaries, and repeats no neighbor list.
pub struct DropTransit;

impl Tactic for DropTransit {
    fn rewrite_turn(&mut self, context: &mut Context, turn: &mut Turn) {
        let is_transit = matches!(turn.duty, Some(Duty::Plan(_) | Duty::Proposal(_) | Duty::Serve(..) | Duty::Forward));
        let is_foreign_list =
            matches!(turn.get_frame(), Some(Frame::NeighborList(signed)) if signed.list.node != context.index);
        if is_foreign_list || is_transit && !context.is_coalition_leading() {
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
/// That head also transmits over the relays.
pub struct FalseBackbone;

impl Tactic for FalseBackbone {
    fn edit_plan(&mut self, _: &LeaderContext, coalition: &mut Coalition, plan: &mut Plan) {
        let members = coalition.members.iter().choose_multiple(&mut coalition.rng, 4);
        let (heads, gateways) = members.split_at(members.len() / 4);
        plan.backbones =
            vec![Backbone { gateways: gateways.iter().copied().collect(), heads: heads.iter().copied().collect() }];
        plan.sections.retain(|section| !matches!(section, Section::Backbone { index: 1.., .. }));
        if plan.has_proposal() {
            let duty = BackboneDuty::Proposal;
            plan.sections.push(Section::Backbone {
                index: 0,
                duty,
                gateway_window_count: 25,
                head_window_count: 10,
                body_bytes: 90,
            });
            plan.sections.insert(0, Section::SharedSymbols { is_proposal: false, window_count: 10, body_bytes: 90 });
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
