//! Checks a proposal, and derives the statement that votes on it sign (rules B1 to B3, V5 and V7).

use std::sync::Arc;

use slotledger_crypto::{Aggregate, Digest, NodeIndex, NodeSet, Scheme};
use slotledger_ledger::{Block, BlockError, Certificate, Ledger, get_chained_finalize_message, get_finalize_message};
use slotledger_voting::Round;

use super::block_size::{BlockCapacity, MAX_BLOCK_BYTES, count_entry_bytes};
use crate::chain::{AttestedBlock, Candidate, ChainView};
use crate::statement::{
    BatchScope, compute_commitment, get_batch_message, get_legacy_notarize_message, get_notarize_message,
    get_renew_message,
};
use crate::wire::{Attestation, Body, Lease, Motion, ObjectId, Origin, Proposal, Rows, Votes, encode};

/// The reason why a node cannot vote on a proposal.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposalError {
    /// The node lacks the block that the proposal builds on.
    #[error("the proposal builds on an unknown block")]
    UnknownBase,
    /// The rows do not decode, or the block is too large.
    #[error("the rows do not decode, or exceed the size limit of a block")]
    MalformedRows,
    /// The sum of the batch signatures does not verify.
    #[error("the batch signatures are invalid")]
    BatchSignatures,
    /// The attestation's votes do not verify, are too few or are from a later round.
    #[error("the attestation is invalid")]
    Attestation,
    /// The attestation is for none of these blocks. Another block may have the same hash prefix.
    #[error("the attestation is not for a known block")]
    OtherBlock(Vec<Digest>),
    /// The block changes the committee or follows rule version 1, and the proposal names a child.
    #[error("votes on this block cannot name a child")]
    ForbiddenChild,
    /// The ledger refuses the block.
    #[error(transparent)]
    Block(#[from] BlockError),
}

/// What a vote says about blocks.
#[derive(Clone, Debug)]
pub enum Subject {
    /// Nothing.
    Renew,
    /// It notarizes `block` in `round`.
    Notarize {
        /// The round.
        round: Round,
        /// The block.
        block: Arc<Candidate>,
        /// The verified block that `block` equals or amends.
        original: Option<AttestedBlock>,
    },
    /// It finalizes `block` in the round of its verified notarization, and notarizes `child`.
    Finalize {
        /// The block.
        block: AttestedBlock,
        /// The next block.
        child: Option<Arc<Candidate>>,
    },
}

/// A valid proposal with its executed blocks.
#[derive(Clone, Debug)]
pub struct Ballot {
    /// The proposal's identifier.
    pub id: ObjectId,
    /// The state before the proposal's height. Its committee votes.
    pub base: Ledger,
    /// The lease that the votes grant.
    pub lease: Lease,
    /// The size of the encoded proposal.
    pub proposal_bytes: usize,
    /// What the votes say about blocks.
    pub subject: Subject,
    /// The depots whose unsigned batches in the new block need their votes.
    pub required: NodeSet,
    /// The bytes that a vote signs.
    pub message: Vec<u8>,
}

/// Returns whether `view` has the blocks that `proposal` builds on.
pub fn has_base(view: &ChainView, proposal: &Proposal) -> bool {
    let next_height = view.ledger().height() + 1;
    match &proposal.motion {
        Motion::Finalize(prefix, ..) => proposal.height <= next_height + 1 && view.find_candidate(prefix).is_some(),
        Motion::Amend(_, prefix, _) => proposal.height == next_height && view.find_candidate(prefix).is_some(),
        _ => proposal.height == next_height,
    }
}

/// Returns whether a quorum of `ledger`'s committee signed `message`.
fn verify_quorum(scheme: &Scheme, ledger: &Ledger, message: &[u8], votes: &Aggregate) -> bool {
    let committee = ledger.committee();
    votes.signers.len() >= committee.quorum()
        && votes.signers.is_subset(&committee.members())
        && scheme.verify_aggregate(committee.public_keys(), message, votes)
}

fn get_commit_message(ledger: &Ledger, round: Round, commitment: Option<&Digest>) -> Vec<u8> {
    let (chain_id, height, block_hash, state_root) =
        (ledger.chain_id(), ledger.height(), ledger.block_hash(), ledger.state_root());
    match commitment {
        Some(commitment) => {
            get_chained_finalize_message(&chain_id, height, round, &block_hash, &state_root, commitment)
        }
        None => get_finalize_message(&chain_id, height, round, &block_hash, &state_root),
    }
}

/// Checks the batch signatures of `block`, a child of `parent`, and returns the depots whose batches have none.
fn verify_batches(
    scheme: &Scheme,
    parent: &Ledger,
    block: &Block,
    signatures: Option<Votes>,
    get_scope: impl Fn(NodeIndex) -> BatchScope,
) -> Result<NodeSet, ProposalError> {
    let members = parent.committee().members();
    if let Some(batch) = block.batches.iter().find(|batch| !members.contains(batch.depot)) {
        return Err(BlockError::NotMember(batch.depot).into());
    }
    let depots: NodeSet = block.batches.iter().map(|batch| batch.depot).collect();
    let Some(Votes(Aggregate { signers, signature })) = signatures else { return Ok(depots) };
    let messages: Vec<_> = (block.batches.iter().filter(|batch| signers.contains(batch.depot)))
        .map(|batch| {
            let scope = get_scope(batch.depot);
            (batch.depot, get_batch_message(&parent.chain_id(), batch, parent.get_next_sequence(batch.depot), scope))
        })
        .collect();
    let public_keys = parent.committee().public_keys();
    let terms: Vec<_> =
        messages.iter().map(|(depot, message)| (&public_keys[usize::from(*depot)], &message[..])).collect();
    scheme.verify_sum(&terms, &signature).then(|| depots.difference(&signers)).ok_or(ProposalError::BatchSignatures)
}

impl AttestedBlock {
    fn compute_commitment(&self) -> Digest {
        compute_commitment(Some(self.candidate.hash()), &self.attestation.required, &self.attestation.lease)
    }

    /// Returns the block if a quorum signed its attestation.
    pub fn verify(self, scheme: &Scheme) -> Result<Self, ProposalError> {
        let Candidate { parent, block, .. } = &*self.candidate;
        let (chain_id, commitment) = (parent.chain_id(), self.compute_commitment());
        let message = match self.attestation.origin {
            Origin::Chained(round) => get_commit_message(parent, round, Some(&commitment)),
            Origin::Notarize(round) => get_notarize_message(&chain_id, block.height, round, &commitment),
            Origin::Legacy { round, needs_owners, signatures } => {
                // These votes cover neither the required depots nor a lease.
                let required = match needs_owners {
                    true => verify_batches(scheme, parent, block, signatures, |_| BatchScope::Legacy)?,
                    false => NodeSet::new(),
                };
                if (required, Lease::default()) != (self.attestation.required, self.attestation.lease) {
                    return Err(ProposalError::Attestation);
                }
                get_legacy_notarize_message(&chain_id, block.height, round, &self.candidate.hash(), needs_owners)
            }
        };
        let (confirmations, scope) = (self.attestation.confirmations, BatchScope::Parent(parent.block_hash()));
        let is_valid = verify_quorum(scheme, parent, &message, &self.attestation.votes)
            && verify_batches(scheme, parent, block, confirmations, |_| scope).is_ok();
        is_valid.then_some(self).ok_or(ProposalError::Attestation)
    }

    /// Returns the certificate of the block's parent, if the attestation is one.
    pub fn get_parent_certificate(&self) -> Option<Certificate> {
        let Origin::Chained(round) = self.attestation.origin else { return None };
        Some(Certificate { round, aggregate: self.attestation.votes, child_hash: Some(self.compute_commitment()) })
    }
}

/// Tries every block whose hash starts with `prefix`, since a leader can construct several.
fn find_attested_block(
    view: &ChainView,
    scheme: &Scheme,
    prefix: &[u8],
    attestation: Attestation,
) -> Result<AttestedBlock, ProposalError> {
    view.list_candidates(prefix)
        .find_map(|candidate| AttestedBlock { candidate: candidate.clone(), attestation }.verify(scheme).ok())
        .ok_or_else(|| {
            ProposalError::OtherBlock(view.list_candidates(prefix).map(|candidate| candidate.hash()).collect())
        })
}

fn decode_rows(view: &ChainView, parent: &Ledger, rows: &Rows) -> Result<Block, ProposalError> {
    let height = parent.height() + 1;
    let block = rows.decode_block(height, view.get_model(height).ok_or(ProposalError::UnknownBase)?);
    block.filter(|block| count_entry_bytes(block) <= MAX_BLOCK_BYTES).ok_or(ProposalError::MalformedRows)
}

/// Returns the block of `body` with its required depots. It is executed only if its signatures are valid.
fn execute_body(
    view: &ChainView,
    scheme: &Scheme,
    parent: &Ledger,
    body: &Body,
) -> Result<(Arc<Candidate>, NodeSet), ProposalError> {
    let block = decode_rows(view, parent, &body.rows)?;
    let get_scope = |depot| BatchScope::new(parent, body.bound_signers.contains(depot));
    let required = verify_batches(scheme, parent, &block, body.signatures, get_scope)?;
    Ok((Candidate::execute(parent, block)?, required))
}

impl Ballot {
    /// Executes the blocks of `proposal` and verifies its proofs.
    pub fn evaluate(
        view: &ChainView,
        scheme: &Scheme,
        id: ObjectId,
        proposal: &Proposal,
    ) -> Result<Self, ProposalError> {
        if !has_base(view, proposal) {
            return Err(ProposalError::UnknownBase);
        }
        let (subject, required) = match &proposal.motion {
            Motion::Renew => (Subject::Renew, NodeSet::new()),
            &Motion::Notarize(round, ref body) => {
                let (block, required) = execute_body(view, scheme, view.ledger(), body)?;
                (Subject::Notarize { round, block, original: None }, required)
            }
            &Motion::Amend(round, ref prefix, attestation) => {
                let original = find_attested_block(view, scheme, prefix, attestation)?;
                // Acknowledgements count only under the same parent.
                if original.candidate.parent.block_hash() != view.ledger().block_hash() {
                    return Err(ProposalError::UnknownBase);
                }
                let mut block = original.candidate.block.clone();
                block.batches.retain(|batch| !attestation.get_missing_depots().contains(batch.depot));
                let block = Candidate::execute(view.ledger(), block)?;
                (Subject::Notarize { round, block, original: Some(original) }, NodeSet::new())
            }
            &Motion::Finalize(ref prefix, attestation, ref body) => {
                if !attestation.get_missing_depots().is_empty() {
                    return Err(ProposalError::Attestation);
                }
                let block = find_attested_block(view, scheme, prefix, attestation)?;
                if body.is_some() && !block.candidate.allows_child() {
                    return Err(ProposalError::ForbiddenChild);
                }
                let child = body.as_ref().map(|body| execute_body(view, scheme, &block.candidate.ledger, body));
                let (child, required) = child.transpose()?.unzip();
                (Subject::Finalize { block, child }, required.unwrap_or_default())
            }
        };
        let base = match &subject {
            Subject::Finalize { block, .. } => block.candidate.parent.clone(),
            _ => view.ledger().clone(),
        };
        Ok(Self { proposal_bytes: encode(proposal).len(), ..Self::new(id, base, proposal.lease, subject, required) })
    }

    /// Returns the ballot, unless it introduces a block that exceeds `capacity`.
    pub fn check_size(self, view: &ChainView, mut capacity: BlockCapacity) -> Result<Self, ProposalError> {
        let is_attested = matches!(self.subject, Subject::Notarize { original: Some(_), .. });
        if let Some(candidate) = self.get_new_block().filter(|_| !is_attested) {
            let model = view.get_model(candidate.block.height).ok_or(ProposalError::UnknownBase)?;
            if !candidate.block.batches.iter().all(|batch| capacity.reserve_batch(batch, model)) {
                return Err(ProposalError::MalformedRows);
            }
        }
        Ok(self)
    }

    /// Returns the ballot on `subject`, whose proofs the caller has verified.
    pub fn new(id: ObjectId, base: Ledger, lease: Lease, subject: Subject, required: NodeSet) -> Self {
        let ballot = Self { id, base, lease, proposal_bytes: 0, subject, required, message: Vec::new() };
        Self { message: ballot.build_message(), ..ballot }
    }

    fn build_message(&self) -> Vec<u8> {
        let chain_id = self.base.chain_id();
        match &self.subject {
            Subject::Renew => get_renew_message(&chain_id, &self.base.block_hash(), &self.lease),
            Subject::Notarize { round, block, .. } => {
                get_notarize_message(&chain_id, block.block.height, *round, &self.compute_commitment())
            }
            Subject::Finalize { block, .. } => {
                let commitment = self.grants_lease().then(|| self.compute_commitment());
                get_commit_message(&block.candidate.ledger, block.attestation.get_round(), commitment.as_ref())
            }
        }
    }

    fn compute_commitment(&self) -> Digest {
        compute_commitment(self.get_new_block().map(|block| block.hash()), &self.required, &self.lease)
    }

    /// Returns whether the votes cover the lease.
    pub fn grants_lease(&self) -> bool {
        !matches!(&self.subject, Subject::Finalize { block, .. } if !block.candidate.has_commitment())
    }

    /// Returns the block that the votes notarize.
    pub fn get_new_block(&self) -> Option<&Arc<Candidate>> {
        match &self.subject {
            Subject::Renew => None,
            Subject::Notarize { block, .. } => Some(block),
            Subject::Finalize { child, .. } => child.as_ref(),
        }
    }

    /// Returns the state after all of the ballot's blocks.
    pub fn get_latest_ledger(&self) -> &Ledger {
        match (self.get_new_block(), &self.subject) {
            (Some(block), _) => &block.ledger,
            (None, Subject::Finalize { block, .. }) => &block.candidate.ledger,
            (None, _) => &self.base,
        }
    }

    /// Returns whether `votes` are members' votes on this ballot.
    pub fn verify_votes(&self, scheme: &Scheme, votes: &Aggregate) -> bool {
        let committee = self.base.committee();
        votes.signers.is_subset(&committee.members())
            && scheme.verify_aggregate(committee.public_keys(), &self.message, votes)
    }

    /// Returns whether `votes` are a quorum's votes on this ballot.
    pub fn verify_certificate(&self, scheme: &Scheme, votes: &Aggregate) -> bool {
        verify_quorum(scheme, &self.base, &self.message, votes)
    }

    /// Returns the block that a quorum's `votes` commit, with its certificate.
    pub fn get_commit(&self, votes: Aggregate) -> Option<(&Arc<Candidate>, Certificate)> {
        let Subject::Finalize { block, .. } = &self.subject else { return None };
        let child_hash = self.grants_lease().then(|| self.compute_commitment());
        Some((&block.candidate, Certificate { round: block.attestation.get_round(), aggregate: votes, child_hash }))
    }

    /// Returns the new block with the attestation that a quorum's `votes` give it.
    pub fn attest_new_block(&self, votes: Aggregate) -> Option<AttestedBlock> {
        let origin = match &self.subject {
            Subject::Renew => return None,
            Subject::Notarize { round, .. } => Origin::Notarize(*round),
            Subject::Finalize { block, .. } => Origin::Chained(block.attestation.get_round()),
        };
        let attestation =
            Attestation { origin, required: self.required, lease: self.lease, votes, confirmations: None };
        Some(AttestedBlock { candidate: self.get_new_block()?.clone(), attestation })
    }
}
