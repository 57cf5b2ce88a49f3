//! The leader's record of each node's conduct: whom it invites to vote, who relays, and who must sign its batches.

mod relays;

use std::collections::BTreeMap;

use rand::seq::{IteratorRandom, SliceRandom};
use slotledger_crypto::{MAX_NODE_COUNT, NodeIndex, NodeSet};

use super::Context;
use super::channel::PollSummary;
use crate::plan::{Plan, Purpose, Window};
use crate::wire::Frame;

/// The collections for which the leader keeps looking for a node that has fallen silent.
const LOST_NODE_COLLECTIONS: usize = 8;
/// One relay is replaced after this many blocks, to spread the duty and to reach nodes that the others cannot.
const RELAY_ROTATION_BLOCKS: u64 = 8;
/// A node is invited to a first pass while it delivers at least this fraction of its votes.
const MIN_VOTER_SCORE: f64 = 0.3;
const RELIABLE_VOTER_SCORE: f64 = 0.6;
/// A node starts with a score that one missed vote takes below the reliable one, and one vote above the proven one.
const UNKNOWN_VOTER_SCORE: f64 = 0.8;
const PROVEN_VOTER_SCORE: f64 = 0.85;
const NON_ENDORSER_SCORE: f64 = 0.29;
/// Below this score, which takes two missed votes, a depot must sign its batches.
const SIGNING_VOTER_SCORE: f64 = 0.5;
const PROBE_COUNT: usize = 3;
const UNTESTED_PROBE_COUNT: usize = 16;
/// When a greater share of the invited nodes fails against its record, the record is out of date.
const SURPRISE_FRACTION: f64 = 0.08;
/// A depot that withholds its vote from its own batch must sign its batches for this many blocks, and four times as
/// many for each further offence. So hostile depots cannot take turns for long.
const FIRST_PENALTY_BLOCKS: u64 = 64;
/// Fading or terrain can hide many honest depots at once.
const UNEVEN_FIRST_PENALTY_BLOCKS: u64 = 4;
const MAX_PENALTY_STEPS: u32 = 4;
/// After several offences within this many blocks, the leader waits less for missing depots.
const RECENT_OFFENCE_BLOCKS: u64 = 12;
/// After a vote in an open window, retries keep open windows for this many blocks.
const OPEN_WINDOW_BLOCKS: u64 = 20;

struct Relay {
    node: NodeIndex,

    /// The running fraction of the relay's windows in which the leader heard it.
    score: f64,
    /// The running fraction of the windows missed by the leader that the relay had heard.
    coverage: f64,
}

impl Relay {
    /// Links are about symmetric, so this also measures how well the relay reaches the nodes that the leader does not.
    fn get_usefulness(&self) -> f64 {
        self.score * (self.coverage + 0.1)
    }
}

#[derive(Clone, Copy, Default)]
struct Offences {
    count: u32,
    last_height: u64,
    signs_until_height: u64,
}

pub struct Roster {
    leader: NodeIndex,
    /// The nodes that answered in the last collection, and those of them that were at the leader's height.
    responsive_nodes: NodeSet,
    current_nodes: NodeSet,
    earlier_responsive_nodes: [NodeSet; LOST_NODE_COLLECTIONS],
    /// The running fraction of each node's invitations that ended with its vote in the tally.
    voter_scores: Vec<f64>,
    /// The last height at which each node has voted, and has answered a collection without lagging.
    vote_heights: Vec<u64>,
    current_heights: Vec<u64>,
    relays: Vec<Relay>,
    dismissed_relays: NodeSet,
    next_rotation_height: u64,
    /// The relay windows of the current plan by start time, and whether each was heard.
    relay_windows: BTreeMap<i64, (NodeIndex, bool)>,
    /// The nodes whose vote or abstention the leader has heard itself in the current plan.
    heard_voters: NodeSet,
    /// Whether many reliable voters failed in the last first pass.
    has_many_surprises: bool,
    /// The nodes that did not endorse the leader, and have not been invited to vote since.
    untested_nodes: NodeSet,
    offences: BTreeMap<NodeIndex, Offences>,

    /// The depots whose chunk a relay has contradicted. Either may have lied, so each depot is believed only once.
    disputed_depots: NodeSet,
    open_windows_until_height: u64,
}

impl Roster {
    pub fn new(leader: NodeIndex) -> Self {
        Self {
            leader,
            responsive_nodes: NodeSet::new(),
            current_nodes: NodeSet::new(),
            earlier_responsive_nodes: Default::default(),
            voter_scores: vec![UNKNOWN_VOTER_SCORE; MAX_NODE_COUNT],
            vote_heights: vec![0; MAX_NODE_COUNT],
            current_heights: vec![0; MAX_NODE_COUNT],
            relays: Vec::new(),
            dismissed_relays: NodeSet::new(),
            next_rotation_height: 0,
            relay_windows: BTreeMap::new(),
            heard_voters: NodeSet::new(),
            has_many_surprises: false,
            untested_nodes: NodeSet::new(),
            offences: BTreeMap::new(),

            disputed_depots: NodeSet::new(),
            open_windows_until_height: 0,
        }
    }

    /// Starts from `live_nodes`, which are all that a candidate knows to be working.
    pub fn start_term(&mut self, live_nodes: NodeSet, context: &mut Context) {
        self.set_responsive_nodes(live_nodes, live_nodes);
        self.relays.clear();
        self.next_rotation_height = context.get_height() + RELAY_ROTATION_BLOCKS;
        self.renew_relays(context);
    }

    /// An endorsement is a new leader's only evidence of who votes.
    pub fn score_endorsers(&mut self, members: &NodeSet, endorsers: &NodeSet) {
        self.untested_nodes = members.difference(endorsers);
        self.untested_nodes.iter().for_each(|node| self.voter_scores[usize::from(node)] = NON_ENDORSER_SCORE);
    }

    /// Returns a few nodes that are not proven voters, so that their scores follow their conduct.
    /// After many surprises it returns all nodes, since any of them may have turned.
    pub fn pick_probes(&self, context: &mut Context) -> NodeSet {
        if self.has_many_surprises {
            return self
                .current_nodes
                .iter()
                .filter(|&node| self.voter_scores[usize::from(node)] >= SIGNING_VOTER_SCORE)
                .collect();
        }
        let unreliable =
            self.current_nodes.iter().filter(|&node| self.voter_scores[usize::from(node)] < PROVEN_VOTER_SCORE);
        let probe_count = if self.has_recent_offence(context.get_height()) { 4 * PROBE_COUNT } else { PROBE_COUNT };
        let untested = self.untested_nodes.intersection(&self.current_nodes).iter().take(UNTESTED_PROBE_COUNT);
        unreliable.choose_multiple(context.rng, probe_count).into_iter().chain(untested).collect()
    }

    pub fn set_responsive_nodes(&mut self, responsive_nodes: NodeSet, current_nodes: NodeSet) {
        self.earlier_responsive_nodes.rotate_right(1);
        self.earlier_responsive_nodes[0] = self.responsive_nodes;
        (self.responsive_nodes, self.current_nodes) = (responsive_nodes, current_nodes);
    }

    /// Returns the nodes that answered in one of the last few collections, and not in the very last.
    pub fn get_lost_nodes(&self) -> NodeSet {
        self.earlier_responsive_nodes
            .iter()
            .fold(NodeSet::new(), |nodes, earlier| nodes.union(earlier))
            .difference(&self.responsive_nodes)
    }

    /// Records that `nodes` have answered a collection at `height` as nodes that are at that height.
    pub fn record_current_nodes(&mut self, nodes: &NodeSet, height: u64) {
        nodes.iter().for_each(|node| self.current_heights[usize::from(node)] = height);
    }

    /// Returns the height that `node` must have committed, judging by its votes and chunks.
    pub fn get_known_height(&self, node: NodeIndex) -> u64 {
        self.get_vote_height(node).max(self.current_heights[usize::from(node)]).saturating_sub(1)
    }

    pub fn responsive_nodes(&self) -> NodeSet {
        self.responsive_nodes
    }

    /// Returns the set of only the leader, whose own vote needs no window.
    pub fn get_leader_set(&self) -> NodeSet {
        NodeSet::from_iter([self.leader])
    }

    pub fn current_nodes(&self) -> NodeSet {
        self.current_nodes
    }

    /// Summarizes the last poll, which ended with the votes of `counted`, for the `invited` nodes.
    pub fn summarize_poll(&self, invited: &NodeSet, counted: &NodeSet) -> PollSummary {
        let invited = invited.difference(&self.get_leader_set());
        let (heard, unheard) = (invited.intersection(&self.heard_voters), invited.difference(&self.heard_voters));
        PollSummary {
            invited_count: invited.len(),
            direct_count: heard.intersection(counted).len(),
            relayed_count: unheard.intersection(counted).len(),
            missing_count: unheard.difference(counted).len(),
            abstaining_count: heard.difference(counted).len(),
        }
    }

    pub fn start_plan(&mut self, plan: &Plan) {
        self.heard_voters = NodeSet::new();
        let is_helping = |window: &&Window| {
            matches!(window.purpose, Purpose::Directive | Purpose::Token | Purpose::Forward | Purpose::CodedSymbol)
        };
        let windows = plan.windows.iter().filter(is_helping);
        self.relay_windows = windows.filter_map(|window| Some((window.start_us, (window.sender?, false)))).collect();
    }

    pub fn record_frame(&mut self, sender: NodeIndex, frame: &Frame, window: &Window) {
        if matches!(frame, Frame::Vote(_) | Frame::Abstention(_)) {
            self.heard_voters.insert(sender);
        }
        if let Some((_, is_heard)) = self.relay_windows.get_mut(&window.start_us) {
            *is_heard = true;
        }
    }

    pub fn is_responsive_peer(&self, node: NodeIndex) -> bool {
        node != self.leader && self.responsive_nodes.contains(node)
    }

    pub fn is_likely_voter(&self, node: NodeIndex) -> bool {
        self.voter_scores[usize::from(node)] >= MIN_VOTER_SCORE
    }

    /// Returns the last height at which this leader counted a vote of `node`, or 0.
    pub fn get_vote_height(&self, node: NodeIndex) -> u64 {
        self.vote_heights[usize::from(node)]
    }

    /// Returns whether `node` has missed at most one of its last few votes.
    pub fn is_reliable_voter(&self, node: NodeIndex) -> bool {
        self.voter_scores[usize::from(node)] >= RELIABLE_VOTER_SCORE
    }

    /// Records that `missing_voters` were invited to a first pass of `invited_count` and did not vote.
    pub fn record_surprises(&mut self, missing_voters: &NodeSet, invited_count: usize, common_loss: f64) {
        let surprise_count = missing_voters.iter().filter(|&node| self.is_reliable_voter(node)).count();
        self.has_many_surprises = surprise_count as f64 > (SURPRISE_FRACTION + common_loss) * invited_count as f64;
    }

    pub fn record_votes(&mut self, invited: &NodeSet, counted: &NodeSet, height: u64) {
        for node in invited.iter() {
            let score = &mut self.voter_scores[usize::from(node)];
            *score += 0.3 * (f64::from(counted.contains(node)) - *score);
        }
        counted.iter().for_each(|node| self.vote_heights[usize::from(node)] = height);
        self.untested_nodes = self.untested_nodes.difference(invited);
        self.responsive_nodes = self.responsive_nodes.union(counted);
        self.current_nodes = self.current_nodes.union(counted);
    }

    /// Returns up to `count` of `nodes` that are likely to vote, those in `preferred` first.
    pub fn pick_voters(&self, nodes: &NodeSet, preferred: &NodeSet, count: usize, context: &mut Context) -> NodeSet {
        let get_score = |node: NodeIndex| self.voter_scores[usize::from(node)];
        let candidates =
            nodes.intersection(&self.current_nodes).difference(&context.suspects).union(&nodes.intersection(preferred));
        let mut voters: Vec<_> =
            candidates.iter().filter(|&node| preferred.contains(node) || get_score(node) >= MIN_VOTER_SCORE).collect();
        voters.shuffle(context.rng);
        voters.sort_by_key(|&node| (!preferred.contains(node), ((1.0 - get_score(node)) * 4.0) as u8));
        voters.into_iter().take(count).collect()
    }

    pub fn record_open_vote(&mut self, height: u64) {
        self.open_windows_until_height = height + OPEN_WINDOW_BLOCKS;
    }

    /// Returns whether votes have lately needed open windows, which suggests aimed jamming.
    pub fn needs_open_windows(&self, height: u64) -> bool {
        height < self.open_windows_until_height
    }

    /// Records that a round had to be repeated for lack of the votes of `depots` on their own batches.
    pub fn record_offences(&mut self, depots: &NodeSet, height: u64, is_loss_independent: bool) {
        let first_penalty_blocks = if is_loss_independent { FIRST_PENALTY_BLOCKS } else { UNEVEN_FIRST_PENALTY_BLOCKS };
        for depot in depots.iter() {
            let offences = self.offences.entry(depot).or_default();
            let penalty_blocks = first_penalty_blocks << (2 * offences.count.min(MAX_PENALTY_STEPS));
            *offences = Offences {
                count: offences.count.saturating_add(1),
                last_height: height,
                signs_until_height: height + penalty_blocks,
            };
        }
    }

    /// Returns whether `depot` must sign its batch. One that `is_busy` cannot fit its entries in a signed chunk, so it
    /// is forgiven two offences.
    pub fn must_sign(&self, depot: NodeIndex, is_busy: bool, height: u64) -> bool {
        let is_penalized =
            |offences: &Offences| height <= offences.signs_until_height && (!is_busy || offences.count > 2);
        self.offences.get(&depot).is_some_and(is_penalized)
            || !is_busy && self.voter_scores[usize::from(depot)] < SIGNING_VOTER_SCORE
    }

    pub fn has_recent_offence(&self, height: u64) -> bool {
        self.offences.values().filter(|offences| height <= offences.last_height + RECENT_OFFENCE_BLOCKS).count() >= 2
    }

    pub fn was_lately_excluded(&self, depot: NodeIndex, height: u64) -> bool {
        self.offences.get(&depot).is_some_and(|offences| height <= offences.last_height + 3)
    }
}
