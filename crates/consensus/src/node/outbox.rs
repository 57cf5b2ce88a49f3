//! The requests to the driver, and the results of background jobs.

use std::collections::VecDeque;
use std::sync::Arc;

use slotledger_core_api::{Event, Job, Output, Write, WriteId};
use slotledger_crypto::{Aggregate, NodeIndex, Signature};
use slotledger_ledger::{Certificate, CommitteeChain};
use slotledger_link::{GridTime, LocalTime};
use slotledger_state_sync::{Downloader, SegmentOutcome};

use super::batches::BatchKey;

use crate::ballot::{Ballot, ProposalError};
use crate::batch::{OfferedBatch, PairKey};
use crate::chain::Candidate;
use crate::divergence::Mismatch;
use crate::erasure::Encoder;
use crate::segment::VerifiedSegment;
use crate::tally::Summation;
use crate::wire::{Appeal, Bid, Draw, Lease, Plan};

/// The result of a background job. `None` stands for an invalid signature.
pub enum Computed {
    /// A plan with its start and its symbols, and the time at which its check was requested.
    Plan(Option<(Plan, GridTime, Arc<Encoder>)>, LocalTime),
    /// A ballot with this node's signature, and the time at which its evaluation was requested.
    Ballot(Result<(Arc<Ballot>, Signature), ProposalError>, LocalTime),
    Certificate(Option<(Arc<Ballot>, Aggregate)>),
    /// A term in which an honest node has voted.
    Support(Option<Lease>),
    /// The votes of the plan with this start.
    Sum(GridTime, Summation),
    Segment(Box<VerifiedSegment>),
    CommitteeChain(Option<Box<CommitteeChain>>),
    /// The height of a certificate, or 0 if it is invalid.
    CertifiedHeight(u64),
    /// A block with its certificate.
    Commit(Option<(Arc<Candidate>, Certificate)>),
    Download(Box<Downloader>, Box<SegmentOutcome>),
    /// A member that has signed another result for the mismatch.
    OtherResult(Option<(Mismatch, NodeIndex)>),
    Bid(Option<Bid>),
    /// This depot's appeal, with its first sequence number.
    OwnAppeal(super::batches::AppealKey, Appeal),
    Offer(Option<OfferedBatch>),
    Attestation(Option<Box<crate::chain::AttestedBlock>>),
    OwnConfirmation((NodeIndex, crate::wire::HashPrefix), Vec<u8>),
    OwnBatch(BatchKey, Vec<u8>),
    Ticket(Draw, Signature),
    PairKey(NodeIndex, PairKey),
}

#[derive(Default)]
pub struct Outbox {
    outputs: VecDeque<Output>,
    last_write_id: WriteId,
    synced_id: WriteId,
}

impl Outbox {
    pub fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn emit_event(&mut self, event: Event) {
        self.push_output(Output::Event(event));
    }

    pub fn request_job(&mut self, deadline: LocalTime, work: impl FnOnce() -> Computed + Send + 'static) {
        self.push_output(Output::Compute(Job { deadline_us: deadline.0, work: Box::new(move || Box::new(work())) }));
    }

    pub fn get_next_write_id(&self) -> WriteId {
        self.last_write_id + 1
    }

    pub fn request_write(&mut self, write: Write) -> WriteId {
        self.last_write_id += 1;
        self.push_output(Output::Write { id: self.last_write_id, write });
        self.last_write_id
    }

    pub fn record_sync(&mut self, id: WriteId) {
        self.synced_id = self.synced_id.max(id);
    }

    pub fn is_synced(&self, id: WriteId) -> bool {
        id <= self.synced_id
    }
}
