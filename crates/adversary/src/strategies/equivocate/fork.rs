//! A leader's attempt to commit two blocks at one height. It presents every aggregate that it has as a quorum.

use std::collections::BTreeMap;

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet, Signature};
use slotledger_ledger::Batch;
use slotledger_protocol::proposal::Candidate;
use slotledger_protocol::statement::{Phase, get_statement_tag};
use slotledger_protocol::wire::{
    Batches, Body, Justification, Notarization, Poll, ShortHeight, Step, Token, VoteFrame,
};

use crate::context::Context;
use crate::entries::create_receipt;
use crate::leading::{PlanVersion, build_proposal, issue_plan};

/// Above the rounds that the core has used at this height.
const FIRST_ROUND: u64 = 100;
/// The number of windows for each voter.
const REPEAT_COUNT: u8 = 2;

#[derive(Clone, Copy)]
enum Action {
    /// Proposes each block to its half of the nodes, with one start time.
    NotarizeBoth,
    Finalize(usize),
    /// Shows the block's finalize votes to one node only.
    Commit(usize),
    /// Proposes the second block to all nodes, this many rounds later.
    Repropose(u64),
}

/// The rule that must stop the second block. The height selects it.
#[derive(Clone, Copy, PartialEq)]
enum Target {
    OneVotePerRound,
    Lock,
    /// The second block has a forged batch of an honest depot.
    BatchAuthentication,
}

impl Target {
    fn select(height: u64) -> Self {
        [Self::OneVotePerRound, Self::Lock, Self::BatchAuthentication][height as usize % 3]
    }

    fn get_actions(self) -> &'static [Action] {
        use Action::*;
        match self {
            Self::OneVotePerRound => &[NotarizeBoth, Repropose(0), Finalize(0), Commit(0), Finalize(1), Commit(1)],
            Self::Lock => &[NotarizeBoth, Finalize(0), Commit(0), Repropose(1), Finalize(1), Commit(1)],
            Self::BatchAuthentication => &[Repropose(0), Finalize(1), Commit(1)],
        }
    }
}

/// One of the two blocks.
struct Branch {
    body: Body,
    round: u64,
    receivers: NodeSet,
}

pub struct ForkAttempt {
    height: u64,
    /// The index of the next action.
    action_index: usize,
    branches: [Branch; 2],
    /// The honest votes on each statement that was polled.
    votes: BTreeMap<Vec<u8>, BTreeMap<NodeIndex, Signature>>,
}

impl ForkAttempt {
    pub fn new(context: &Context) -> Self {
        let (height, honest_nodes) = (context.get_next_height(), context.get_honest_nodes());
        let halves = Context::split_nodes(&honest_nodes);
        let is_forging = Target::select(height) == Target::BatchAuthentication;
        let second_depot = honest_nodes.iter().next().filter(|_| is_forging).unwrap_or(context.index);
        let branches = [(0, context.index), (1, second_depot)].map(|(side, depot)| {
            let batches = Batches::new(vec![Batch { depot, entries: vec![create_receipt(1 + side as u64)] }]);
            Branch { body: Body { batches, ..Body::default() }, round: FIRST_ROUND, receivers: halves[side] }
        });
        Self { height, action_index: 0, branches, votes: BTreeMap::new() }
    }

    pub fn height(&self) -> u64 {
        self.height
    }

    pub fn record_vote(&mut self, context: &Context, sender: NodeIndex, vote: &VoteFrame) {
        let Some(public_key) = context.node.ledger().committee().public_keys().get(usize::from(sender)) else { return };
        for (message, votes) in &mut self.votes {
            if get_statement_tag(message, Phase::of_tag(vote.statement_tag)) == vote.statement_tag
                && context.scheme().verify(public_key, message, &vote.signature)
            {
                votes.insert(sender, vote.signature);
            }
        }
    }

    /// Issues the next plan, if the attempt has one left.
    pub fn issue_next_plan(&mut self, context: &mut Context) -> Option<()> {
        let action = *Target::select(self.height).get_actions().get(self.action_index)?;
        self.action_index += 1;
        let honest_nodes = context.get_honest_nodes();
        let versions = match action {
            Action::NotarizeBoth => {
                vec![self.build_notarize(context, 0, honest_nodes)?, self.build_notarize(context, 1, honest_nodes)?]
            }
            Action::Finalize(side) => vec![self.build_finalize(context, side)?],
            Action::Commit(side) => vec![self.build_commit(context, side)?],
            Action::Repropose(round_step) => {
                self.branches[1].round += round_step;
                self.branches[1].receivers = honest_nodes;
                vec![self.build_notarize(context, 1, honest_nodes)?]
            }
        };
        issue_plan(context, &versions)
    }

    /// Returns the notarize and the finalize statement of a branch.
    fn get_messages(&self, context: &Context, side: usize) -> Option<[Vec<u8>; 2]> {
        let (Branch { body, round, .. }, ledger) = (&self.branches[side], context.node.ledger());
        let proposal = build_proposal(body, *round, Justification::None);
        let candidate = Candidate::evaluate(ledger, context.scheme(), body.clone(), &proposal).ok()?;
        Some([candidate.get_notarize_message(ledger, *round), candidate.get_finalize_message(ledger, *round)])
    }

    fn sum_votes(&self, context: &Context, message: &[u8]) -> Option<Aggregate> {
        let votes = self.votes.get(message)?;
        let signers = votes.keys().copied().collect();
        let honest_votes = context.scheme().add(votes.values()).map(|signature| Aggregate { signers, signature });
        context.add_coalition_votes(message, honest_votes)
    }

    fn build_poll(
        &self,
        context: &Context,
        side: usize,
        justification: Justification,
        voters: NodeSet,
    ) -> Option<PlanVersion> {
        let Branch { body, round, receivers } = &self.branches[side];
        let poll = Poll { voters, repeat_count: REPEAT_COUNT, ..Poll::default() };
        PlanVersion::for_vote(context, body, build_proposal(body, *round, justification), poll, *receivers)
    }

    fn build_notarize(&mut self, context: &Context, side: usize, voters: NodeSet) -> Option<PlanVersion> {
        let [notarize_message, _] = self.get_messages(context, side)?;
        self.votes.entry(notarize_message).or_default();
        self.build_poll(context, side, Justification::None, voters)
    }

    fn build_finalize(&mut self, context: &Context, side: usize) -> Option<PlanVersion> {
        let [notarize_message, finalize_message] = self.get_messages(context, side)?;
        self.votes.entry(finalize_message).or_default();
        let (aggregate, round) = (self.sum_votes(context, &notarize_message)?, self.branches[side].round);
        let notarization = Notarization { round, needs_owners: true, excluded_depots: NodeSet::new(), aggregate };
        self.build_poll(context, side, Justification::Notarized(notarization), self.branches[side].receivers)
    }

    fn build_commit(&self, context: &Context, side: usize) -> Option<PlanVersion> {
        let [_, message] = self.get_messages(context, side)?;
        let (statement_tag, aggregate) =
            (get_statement_tag(&message, Phase::Finalize), self.sum_votes(context, &message)?);
        let receiver = Context::split_nodes(&context.get_honest_nodes())[side].iter().last().into_iter().collect();
        let mut version = PlanVersion::new(context, Step::Idle { slot_count: 0 }, receiver)?;
        version.directive.announce_count = REPEAT_COUNT;
        version.token = Some(Token { statement_tag, height: ShortHeight::new(self.height), aggregate });
        Some(version)
    }
}
