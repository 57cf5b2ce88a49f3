//! The committed ledger, the executed blocks above it, and the row models that they determine.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use slotledger_core_api::{BlockStore, Options, SetupError};
use slotledger_crypto::Digest;
use slotledger_ledger::{Block, BlockError, Certificate, CertifiedBlock, EncodedEntry, Execution, Ledger};
use slotledger_row_codec::{MAX_RECORDED_ROW_COUNT, RowModel};

use crate::wire::{Attestation, HashPrefix};

/// The row model changes at multiples of this height (rule E3).
const MODEL_INTERVAL_BLOCKS: u64 = 8;
/// The most heights by which a block that is being collected can be above a synchronized node's committed one.
const PIPELINE_DEPTH: u64 = 3;
const MAX_TRAINING_BLOCKS: u64 = 32;
const MAX_TRAINING_ENTRIES: usize = 6000;
const MAX_CANDIDATE_COUNT: usize = 8;
/// The latest commits stay in memory, since the disk may not have them yet.
const RECENT_BLOCK_COUNT: usize = 64;

/// An executed block.
#[derive(Debug)]
pub struct Candidate {
    /// The state before the block.
    pub parent: Ledger,
    /// The block.
    pub block: Block,
    /// The block's effect.
    pub execution: Execution,
    /// The state after the block.
    pub ledger: Ledger,
}

impl Candidate {
    /// Executes `block` on `parent`, without the entries that exceed their depots' shares of work (rule F3).
    pub fn execute(parent: &Ledger, mut block: Block) -> Result<Arc<Self>, BlockError> {
        let execution = parent.execute_within_shares(&mut block)?;
        let mut ledger = parent.clone();
        ledger.apply(execution.clone());
        Ok(Arc::new(Self { parent: parent.clone(), block, execution, ledger }))
    }

    /// Returns the block's hash.
    pub fn hash(&self) -> Digest {
        self.execution.block_hash
    }

    /// Returns whether the block's certificate has a commitment, which rule version 1 does not allow.
    pub fn has_commitment(&self) -> bool {
        self.parent.rule_version() >= 2
    }

    /// Returns whether a finalize vote on the block may name a child (rule V5).
    pub fn allows_child(&self) -> bool {
        self.has_commitment() && self.parent.header().next_committee_hash == self.ledger.header().next_committee_hash
    }
}

/// A block with a quorum's votes on it.
#[derive(Clone, Debug)]
pub struct AttestedBlock {
    /// The block.
    pub candidate: Arc<Candidate>,
    /// The votes.
    pub attestation: Attestation,
}

/// The part of a [`Chain`] that background jobs read. A clone shares all large data.
#[derive(Clone)]
pub struct ChainView {
    ledger: Ledger,
    /// The last committed block and those above it, the newest first.
    candidates: VecDeque<Arc<Candidate>>,
    tip: Option<AttestedBlock>,
    /// The model of each of the next heights, with the heights that it was trained on.
    models: Vec<(Range<u64>, Arc<RowModel>)>,
}

impl ChainView {
    /// Returns the committed state.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// Returns the block at the next height with the notarization of the highest known round.
    pub fn tip(&self) -> Option<&AttestedBlock> {
        self.tip.as_ref()
    }

    /// Returns the state after the tip, or else the committed one.
    pub fn get_tip_ledger(&self) -> &Ledger {
        self.tip.as_ref().map_or(&self.ledger, |tip| &tip.candidate.ledger)
    }

    /// Returns the executed block whose hash starts with `prefix`.
    pub fn find_candidate(&self, prefix: &[u8]) -> Option<&Arc<Candidate>> {
        self.list_candidates(prefix).next()
    }

    /// Iterates over all executed blocks whose hash starts with `prefix`, the tip first.
    pub fn list_candidates<'a>(&'a self, prefix: &[u8]) -> impl Iterator<Item = &'a Arc<Candidate>> {
        let tip = self.tip.as_ref().map(|tip| &tip.candidate);
        let others = self.candidates.iter().filter(move |other| tip.is_none_or(|tip| tip.hash() != other.hash()));
        tip.into_iter().chain(others).filter(|candidate| candidate.hash().starts_with(prefix))
    }

    /// Returns the state after the block whose hash starts with `prefix`.
    pub fn find_ledger(&self, prefix: &HashPrefix) -> Option<&Ledger> {
        let committed = self.ledger.block_hash().starts_with(prefix).then_some(&self.ledger);
        committed.or_else(|| self.find_candidate(prefix).map(|candidate| &candidate.ledger))
    }

    /// Returns whether a child of a block at the next height has been proposed, so that voters may have named one.
    pub fn has_proposed_child(&self) -> bool {
        self.candidates.iter().any(|candidate| candidate.block.height > self.ledger.height() + 1)
    }

    /// Returns the row model of the block at `height`, if that is one of the next heights.
    pub fn get_model(&self, height: u64) -> Option<&Arc<RowModel>> {
        let index = usize::try_from(height.checked_sub(self.ledger.height() + 1)?).ok()?;
        self.models.get(index).map(|(_, model)| model)
    }
}

/// A committed block in its stored form. Decoded, a block of short entries takes over ten times as much memory.
#[derive(Clone)]
struct RecentBlock {
    bytes: Box<[u8]>,
    /// The part of each batch on which row models are trained.
    training_batches: Vec<Vec<EncodedEntry>>,
}

impl RecentBlock {
    fn new(certified: &CertifiedBlock) -> Self {
        let batches = certified.block.batches.iter();
        let training_batches =
            batches.map(|batch| batch.entries.iter().take(MAX_RECORDED_ROW_COUNT).cloned().collect());
        Self { bytes: certified.to_bytes().into(), training_batches: training_batches.collect() }
    }

    fn decode_block(&self) -> CertifiedBlock {
        CertifiedBlock::from_bytes(&self.bytes).expect("bytes is the output of to_bytes")
    }
}

/// A node's blocks.
pub struct Chain {
    view: ChainView,
    /// The latest block whose attestation lacks a required vote.
    incomplete_block: Option<AttestedBlock>,
    recent_blocks: VecDeque<RecentBlock>,
    store: Box<dyn BlockStore>,
    options: Options,
}

impl Chain {
    /// Returns the chain that ends with `ledger`'s last block.
    ///
    /// It fails if `store` lacks a recent block after the last checkpoint. Row models are trained on those, and with
    /// another model than its peers' a node could decode no proposal and no segment.
    pub fn new(ledger: Ledger, store: Box<dyn BlockStore>, options: Options) -> Result<Self, SetupError> {
        const { assert!(PIPELINE_DEPTH + MODEL_INTERVAL_BLOCKS + MAX_TRAINING_BLOCKS <= RECENT_BLOCK_COUNT as u64) };
        let recent_blocks = (1..=ledger.height())
            .rev()
            .take(RECENT_BLOCK_COUNT)
            .take_while(|&height| !options.is_checkpoint_height(height))
            .map(|height| store.get_block(height).ok_or(SetupError::MissingRecentBlock(height)))
            .map(|block| block.map(|block| RecentBlock::new(&block)))
            .collect::<Result<_, _>>()?;
        let view = ChainView { ledger, candidates: VecDeque::new(), tip: None, models: Vec::new() };
        let mut chain = Self { view, incomplete_block: None, recent_blocks, store, options };
        chain.update_models();
        Ok(chain)
    }

    /// Returns the state and the uncommitted blocks.
    pub fn view(&self) -> &ChainView {
        &self.view
    }

    /// Returns the committed state.
    pub fn ledger(&self) -> &Ledger {
        &self.view.ledger
    }

    /// Returns the committed height.
    pub fn height(&self) -> u64 {
        self.view.ledger.height()
    }

    /// Returns the blocks and checkpoints on disk.
    pub fn store(&self) -> &dyn BlockStore {
        &*self.store
    }

    /// Returns the committed block at `height`.
    pub fn get_block(&self, height: u64) -> Option<CertifiedBlock> {
        let age = usize::try_from(self.height().checked_sub(height)?).ok()?;
        self.recent_blocks.get(age).map(RecentBlock::decode_block).or_else(|| self.store.get_block(height))
    }

    fn borrow_block(&self, height: u64) -> Option<Cow<'_, RecentBlock>> {
        let age = usize::try_from(self.height().checked_sub(height)?).ok()?;
        let read_block = || self.store.get_block(height).map(|block| Cow::Owned(RecentBlock::new(&block)));
        self.recent_blocks.get(age).map(Cow::Borrowed).or_else(read_block)
    }

    /// Keeps `candidate` for later votes and proposals that name it.
    pub fn add_candidate(&mut self, candidate: &Arc<Candidate>) {
        if candidate.block.height > self.height() {
            self.view.candidates.retain(|known| known.hash() != candidate.hash());
            self.view.candidates.truncate(MAX_CANDIDATE_COUNT - 1);
            self.view.candidates.push_front(candidate.clone());
        }
    }

    /// Returns whether `candidate` is a child of the last committed block.
    pub fn is_next(&self, candidate: &Candidate) -> bool {
        candidate.parent.block_hash() == self.view.ledger.block_hash()
    }

    /// Makes `block` the tip if its verified attestation is a notarization of a later round than the tip's.
    pub fn offer_tip(&mut self, block: &AttestedBlock) {
        let is_later = |tip: &AttestedBlock| block.attestation.get_round() > tip.attestation.get_round();
        if !block.attestation.get_missing_depots().is_empty() {
            self.incomplete_block = Some(block.clone());
        } else if self.is_next(&block.candidate) && self.view.tip.as_ref().is_none_or(is_later) {
            self.view.tip = Some(block.clone());
        }
    }

    /// Returns the uncommitted block that a motion may name: the tip, or else one that needs an amendment.
    pub fn find_attested_block(&self) -> Option<&AttestedBlock> {
        self.view.tip().or(self.incomplete_block.as_ref().filter(|block| self.is_next(&block.candidate)))
    }

    /// Commits `candidate`, which must be the next block, with its verified `certificate`.
    pub fn commit(&mut self, candidate: &Arc<Candidate>, certificate: Certificate) -> CertifiedBlock {
        assert!(self.is_next(candidate), "block {} does not extend the committed chain", candidate.block.height);
        self.add_candidate(candidate);
        (self.view.ledger, self.view.tip) = (candidate.ledger.clone(), None);
        self.view.candidates.retain(|known| {
            known.block.height > candidate.block.height + 1
                || [known.hash(), known.parent.block_hash()].contains(&candidate.hash())
        });
        let Execution { block_hash, state_root, .. } = candidate.execution;
        let block = CertifiedBlock { block: candidate.block.clone(), block_hash, state_root, certificate };
        self.recent_blocks.truncate(RECENT_BLOCK_COUNT - 1);
        self.recent_blocks.push_front(RecentBlock::new(&block));
        self.update_models();
        block
    }

    /// Skips to the verified state `ledger`.
    pub fn install(&mut self, ledger: Ledger) {
        self.view = ChainView { ledger, candidates: VecDeque::new(), tip: None, models: Vec::new() };
        self.recent_blocks.clear();
        self.update_models();
    }

    fn update_models(&mut self) {
        for height in (self.height() + 1..).take(PIPELINE_DEPTH as usize) {
            self.view.models.push((self.get_training_heights(height), self.load_model(height)));
        }
        self.view.models.drain(..self.view.models.len() - PIPELINE_DEPTH as usize);
    }

    /// Returns the row model of the block at `height`, which is committed or one of the next.
    pub fn load_model(&self, height: u64) -> Arc<RowModel> {
        let heights = self.get_training_heights(height);
        let known = self.view.models.iter().find(|(known_heights, _)| *known_heights == heights);
        known.map_or_else(|| self.train_model(heights), |(_, model)| model.clone())
    }

    /// The heights stay above the last checkpoint, since a node that has downloaded it lacks the earlier blocks.
    fn get_training_heights(&self, height: u64) -> Range<u64> {
        let min_height = height.saturating_sub(PIPELINE_DEPTH + MODEL_INTERVAL_BLOCKS + MAX_TRAINING_BLOCKS);
        let checkpoint_height = (min_height..height).rfind(|&height| self.options.is_checkpoint_height(height));
        // While there are few blocks to learn from, each one counts.
        let interval = if checkpoint_height.is_some_and(|start| height < start + 2 * MODEL_INTERVAL_BLOCKS) {
            1
        } else {
            MODEL_INTERVAL_BLOCKS
        };
        let end = height.saturating_sub(PIPELINE_DEPTH) / interval * interval + 1;
        end.saturating_sub(MAX_TRAINING_BLOCKS).max(checkpoint_height.map_or(0, |height| height + 1)).min(end)..end
    }

    fn train_model(&self, heights: Range<u64>) -> Arc<RowModel> {
        let (mut batches, mut entry_count) = (Vec::new(), 0);
        let blocks: Vec<_> = heights.map(|height| LazyCell::new(move || self.borrow_block(height))).collect();
        for entries in blocks.iter().rev().filter_map(|block| block.as_ref()).flat_map(|block| &block.training_batches)
        {
            batches.push(&entries[..]);
            entry_count += entries.len();
            if entry_count >= MAX_TRAINING_ENTRIES {
                break;
            }
        }
        RowModel::train(&batches)
    }
}
