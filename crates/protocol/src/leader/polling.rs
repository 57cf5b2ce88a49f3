//! Takes one body through the notarize and finalize polls, repeating them for the votes that are missing.

mod passes;

use std::collections::BTreeMap;

use rand::seq::IteratorRandom;
use slotledger_crypto::{NodeIndex, NodeSet};
use slotledger_voting::Round;

use super::Context;
use super::channel::Channel;
use super::roster::Roster;
use crate::erasure::compute_checksum;

use crate::wire::{Abstention, Body, Justification, Notarization, Proposal, Step, Symbol, Transfer, encode};

/// The most passes that wait for depots' votes on their own batches.
const MAX_OWNER_PASSES: usize = 5;
/// Sending a larger body again takes longer than a round without the depots that lack it.
const MAX_RESENT_BODY_BYTES: usize = 1_600;
/// The time before the deadline that it takes to do both.
const RESEND_RESERVE_US: i64 = 6_000_000;
/// So many missing depots have crashed or collude, and another pass would not bring them.
const MANY_MISSING_OWNERS: usize = 15;
/// A proposal after a change of leader skips the rounds that the leader may have missed.
const ROUND_GAP: Round = 4;

pub enum PollOutcome {
    Step(Step),
    /// The quorum needs these nodes, which are at these heights.
    ServeLaggards(BTreeMap<NodeIndex, u64>),
}

pub struct Polling {
    body: Body,
    shape: Transfer,
    /// Its round is 0 before the first pass.
    proposal: Proposal,
    is_body_sent: bool,
    /// The source symbols that each of the first relays' combinations includes.
    relayed_sources: Vec<NodeSet>,
    has_origin_coded: bool,
    /// The number of passes in the proposal's phase.
    pass_count: usize,
    /// The voters of the last pass, until their result is recorded.
    invited: NodeSet,
    /// The nodes that are known to have the body.
    holders: NodeSet,
    /// The nodes that said in the first pass that they lacked it.
    undecoded_voters: NodeSet,
    /// The nodes that said so in any pass.
    undecoded_nodes: NodeSet,

    missing_owner_count: usize,
    abstentions: BTreeMap<NodeIndex, Abstention>,
    /// Whether an earlier leader may have got further at this height.
    may_be_behind: bool,
    stale_round_count: usize,
    fetched_from: NodeSet,
    /// Whether the last step was not a poll, so that the next one should be.
    is_after_detour: bool,
}

impl Polling {
    pub fn new(body: Body, notarization: Option<Notarization>, may_be_behind: bool, context: &Context) -> Self {
        let object = encode(&body);
        let justification = notarization.map_or(Justification::None, Justification::Notarized);
        Self {
            shape: Transfer::sized_for(object.len(), context.get_node_count()),
            proposal: Proposal { round: 0, body_checksum: compute_checksum(&object), justification },
            body,
            is_body_sent: false,
            relayed_sources: Vec::new(),
            has_origin_coded: false,
            pass_count: 0,
            invited: NodeSet::new(),
            holders: NodeSet::new(),
            undecoded_voters: NodeSet::new(),
            undecoded_nodes: NodeSet::new(),

            missing_owner_count: usize::MAX,
            abstentions: BTreeMap::new(),
            may_be_behind,
            stale_round_count: 0,
            fetched_from: NodeSet::new(),
            is_after_detour: false,
        }
    }

    pub fn body(&self) -> &Body {
        &self.body
    }

    pub fn is_retry(&self) -> bool {
        self.pass_count > 1
    }

    /// Returns the voters for which the current pass is a retry.
    pub fn get_retried_voters(&self) -> NodeSet {
        if self.is_retry() { self.invited.difference(&self.holders) } else { NodeSet::new() }
    }

    /// Returns the depots that were left out because they lack the body.
    pub fn get_undecoded_depots(&self) -> NodeSet {
        self.undecoded_nodes.intersection(&self.proposal.get_excluded_depots(&self.body)).difference(&self.holders)
    }

    pub fn record_abstention(&mut self, node: NodeIndex, abstention: Abstention) {
        if abstention == Abstention::NotReady {
            self.undecoded_nodes.insert(node);
        }
        self.abstentions.insert(node, abstention);
    }

    /// Only the relays' symbols before the origin's first coded one count, since later relays may have decoded.
    pub fn record_coded_symbol(&mut self, symbol: &Symbol, is_from_origin: bool) {
        self.has_origin_coded |= is_from_origin;
        if let (false, Some((used_sources, _))) = (self.has_origin_coded, symbol.split(self.shape.symbol_count.into()))
        {
            self.relayed_sources.push(used_sources);
        }
    }

    /// Scores the voters of the pass that committed the block. Those whose votes came after the quorum lose nothing.
    pub fn record_commit(&self, context: &Context, roster: &mut Roster) {
        roster.record_votes(
            &self.invited.intersection(&context.get_signers()),
            &context.get_signers(),
            context.ledger.height(),
        );
    }

    pub fn plan_step(&mut self, context: &mut Context, roster: &mut Roster, channel: &mut Channel) -> PollOutcome {
        let own_round = match &self.proposal.justification {
            Justification::Notarized(notarization) => notarization.round,
            _ => 0,
        };
        if let Some(notarized) = context.notarized.filter(|notarized| notarized.notarization.round > own_round) {
            let fetched_from = self.fetched_from;
            *self = Self {
                fetched_from,
                ..Self::new(notarized.body.clone(), Some(notarized.notarization.clone()), true, context)
            };
        }
        if self.proposal.round == 0 {
            match &self.proposal.justification {
                // The last leader's finalize poll can simply go on, unless nodes have moved to a later round.
                Justification::Notarized(notarization) if notarization.round == context.rounds.highest() => {
                    (self.holders, self.is_body_sent) =
                        (notarization.aggregate.signers.intersection(&roster.responsive_nodes()), true);
                    self.start_round(notarization.round);
                }
                _ => self.start_round(context.rounds.highest().saturating_add(if context.rounds.highest() == 0 {
                    1
                } else {
                    ROUND_GAP
                })),
            }
        } else if let Some(outcome) = self.review_pass(context, roster, channel) {
            return outcome;
        }
        PollOutcome::Step(self.plan_pass(context, roster, channel))
    }

    fn start_round(&mut self, round: Round) {
        self.proposal.round = round;
        self.pass_count = 0;
        self.abstentions.clear();
    }

    /// Moves to the next phase or round if the last pass calls for it. Returns a step that has to come before any poll.
    fn review_pass(
        &mut self,
        context: &mut Context,
        roster: &mut Roster,
        channel: &mut Channel,
    ) -> Option<PollOutcome> {
        let (counted, round) = (context.get_signers(), self.proposal.round);
        let invited = std::mem::take(&mut self.invited);
        let missing_voters = invited.difference(&counted);
        if self.pass_count == 2 && 2 * counted.len() >= context.ledger.committee().quorum() {
            roster.dismiss_silent_relays(&missing_voters, context.get_height());
        }
        if self.pass_count == 1 && !self.proposal.is_notarized() {
            let reliable_voters = invited.iter().filter(|&node| roster.is_reliable_voter(node)).collect();
            channel.record_poll(&roster.summarize_poll(&reliable_voters, &counted));
        }
        // Under high common loss, or if hardly anyone voted, a pass says little about the voters.
        let is_informative = self.pass_count == 1
            && !channel.has_high_common_loss()
            && 3 * invited.intersection(&counted).len() >= invited.len();
        if self.pass_count == 1 && !self.proposal.is_notarized() {
            roster.record_surprises(
                &if is_informative { missing_voters } else { NodeSet::new() },
                invited.len(),
                channel.get_common_loss(),
            );
        }
        roster.record_votes(
            &if is_informative { invited } else { invited.intersection(&counted) },
            &counted,
            context.get_height(),
        );
        channel.record_relayed_sources(&std::mem::take(&mut self.relayed_sources), self.shape.symbol_count.into());
        if self.pass_count == 1 && self.holders.is_empty() {
            let not_ready = self.abstentions.iter().filter(|(_, abstention)| **abstention == Abstention::NotReady);
            if not_ready.clone().count() > context.ledger.committee().max_faulty().max(MANY_MISSING_OWNERS) {
                channel.record_mass_failure();
            }
            self.undecoded_voters =
                not_ready.map(|(&node, _)| node).filter(|&node| roster.is_reliable_voter(node)).collect();
        }
        self.holders = self.holders.union(&counted);

        if let (false, Some(candidate), Some(aggregate)) =
            (self.proposal.is_notarized(), context.candidate, context.aggregate)
        {
            if candidate.is_notarized_by(context.ledger, &counted) {
                // A node that never votes has probably lied.
                let undecoded_voters = std::mem::take(&mut self.undecoded_voters);
                channel.record_decoding(&undecoded_voters.intersection(&self.holders), context.get_height());
                let (needs_owners, excluded_depots) = (candidate.needs_owners, candidate.excluded_depots);
                self.proposal.justification =
                    Justification::Notarized(Notarization { round, needs_owners, excluded_depots, aggregate });
                self.start_round(round);
                return None;
            }
            if self.stale_round_count == 0
                && counted.len() < context.ledger.committee().quorum()
                && self.skip_stale_rounds(context)
            {
                return None;
            }
            let missing_owners = candidate.get_required_voters().difference(&counted);
            if self.should_exclude(&missing_owners, context, roster, channel) {
                tracing::debug!(?missing_owners, "repeating the round without some depots");
                roster.record_offences(&missing_owners, context.get_height(), channel.is_loss_independent());
                self.proposal.justification = Justification::Acknowledged { round, aggregate };
                self.start_round(round.saturating_add(1));
                return None;
            }
        }
        let lacks_quorum = counted.len() < context.ledger.committee().quorum();
        let is_stuck = lacks_quorum && self.pass_count >= 2 && !std::mem::take(&mut self.is_after_detour);
        self.abstentions.retain(|&node, _| !counted.contains(node));
        // A signer of an inherited notarization has lost the body if it rebooted before its finalize vote.
        if is_stuck && self.may_be_behind && self.proposal.is_notarized() && self.has_undecoded_voter() {
            self.is_body_sent = false;
        }
        let detour = is_stuck.then(|| self.plan_detour(context, roster, channel)).flatten();
        self.is_after_detour = detour.is_some();
        if is_stuck {
            self.abstentions.clear();
        }
        detour
    }

    /// Starts a round above those in which nodes say that they have voted under an earlier leader. Returns whether it does.
    fn skip_stale_rounds(&mut self, context: &Context) -> bool {
        let get_round = |(&node, abstention): (&NodeIndex, &Abstention)| match abstention {
            Abstention::StaleRound(round) if !context.suspects.contains(node) => Some(*round),
            _ => None,
        };
        let highest_round = self.abstentions.iter().filter_map(get_round).max();
        let Some(round) = highest_round.filter(|&round| self.may_be_behind && round >= self.proposal.round) else {
            return false;
        };
        self.stale_round_count += 1;
        self.start_round(round.min(context.rounds.get_skip_limit()).max(self.proposal.round).saturating_add(1));
        true
    }

    /// Returns whether to stop waiting for `missing_owners`, and repeat the round without their batches (rule B3).
    fn should_exclude(
        &mut self,
        missing_owners: &NodeSet,
        context: &Context,
        roster: &Roster,
        channel: &Channel,
    ) -> bool {
        let missing_count = missing_owners.len();
        let has_progress = missing_count < std::mem::replace(&mut self.missing_owner_count, missing_count);
        let has_declined =
            missing_owners.iter().any(|owner| self.abstentions.get(&owner) == Some(&Abstention::Declined));
        let is_pass_heard = 3 * context.get_signers().len() >= context.ledger.committee().quorum();
        let is_mass_failure =
            missing_count >= MANY_MISSING_OWNERS && !channel.has_common_loss() && !channel.is_uneven();
        let is_hopeless = match self.pass_count {
            1 => false,
            2 => {
                // A depot that has missed the directive is silent in the first pass, and needs the whole body.
                let has_missed_directive = missing_count == 1 && !missing_owners.is_subset(&self.undecoded_voters);
                let can_wait = !self.may_be_behind && context.time_left_us > RESEND_RESERVE_US;
                let is_resending_slow = !(has_missed_directive && can_wait)
                    && self.shape.get_capacity_bytes() > MAX_RESENT_BODY_BYTES
                    && !channel.is_uneven()
                    && context.get_signers().len() >= context.ledger.committee().quorum();
                has_declined
                    || is_mass_failure
                    || !channel.has_high_common_loss()
                        && (is_resending_slow || roster.has_recent_offence(context.get_height()))
            }
            pass_count => has_declined || !has_progress || pass_count >= MAX_OWNER_PASSES,
        };
        missing_count > 0 && is_pass_heard && is_hopeless
    }

    /// Acts on the reasons that nodes gave for not voting. Any of them may be a lie, so this happens only without a quorum.
    fn plan_detour(&mut self, context: &mut Context, roster: &Roster, channel: &Channel) -> Option<PollOutcome> {
        let (mut laggards, mut offers) = (BTreeMap::new(), Vec::new());
        for (&node, &abstention) in &self.abstentions {
            match abstention {
                _ if context.suspects.contains(node) => {}
                // A node that has answered at this height is not behind.
                Abstention::Behind(_)
                    if roster.current_nodes().contains(node) && self.pass_count < MAX_OWNER_PASSES => {}
                Abstention::Behind(height) => drop(laggards.insert(node, height)),
                _ if !self.may_be_behind => {}
                Abstention::HasNewer(bytes) if !self.fetched_from.contains(node) => offers.push((node, bytes)),

                _ => {}
            }
        }
        // The reasons take turns, so that lies of one kind cannot hide the truth of another.
        for turn in self.pass_count..self.pass_count + 3 {
            match turn % 3 {
                2 if !offers.is_empty() => {
                    let (origin, bytes) = offers.into_iter().choose(context.rng)?;
                    self.fetched_from.insert(origin);
                    let transfer =
                        channel.add_all_symbols(Transfer::sized_for(bytes.into(), context.get_node_count()), 0.02);
                    return Some(PollOutcome::Step(Step::Serve {
                        origin,
                        first_height: context.get_height(),
                        transfer,
                    }));
                }
                0 if !laggards.is_empty() => return Some(PollOutcome::ServeLaggards(laggards)),
                1 if (self.pass_count >= 3 || self.stale_round_count == 0) && self.skip_stale_rounds(context) => {
                    return None;
                }
                _ => {}
            }
        }
        None
    }
}
