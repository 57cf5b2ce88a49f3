//! Routes votes and tokens to their tally, and acts on a sum that decides something (rules A1 and A2).

use slotledger_crypto::{Aggregate, NodeIndex, NodeSet};

use super::{Election, HeightState, Node};
use crate::pacemaker::get_election_threshold;
use crate::statement::Phase;
use crate::tally::{Tally, Verifier};
use crate::wire::{Frame, ShortHeight, Token, VoteFrame};

impl Node {
    pub(super) fn build_vote_token(&mut self) -> Option<Frame> {
        let statement_tag = self.get_planned_ballot()?.get_current_tally().tag();
        self.build_running_token(statement_tag)
    }

    pub(super) fn build_running_token(&mut self, statement_tag: u8) -> Option<Frame> {
        let aggregate = self.sum_votes(statement_tag)?;
        Some(Frame::Token(Token { statement_tag, height: ShortHeight::new(self.ledger.height()), aggregate }))
    }

    /// Returns the best valid sum of the tally with `statement_tag`, and acts on it if it is decisive.
    ///
    /// Only the leader spends time on the votes of suspects: it may need them, and a suspect may be innocent.
    pub(super) fn sum_votes(&mut self, statement_tag: u8) -> Option<Aggregate> {
        let ignored = if self.leader.is_some() { NodeSet::new() } else { self.peers.suspects() };
        let mut offenders = NodeSet::new();
        let tally = find_tally(&mut self.height_state, &mut self.election, statement_tag)?;
        let aggregate = tally.build_aggregate(Verifier::new(&self.ledger, &self.scheme), &ignored, &mut offenders);
        self.peers.add_suspects(&offenders, self.now_us);
        if let Some(aggregate) = aggregate.filter(|aggregate| self.is_decisive(statement_tag, aggregate)) {
            self.apply_decision(statement_tag, aggregate);
        }
        aggregate
    }

    /// Returns whether `aggregate` has enough signers to commit a block or to start a new term.
    fn is_decisive(&self, statement_tag: u8, aggregate: &Aggregate) -> bool {
        let (committee, signer_count) = (self.ledger.committee(), aggregate.signers.len());
        match Phase::of_tag(statement_tag) {
            Phase::Endorse => {
                !self.is_election_won() && signer_count >= get_election_threshold(committee.members().len())
            }
            Phase::Notarize => false,
            Phase::Finalize => signer_count >= committee.quorum(),
        }
    }

    fn apply_decision(&mut self, statement_tag: u8, aggregate: Aggregate) {
        match Phase::of_tag(statement_tag) {
            Phase::Finalize => self.commit_ballot(aggregate),
            _ => self.complete_election(aggregate),
        }
    }

    pub(super) fn handle_vote(&mut self, sender: NodeIndex, vote: VoteFrame, is_open_window: bool) {
        let verifier = Verifier::new(&self.ledger, &self.scheme);
        // The sender of a frame in an open window is unknown, so an invalid vote there must not displace or blame anyone.
        if let Some(tally) = find_tally(&mut self.height_state, &mut self.election, vote.statement_tag)
            && sender != self.index
            && tally.get_vote(sender).is_none()
            && (!is_open_window || verifier.verify(sender, tally.message(), &vote.signature))
        {
            tally.add_vote(sender, vote.signature);
        }
    }

    pub(super) fn handle_token(&mut self, sender: NodeIndex, token: Token) {
        let Token { statement_tag, aggregate, .. } = token;
        let may_be_certificate =
            Phase::of_tag(statement_tag) == Phase::Finalize && self.is_decisive(statement_tag, &aggregate);
        if may_be_certificate && !self.peers.suspects().contains(sender) {
            self.overhear_certificate(aggregate);
        }
        if let Some(tally) = find_tally(&mut self.height_state, &mut self.election, statement_tag) {
            tally.add_token(sender, aggregate);
            self.use_if_decisive(&token);
        }
    }

    /// A decisive token proves itself, so it is used whoever sent it.
    pub(super) fn use_if_decisive(&mut self, &Token { statement_tag, aggregate, .. }: &Token) {
        if self.is_decisive(statement_tag, &aggregate)
            && let Some(tally) = find_tally(&mut self.height_state, &mut self.election, statement_tag)
            && Verifier::new(&self.ledger, &self.scheme).verify_aggregate(tally.message(), &aggregate)
        {
            self.apply_decision(statement_tag, aggregate);
        }
    }
}

fn find_tally<'a>(
    state: &'a mut HeightState,
    election: &'a mut Option<Election>,
    statement_tag: u8,
) -> Option<&'a mut Tally> {
    let tally = match Phase::of_tag(statement_tag) {
        Phase::Endorse => &mut election.as_mut()?.tally,
        Phase::Notarize => &mut state.ballot.as_mut()?.notarize_tally,
        Phase::Finalize => &mut state.ballot.as_mut()?.finalize_tally,
    };
    (tally.tag() == statement_tag).then_some(tally)
}
