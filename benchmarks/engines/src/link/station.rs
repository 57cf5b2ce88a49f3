//! One node: an engine, and everything that the node has received or must transmit.

use std::collections::BTreeMap;
use std::rc::Rc;

use anyhow::{Result, ensure};
use serde::Deserialize;
use slotledger_crypto::{NodeIndex, NodeSet};

use super::certificates::Certificates;
use super::entries::Entries;
use super::frame::{Block, FRAGMENT_HEADER_BYTES, Frame, Item, MAX_FRAGMENT_BYTES};
use super::retransmission::Unacknowledged;
use crate::engine::{Engine, Event, Phase, Stage};
use crate::workload::Workload;

/// The time to make a vote durable, as in slotledger's simulator.
const DISK_SYNC_US: i64 = 10_000;
/// The number of heights that a lagging node requests at once.
const REQUESTED_HEIGHT_COUNT: usize = 3;

/// The redundancy of blocks and certificates.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RepairSettings {
    /// Transmissions of a new certificate.
    pub certificate_copies: usize,
    /// Transmissions in answer to a request, of a certificate or of a block's missing bytes.
    pub answer_copies: usize,
    /// Whether a node decodes a block with the help of the batches that it overheard.
    pub reuses_batches: bool,
    /// Coded bytes transmitted unrequested, per byte of a block's entries.
    pub block_redundancy: f64,
    /// Frames of coded bytes transmitted unrequested, in addition to that and to the block's header.
    pub extra_block_frames: usize,
}

/// One node.
pub struct Station<E: Engine> {
    /// The node's index.
    pub index: NodeIndex,
    /// The commit time of each of the depot's entries so far, by sequence number.
    pub commit_times_us: Vec<i64>,
    /// The height up to which every block is final and decoded.
    pub committed_height: u64,
    /// Whether the engine has timed out.
    pub has_timed_out: bool,
    pub(super) is_leader: bool,
    pub(super) entries: Entries,
    pub(super) certificates: Certificates<E::Message>,
    /// This node's votes for incomplete stages.
    pub(super) votes: BTreeMap<Stage, Unacknowledged<E::Message>>,
    /// The height for which the engine waits for a block.
    pub(super) requested_height: Option<u64>,
    /// The highest height at which a block is known to exist.
    pub(super) proposed_height: u64,
    engine: E,
    leader: NodeIndex,
    node_count: usize,
    settings: RepairSettings,
    blocks: BTreeMap<u64, Rc<Block>>,
    proposals: BTreeMap<u64, E::Message>,
    /// The highest height whose proposal the engine has received.
    delivered_height: u64,
    finalized_height: u64,
    /// The leader's record of whose votes it has received.
    voters: BTreeMap<Stage, NodeSet>,
    /// The coded bytes that the leader has yet to transmit, by height.
    due_block_bytes: BTreeMap<u64, usize>,
    /// When the leader's latest block fragment started.
    fragment_start_us: i64,
}

impl<E: Engine> Station<E> {
    /// Creates node `index` around its `engine`.
    pub fn new(engine: E, index: NodeIndex, workload: &Rc<Workload>, settings: RepairSettings) -> Self {
        Self {
            index,
            commit_times_us: Vec::new(),
            committed_height: 0,
            has_timed_out: false,
            is_leader: index == workload.get_leader(),
            entries: Entries::new(workload.clone(), index, settings.reuses_batches),
            certificates: Certificates::new(),
            votes: BTreeMap::new(),
            requested_height: None,
            proposed_height: 0,
            engine,
            leader: workload.get_leader(),
            node_count: workload.node_count,
            settings,
            blocks: BTreeMap::new(),
            proposals: BTreeMap::new(),
            delivered_height: 0,
            finalized_height: 0,
            voters: BTreeMap::new(),
            due_block_bytes: BTreeMap::new(),
            fragment_start_us: 0,
        }
    }

    /// Handles a received frame.
    pub fn handle_frame(&mut self, frame: &Frame<E::Message>) -> Result<()> {
        let peer_progress = &mut self.certificates.peer_progress;
        peer_progress.notarized_height = peer_progress.notarized_height.max(frame.progress.notarized_height);
        peer_progress.finalized_height = peer_progress.finalized_height.max(frame.progress.finalized_height);
        self.proposed_height = self.proposed_height.max(peer_progress.notarized_height);
        frame.items.iter().try_for_each(|item| self.handle_item(frame, item))
    }

    fn handle_item(&mut self, frame: &Frame<E::Message>, item: &Item<E::Message>) -> Result<()> {
        match item {
            Item::Vote { stage, signer, message } => {
                self.proposed_height = self.proposed_height.max(stage.height);
                if *signer != self.index && !self.certificates.is_complete(*stage) {
                    self.voters.entry(*stage).or_default().insert(*signer);
                    self.engine.handle_message(*signer, message)?;
                }
            }
            Item::Certificate { stage, message } => {
                self.certificates.count_copy(*stage);
                if self.insert_certificate(*stage, message, 0) {
                    self.engine.handle_message(frame.sender, message)?;
                }
            }
            Item::Batch(batch) => self.entries.handle_batch(batch),
            Item::BatchFragment { batch, byte_count } => self.entries.handle_batch_fragment(batch, *byte_count),
            Item::BlockFragment { block, proposal, byte_count } => {
                self.proposed_height = self.proposed_height.max(block.height);
                if !self.blocks.contains_key(&block.height) && self.entries.handle_block_fragment(block, *byte_count) {
                    self.proposals.insert(block.height, proposal.clone());
                    self.insert_block(block.clone())?;
                }
            }
            Item::Status { stage, received } if stage.phase != Phase::Collect => {
                self.proposed_height = self.proposed_height.max(stage.height);
                self.certificates.answer_request(*stage, 1);
                if received.contains(self.index) {
                    self.votes.remove(stage);
                } else if let Some(vote) = self.votes.get_mut(stage) {
                    vote.handle_negative_acknowledgement(frame.composed_us);
                }
            }
            // A request that was composed before the latest fragment started does not account for that fragment.
            Item::BlockRequest { height, byte_count }
                if self.is_leader && frame.composed_us > self.fragment_start_us =>
            {
                let due_bytes = self.due_block_bytes.entry(*height).or_default();
                *due_bytes = (*due_bytes).max(byte_count * self.settings.answer_copies);
            }
            Item::CertificateRequest(stage) if self.is_leader => {
                self.certificates.answer_request(*stage, self.settings.answer_copies);
            }
            Item::CertificateRequest(stage) if frame.sender == self.leader => {
                self.certificates.answer_request(*stage, 1);
            }
            _ => {}
        }
        Ok(())
    }

    fn insert_certificate(&mut self, stage: Stage, message: &E::Message, copy_count: usize) -> bool {
        let is_new = self.certificates.insert(stage, message, copy_count);
        self.votes.retain(|stage, _| !self.certificates.is_complete(*stage));
        self.voters.retain(|stage, _| !self.certificates.is_complete(*stage));
        is_new
    }

    fn insert_block(&mut self, block: Rc<Block>) -> Result<()> {
        self.entries.handle_decoded_block(&block);
        self.engine.handle_block(block.height, block.digest)?;
        self.blocks.insert(block.height, block);
        Ok(())
    }

    /// Handles the engine's outputs and commits the blocks that are final and decoded.
    pub fn poll_engine(&mut self, now_us: i64) -> Result<()> {
        // Simplex drops a proposal that is more than one view ahead, so a lagging node's proposals wait here.
        if !self.is_leader
            && self.delivered_height <= self.committed_height + 1
            && let Some(proposal) = self.proposals.get(&(self.delivered_height + 1))
        {
            self.engine.handle_message(self.leader, proposal)?;
            self.delivered_height += 1;
        }
        while !self.has_timed_out
            && let Some(event) = self.engine.poll_event(now_us)?
        {
            self.handle_event(event, now_us)?;
        }
        while self.committed_height < self.finalized_height
            && let Some(block) = self.blocks.get(&(self.committed_height + 1))
        {
            let sequences = &block.sequences[usize::from(self.index)];
            let expected_start = self.commit_times_us.len();
            ensure!(sequences.start == expected_start, "block {} skips or repeats entries", block.height);
            self.commit_times_us.resize(sequences.end, now_us + DISK_SYNC_US);
            self.committed_height += 1;
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event<E::Message>, now_us: i64) -> Result<()> {
        match event {
            Event::BlockRequested(height) => self.requested_height = Some(height),
            Event::Proposal(height, message) => {
                let block = &self.blocks[&height];
                let body_byte_count = self.entries.get_body_byte_count(block) as f64 * self.settings.block_redundancy;
                let extra_byte_count = self.settings.extra_block_frames * MAX_FRAGMENT_BYTES;
                let byte_count = self.entries.get_header_byte_count(block) + body_byte_count as usize;
                self.due_block_bytes.insert(height, byte_count + extra_byte_count);
                self.proposals.insert(height, message);
                self.proposed_height = height;
            }
            // The sync of a vote overlaps with the radio's longer lead time.
            Event::Vote(stage, message) if !self.certificates.is_complete(stage) => {
                self.votes.insert(stage, Unacknowledged { message, transmitted_us: now_us, is_due: true });
            }
            Event::Vote(..) => {}
            Event::Certificate(stage, message) => {
                self.insert_certificate(stage, &message, self.settings.certificate_copies);
            }
            Event::Finalized(height, digest) => {
                let is_decoded_block = self.blocks.get(&height).is_none_or(|block| block.digest == digest);
                ensure!(is_decoded_block, "node {} finalized an unknown block at height {height}", self.index);
                self.finalized_height = self.finalized_height.max(height);
            }
            Event::TimedOut => self.has_timed_out = true,
        }
        Ok(())
    }

    /// Gives the engine the block that it has requested, if any.
    pub(super) fn propose_block(&mut self, now_us: i64) -> Result<()> {
        let Some(height) = self.requested_height.take() else { return Ok(()) };
        let block = Rc::new(self.entries.build_block(height, now_us));
        self.insert_block(block.clone())?;
        self.engine.propose(height, block.digest)
    }

    pub(super) fn create_frame(&self, now_us: i64, capacity: usize) -> Frame<E::Message> {
        let (sender, progress, node_count) = (self.index, self.certificates.progress, self.node_count);
        Frame { sender, composed_us: now_us, progress, items: Vec::new(), node_count, capacity }
    }

    /// Returns the leader's acknowledgement of the votes for each incomplete stage, lowest first.
    pub(super) fn get_vote_statuses(&self) -> impl Iterator<Item = Item<E::Message>> {
        (self.committed_height + 1..=self.proposed_height).filter_map(|height| {
            let stages = [Phase::Notarize, Phase::Finalize].map(|phase| Stage::new(height, phase));
            let stage = stages.into_iter().find(|stage| !self.certificates.is_complete(*stage))?;
            Some(Item::Status { stage, received: self.voters.get(&stage).copied().unwrap_or_default() })
        })
    }

    /// Returns requests for the lowest blocks and certificates that this node knows it lacks.
    pub(super) fn get_requests(&self) -> impl Iterator<Item = Item<E::Message>> {
        (self.committed_height + 1..=self.proposed_height).take(REQUESTED_HEIGHT_COUNT).flat_map(|height| {
            let block_request = (!self.blocks.contains_key(&height)).then(|| Item::BlockRequest {
                height,
                byte_count: self.entries.get_missing_byte_count(height).unwrap_or(MAX_FRAGMENT_BYTES),
            });
            block_request.into_iter().chain(self.certificates.find_missing(height).map(Item::CertificateRequest))
        })
    }

    pub(super) fn is_block_due(&self) -> bool {
        !self.due_block_bytes.is_empty()
    }

    /// Fills `frame`, which starts at `start_us`, with coded bytes of the lowest due block.
    pub(super) fn push_block_fragment(&mut self, frame: &mut Frame<E::Message>, start_us: i64) {
        let Some((height, due_bytes)) = self.due_block_bytes.pop_first() else { return };
        let byte_count = due_bytes.min(frame.get_free_byte_count().saturating_sub(FRAGMENT_HEADER_BYTES));
        let (block, proposal) = (self.blocks[&height].clone(), self.proposals[&height].clone());
        frame.push_item(Item::BlockFragment { block, proposal, byte_count });
        self.fragment_start_us = start_us;
        if due_bytes > byte_count {
            self.due_block_bytes.insert(height, due_bytes - byte_count);
        }
    }
}
