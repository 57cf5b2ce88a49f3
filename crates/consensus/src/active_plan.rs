//! The latest plan, with this node's windows in it and what the node has heard in the others (rules G3 and A1).

use std::collections::VecDeque;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_link::GridTime;

use crate::dissemination::erasure::Encoder;
use crate::dissemination::forwarding::Forwarder;
use crate::peers::Peers;
use crate::reservations::Reservations;
use crate::schedule::{Duty, Schedule, Window};
use crate::timing::{EARLY_LEAD_US, LEAD_US, SLOT_US, Timing};
use crate::voting::tally::{Summation, Tally};
use crate::wire::{Backbone, Frame, MAX_BACKBONE_COUNT, Summary};

/// A node that sums votes verifies them in groups of this size while they arrive, so that few are left at the end.
const SUM_INTERVAL_VOTES: usize = 40;
/// An invited node picks one in this many open windows.
const OPEN_WINDOW_SHARE: usize = 4;

pub struct ActivePlan {
    schedule: Schedule,
    object: Arc<Encoder>,
    is_obeyed: bool,
    was_followed: bool,
    /// This node's lent windows that are still to come.
    own_windows: VecDeque<Window>,
    /// How many of the first of them had no final frame at their early lead time.
    deferred_count: usize,
    has_contended: bool,
    pub reservations: Reservations,
    heard_nodes: NodeSet,
    /// The nodes that were heard with a symbol of the plan or its proposal.
    symbol_senders: NodeSet,
    /// The starts of those symbols' windows, in ascending order.
    symbol_starts: Vec<GridTime>,
    /// The same for the votes and statuses that were due.
    reply_starts: Vec<GridTime>,
    /// The time from which this node has known the windows.
    min_start: GridTime,
    /// The nodes of the backbone that have passed on reports.
    backbone_senders: NodeSet,
    /// The nodes whose reports each backbone has passed on.
    relayed_nodes: [NodeSet; MAX_BACKBONE_COUNT],
    forwarder: Option<Forwarder>,
    tally: Tally,
    is_summing: bool,
    /// The length of an aggregate's window.
    aggregate_us: i64,
    /// The end of the last vote window, until it has passed.
    votes_end: Option<GridTime>,
    /// Until when this node needs the sum of the votes.
    sum_end: Option<GridTime>,
    /// The voters of the first pass of the plan's poll, and the nodes whose votes in its earlier plans were heard.
    poll: Option<(NodeSet, NodeSet)>,
}

/// Returns the lent windows of node `index` in `schedule`. It picks its shared windows at random.
fn list_own_windows(schedule: &Schedule, index: NodeIndex, rng: &mut impl Rng) -> Vec<Window> {
    let is_own = |window: &&Window| window.sender == index && !window.duty.is_shared() && !window.is_owner_window();
    let mut windows: Vec<_> = schedule.windows.iter().filter(is_own).copied().collect();
    if schedule.get_invitees().contains(index) {
        let open_windows = schedule.windows.iter().filter(|window| window.duty == Duty::Open);
        let count = open_windows.clone().count().div_ceil(OPEN_WINDOW_SHARE);
        windows.extend(open_windows.choose_multiple(rng, count));
    }
    windows.extend(schedule.windows.iter().filter(|window| matches!(window.duty, Duty::Reservation(_))).choose(rng));
    windows.sort_by_key(|window| window.start);
    windows
}

/// Returns whether a node that has the plan must transmit in a window with `duty`.
fn is_reply_due(duty: Duty) -> bool {
    matches!(duty, Duty::Vote | Duty::Status { is_optional: false })
}

fn find_last_window(windows: &[Window], duties: &[Duty]) -> Option<Window> {
    windows.iter().rfind(|window| duties.contains(&window.duty)).copied()
}

impl ActivePlan {
    /// Returns the state of node `index` in `schedule`, which replaces `previous`. The node can still use the windows
    /// from `min_start` on, and does not obey the plan yet.
    pub fn new(
        schedule: Schedule,
        object: Arc<Encoder>,
        previous: Option<&Self>,
        index: NodeIndex,
        min_start: GridTime,
        timing: &Timing,
        rng: &mut impl Rng,
    ) -> Self {
        let (plan, own_windows) = (&schedule.plan, list_own_windows(&schedule, index, rng));
        let was_followed = previous.is_some_and(|previous| {
            previous.schedule.plan.leader == plan.leader
                && previous.is_followed()
                && schedule.start < previous.schedule.end + 20 * SLOT_US
        });
        let poll = match previous.filter(|previous| previous.schedule.plan.proposal == plan.proposal) {
            _ if plan.has_proposal() => Some((schedule.get_senders(|duty| duty == Duty::Vote), NodeSet::new())),
            Some(previous) => previous.poll.map(|(polled, _)| (polled, previous.get_heard_voters())),
            None => None,
        };
        let sum_end = match plan.leader == index {
            true => Some(GridTime(i64::MAX)),
            false => (schedule.windows.iter().rfind(|window| window.sender == index && window.duty == Duty::Aggregate))
                .map(|window| window.start - LEAD_US),
        };
        let last_vote = find_last_window(&schedule.windows, &[Duty::Vote, Duty::Open]).filter(|_| sum_end.is_some());
        Self {
            object,
            is_obeyed: false,
            was_followed,
            deferred_count: 0,
            has_contended: false,
            reservations: Reservations::new(
                plan,
                previous.map(|previous| (&previous.schedule.plan, &previous.reservations)),
            ),
            heard_nodes: NodeSet::new(),
            symbol_senders: NodeSet::new(),
            symbol_starts: Vec::new(),
            reply_starts: Vec::new(),
            min_start,
            backbone_senders: NodeSet::new(),
            relayed_nodes: Default::default(),
            forwarder: find_last_window(&own_windows, &[Duty::Forward]).map(|_| Forwarder::default()),
            tally: Tally::default(),
            is_summing: false,
            aggregate_us: timing.get_window_us(timing.get_aggregate_bytes()),
            votes_end: last_vote.map(|window| window.start + timing.get_window_us(window.body_bytes)),
            sum_end,
            poll,
            own_windows: own_windows.into_iter().filter(|window| window.start >= min_start).collect(),
            schedule,
        }
    }

    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    /// Returns the symbols of the plan itself.
    pub fn object(&self) -> &Encoder {
        &self.object
    }

    /// Returns whether the plan's leader holds the channel. If not, this node only listens and reports.
    pub fn is_obeyed(&self) -> bool {
        self.is_obeyed
    }

    /// Returns the nodes that were heard in their windows.
    pub fn heard_nodes(&self) -> NodeSet {
        self.heard_nodes
    }

    /// Returns the nodes whose reports the backbone with `backbone_index` has passed on, or without one any backbone.
    pub fn get_relayed_nodes(&self, backbone_index: Option<usize>) -> NodeSet {
        let all_nodes = self.relayed_nodes.iter().fold(NodeSet::new(), |all, nodes| all.union(nodes));
        backbone_index.map_or(all_nodes, |index| self.relayed_nodes[index])
    }

    pub fn forwarder(&self) -> Option<&Forwarder> {
        self.forwarder.as_ref()
    }

    pub fn tally(&self) -> &Tally {
        &self.tally
    }

    /// Returns the verified sum of the plan's votes, if nothing can be added to it after `time`.
    pub fn find_final_sum(&self, time: GridTime) -> Option<Aggregate> {
        let last_window = find_last_window(&self.schedule.windows, &[Duty::Vote, Duty::Open, Duty::Aggregate])?;
        let has_ended = time > last_window.start + self.aggregate_us;
        self.tally.sum().filter(|_| has_ended && self.tally.count_unverified_signers() == 0)
    }

    pub fn is_summing(&self) -> bool {
        self.is_summing
    }

    /// Returns whether this node leads the plan, or sends an aggregate in it.
    pub fn needs_sum(&self) -> bool {
        self.sum_end.is_some()
    }

    /// Returns the nodes whose votes in the plan's poll this node has heard itself.
    pub fn get_heard_voters(&self) -> NodeSet {
        self.tally.voters().union(&self.poll.unwrap_or_default().1)
    }

    /// Returns the number of this node's open windows that are still to come.
    pub fn count_own_open_windows(&self) -> usize {
        self.own_windows.iter().filter(|window| window.duty == Duty::Open).count()
    }

    /// Picks this node's reserved contention window, or else `count` of the others, from `min_start` on.
    pub fn pick_contention_windows(&mut self, count: usize, min_start: GridTime, rng: &mut impl Rng) {
        let windows = self.schedule.windows.iter().filter(|window| matches!(window.duty, Duty::Contention(_)));
        let is_usable = |window: &&Window| window.start >= min_start;
        match self.reservations.own_rank().and_then(|rank| windows.clone().nth(rank)).filter(is_usable) {
            Some(&window) => self.own_windows.push_back(window),
            None => {
                let reserved_count = self.schedule.plan.get_reserved_bitmap().count_ones() as usize;
                self.own_windows.extend(windows.skip(reserved_count).filter(is_usable).choose_multiple(rng, count))
            }
        }
        self.own_windows.make_contiguous().sort_by_key(|window| window.start);
        (self.has_contended, self.deferred_count) = (self.is_contending(), 0);
    }

    /// Returns whether this node has picked contention windows.
    pub fn has_contended(&self) -> bool {
        self.has_contended
    }

    /// Returns whether this node has a contention window that is still to come.
    pub fn is_contending(&self) -> bool {
        self.own_windows.iter().any(|window| matches!(window.duty, Duty::Contention(_)))
    }

    /// Returns whether many nodes were heard to answer this plan or its leader's earlier ones.
    pub fn is_followed(&self) -> bool {
        self.was_followed || 8 * self.heard_nodes.len() > usize::from(self.schedule.plan.node_count) + 8
    }

    /// Returns when the plan next needs a timer.
    pub fn get_next_time(&self) -> Option<GridTime> {
        let due_time = self.own_windows.front().map(|window| window.start - LEAD_US);
        let early_time = self.own_windows.get(self.deferred_count).map(|window| window.start - EARLY_LEAD_US);
        [due_time, early_time, self.votes_end].into_iter().flatten().min()
    }

    /// Removes the next own window, if its frame must be chosen at `time`.
    pub fn pop_due_window(&mut self, time: GridTime) -> Option<Window> {
        let window = self.own_windows.pop_front_if(|window| window.start - LEAD_US <= time)?;
        self.deferred_count = self.deferred_count.saturating_sub(1);
        Some(window)
    }

    /// Removes the next own window that is not deferred, if its frame may be chosen at `time`.
    pub fn take_early_window(&mut self, time: GridTime) -> Option<Window> {
        self.own_windows.get(self.deferred_count).filter(|window| window.start - EARLY_LEAD_US <= time)?;
        self.own_windows.remove(self.deferred_count)
    }

    /// Puts back the result of [`Self::take_early_window`], until it is due.
    pub fn defer_window(&mut self, window: Window) {
        self.own_windows.insert(self.deferred_count, window);
        self.deferred_count += 1;
    }

    pub fn set_obeyed(&mut self, is_obeyed: bool) {
        self.is_obeyed = is_obeyed;
    }

    /// Records `frame` in `window`.
    pub fn record_frame(&mut self, window: &Window, frame: &Frame) {
        self.heard_nodes.insert(window.sender);
        if is_reply_due(window.duty) {
            self.reply_starts.push(window.start);
        }
        if matches!((window.duty, frame), (Duty::Proposal(_) | Duty::Plan(None), Frame::Symbol(_))) {
            self.symbol_senders.insert(window.sender);
            self.symbol_starts.push(window.start);
        }
    }

    /// Records the `summary` of `sender`, if that node is in a backbone.
    pub fn record_backbone_summary(&mut self, sender: NodeIndex, summary: &Summary) {
        let nodes = summary.reports.iter().map(|&(node, _)| node).collect::<NodeSet>().union(&summary.depots);
        if let Some(index) = self.schedule.plan.find_backbone(sender).filter(|_| !nodes.is_empty()) {
            self.backbone_senders.insert(sender);
            self.relayed_nodes[index] = self.relayed_nodes[index].union(&nodes);
        }
    }

    /// Keeps a chunk from its depot, if this node forwards chunks.
    pub fn record_chunk(&mut self, chunk_index: u16, data: &[u8]) {
        self.forwarder.iter_mut().for_each(|forwarder| forwarder.add_chunk(chunk_index, data));
    }

    /// Records the `chunks` that `sender` has forwarded. Node `index` passes on those of the backbone's previous hop.
    pub fn record_forward(&mut self, sender: NodeIndex, index: NodeIndex, chunks: &[(u16, Vec<u8>)]) {
        let Some(forwarder) = &mut self.forwarder else { return };
        let plan = &self.schedule.plan;
        let is_previous_hop = plan.find_backbone(sender).is_some_and(|backbone_index| {
            !plan.is_in_backbone(index) || plan.backbones[backbone_index].heads.contains(sender)
        });
        for (chunk_index, data) in chunks {
            if is_previous_hop {
                forwarder.add_relayed_chunk(*chunk_index, data);
            }
            forwarder.record_forward(*chunk_index, data);
        }
    }

    pub fn record_nack(&mut self, missing_bitmap: Vec<u8>) {
        if let Some(forwarder) = &mut self.forwarder {
            forwarder.record_nack(missing_bitmap);
        }
    }

    pub fn add_vote(&mut self, voter: NodeIndex, signature: Signature) {
        self.tally.add_vote(voter, signature);
    }

    pub fn add_aggregate(&mut self, sender: NodeIndex, aggregate: Aggregate) {
        self.tally.add_aggregate(sender, aggregate);
    }

    /// Returns the votes to verify at `time`, if enough have arrived and this node `has_ballot` to check them against.
    pub fn start_summation(&mut self, time: GridTime, has_ballot: bool) -> Option<Tally> {
        self.votes_end.take_if(|end| time >= *end);
        let min_count = if self.votes_end.is_some() { SUM_INTERVAL_VOTES } else { 1 };
        let is_due = has_ballot
            && Some(time) < self.sum_end
            && !self.is_summing
            && self.tally.count_unverified_signers() >= min_count;
        self.is_summing |= is_due;
        is_due.then(|| self.tally.clone())
    }

    pub fn finish_summation(&mut self, summation: &Summation) {
        self.is_summing = false;
        self.tally.apply_summation(summation);
    }

    /// Ends the poll. Returns the voters of its first pass, and the result of [`Self::get_heard_voters`].
    pub fn take_poll(&mut self) -> Option<(NodeSet, NodeSet)> {
        let heard_voters = self.get_heard_voters();
        self.poll.take().map(|(polled, _)| (polled, heard_voters))
    }

    /// Returns the nodes that were heard in their first vote or status window. Counting all windows would overrate the
    /// links of the relays, which have many.
    fn get_first_repliers(&self) -> NodeSet {
        let mut senders = NodeSet::new();
        let windows = self.schedule.windows.iter().filter(|window| is_reply_due(window.duty));
        let first_windows = windows.filter(|window| senders.insert(window.sender));
        let is_heard = |window: &&Window| self.reply_starts.binary_search(&window.start).is_ok();
        first_windows.filter(is_heard).map(|window| window.sender).collect()
    }

    /// Records whether the nodes could decode a proposal that relies on their chunks. The leader does so before it
    /// creates the plan at `next_start`, which would otherwise repeat a failure.
    pub fn record_manifest_result(&self, peers: &mut Peers, next_start: GridTime) {
        let Schedule { plan, windows, .. } = &self.schedule;
        if plan.find_manifest().is_some() || plan.find_large_block_codes().is_some() {
            let is_symbol = |window: &&Window| matches!(window.duty, Duty::Proposal(_));
            peers.record_manifest_result(windows.iter().filter(is_symbol).count(), next_start);
        }
    }

    /// Adds what node `index` has heard in this plan to `peers`, when the next plan starts at `next_start`.
    pub fn update_peers(&self, peers: &mut Peers, index: NodeIndex, next_start: GridTime, timing: &Timing) {
        let (schedule, signers) = (&self.schedule, self.tally.get_claimed_signers());
        // A leader records its own plans before it creates the next.
        if schedule.plan.leader != index && self.is_obeyed && self.heard_nodes.len() > 2 && next_start >= schedule.end {
            peers.record_silence(schedule, signers);
        }
        // Over a dead link, only each round's certificate shows that a node runs.
        let round_slots = next_start.slot().saturating_sub(peers.rounds().get_start(1).slot());
        let max_age_slots = round_slots.clamp(timing.get_entry_timeout_slots(), timing.get_short_term_slots());
        let min_slot = next_start.slot().saturating_sub(max_age_slots);
        let expected =
            peers.filter_nodes(schedule.get_senders(is_reply_due), |peer| peer.link.active_slot() >= min_slot);
        // A plan that most nodes have missed says nothing about single links.
        if 4 * self.heard_nodes.len() > expected.len() {
            peers.record_receptions(expected, self.heard_nodes, self.get_first_repliers());
            if schedule.plan.find_inline_proposal().is_some_and(|inline| inline.parity.is_some())
                && schedule.plan.find_large_block_codes().is_none()
            {
                peers.record_parity_result(self.heard_nodes, schedule.start);
            }
            peers.record_symbol_losses(schedule, &self.symbol_starts);
            peers.record_relay_results(schedule, self.min_start, self.symbol_senders);
        }
        if schedule.plan.leader != index {
            self.record_manifest_result(peers, next_start);
        }
        if schedule.plan.has_proposal() && !schedule.plan.backbones.is_empty() {
            // A head has worked if its own report has arrived.
            let active_nodes = self.backbone_senders.union(&self.get_relayed_nodes(None));
            peers.record_backbone_result(Backbone::merge(&schedule.plan.backbones).get_nodes(), active_nodes);
        }
        if schedule.plan.has_proposal() {
            peers.record_first_pass(schedule.get_senders(|duty| duty == Duty::Vote), signers);
        }
    }
}
