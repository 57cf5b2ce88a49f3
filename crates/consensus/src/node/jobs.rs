//! The results of the node's background jobs.

use std::sync::Arc;

use slotledger_core_api::{Job, Output};
use slotledger_crypto::{Aggregate, NodeIndex, Signature};
use slotledger_link::{GridTime, LocalTime};
use slotledger_state_sync::{Downloader, SegmentOutcome};

use crate::batch::{OfferedBatch, PairKey};
use crate::catch_up::change_proofs::VerifiedProof;
use crate::catch_up::divergence::Mismatch;
use crate::catch_up::segment::VerifiedSegment;
use crate::chain::AttestedBlock;
use crate::dissemination::coded_round::Decoded;
use crate::dissemination::erasure::Encoder;
use crate::election::censorship::OverheardBatch;
use crate::election::leadership::Support;
use crate::mempool::sealer::Sealed;
use crate::outbox::Outbox;
use crate::voting::ballot::{Ballot, ProposalError};
use crate::voting::height_proofs::HeightStatement;
use crate::voting::tally::Summation;
use crate::wire::{Bid, Draw, ObjectId, Plan, SignedNeighborList};

/// The result of a background job. `None` stands for an invalid signature.
pub enum Computed {
    /// A plan with its start and its symbols, and the time at which its check was requested.
    Plan(Option<(Box<Plan>, GridTime, Arc<Encoder>)>, LocalTime),
    /// A ballot with this node's signature, and the time at which its evaluation was requested.
    Ballot(Result<(Arc<Ballot>, Signature), ProposalError>, LocalTime),
    Certificate(Option<(Arc<Ballot>, Aggregate)>),
    Attestation(Option<Box<AttestedBlock>>),
    /// A term in which an honest node has voted.
    Support(Option<Support>),
    /// The votes of the plan with this start.
    Sum(ObjectId, Summation),
    Segment(Box<VerifiedSegment>),
    Proof(VerifiedProof),
    Download(Box<Downloader>, Box<SegmentOutcome>),
    /// Signatures that their signers have no block after this height.
    HeightProof(Option<(HeightStatement, Aggregate)>),
    /// A member that has signed another result for the mismatch.
    OtherResult(Option<(Mismatch, NodeIndex)>),
    /// A list, with the owner that has sent it.
    NeighborList(Option<(NodeIndex, Box<SignedNeighborList>)>),
    Bid(Option<Bid>),
    SubmissionNumber(Draw, Signature),
    /// Another depot's signed batch.
    Offer(Option<OfferedBatch>),
    OverheardBatch(Option<Box<OverheardBatch>>),
    Sealed(Sealed),
    Decoded(Decoded),
    PairKey(NodeIndex, PairKey),
}

impl Outbox {
    pub(super) fn request_job(&mut self, deadline: LocalTime, work: impl FnOnce() -> Computed + Send + 'static) {
        self.push_output(Output::Compute(Job { deadline_us: deadline.0, work: Box::new(move || Box::new(work())) }));
    }
}
