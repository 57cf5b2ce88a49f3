//! The proposals that a node has received, from their decoding to their certificate.

use std::collections::VecDeque;
use std::sync::Arc;

use slotledger_core_api::WriteId;
use slotledger_crypto::{Aggregate, Digest, Signature};

use super::ballot::{Ballot, ProposalError, has_base};
use crate::chain::ChainView;
use crate::wire::{Attestation, Motion, ObjectId, Origin, Progress, Proposal};

/// A laggard keeps this many bytes of the proposals that it overhears, so that only its gap must be served (rule S10).
const MAX_WAITING_BYTES: usize = 256 * 1024;
/// The least that one waiting proposal counts, for its fixed fields.
const MIN_PROPOSAL_BYTES: usize = 1024;
const MAX_BALLOT_COUNT: usize = 3;

/// A ballot with this node's part in it.
pub struct OpenBallot {
    pub ballot: Arc<Ballot>,
    /// This node's signature. It must stay private unless `decision` allows it.
    pub signature: Signature,
    /// The write that must be synced before the vote is sent, or the reason not to vote.
    pub decision: Result<WriteId, Progress>,
    /// The verified certificate with the most signers.
    pub certificate: Option<Aggregate>,
}

struct WaitingProposal {
    id: ObjectId,
    proposal: Proposal,
    size_bytes: usize,
    /// The blocks that have the proposal's hash prefix, and that its attestation is not for.
    excluded_hashes: Vec<Digest>,
    /// The unverified certificate that a plan has published. A later proposal repeats it only if it notarizes a child.
    votes: Option<Aggregate>,
}

impl WaitingProposal {
    fn is_ready(&self, view: &ChainView) -> bool {
        has_base(view, &self.proposal)
            && !matches!(&self.proposal.motion, Motion::Finalize(prefix, ..) | Motion::Amend(_, prefix, _)
                if view.list_candidates(prefix).all(|candidate| self.excluded_hashes.contains(&candidate.hash())))
    }
}

#[derive(Default)]
pub struct Proposals {
    waiting: VecDeque<WaitingProposal>,
    evaluating: Option<WaitingProposal>,
    last_invalid: Option<ObjectId>,
    /// The newest first.
    ballots: VecDeque<OpenBallot>,
}

impl Proposals {
    pub fn add_proposal(&mut self, id: ObjectId, proposal: Proposal, size_bytes: usize) {
        if self.find_ballot(&id).is_some() || self.is_waiting(&id) || self.is_evaluating(&id) {
            return;
        }
        self.waiting.push_back(WaitingProposal {
            id,
            proposal,
            size_bytes: size_bytes.max(MIN_PROPOSAL_BYTES),
            excluded_hashes: Vec::new(),
            votes: None,
        });
        while self.waiting.iter().map(|waiting| waiting.size_bytes).sum::<usize>() > MAX_WAITING_BYTES {
            self.waiting.pop_front();
        }
    }

    /// Returns the next proposal to evaluate among those that satisfy `is_relevant`. One is evaluated at a time.
    pub fn start_evaluation(
        &mut self,
        view: &ChainView,
        is_relevant: impl Fn(&ObjectId) -> bool,
    ) -> Option<(ObjectId, Proposal)> {
        if self.evaluating.is_some() {
            return None;
        }
        self.waiting.retain(|waiting| waiting.proposal.height >= view.ledger().height());
        let index = self.waiting.iter().position(|waiting| is_relevant(&waiting.id) && waiting.is_ready(view))?;
        let waiting = self.evaluating.insert(self.waiting.remove(index)?);
        Some((waiting.id, waiting.proposal.clone()))
    }

    /// Ends the evaluation in progress.
    pub fn finish_evaluation(&mut self, result: Result<OpenBallot, ProposalError>) {
        let Some(waiting) = self.evaluating.take() else { return };
        match result {
            Ok(ballot) => {
                self.ballots.truncate(MAX_BALLOT_COUNT - 1);
                self.ballots.push_front(ballot);
            }
            Err(ProposalError::OtherBlock(excluded_hashes)) => {
                self.waiting.push_back(WaitingProposal { excluded_hashes, ..waiting });
            }
            Err(_) => self.last_invalid = Some(waiting.id),
        }
    }

    /// Keeps the unverified `votes` on the waiting proposal with `id`.
    pub fn add_waiting_votes(&mut self, id: &ObjectId, votes: Aggregate) {
        if let Some(waiting) = self.waiting.iter_mut().rfind(|waiting| waiting.id == *id) {
            waiting.votes = Some(votes);
        }
    }

    /// Returns the identifier of the proposal that is being evaluated, with the votes that were kept for it.
    pub fn get_evaluated_votes(&self) -> Option<(ObjectId, Aggregate)> {
        self.evaluating.as_ref().and_then(|waiting| Some((waiting.id, waiting.votes?)))
    }

    pub fn is_waiting(&self, id: &ObjectId) -> bool {
        self.waiting.iter().rev().any(|waiting| waiting.id == *id)
    }

    /// Returns whether the proposal with `id` builds on a block that `view` lacks.
    pub fn is_blocked(&self, id: &ObjectId, view: &ChainView) -> bool {
        self.waiting.iter().rev().any(|waiting| waiting.id == *id && !waiting.is_ready(view))
    }

    pub fn is_evaluating(&self, id: &ObjectId) -> bool {
        self.evaluating.as_ref().is_some_and(|waiting| waiting.id == *id)
    }

    pub fn is_invalid(&self, id: &ObjectId) -> bool {
        self.last_invalid == Some(*id)
    }

    /// Returns the newest ballot whose identifier starts with `prefix`.
    pub fn find_ballot(&self, prefix: &[u8]) -> Option<&OpenBallot> {
        self.ballots.iter().find(|open| open.ballot.id.starts_with(prefix))
    }

    pub fn find_ballot_mut(&mut self, id: &ObjectId) -> Option<&mut OpenBallot> {
        self.ballots.iter_mut().find(|open| open.ballot.id == *id)
    }

    /// Returns whether a waiting proposal finalizes a block at `height` with the certificate of that block's parent.
    pub fn has_chained_proposal(&self, height: u64) -> bool {
        self.waiting.iter().any(|waiting| {
            waiting.proposal.height == height
                && matches!(
                    waiting.proposal.motion,
                    Motion::Finalize(_, Attestation { origin: Origin::Chained(_), .. }, _)
                )
        })
    }

    /// Returns the size of the largest proposal among the latest ballots.
    pub fn get_max_proposal_bytes(&self) -> usize {
        self.ballots.iter().map(|open| open.ballot.proposal_bytes).max().unwrap_or(0)
    }

    /// Returns the newest certificate with its proposal's identifier.
    pub fn get_latest_certificate(&self) -> Option<(ObjectId, Aggregate)> {
        self.ballots.iter().find_map(|open| Some((open.ballot.id, open.certificate?)))
    }
}
