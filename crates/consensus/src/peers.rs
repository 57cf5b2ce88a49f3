//! A node's private estimates of the others. Every node keeps them, so that a new leader needs no survey.

use std::ops::Index;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};
use slotledger_link::GridTime;

use crate::timing::Slot;
use crate::wire::{
    Bulletin, DETAIL_COUNT, Grants, KIND_BYTES, Objection, Position, Profile, Progress, Reception, Report, Rows,
    SizeClass, Summary, encode, expand_detail,
};

/// A node that lags by fewer blocks reports [`Progress::Behind`].
pub const MAX_NEAR_LAG_BLOCKS: u64 = DETAIL_COUNT as u64 - 32;
/// A link below this quality needs relays.
pub const WEAK_LINK_QUALITY: f32 = 0.35;
/// The guaranteed 0.5 entries/s, at five bytes each.
const GUARANTEED_BYTES_PER_S: f32 = 2.5;
const MAX_CREDIT_BYTES: f32 = 100.0;
const DOUBT_DECAY_PER_ROUND: f32 = 0.96;
/// Too many relays cost less than too few, so a node assumes fading links until it has seen otherwise.
const INITIAL_FADE_RATE: f32 = 0.17;
const FADE_RATE_GAIN: f32 = 0.03;
const JAM_MEMORY_US: i64 = 180_000_000;
const VOTE_RATE_GAIN: f32 = 0.15;
const LINK_QUALITY_GAIN: f32 = 0.07;
/// A relay may lie, so a request that only a summary reports is limited to this, or to the depot's recent demand.
const MAX_RELAYED_BYTES: usize = 48;
/// A relayed report can be this many blocks or segments older than the known position.
const MAX_REGRESSION: u64 = 64;

/// What is known of one node.
#[derive(Clone, Copy, Debug, Default)]
pub struct Peer {
    /// The last slot in which a frame of the node was received.
    pub heard_slot: Option<Slot>,
    /// The last slot with evidence, from any sender, that the node runs.
    pub active_slot: Slot,
    /// The latest report.
    pub report: Report,
    /// When the latest report arrived.
    pub report_time: GridTime,
    /// The committed height at that time.
    pub report_height: u64,
    /// Whether the report came from the node itself.
    pub is_report_direct: bool,
    /// The start of the data that the node needs next, by its own word.
    pub position: Option<Position>,
    /// The slot of its latest bulletin.
    pub bulletin_slot: Slot,
    /// The node that it last named as one that it receives well.
    pub relay: Option<NodeIndex>,
    /// The moving average of the polls in which its vote was counted.
    pub vote_rate: f32,
    /// The number of consecutive polls in which it was not.
    pub miss_count: u32,
    /// The moving average of its scheduled frames that this node received.
    pub link_quality: f32,
    /// The moving average of its request per round, in bytes.
    pub demand_bytes: f32,
    /// The moving average, over many rounds, of whether it had a request.
    pub request_rate: f32,
    /// The row bytes that it may send beyond the fair share: a token bucket at the guaranteed rate.
    pub credit_bytes: f32,
    /// Rises with each request for repair that an honest node rarely makes, and decays.
    pub doubt: f32,
    /// The number of consecutive rounds in which it had a grant and sent less than half of it.
    pub unused_grant_count: usize,
    /// The last slot in which a block failed for lack of its vote.
    pub repudiation_slot: Option<Slot>,
    /// The last relay that passed on its report. Links are about symmetric, so it may receive that relay.
    pub witness: Option<NodeIndex>,
    /// The last slot in which an invalid signature, symbol or summary arrived in its window.
    pub offence_slot: Option<Slot>,
    /// Its software and calendar.
    pub profile: Option<Profile>,
}

impl Peer {
    /// Returns whether the node's requests for repair are probably true.
    pub fn is_credible(&self) -> bool {
        self.doubt < 2.5
    }
}

/// The estimates of all nodes.
#[derive(Clone, Debug)]
pub struct Peers {
    peers: Vec<Peer>,
    /// The starts of the latest plans with a proposal, the newest first. Requests are relative to the newest.
    round_starts: [GridTime; 3],
    /// The depots whose credit this round's grants have been charged to.
    charged_depots: NodeSet,

    suspects: NodeSet,
    /// The moving average of the share of the counted votes, over good links, that this node did not receive itself.
    private_loss: f32,
    /// The moving average of the share of the plans that this node could not decode from the leader's symbols alone.
    fade_rate: f32,
    /// The moving average of the share of the reliable voters whose votes arrive in a poll's first pass.
    yield_rate: f32,
    /// The last time at which more than a third of the nodes lacked symbols of a proposal.
    jam_time: Option<GridTime>,
    /// One bit for each of the latest slots, set if its owner was heard, and the latest such slot.
    owner_history: (u64, Slot),
}

impl Index<NodeIndex> for Peers {
    type Output = Peer;

    fn index(&self, node: NodeIndex) -> &Peer {
        &self.peers[usize::from(node)]
    }
}

impl Peers {
    /// Returns the estimates of a node that joins a grid at `now`.
    pub fn new(now: GridTime) -> Self {
        let peer = Peer {
            active_slot: now.slot(),
            vote_rate: 0.85,
            link_quality: 0.67,
            credit_bytes: MAX_CREDIT_BYTES,
            ..Peer::default()
        };
        Self {
            peers: vec![peer; MAX_NODE_COUNT],
            round_starts: [now + 1; 3],
            charged_depots: NodeSet::new(),

            suspects: NodeSet::new(),
            private_loss: 0.1,
            fade_rate: INITIAL_FADE_RATE,
            jam_time: None,
            yield_rate: 0.95,
            owner_history: (0, now.slot()),
        }
    }

    fn get_peer_mut(&mut self, node: NodeIndex) -> &mut Peer {
        &mut self.peers[usize::from(node)]
    }

    /// Returns those of `nodes` that satisfy `predicate`.
    pub fn filter_nodes(&self, nodes: NodeSet, predicate: impl Fn(&Peer) -> bool) -> NodeSet {
        nodes.iter().filter(|&node| predicate(&self[node])).collect()
    }

    /// Returns the report of `node` since the latest proposal.
    pub fn get_current_report(&self, node: NodeIndex) -> Option<Report> {
        (self[node].report_time >= self.round_starts[0]).then_some(self[node].report)
    }

    /// Returns how many rounds, up to three, have started since `time`.
    pub fn count_rounds_since(&self, time: GridTime) -> usize {
        self.round_starts.iter().filter(|&&start| start > time).count()
    }

    /// Returns the nodes in whose windows invalid data arrived recently. This is no proof.
    pub fn suspects(&self) -> NodeSet {
        self.suspects
    }

    /// Returns whether a frame that this node loses usually reaches nobody.
    pub fn has_no_private_loss(&self) -> bool {
        self.private_loss < 0.03
    }

    /// Returns the share of the plans that this node could not decode from the leader's symbols alone.
    pub fn fade_rate(&self) -> f32 {
        self.fade_rate
    }

    /// Returns the share of the reliable voters whose votes arrive in a poll's first pass.
    pub fn yield_rate(&self) -> f32 {
        self.yield_rate
    }

    /// Records that the votes of `signers` arrived in a first pass for `polled`. A leader receives no plans, so it takes a
    /// good yield as evidence that links do not fade.
    pub fn record_first_pass(&mut self, polled: NodeSet, signers: NodeSet, is_leader: bool) {
        let reliable = self.filter_nodes(polled.difference(&self.suspects), |peer| {
            peer.miss_count == 0 && matches!(peer.report.progress, Progress::Ready(_) | Progress::Incomplete(_))
        });
        if 2 * signers.len() > polled.len() && !reliable.is_empty() {
            let yield_rate = reliable.intersection(&signers).len() as f32 / reliable.len() as f32;
            self.yield_rate += ((yield_rate - self.yield_rate) / 3.0).max(-0.06);
            let sample_count = if !is_leader {
                0
            } else if yield_rate > 0.975 {
                6
            } else {
                usize::from(yield_rate < 0.95 && !self.has_no_private_loss())
            };
            (0..sample_count).for_each(|_| self.record_fade(yield_rate < 0.95));
        }
    }

    /// Records whether this node needed relays for a plan, or missed it.
    pub fn record_fade(&mut self, has_faded: bool) {
        self.fade_rate += FADE_RATE_GAIN * (f32::from(has_faded) - self.fade_rate);
    }

    /// Returns whether a recent proposal failed at so many nodes that a jammer is likely.
    pub fn was_jammed(&self, now: GridTime) -> bool {
        self.jam_time.is_some_and(|time| now - time < JAM_MEMORY_US)
    }

    /// Returns how many owners of the 64 slots before `slot` were heard.
    pub fn count_recent_owners(&self, slot: Slot) -> u32 {
        let (history, last_slot) = self.owner_history;
        history.unbounded_shl(slot.saturating_sub(last_slot)).count_ones()
    }

    /// Records the owner frame of `slot`.
    pub fn record_owner(&mut self, owner: NodeIndex, slot: Slot) {
        let (history, last_slot) = self.owner_history;
        self.owner_history = (history.unbounded_shl(slot.saturating_sub(last_slot)) | 1, slot.max(last_slot));
        self.record_frame(owner, slot);
    }

    /// Records a frame in a window of `node`.
    pub fn record_frame(&mut self, node: NodeIndex, slot: Slot) {
        let peer = self.get_peer_mut(node);
        (peer.heard_slot, peer.active_slot) = (Some(slot), slot);
    }

    /// Records invalid data in windows of `nodes`, and forgets offences before `min_slot`.
    pub fn record_offences(&mut self, nodes: NodeSet, slot: Slot, min_slot: Slot) {
        nodes.iter().for_each(|node| self.get_peer_mut(node).offence_slot = Some(slot));
        self.suspects = self.filter_nodes(self.suspects.union(&nodes), |peer| peer.offence_slot >= Some(min_slot));
    }

    /// Starts the round of a plan with a proposal.
    pub fn start_round(&mut self, start: GridTime, members: NodeSet) {
        for node in members.iter() {
            let request_bytes = self.get_current_report(node).map_or(0, |report| report.request.to_bytes());
            let (report, round_s) = (self.get_current_report(node), (start - self.round_starts[0]) as f32 / 1e6);
            let peer = self.get_peer_mut(node);
            let is_near = peer.position >= Some(Position::Chain(peer.report_height.saturating_sub(3)));
            let is_costly = report.is_some_and(|report| {
                matches!(
                    report.progress,
                    Progress::Incomplete(4..)
                        | Progress::Ahead(_)
                        | Progress::Refusing(Objection::Lease | Objection::OtherChild | Objection::StaleRound(_))
                ) || report.progress.is_lagging()
                    && peer.miss_count == 0
                    && peer.position.is_none()
                    && peer.request_rate > 0.5
                    || report.progress.is_lagging() && is_near
            });
            peer.doubt = peer.doubt.min(8.0) * DOUBT_DECAY_PER_ROUND
                + if is_costly && peer.is_report_direct { peer.link_quality } else { 0.0 };
            peer.credit_bytes = (peer.credit_bytes + GUARANTEED_BYTES_PER_S * round_s).clamp(0.0, MAX_CREDIT_BYTES);
            // A node that is no longer polled has no other way to regain its reputation.
            if peer.vote_rate < 0.8
                && peer.miss_count <= 1
                && report.is_some_and(|report| matches!(report.progress, Progress::Ready(_)))
            {
                peer.vote_rate += 0.015;
            }
            peer.request_rate += (f32::from(request_bytes > 0) - peer.request_rate) / 24.0;
            peer.demand_bytes += (request_bytes as f32 - peer.demand_bytes) / 3.0;
        }
        self.round_starts.rotate_right(1);
        (self.round_starts[0], self.charged_depots) = (start, NodeSet::new());
    }

    /// Records that a block was amended in `slot` because `depots` did not vote for their batches.
    pub fn record_repudiations(&mut self, depots: NodeSet, slot: Slot) {
        depots.iter().for_each(|depot| self.get_peer_mut(depot).repudiation_slot = Some(slot));
    }

    /// Records how much of its grant each depot has filled in the block with `rows`.
    pub fn record_grant_use(&mut self, grants: &Grants, rows: &Rows) {
        for (depot, size) in grants.depots.iter().zip(&grants.sizes) {
            let batch = rows.depots.iter().zip(&rows.batches).find(|(sender, _)| *sender == depot);
            let peer = self.get_peer_mut(depot);
            peer.unused_grant_count =
                if batch.is_some_and(|(_, batch)| 2 * batch.len() + MAX_RELAYED_BYTES >= size.to_bytes()) {
                    0
                } else {
                    peer.unused_grant_count + 1
                };
        }
    }

    /// Charges `grants` to the depots' credits, once per round.
    pub fn record_grants(&mut self, grants: &Grants) {
        for (depot, size) in grants.depots.iter().zip(&grants.sizes) {
            if self.charged_depots.insert(depot) {
                let peer = self.get_peer_mut(depot);
                peer.credit_bytes = (peer.credit_bytes - size.to_bytes() as f32).max(0.0);
            }
        }
    }

    /// Records the `report` of `node`, whose details are relative to the committed `height`.
    pub fn record_report(&mut self, node: NodeIndex, report: Report, height: u64, time: GridTime, is_direct: bool) {
        let peer = self.get_peer_mut(node);
        let is_ready = matches!(report.progress, Progress::Ready(_));
        let was_ready = matches!(peer.report.progress, Progress::Ready(_));
        // A node that had a reason for its missing votes gets another chance. One that only claims to be ready does not.
        if is_ready && (!was_ready || peer.vote_rate > 0.7) {
            peer.miss_count = peer.miss_count.min(u32::from(peer.vote_rate <= 0.7));
        }
        let known_position =
            if was_ready { Some(Position::Chain(peer.report_height.saturating_sub(2))) } else { peer.position };
        peer.position = match (report.progress, peer.position) {
            (Progress::Behind(detail), _) => {
                Some(Position::Chain(expand_detail(detail, height.saturating_sub((DETAIL_COUNT - 1).into()))))
            }
            (Progress::FarBehind(detail), Some(Position::Chain(known_height))) => {
                Some(Position::Chain(expand_detail(detail, known_height.saturating_sub(MAX_REGRESSION))))
                    .filter(|&position| position < Position::Chain(height))
            }
            (Progress::Downloading(detail), Some(Position::Checkpoint(checkpoint_height, index))) => {
                Some(Position::Checkpoint(
                    checkpoint_height,
                    expand_detail(detail, u64::from(index).saturating_sub(MAX_REGRESSION)) as u32,
                ))
            }
            (Progress::FarBehind(_) | Progress::Downloading(_), _) => None,
            (_, position) => position,
        };
        // An honest node's height falls only with its disk.
        peer.doubt += f32::from(
            is_direct && report.progress.is_lagging() && peer.position.is_some() && peer.position < known_position,
        );
        peer.report_height = height;
        if let Progress::Ready(Reception::Weak(relay)) = report.progress {
            peer.relay = Some(relay);
        }
        (peer.report, peer.report_time, peer.is_report_direct, peer.active_slot) =
            (report, time, is_direct, time.slot());
    }

    /// Records the `bulletin` of `node`.
    pub fn record_bulletin(&mut self, node: NodeIndex, bulletin: &Bulletin) {
        let peer = self.get_peer_mut(node);
        peer.doubt += f32::from(peer.report.progress.is_lagging() && peer.miss_count == 0) / 2.0;
        (peer.position, peer.bulletin_slot) = (Some(bulletin.position), peer.report_time.slot());
        peer.relay = bulletin.relay.filter(|&relay| usize::from(relay) < MAX_NODE_COUNT).or(peer.relay);
        peer.profile = bulletin.profile.or(peer.profile);
    }

    /// Records the reports in `summary` that this node missed in the plan that started at `plan_start`.
    /// Returns false, and records nothing, if the summary contradicts the reports that this node heard.
    pub fn record_summary(
        &mut self,
        relay: NodeIndex,
        summary: &Summary,
        height: u64,
        plan_start: GridTime,
        time: GridTime,
    ) -> bool {
        let requests = summary.depots.iter().zip(&summary.requests);
        let reports = requests.map(|(depot, &request)| (depot, Report { request, ..Report::default() }));
        let reports =
            reports.chain(summary.reports.iter().copied()).filter(|(node, _)| usize::from(*node) < MAX_NODE_COUNT);
        let (known, unknown): (Vec<_>, Vec<_>) =
            reports.partition(|&(node, _)| self.has_direct_report(node, plan_start));
        // A node with two windows may send different reports, so a few differences prove nothing.
        let is_false = |&&(node, report): &&(NodeIndex, Report)| {
            report.request > self[node].report.request
                || report.progress.is_lagging() && !self[node].report.progress.is_lagging()
        };
        if known.iter().filter(is_false).count() > 2 + known.len() / 8 {
            return false;
        }
        for (node, mut report) in unknown {
            let max_bytes = MAX_RELAYED_BYTES + 2 * self[node].demand_bytes as usize;
            report.request = report.request.min(SizeClass::round_up(max_bytes));
            if self[node].report_time >= plan_start {
                report.request = report.request.max(self[node].report.request);
            }
            self.record_report(node, report, height, time, false);
            self.get_peer_mut(node).witness = Some(relay);
        }
        true
    }

    fn has_direct_report(&self, node: NodeIndex, since: GridTime) -> bool {
        self[node].is_report_direct && self[node].report_time >= since
    }

    /// Returns the reports of `nodes` that were heard since `plan_start`, as far as they fit in `body_bytes`.
    pub fn build_summary(
        &self,
        nodes: NodeSet,
        plan_start: GridTime,
        body_bytes: usize,
        rng: &mut impl Rng,
    ) -> Summary {
        let is_plain = |node: NodeIndex| self[node].report.progress == Progress::READY;
        let has_request = |node: NodeIndex| self[node].report.request > SizeClass::default();
        let mut nodes: Vec<_> = nodes.iter().filter(|&node| self.has_direct_report(node, plan_start)).collect();
        nodes.retain(|&node| has_request(node) || !is_plain(node));
        nodes.shuffle(rng);
        // A few reports of missing data go first.
        let mut urgent_count = 0;
        nodes.sort_by_cached_key(|&node| {
            let lacks_data = self[node].report.progress.is_lagging()
                || matches!(self[node].report.progress, Progress::Incomplete(_));
            urgent_count += usize::from(lacks_data && self[node].is_credible());
            let is_deferred = !lacks_data || urgent_count > body_bytes / 20;
            (is_deferred || !self[node].is_credible(), !has_request(node), !is_plain(node))
        });
        loop {
            let depots: NodeSet = nodes.iter().copied().filter(|&node| is_plain(node)).collect();
            let summary = Summary {
                depots,
                requests: depots.iter().map(|depot| self[depot].report.request).collect(),
                reports: nodes.iter().filter(|&&node| !is_plain(node)).map(|&node| (node, self[node].report)).collect(),
            };
            if KIND_BYTES + encode(&summary).len() <= body_bytes || nodes.pop().is_none() {
                return summary;
            }
        }
    }

    /// Records which of the online nodes with a window, `expected`, this node received.
    pub fn record_receptions(&mut self, expected: NodeSet, heard: NodeSet) {
        let incomplete_nodes = self.filter_nodes(heard, |peer| matches!(peer.report.progress, Progress::Incomplete(_)));
        if incomplete_nodes.len() > (heard.len() / 2).max(16) {
            self.jam_time = Some(self.round_starts[0]);
        }
        for node in expected.iter() {
            let peer = self.get_peer_mut(node);
            peer.link_quality += LINK_QUALITY_GAIN * (f32::from(heard.contains(node)) - peer.link_quality);
        }
    }

    /// Records the result of a poll: the nodes that were `polled` first, the `signers`, and those `heard` directly.
    pub fn record_poll(&mut self, polled: NodeSet, signers: NodeSet, heard: NodeSet, slot: Slot) {
        for node in polled.iter() {
            let peer = self.get_peer_mut(node);
            peer.vote_rate += VOTE_RATE_GAIN * (f32::from(signers.contains(node)) - peer.vote_rate);
            peer.miss_count += 1;
        }
        for node in signers.iter() {
            let peer = self.get_peer_mut(node);
            (peer.miss_count, peer.active_slot) = (0, slot);
            let is_far = peer.position < Some(Position::Chain(peer.report_height.saturating_sub(4)));
            if peer.report.progress.is_lagging() {
                (peer.doubt, peer.report.progress) = (peer.doubt + f32::from(is_far), Progress::READY);
            }
        }
        let neighbors = self.filter_nodes(signers.intersection(&polled), |peer| peer.link_quality > WEAK_LINK_QUALITY);
        let neighbors =
            self.filter_nodes(neighbors, |peer| peer.heard_slot.is_some_and(|heard_slot| heard_slot + 100 > slot));
        let lost_share = neighbors.difference(&heard).len() as f32 / neighbors.len().max(1) as f32;
        self.private_loss += (lost_share.min(0.15) - self.private_loss) / 4.0;
    }

    /// Returns one of the reliable voters among `nodes` that this node receives best.
    pub fn sample_neighbor(&self, nodes: NodeSet, rng: &mut impl Rng) -> Option<NodeIndex> {
        let mut nodes: Vec<_> = nodes.difference(&self.suspects).iter().collect();
        let get_score =
            |node: NodeIndex| self[node].link_quality * self[node].vote_rate / (1 + self[node].miss_count) as f32;
        nodes.sort_by(|&left, &right| get_score(right).total_cmp(&get_score(left)));
        nodes[..nodes.len().min(4)].choose(rng).copied()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    const START: GridTime = GridTime(1_000_000);

    fn create_peers(requests: impl Iterator<Item = (NodeIndex, usize)>) -> Peers {
        let mut peers = Peers::new(GridTime(0));
        for (depot, request_bytes) in requests {
            let report = Report { request: SizeClass::round_up(request_bytes), ..Report::default() };
            peers.record_report(depot, report, 0, START, true);
        }
        peers
    }

    #[test]
    fn summary_supplies_missed_requests_unless_it_contradicts_heard_ones() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let summary =
            create_peers((0..20).map(|depot| (depot, 9))).build_summary(NodeSet::full(20), START, 60, &mut rng);
        for (heard_bytes, is_accepted) in [(9, true), (0, false)] {
            let mut leader = create_peers((0..14).map(|depot| (depot, heard_bytes)));
            assert_eq!(leader.record_summary(1, &summary, 0, START, START), is_accepted);
            assert_eq!(leader.get_current_report(19).map(|report| report.request.to_bytes()), is_accepted.then_some(9));
        }
    }

    #[test]
    fn node_that_only_claims_to_be_ready_keeps_its_misses() {
        let mut peers = Peers::new(GridTime(0));
        for _ in 0..5 {
            peers.record_poll(NodeSet::full(1), NodeSet::new(), NodeSet::new(), 1);
            peers.record_report(0, Report::default(), 0, START, true);
        }
        assert!(peers[0].miss_count > 2);
    }
}
