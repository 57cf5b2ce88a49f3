//! The literal token ring: two voting phases, in which each slot adds at most its owner's signature.
//!
//! A vote carries the owner's signature and the largest aggregate that the owner can build, so a lost frame costs no
//! rotation. This is a model of the fault-free path: signatures are signer sets, and the leader never changes.

use std::collections::{BTreeMap, VecDeque};

use anyhow::Result;
use slotledger_crypto::{Digest, NodeIndex, NodeSet, Signature};

use super::{Engine, Event, Message, Phase, Stage, get_bitmap_byte_count, get_quorum};

/// A ring message.
#[derive(Clone)]
pub enum RingMessage {
    /// The leader's signature on a block.
    Proposal(u64, Digest),
    /// An aggregate of `signers`: a certificate if it reaches the quorum, else a vote.
    Aggregate {
        /// The stage that was signed.
        stage: Stage,
        /// The signers in the aggregate.
        signers: NodeSet,
        /// The size on air.
        byte_count: usize,
    },
}

impl Message for RingMessage {
    fn get_byte_count(&self) -> usize {
        match self {
            Self::Proposal(..) => Signature::BYTES,
            Self::Aggregate { byte_count, .. } => *byte_count,
        }
    }
}

/// The signatures that a node holds for one stage.
#[derive(Default)]
struct Tally {
    individual_signers: NodeSet,
    /// One received aggregate plus individual signatures; overlapping aggregates cannot be added.
    aggregate_signers: NodeSet,
}

/// One node of the ring.
pub struct Ring {
    own_index: NodeIndex,
    leader: NodeIndex,
    node_count: usize,
    /// The lowest stage without a certificate.
    stage: Stage,
    proposals: BTreeMap<u64, Digest>,
    tallies: BTreeMap<Stage, Tally>,
    events: VecDeque<Event<RingMessage>>,
}

impl Ring {
    /// Creates node `own_index` of `node_count`.
    pub fn new(own_index: NodeIndex, leader: NodeIndex, node_count: usize) -> Self {
        let (proposals, tallies, events) = Default::default();
        let mut ring =
            Self { own_index, leader, node_count, stage: Stage::new(0, Phase::Finalize), proposals, tallies, events };
        ring.start_height(1);
        ring
    }

    fn start_height(&mut self, height: u64) {
        self.stage = Stage::new(height, Phase::Notarize);
        self.tallies = self.tallies.split_off(&self.stage);
        if self.own_index == self.leader {
            self.events.push_back(Event::BlockRequested(height));
        }
    }

    fn has_quorum(&self, signers: &NodeSet) -> bool {
        signers.len() >= get_quorum(self.node_count)
    }

    /// Signs the current stage and moves past every stage that has a quorum.
    fn advance_stages(&mut self) {
        while let Some(&digest) = self.proposals.get(&self.stage.height) {
            let final_stage = Stage::new(self.stage.height, Phase::Finalize);
            if self.tallies.get(&final_stage).is_some_and(|tally| self.has_quorum(&tally.aggregate_signers)) {
                self.stage = final_stage;
            }
            let stage = self.stage;
            let tally = self.tallies.entry(stage).or_default();
            tally.individual_signers.insert(self.own_index);
            tally.aggregate_signers.insert(self.own_index);
            let signers = tally.aggregate_signers;
            let byte_count = Signature::BYTES + get_bitmap_byte_count(self.node_count);
            if !self.has_quorum(&signers) {
                let vote = RingMessage::Aggregate { stage, signers, byte_count: byte_count + Signature::BYTES };
                return self.events.push_back(Event::Vote(stage, vote));
            }
            self.events.push_back(Event::Certificate(stage, RingMessage::Aggregate { stage, signers, byte_count }));
            self.stage = final_stage;
            if stage == final_stage {
                self.events.push_back(Event::Finalized(stage.height, digest));
                self.start_height(stage.height + 1);
            }
        }
    }
}

impl Engine for Ring {
    type Message = RingMessage;

    fn handle_message(&mut self, sender: NodeIndex, message: &RingMessage) -> Result<()> {
        match *message {
            RingMessage::Proposal(height, digest) => {
                self.proposals.insert(height, digest);
            }
            RingMessage::Aggregate { stage, signers, .. } => {
                let is_vote = !self.has_quorum(&signers);
                let tally = self.tallies.entry(stage).or_default();
                if is_vote {
                    tally.individual_signers.insert(sender);
                }
                let [current, received] =
                    [tally.aggregate_signers, signers].map(|aggregate| aggregate.union(&tally.individual_signers));
                tally.aggregate_signers = if received.len() > current.len() { received } else { current };
            }
        }
        self.advance_stages();
        Ok(())
    }

    // The link layer delivers a proposal only after its block.
    fn handle_block(&mut self, _height: u64, _digest: Digest) -> Result<()> {
        Ok(())
    }

    fn propose(&mut self, height: u64, digest: Digest) -> Result<()> {
        let proposal = RingMessage::Proposal(height, digest);
        self.events.push_back(Event::Proposal(height, proposal.clone()));
        self.handle_message(self.own_index, &proposal)
    }

    fn poll_event(&mut self, _now_us: i64) -> Result<Option<Event<RingMessage>>> {
        Ok(self.events.pop_front())
    }
}
