//! A node's part in electing a leader (rules L3 and L4).

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet};

use super::Node;
use crate::Event;
use crate::LeaderChangeReason;
use crate::leader::Leader;
use crate::pacemaker::get_election_threshold;
use crate::ring::get_slot;
use crate::statement::{Phase, get_endorse_message};
use crate::tally::Tally;
use crate::wire::{ChannelHint, Claim, Frame, Poll, Term, VoteFrame};

/// The election that a node takes part in.
pub struct Election {
    pub claim: Claim,
    pub tally: Tally,
}

impl Node {
    /// Starts this node's election if it is its turn, and if enough nodes are heard for one to be of use. Otherwise
    /// the small side of a partition would jam the large one with elections.
    pub(super) fn start_candidacy_if_due(&mut self, slot: u32) {
        let is_due = self.leader.is_none() && self.pacemaker.get_due_candidate(self.now_us, slot) == Some(self.index);
        let should_yield = || self.is_left_behind() && !self.pacemaker.is_long_silent(self.now_us);
        if !is_due || !self.clock.is_synchronized() || should_yield() || !self.is_member() {
            return;
        }
        let committee = self.ledger.committee();
        let needed_count = get_election_threshold(committee.members().len()).max(committee.quorum() * 4 / 5);
        let is_new_on_grid = self.now_us - self.grid_joined_us < self.get_hearing_period_us();
        let has_audience = is_new_on_grid || self.get_heard_nodes(self.now_us).len() >= needed_count;
        let claim = Claim { candidate: self.index, slot };
        if has_audience && self.pacemaker.accept_claim(&claim, self.now_us, slot) {
            tracing::debug!(slot, "asking to lead");
            // Of a deposed leader's hint, only the common loss is kept, since the election checks it.
            let distrust = |hint: ChannelHint| ChannelHint {
                common_loss_percent: hint.common_loss_percent,
                ..ChannelHint::default()
            };
            let is_deposed = self.pacemaker.is_deposed(self.now_us);
            let hint = self.collection.channel_hint.map(|hint| if is_deposed { distrust(hint) } else { hint });
            self.leader = Some(Box::new(Leader::new(claim, self.last_commit.time_us, hint)));
            self.lead_next_step();
        }
    }

    /// Returns whether this node follows the plan for `claim`, which has `poll` and ends at `end_grid_us`.
    pub(super) fn join_election(&mut self, claim: Claim, poll: &Poll, end_grid_us: i64) -> bool {
        if self.pacemaker.is_term_of(&claim) {
            return !self.pacemaker.is_deposed(self.now_us);
        }
        let is_known = self.election.as_ref().is_some_and(|election| election.claim == claim);
        if !self.pacemaker.may_continue(&claim, get_slot(end_grid_us)) || poll.voters.is_empty() && !is_known {
            return false;
        }
        // The claim may be for the slot that is about to start.
        let Some(next_slot) = self.get_current_slot().map(|slot| slot.wrapping_add(1)) else { return false };
        is_known || self.pacemaker.accept_claim(&claim, self.now_us, next_slot)
    }

    pub(super) fn follow_election(&mut self, candidate: NodeIndex, claim_slot: u32, end_us: i64) {
        let claim = Claim { candidate, slot: claim_slot };
        if self.pacemaker.is_term_of(&claim) {
            self.pacemaker.record_activity(end_us);
            return;
        }
        self.pacemaker.record_election(end_us);
        if self.election.as_ref().is_none_or(|election| election.claim != claim) {
            let message = get_endorse_message(&self.ledger.chain_id(), &claim);
            let signature = self.sign(&message);
            let mut tally = Tally::new(message, Phase::Endorse, NodeSet::new());
            if self.is_member() {
                tally.add_vote(self.index, signature);
            }
            self.election = Some(Election { claim, tally });
        }
    }

    pub(super) fn build_endorsement(&self) -> Option<Frame> {
        let tally = &self.election.as_ref()?.tally;
        Some(Frame::Vote(VoteFrame { statement_tag: tally.tag(), signature: tally.get_vote(self.index)? }))
    }

    pub(super) fn is_election_won(&self) -> bool {
        self.election.as_ref().is_some_and(|election| self.pacemaker.is_term_of(&election.claim))
    }

    /// Returns the running sum of endorsements or, in the step that announces the result, the term.
    pub(super) fn build_election_token(&mut self) -> Option<Frame> {
        let is_announcement = self.plan.as_ref()?.step().poll()?.voters.is_empty();
        match &self.election {
            Some(election) if !is_announcement => self.build_running_token(election.tally.tag()),
            _ => self.pacemaker.term().copied().map(Frame::Term),
        }
    }

    /// Starts the term of the current election. The caller has verified that `aggregate` is enough endorsements.
    pub(super) fn complete_election(&mut self, aggregate: Aggregate) {
        if let Some(election) = &self.election {
            self.adopt_term(Term { claim: election.claim, aggregate }, |_| true);
        }
    }

    pub(super) fn handle_term(&mut self, term: Term) {
        self.adopt_term(term, |node| {
            term.aggregate.signers.len() >= get_election_threshold(node.ledger.committee().members().len())
                && node
                    .get_verifier()
                    .verify_aggregate(&get_endorse_message(&node.ledger.chain_id(), &term.claim), &term.aggregate)
        });
    }

    fn adopt_term(&mut self, term: Term, is_valid: impl FnOnce(&Self) -> bool) {
        let Some(slot) = self.get_current_slot() else { return };
        if !self.pacemaker.is_newer(&term.claim, self.now_us, slot.wrapping_add(1)) || !is_valid(self) {
            return;
        }
        tracing::debug!(leader = term.claim.candidate, "following a new leader");
        let reason = self.pacemaker.leader().map_or(LeaderChangeReason::First, |_| LeaderChangeReason::NoProgress);
        self.pacemaker.start_term(term, self.now_us);
        self.peers.clear_suspects();
        self.complaints.start_term();
        self.record_inclusion(true);
        self.height_state.rounds.start_term();
        self.leader.take_if(|leader| leader.claim() != term.claim);
        match self.plan.as_ref().filter(|plan| plan.signed.directive.leader == term.claim.candidate) {
            Some(plan) => self.pacemaker.record_activity(self.clock.to_local_us(plan.end_us).unwrap_or(self.now_us)),
            None => {
                self.plan = None;
                self.own_windows.clear();
            }
        }
        self.emit_event(Event::LeaderChanged(term.claim.candidate, reason));
    }
}
