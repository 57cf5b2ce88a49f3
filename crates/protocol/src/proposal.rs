//! Checks a proposal and derives the block that it stands for (rules B1 to B3).

use slotledger_crypto::{NodeIndex, NodeSet, Scheme};
use slotledger_ledger::{Block, BlockError, Execution, Ledger, get_finalize_message};
use slotledger_voting::Round;

use crate::statement::{get_batch_message, get_notarize_message};
use crate::tally::Verifier;
use crate::wire::{Body, Justification, Notarization, Proposal, encode};

/// The largest encoded body. With a certificate or a notarization added, it still fits in one object.
pub const MAX_BODY_BYTES: usize = 11_000;

/// The reason why a proposal is invalid.
#[derive(Debug, thiserror::Error)]
pub enum ProposalError {
    /// The body is too large, or its lists differ in length.
    #[error("the body exceeds {MAX_BODY_BYTES} bytes or its depots and batches do not match")]
    MalformedBody,
    /// The sum of the batch signatures does not verify.
    #[error("the batch signatures are invalid")]
    BatchSignatures,
    /// The justification's votes do not verify, are too few or are from a later round, or the round is 0.
    #[error("the justification is invalid")]
    Justification,
    /// The ledger refuses the block.
    #[error(transparent)]
    Block(#[from] BlockError),
}

/// A valid proposal's block, executed on the committed state.
#[derive(Clone, Debug)]
pub struct Candidate {
    /// The proposal's body.
    pub body: Body,
    /// The depots whose batches in `body` are not part of `block`.
    pub excluded_depots: NodeSet,
    /// Whether the unsigned batches still await their depots' votes.
    pub needs_owners: bool,
    /// The block.
    pub block: Block,
    /// The block's effect.
    pub execution: Execution,
}

impl Candidate {
    /// Validates `proposal`, whose body is `body`, as the successor of `ledger`'s last block.
    pub fn evaluate(ledger: &Ledger, scheme: &Scheme, body: Body, proposal: &Proposal) -> Result<Self, ProposalError> {
        check_body(ledger, scheme, &body)?;
        if proposal.round == 0 {
            return Err(ProposalError::Justification);
        }
        match &proposal.justification {
            Justification::None => Self::execute(ledger, body, NodeSet::new(), true),
            Justification::Acknowledged { round, aggregate } => {
                let whole = Self::execute(ledger, body, NodeSet::new(), true)?;
                if !Verifier::new(ledger, scheme)
                    .verify_aggregate(&whole.get_notarize_message(ledger, *round), aggregate)
                {
                    return Err(ProposalError::Justification);
                }
                let excluded_depots = proposal.get_excluded_depots(&whole.body);
                Self::execute(ledger, whole.body, excluded_depots, false)
            }
            Justification::Notarized(notarization) => {
                let Notarization { round, needs_owners, excluded_depots, aggregate } = notarization;
                let candidate = Self::execute(ledger, body, *excluded_depots, *needs_owners)?;
                let is_valid = *round <= proposal.round
                    && candidate.is_notarized_by(ledger, &aggregate.signers)
                    && Verifier::new(ledger, scheme)
                        .verify_aggregate(&candidate.get_notarize_message(ledger, *round), aggregate);
                // In its own round a notarization keeps its statement. In a later one it is the proof of authenticity.
                let needs_owners = *needs_owners && proposal.is_notarized();
                is_valid.then_some(Self { needs_owners, ..candidate }).ok_or(ProposalError::Justification)
            }
        }
    }

    fn execute(
        ledger: &Ledger,
        body: Body,
        excluded_depots: NodeSet,
        needs_owners: bool,
    ) -> Result<Self, ProposalError> {
        let block = body.batches.to_block(ledger.height() + 1, &excluded_depots);
        Ok(Self { execution: ledger.execute(&block)?, body, excluded_depots, needs_owners, block })
    }

    /// Returns the depots without whose votes the block is not notarized.
    pub fn get_required_voters(&self) -> NodeSet {
        if self.needs_owners {
            self.body.get_unsigned_depots().difference(&self.excluded_depots)
        } else {
            NodeSet::new()
        }
    }

    /// Returns whether the notarize votes of `signers` notarize the block.
    pub fn is_notarized_by(&self, ledger: &Ledger, signers: &NodeSet) -> bool {
        signers.len() >= ledger.committee().quorum() && self.get_required_voters().is_subset(signers)
    }

    /// Returns the statement of a notarize vote in `round`.
    pub fn get_notarize_message(&self, ledger: &Ledger, round: Round) -> Vec<u8> {
        get_notarize_message(
            &ledger.chain_id(),
            self.block.height,
            round,
            &self.execution.block_hash,
            self.needs_owners,
        )
    }

    /// Returns the statement of a finalize vote in `round`.
    pub fn get_finalize_message(&self, ledger: &Ledger, round: Round) -> Vec<u8> {
        let Execution { block_hash, state_root, .. } = &self.execution;
        get_finalize_message(&ledger.chain_id(), self.block.height, round, block_hash, state_root)
    }

    /// Returns whether the block has a batch of `depot`.
    pub fn includes(&self, depot: NodeIndex) -> bool {
        self.body.batches.depots.contains(depot) && !self.excluded_depots.contains(depot)
    }
}

fn check_body(ledger: &Ledger, scheme: &Scheme, body: &Body) -> Result<(), ProposalError> {
    let depots = body.batches.depots;
    let is_well_formed = depots.len() == body.batches.entries.len()
        && depots.is_subset(&ledger.committee().members())
        && encode(body).len() <= MAX_BODY_BYTES;
    if !is_well_formed {
        return Err(ProposalError::MalformedBody);
    }
    let Some(signatures) = body.signatures else { return Ok(()) };
    let signed_batches = body.batches.to_block(0, &body.get_unsigned_depots()).batches;
    let messages: Vec<_> = signed_batches
        .iter()
        .map(|batch| get_batch_message(&ledger.chain_id(), batch, ledger.get_next_sequence(batch.depot)))
        .collect();
    let public_keys = ledger.committee().public_keys();
    let terms: Vec<_> = signed_batches
        .iter()
        .zip(&messages)
        .map(|(batch, message)| (&public_keys[usize::from(batch.depot)], &message[..]))
        .collect();
    scheme.verify_sum(&terms, &signatures.0.signature).then_some(()).ok_or(ProposalError::BatchSignatures)
}
