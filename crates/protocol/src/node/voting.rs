//! Receives the proposals of the current height and votes on them.

use serde::{Deserialize, Serialize};
use slotledger_crypto::{Digest, NodeIndex, NodeSet, Signature};
use slotledger_voting::{Refusal, Vote, Voter};

use super::catch_up::MAX_FETCH_BYTES;
use super::{Node, SetupError};
use crate::erasure::{Assembler, compute_checksum};
use crate::plan::Plan;
use crate::proposal::{Candidate, ProposalError};

use crate::rounds::Rounds;
use crate::statement::Phase;
use crate::tally::Tally;
use crate::wire::{
    Abstention, Directive, Frame, Justification, NotarizedBody, Proposal, Step, Symbol, Transfer, VoteFrame, WireError,
    decode, encode,
};
use crate::{Write, WriteId};

/// The first byte of a stored voting state.
const VOTING_STATE_VERSION: u8 = 1;

/// The part of [`HeightState`] that is on disk before any vote that it allowed is sent (rule V5).
#[derive(Default, Serialize, Deserialize)]
pub struct VotingState {
    pub voter: Voter<Digest>,
    /// The notarized block of the highest round that this node has verified. It is at least as recent as the lock.
    pub notarized: Option<NotarizedBody>,
}

/// The node's state at the height that it is working on.
#[derive(Default)]
pub struct HeightState {
    pub durable: VotingState,
    pub body_transfer: Option<BodyTransfer>,
    pub ballot: Option<Ballot>,
    pub rounds: Rounds,
    /// The last proposal that was found invalid, so that it is evaluated only once.
    invalid_proposal: Option<Proposal>,
}

/// A proposal's body on its way in.
pub struct BodyTransfer {
    pub height: u64,
    /// The latest proposal of the body.
    pub proposal: Proposal,
    pub assembler: Assembler,
    /// When the body was first proposed, unless its leader inherited it.
    pub proposed_us: Option<i64>,
}

/// A valid proposal with the votes on it.
pub struct Ballot {
    pub proposal: Proposal,
    pub candidate: Candidate,
    pub notarize_tally: Tally,
    pub finalize_tally: Tally,
    /// This node's vote in the proposal's phase, held back until the write is synced.
    unsynced_vote: Option<(Signature, WriteId)>,
    abstention: Option<Abstention>,
}

impl Ballot {
    /// Returns the tally of the phase that the proposal asks votes for.
    pub fn get_current_tally(&mut self) -> &mut Tally {
        if self.proposal.is_notarized() { &mut self.finalize_tally } else { &mut self.notarize_tally }
    }
}

/// Returns the stored voting state of a disk that is not new (rule R3) and has no votes. It is for a simulation that
/// starts with a history.
pub fn encode_idle_voting_state() -> Vec<u8> {
    encode(&(VOTING_STATE_VERSION, 0_u64, VotingState::default()))
}

impl HeightState {
    /// Also returns the boot ids that follow the votes on a new disk (rule R3).
    pub fn restore(stored: &[u8], ledger_height: u64) -> Result<(Self, Vec<u64>), SetupError> {
        if let Some(&version) = stored.first().filter(|&&version| version != VOTING_STATE_VERSION) {
            return Err(SetupError::UnknownVersion(version));
        }
        let ((_, voting_height, durable), rest): ((u8, u64, VotingState), _) =
            postcard::take_from_bytes(stored).map_err(WireError::from)?;
        let boot_ids = if rest.is_empty() { Vec::new() } else { decode(rest)? };
        match voting_height.cmp(&(ledger_height + 1)) {
            std::cmp::Ordering::Less => Ok((Self::default(), boot_ids)),
            std::cmp::Ordering::Equal => {
                let mut rounds = Rounds::default();
                rounds.record_proven(durable.voter.get_last_voted_round());
                rounds.record_proven(durable.notarized.as_ref().map_or(0, |notarized| notarized.notarization.round));
                Ok((Self { durable, rounds, ..Self::default() }, boot_ids))
            }
            std::cmp::Ordering::Greater => Err(SetupError::MissingBlocks { voting_height, ledger_height }),
        }
    }

    /// Moves on from the committed `height`. The body of a later height is kept.
    pub fn advance_past(&mut self, height: u64) {
        *self =
            Self { body_transfer: self.body_transfer.take().filter(|body| body.height > height), ..Self::default() };
    }

    pub fn get_candidate(&self) -> Option<&Candidate> {
        self.ballot.as_ref().map(|ballot| &ballot.candidate)
    }

    /// Keeps `notarized` if it is from a later round than the one that the node has.
    pub fn keep_if_latest(&mut self, notarized: NotarizedBody) {
        let round = notarized.notarization.round;
        if self.durable.notarized.as_ref().is_none_or(|known| known.notarization.round < round) {
            self.rounds.record_proven(round);
            self.durable.notarized = Some(notarized);
        }
    }
}

impl Node {
    pub(super) fn save_voting_state(&mut self) -> WriteId {
        let mut bytes = encode(&(VOTING_STATE_VERSION, self.get_next_height(), &self.height_state.durable));
        if let boot_ids @ [_, ..] = self.recovery.new_disk_boot_ids() {
            bytes.extend(encode(&boot_ids));
        }
        self.request_write(Write::VotingState(bytes))
    }

    pub(super) fn follow_vote(&mut self, directive: &Directive, proposal: &Proposal, transfer: &Transfer) {
        let (height, checksum) = (directive.height, proposal.body_checksum);
        let previous = self
            .height_state
            .body_transfer
            .take()
            .filter(|body| (body.height, body.proposal.body_checksum) == (height, checksum));
        let body_transfer = match previous {
            Some(body)
                if body.assembler.has_shape(transfer)
                    && (body.assembler.object().is_some() || body.assembler.origin() == directive.leader) =>
            {
                BodyTransfer { proposal: proposal.clone(), ..body }
            }
            _ => {
                let mut assembler = Assembler::new(directive.leader, transfer, Some(checksum));
                let own_body = self.leader.as_ref().and_then(|leader| leader.get_body());
                let known_body =
                    own_body.or(self.height_state.durable.notarized.as_ref().map(|notarized| &notarized.body));
                if let Some(object) = known_body.map(encode).filter(|object| compute_checksum(object) == checksum) {
                    assembler.set_object(object);
                }
                let is_new = previous.is_none() && proposal.justification == Justification::None;
                BodyTransfer {
                    height,
                    proposal: proposal.clone(),
                    assembler,
                    proposed_us: is_new.then_some(self.now_us),
                }
            }
        };
        self.height_state.body_transfer = Some(body_transfer);
        self.update_ballot();
    }

    pub(super) fn handle_body_symbol(&mut self, sender: NodeIndex, symbol: &Symbol, window_start_us: i64) {
        let Some(body) = &mut self.height_state.body_transfer else { return };
        let was_complete = body.assembler.object().is_some();
        let polluters = body.assembler.add_symbol(sender, window_start_us, symbol, &self.peers.suspects());
        self.peers.add_suspects(&polluters, self.now_us);
        if !was_complete {
            self.update_ballot();
        }
    }

    /// Evaluates the current plan's proposal, once its body is known and its height is this node's, and votes on it.
    pub(super) fn update_ballot(&mut self) {
        let Some(directive) = self.plan.as_ref().map(|plan| &plan.signed.directive) else { return };
        let Step::Vote { proposal, .. } = &directive.step else { return };
        let state = &mut self.height_state;
        let Some(object) = state.body_transfer.as_ref().and_then(|body| body.assembler.object()) else { return };
        if directive.height != self.ledger.height() + 1 || state.invalid_proposal.as_ref() == Some(proposal) {
            return;
        }
        let (proposal, signer) = (proposal.clone(), directive.leader);
        if state.ballot.as_ref().is_none_or(|ballot| ballot.proposal != proposal) {
            let body = decode(object).map_err(|_| ProposalError::MalformedBody);
            match body.and_then(|body| Candidate::evaluate(&self.ledger, &self.scheme, body, &proposal)) {
                Ok(candidate) => self.open_ballot(proposal, candidate),
                Err(error) => {
                    tracing::warn!(%error, round = proposal.round, "refused a proposal");
                    state.invalid_proposal = Some(proposal);
                    self.condemn_if_leader(signer);
                    return;
                }
            }
        }
        self.cast_vote();
    }

    fn open_ballot(&mut self, proposal: Proposal, candidate: Candidate) {
        if let Justification::Notarized(notarization) = &proposal.justification {
            self.pacemaker.record_notarization(self.now_us);
            self.height_state
                .keep_if_latest(NotarizedBody { body: candidate.body.clone(), notarization: notarization.clone() });
        }
        self.record_inclusion(candidate.includes(self.index));
        self.review_proposal_for_complaints(&candidate.block);
        let notarize_message = candidate.get_notarize_message(&self.ledger, proposal.round);
        let finalize_message = candidate.get_finalize_message(&self.ledger, proposal.round);
        self.height_state.ballot = Some(Ballot {
            notarize_tally: Tally::new(notarize_message, Phase::Notarize, candidate.get_required_voters()),
            finalize_tally: Tally::new(finalize_message, Phase::Finalize, NodeSet::new()),
            proposal,
            candidate,
            unsynced_vote: None,
            abstention: None,
        });
    }

    fn cast_vote(&mut self) {
        let Some(mut ballot) = self.height_state.ballot.take() else { return };
        if ballot.unsynced_vote.is_none() && ballot.get_current_tally().get_vote(self.index).is_none() {
            ballot.abstention = self.apply_voting_rules(&ballot).err();
            if ballot.abstention.is_none() {
                ballot.unsynced_vote =
                    Some((self.sign(ballot.get_current_tally().message()), self.save_voting_state()));
            }
        }
        self.height_state.ballot = Some(ballot);
    }

    fn apply_voting_rules(&mut self, Ballot { proposal, candidate, .. }: &Ballot) -> Result<(), Abstention> {
        let own_batch = candidate.block.find_batch(self.index);
        // A notarize vote vouches for the node's own unsigned batch (rule B2).
        let is_forged = !proposal.is_notarized()
            && candidate.get_required_voters().contains(self.index)
            && own_batch.is_some_and(|batch| !self.is_queue_prefix(&batch.entries));
        if !self.height_state.rounds.admit(proposal.round) || is_forged || !self.may_vote() || !self.is_member() {
            return Err(Abstention::Declined);
        }
        let vote = Vote { round: proposal.round, value: candidate.execution.block_hash };
        let voter = &mut self.height_state.durable.voter;
        let result = match &proposal.justification {
            Justification::Notarized(_) if proposal.is_notarized() => voter.finalize(vote),
            Justification::Notarized(notarization) => voter.notarize(vote, Some(notarization.round)),
            _ => voter.notarize(vote, None),
        };
        result.map_err(|refusal| match refusal {
            Refusal::StaleRound(round) => Abstention::StaleRound(round),
            Refusal::Locked(_) => self.offer_newer(self.get_next_height()),
        })
    }

    fn offer_newer(&self, height: u64) -> Abstention {
        let object = self.build_served_object(height, MAX_FETCH_BYTES);
        object.map_or(Abstention::NotReady, |(object, _)| Abstention::HasNewer(object.len() as u16))
    }

    /// Puts the node's vote into its tally, from where it goes on air, once the disk has it.
    pub(super) fn release_synced_vote(&mut self) {
        if let Some(ballot) = &mut self.height_state.ballot
            && let Some((signature, _)) = ballot.unsynced_vote.take_if(|(_, write_id)| *write_id <= self.synced_id)
        {
            ballot.get_current_tally().add_vote(self.index, signature);
        }
    }

    /// Returns the ballot, if it is the one that the current plan asks votes for.
    pub(super) fn get_planned_ballot(&mut self) -> Option<&mut Ballot> {
        let Step::Vote { proposal, .. } = self.plan.as_ref().map(Plan::step)? else { return None };
        self.height_state.ballot.as_mut().filter(|ballot| ballot.proposal == *proposal)
    }

    pub(super) fn build_vote(&mut self) -> Option<Frame> {
        let (index, height) = (self.index, self.plan.as_ref()?.signed.directive.height);
        if height > self.get_next_height() {
            return Some(Frame::Abstention(Abstention::Behind(self.choose_reported_position())));
        }
        if height < self.get_next_height() {
            return Some(Frame::Abstention(self.offer_newer(height)));
        }
        let Some(ballot) = self.get_planned_ballot() else { return Some(Frame::Abstention(Abstention::NotReady)) };
        let abstention = Frame::Abstention(ballot.abstention.unwrap_or(Abstention::NotReady));
        let tally = ballot.get_current_tally();
        Some(
            tally
                .get_vote(index)
                .map_or(abstention, |signature| Frame::Vote(VoteFrame { statement_tag: tally.tag(), signature })),
        )
    }
}
