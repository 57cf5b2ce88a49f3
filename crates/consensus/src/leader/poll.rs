//! The poll on one proposal, and the choice of its voters.

use rand::Rng;
use rand::seq::SliceRandom;
use slotledger_crypto::{Aggregate, MAX_NODE_COUNT, NodeIndex, NodeSet, Scheme};

use super::Context;
use super::confirmer::Confirmer;
use crate::erasure::ObjectId;
use crate::wire::{Progress, Transfer};

/// A node with a lower estimate is polled only as a probe or when the others do not suffice.
const MIN_LIKELY_PROBABILITY: f32 = 0.1;
/// The standard deviations by which the expected votes exceed the missing ones.
const MARGIN_DEVIATIONS: f32 = 2.0;

/// The votes so far on the leader's proposal.
pub struct Poll {
    pub id: ObjectId,
    pub transfer: Transfer,
    pub source_count: usize,
    /// The depots without whose votes the new block is not notarized.
    pub required: NodeSet,
    /// The verified sum.
    pub votes: Option<Aggregate>,
    /// The number of plans that have asked for votes.
    pub pass_count: usize,
    pub confirmer: Confirmer,
    quorum: usize,
    /// Whether honest nodes often miss a poll.
    is_lossy: bool,
    attempt_counts: Vec<u8>,
}

impl Poll {
    pub fn new(id: ObjectId, transfer: Transfer, source_count: usize, required: NodeSet, quorum: usize) -> Self {
        Self {
            id,
            transfer,
            source_count,
            required,
            votes: None,
            pass_count: 0,
            confirmer: Confirmer::default(),
            quorum,
            is_lossy: false,
            attempt_counts: vec![0; MAX_NODE_COUNT],
        }
    }

    /// Adds the verified `sum` of one plan, unless it counts a voter again.
    pub fn add_votes(&mut self, sum: Aggregate, scheme: &Scheme) {
        if sum.signers.intersection(&self.get_signers()).is_empty()
            && let Some(signature) = scheme.add(self.votes.iter().chain([&sum]).map(|votes| &votes.signature))
        {
            self.votes = Some(Aggregate { signers: sum.signers.union(&self.get_signers()), signature });
        }
    }

    pub fn get_signers(&self) -> NodeSet {
        self.votes.map(|votes| votes.signers).unwrap_or_default()
    }

    pub fn count_missing_votes(&self) -> usize {
        self.quorum.saturating_sub(self.get_signers().len())
    }

    /// Returns whether the quorum is far off, and nodes that lack only a few blocks have half of the missing votes.
    pub fn needs_laggards(&self, context: &Context) -> bool {
        let laggards = context.filter_by_progress(Progress::is_lagging);
        let near_count = laggards.iter().filter(|&node| super::serving::is_near(context, node)).count();
        10 * self.count_missing_votes() > self.quorum && 2 * near_count >= self.count_missing_votes()
    }

    pub fn get_certificate(&self) -> Option<Aggregate> {
        self.votes.filter(|_| self.count_missing_votes() == 0)
    }

    pub fn get_missing_depots(&self) -> NodeSet {
        self.required.difference(&self.get_signers()).difference(&self.confirmer.get_confirmers())
    }

    /// Returns the probability that `node` sends a valid vote if it receives the plan and the proposal.
    fn estimate_probability(&self, context: &Context, node: NodeIndex) -> f32 {
        let peer = &context.peers[node];
        let max_miss_count = if self.is_lossy { 3 } else { 1 };
        let is_lagging = match context.peers.get_current_report(node).map(|report| report.progress) {
            Some(Progress::Refusing(_) | Progress::Ahead(_)) => self.pass_count > 0,
            Some(progress) => progress.is_lagging() && !super::serving::is_near(context, node),
            None => false,
        };
        if is_lagging || peer.miss_count > max_miss_count { 0.02 } else { peer.vote_rate.clamp(0.3, 0.995) }
    }

    /// Returns the voters of the next pass, given that a share `yield_rate` of the reliable voters' votes arrives.
    /// The owners of the pass's slots, `owners`, go first, since their votes take no lent time.
    pub fn select_voters(
        &mut self,
        context: &Context,
        yield_rate: f32,
        owners: NodeSet,
        rng: &mut impl Rng,
    ) -> NodeSet {
        self.is_lossy = yield_rate < 0.87 || context.peers.has_no_private_loss();
        let candidates = context.get_followers().difference(&self.get_signers());
        let (online, required) = (context.get_online_followers(), self.get_missing_depots());
        let own_count = usize::from(self.pass_count == 0);
        let missing_count = self.count_missing_votes().saturating_sub(own_count) as f32;
        let target_count = match self.pass_count {
            // A candidate does not know which nodes failed together with the last leader.
            0 if !context.leadership.is_certified() && !super::is_handover(context) => 1.4 * missing_count,
            0 => missing_count,
            pass_count => missing_count + missing_count.min(8.0).sqrt() * (pass_count * pass_count) as f32,
        };
        let mut nodes: Vec<_> = (candidates.iter())
            .map(|node| {
                let attempt_count = self.attempt_counts[usize::from(node)];
                let is_doubtful = context.peers[node].miss_count > 0 && !self.is_lossy;
                let probability = self.estimate_probability(context, node);
                let is_likely = probability > MIN_LIKELY_PROBABILITY && online.contains(node);
                (
                    node,
                    is_likely,
                    probability.min(yield_rate) / (1.0 + 0.6 * f32::from(attempt_count.max(is_doubtful.into()))),
                )
            })
            .collect();
        nodes.shuffle(rng);
        nodes.sort_by_key(|&(node, is_likely, probability)| {
            let class = -(probability * 3.0 / yield_rate).round() as i32;
            (
                !required.contains(node) || self.pass_count > 0,
                !is_likely,
                class,
                !online.contains(node),
                !owners.contains(node),
                (20.0 * context.peers[node].request_rate) as u8,
            )
        });
        let is_silent = |node| context.peers.get_current_report(node).is_none();
        let (mut voters, mut mean, mut variance) = (NodeSet::new(), 0.0, 0.0_f32);
        let (mut likely_count, mut probe_count) = (0.0, 0);
        for (node, is_likely, probability) in nodes {
            let is_short = target_count > (mean - MARGIN_DEVIATIONS * variance.sqrt()).max(0.0);
            let is_selected = match self.pass_count {
                0 if required.contains(node) => true,
                _ if is_likely => is_short,
                // A few doubtful nodes that answer are tried in each poll, so that they can regain their reputation.
                0 => probe_count < 2 && !is_silent(node) || likely_count < missing_count && online.contains(node),
                pass_count => {
                    is_short && (pass_count % 4 == 0 || likely_count < missing_count && online.contains(node))
                }
            };
            if is_selected {
                voters.insert(node);
                (mean, variance) = (mean + probability, variance + probability * (1.0 - probability));
                likely_count += f32::from(is_likely);
                probe_count += usize::from(!is_likely);
                self.attempt_counts[usize::from(node)] = self.attempt_counts[usize::from(node)].saturating_add(1);
            }
        }
        self.pass_count += 1;
        voters
    }

    /// Returns those of `voters` that are likely to vote.
    pub fn filter_likely(&self, context: &Context, voters: NodeSet) -> NodeSet {
        voters.iter().filter(|&node| self.estimate_probability(context, node) > MIN_LIKELY_PROBABILITY).collect()
    }
}
