//! Chooses which blocks to serve to the nodes that lag. One transfer serves all that need it (rule S2).

use std::collections::BTreeMap;

use slotledger_crypto::{NodeIndex, NodeSet};

use super::Context;
use super::channel::Channel;
use super::helpers::Helpers;
use super::roster::Roster;
use crate::position::is_block_position;
use crate::ring::get_airtime_us;
use crate::wire::{Step, Transfer};

/// The size of a transfer between two blocks. It takes about 2 s.
const SEGMENT_BYTES: usize = 4_800;
/// The size of a transfer when no entry waits for it, or when the quorum does.
const URGENT_SEGMENT_BYTES: usize = 7_000;
/// The origin's certificates may have other signers than the leader's, and so take a few more bytes.
const CERTIFICATE_SLACK_BYTES: usize = 14;
/// A node that lacks at most this many blocks, and has rarely asked, is served first and on extra credit.
const NEAR_BLOCKS: u64 = 4;
/// The least time that serving earns per block, and the most that it may save up or overdraw. Requests cannot be
/// checked, so this is what liars can cost.
const MIN_CREDIT_PER_BLOCK_US: i64 = 700_000;
const MAX_CREDIT_US: i64 = 3_000_000;
/// The number of recent transfers up to which a node counts as rarely asking.
const FREE_SERVICE_COUNT: u32 = 2;
/// The most transfers by which one requester may be ahead of another, so that liars cannot starve a laggard.
const MAX_SERVICE_LEAD: u32 = 4;
/// About the time that a directive with its echoes takes.
const DIRECTIVE_US: i64 = 200_000;

/// Hostile nodes can take turns to be recent voters, so that service is limited too.
const MAX_VOTERS_DEBT_US: i64 = 4_000_000;
const MAX_TOP_UPS: usize = 2;
const MAX_FAILURE_SCORE: usize = 4;

/// The most segments between two blocks, if they are short or no entry waits.
const MAX_SEGMENTS: usize = 2;
/// The time before the deadline that two full segments and a block need.
const TWO_SEGMENTS_US: i64 = 12_500_000;

/// How much airtime serving may take at this point of the cycle.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// The leader's deadline is near, so only a node that has just fallen behind is served.
    Minimal,
    /// Entries wait, so serving keeps to its share.
    Limited,
    /// Nothing waits, or the quorum does.
    Urgent,
}

#[derive(Clone, Copy, Default)]
struct Requester {
    /// A count of the transfers chosen for this node, which halves with time.
    service_count: u32,
    /// Rises when the node fails to decode a segment and falls when it succeeds. Its links may be far worse than the
    /// leader's, by which transfers are sized.
    failure_score: usize,
    /// The node's height, and that of its last vote, when it was last served.
    last_service: Option<(u64, u64)>,
}

struct Segment {
    origin: NodeIndex,
    first_height: u64,
    last_height: u64,
    transfer: Transfer,
    /// The nodes that have yet to report that they decoded it.
    requesters: NodeSet,
    top_up_count: usize,
}

impl Segment {
    /// Returns whether a node at `height` gains from the segment.
    fn covers(&self, height: u64) -> bool {
        (self.first_height - 1..self.last_height).contains(&height)
    }
}

#[derive(Default)]
pub struct Serving {
    /// The [`Position`](crate::position::Position) of each node that lags, as reported or as expected after a transfer.
    requests: BTreeMap<NodeIndex, u64>,
    requesters: BTreeMap<NodeIndex, Requester>,
    /// The reach that serving has now, and the number of segments that it may still start.
    allowance: Option<(Reach, usize)>,
    last_segment: Option<Segment>,
    /// Whether the requests are newer than the last segment, so that they show who failed to decode it.
    has_feedback: bool,
    segment_count: u32,

    /// The time that serving may take while entries wait.
    credit_us: i64,
    /// The time that recent voters have taken beyond what the blocks since have earned them.
    voters_debt_us: i64,
}

impl Serving {
    pub fn set_requests(&mut self, heights: BTreeMap<NodeIndex, u64>) {
        (self.requests, self.has_feedback) = (heights, true);
    }

    /// Adds requests of `nodes`, which have not reported yet but must be at `height`.
    pub fn add_requests(&mut self, nodes: NodeSet, height: u64) {
        for node in nodes.iter() {
            self.requests.entry(node).or_insert(height);
        }
    }

    /// Returns the nodes that the last segment was for.
    pub fn get_served_nodes(&self) -> NodeSet {
        self.last_segment.as_ref().map_or_else(NodeSet::new, |segment| segment.requesters)
    }

    /// Returns the nodes among those at `heights` that are served at once.
    pub fn find_recent_voters(
        &self,
        heights: &BTreeMap<NodeIndex, u64>,
        context: &Context,
        roster: &Roster,
    ) -> NodeSet {
        let requests = heights
            .iter()
            .map(|(&node, &height)| (node, height))
            .filter(|&(_, height)| height < context.ledger.height());
        requests
            .filter(|&request| self.is_recent_voter(request, context.ledger.height(), roster))
            .map(|(node, _)| node)
            .collect()
    }

    pub fn has_requests(&self) -> bool {
        !self.requests.is_empty()
    }

    pub fn add_credit(&mut self, spare_us: i64) {
        self.credit_us = (self.credit_us + spare_us.max(MIN_CREDIT_PER_BLOCK_US)).min(MAX_CREDIT_US);
        self.voters_debt_us = (self.voters_debt_us - MIN_CREDIT_PER_BLOCK_US).max(0);
    }

    /// Allows more symbols of the last segment, and new segments.
    pub fn allow(&mut self, reach: Reach) {
        self.allowance = Some((reach, MAX_SEGMENTS));
    }

    pub fn plan_step(
        &mut self,
        context: &mut Context,
        roster: &Roster,
        channel: &Channel,
        helpers: &Helpers,
    ) -> Option<Step> {
        let (reach, segment_count) = self.allowance.take()?;
        let (committed_height, members) = (context.ledger.height(), context.ledger.committee().members());
        self.requests.retain(|&node, height| {
            members.contains(node) && (context.route_request)(*height).map(|position| *height = position).is_some()
        });

        if std::mem::take(&mut self.has_feedback)
            && let Some(step) = self.review_last_segment(reach, channel)
        {
            self.allowance = Some((reach, segment_count));
            return Some(step);
        }
        let (node, height) = self.choose_requester(reach, committed_height, roster)?;

        let requester = self.get_requester(node);

        // A depot that has only just fallen behind has entries waiting, and a second segment would make them late.
        let is_recent_voter = self.is_recent_voter((node, height), committed_height, roster);
        let max_bytes = if reach == Reach::Urgent || is_recent_voter { URGENT_SEGMENT_BYTES } else { SEGMENT_BYTES };
        // A node that keeps failing gets shorter segments with more redundancy, in the same airtime.
        let (object_bytes, block_count) =
            (context.measure_blocks)(height + 1, max_bytes * 3 / (3 + requester.failure_score))?;
        let shape = Transfer::sized_for(
            object_bytes + CERTIFICATE_SLACK_BYTES + block_count as usize,
            context.get_node_count(),
        );

        let mut transfer = channel.add_all_symbols(shape, if is_recent_voter { 0.001 } else { 0.02 });
        let extra_count = (usize::from(shape.symbol_count) * requester.failure_score / 4).min(20) as u8;
        transfer.origin_count = transfer.origin_count.saturating_add(extra_count);
        // A relay as origin spares the leader's duty cycle, but may be hostile.
        let trusts_relays =
            !is_recent_voter && requester.failure_score == 0 && reach != Reach::Urgent && context.suspects.is_empty();
        // Where links are poor, only a node's neighbours reach it, and they may not decode a transfer from afar either.
        let peer = helpers.get_best_peer(node).filter(|&peer| {
            channel.has_poor_links()
                && is_block_position(height)
                && requester.failure_score % 3 != 2
                && roster.current_nodes().difference(&context.suspects).contains(peer)
        });
        if peer.is_some() {
            let moved_count = transfer.relay_count * 3 / 4;
            (transfer.origin_count, transfer.relay_count) =
                (transfer.origin_count.saturating_add(moved_count), transfer.relay_count - moved_count);
        }
        let origin = peer.unwrap_or_else(|| roster.pick_server(trusts_relays && is_block_position(height), context));
        tracing::debug!(node, height, block_count, origin, requester.failure_score, "serving");
        let mut segment = Segment {
            origin,
            first_height: height + 1,
            last_height: height + block_count,
            transfer: shape,
            requesters: NodeSet::new(),
            top_up_count: 0,
        };
        segment.requesters = self.find_requesters(&segment);
        self.charge_requesters(&segment.requesters, roster);

        self.allowance = (segment_count > 1
            && reach != Reach::Minimal
            && requester.failure_score == 0
            && (2 * object_bytes < max_bytes || reach == Reach::Urgent && context.time_left_us > TWO_SEGMENTS_US))
            .then_some((reach, segment_count - 1));
        if is_recent_voter {
            self.voters_debt_us += estimate_duration_us(&transfer);
        }
        Some(self.serve_segment(segment, transfer, if is_recent_voter { Reach::Urgent } else { reach }))
    }

    fn get_requester(&self, node: NodeIndex) -> Requester {
        self.requesters.get(&node).copied().unwrap_or_default()
    }

    fn find_requesters(&self, segment: &Segment) -> NodeSet {
        self.requests.iter().filter(|(_, height)| segment.covers(**height)).map(|(&node, _)| node).collect()
    }

    fn has_credit(&self, reach: Reach) -> bool {
        reach == Reach::Urgent || reach == Reach::Limited && self.credit_us > 0
    }

    /// Scores the requesters of the last segment, and sends more symbols of it if some have failed to decode it.
    fn review_last_segment(&mut self, reach: Reach, channel: &Channel) -> Option<Step> {
        let mut segment = self.last_segment.take()?;
        let failed_nodes = self.find_requesters(&segment).intersection(&segment.requesters);

        for node in std::mem::replace(&mut segment.requesters, failed_nodes).iter() {
            let score = &mut self.requesters.entry(node).or_default().failure_score;
            *score =
                if failed_nodes.contains(node) { (*score + 1).min(MAX_FAILURE_SCORE) } else { score.saturating_sub(1) };
        }
        if segment.top_up_count == MAX_TOP_UPS
            || failed_nodes.is_empty()
            || !self.has_credit(reach)
            || channel.has_poor_links() && failed_nodes.len() == 1
        {
            return None;
        }
        segment.top_up_count += 1;
        let count = 3 + usize::from(segment.transfer.symbol_count) * segment.top_up_count / 4;
        let transfer = channel.add_coded_symbols(segment.transfer, count);
        let has_group = self.requests.values().any(|&height| height == segment.last_height);
        let step = self.serve_segment(segment, transfer, reach);
        // The next segment is wasted on a node that fails again, unless others need it too.
        self.requests.retain(|&node, _| has_group || !failed_nodes.contains(node));
        Some(step)
    }

    /// A node that reports less than it had before has lost its disk, or lies.
    fn is_privileged(&self, (node, height): (NodeIndex, u64), committed_height: u64, roster: &Roster) -> bool {
        height >= roster.get_known_height(node)
            && committed_height.abs_diff(height) <= NEAR_BLOCKS
            && self.get_requester(node).service_count <= FREE_SERVICE_COUNT
    }

    /// A node that has voted until now has more probably lost a block than begun to lie, so it has credit of its own. To use
    /// that again it must vote, unless it has merely failed to decode.
    fn is_recent_voter(&self, request: (NodeIndex, u64), committed_height: u64, roster: &Roster) -> bool {
        let (node, height) = request;
        let has_earned_it =
            |(served_height, vote_height)| height == served_height || roster.get_vote_height(node) > vote_height;
        self.is_privileged(request, committed_height, roster)
            && roster.is_likely_voter(node)
            && self.voters_debt_us < MAX_VOTERS_DEBT_US
            && self.get_requester(node).last_service.is_none_or(has_earned_it)
    }

    /// Serving the lowest height first merges the laggards into one group, which one transfer serves.
    fn choose_requester(&self, reach: Reach, committed_height: u64, roster: &Roster) -> Option<(NodeIndex, u64)> {
        let requests = self.requests.iter().map(|(&node, &height)| (node, height));
        let recent_voters = requests.clone().filter(|&request| self.is_recent_voter(request, committed_height, roster));
        if let Some(request) = recent_voters.min_by_key(|&(_, height)| height) {
            return Some(request);
        }
        let has_straggler = requests.clone().any(|(node, _)| self.get_requester(node).failure_score > 1);
        if (reach == Reach::Urgent || has_straggler && self.has_credit(reach)) && self.segment_count.is_multiple_of(2) {
            // The largest group is the likeliest to complete a quorum, and should not wait for one node that fails.
            return requests
                .clone()
                .max_by_key(|&(_, height)| requests.clone().filter(|&(_, other)| other == height).count());
        }
        if let Some(request) = requests
            .clone()
            .filter(|&request| self.is_privileged(request, committed_height, roster))
            .min_by_key(|&(node, _)| self.get_requester(node).service_count)
            .filter(|_| reach != Reach::Minimal && self.credit_us > -MAX_CREDIT_US)
        {
            return Some(request);
        }
        let eligible = requests.filter(|_| self.has_credit(reach));
        let max_service_count =
            eligible.clone().map(|(node, _)| self.get_requester(node).service_count).min()? + MAX_SERVICE_LEAD;
        eligible
            .filter(|&(node, _)| self.get_requester(node).service_count <= max_service_count)
            .min_by_key(|&(_, height)| height)
    }

    fn serve_segment(&mut self, segment: Segment, transfer: Transfer, reach: Reach) -> Step {
        self.requests.extend(segment.requesters.iter().map(|node| (node, segment.last_height)));
        if reach != Reach::Urgent {
            self.credit_us -= estimate_duration_us(&transfer);
        }
        let step = Step::Serve { origin: segment.origin, first_height: segment.first_height, transfer };
        self.last_segment = Some(segment);
        step
    }

    fn charge_requesters(&mut self, nodes: &NodeSet, roster: &Roster) {
        self.segment_count += 1;
        if self.segment_count.is_multiple_of(32) {
            self.requesters.values_mut().for_each(|requester| requester.service_count /= 2);
        }
        for node in nodes.iter() {
            let requester = self.requesters.entry(node).or_default();
            requester.service_count += 1;
            requester.last_service = Some((self.requests[&node], roster.get_vote_height(node)));
        }
    }
}

fn estimate_duration_us(transfer: &Transfer) -> i64 {
    let source_count = if transfer.has_sources { transfer.symbol_count } else { 0 };
    let frame_count: i64 = [source_count, transfer.origin_count, transfer.relay_count].into_iter().map(i64::from).sum();
    DIRECTIVE_US + frame_count * get_airtime_us(transfer.get_coded_symbol_bytes()) * 4 / 3
}
