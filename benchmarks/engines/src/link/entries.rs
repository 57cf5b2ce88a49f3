//! One node's view of the depots' entries: received batches, and blocks decoded with their help.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use slotledger_crypto::{NodeIndex, NodeSet, Signature};

use super::frame::{Batch, Block};
use crate::engine::get_bitmap_byte_count;
use crate::workload::Workload;

/// The signature, the low byte of the first sequence number and the entry count.
const BATCH_HEADER_BYTES: usize = Signature::BYTES + 2;

#[derive(Clone, Default)]
struct DepotState {
    /// The latest consecutive entries that this node holds.
    received: Range<usize>,
    /// The first sequence number that is in no decoded block.
    next_sequence: usize,
    /// A batch that is not decoded yet, and its received coded bytes.
    partial_batch: Option<(Batch, usize)>,
}

/// A block that is not decoded yet.
struct PartialBlock {
    block: Rc<Block>,
    received_byte_count: usize,
}

pub struct Entries {
    workload: Rc<Workload>,
    own_index: NodeIndex,
    /// Whether received batches count as known symbols of a block's erasure code.
    reuses_batches: bool,
    depots: Vec<DepotState>,
    partial_blocks: BTreeMap<u64, PartialBlock>,
}

impl Entries {
    pub fn new(workload: Rc<Workload>, own_index: NodeIndex, reuses_batches: bool) -> Self {
        let depots = vec![DepotState::default(); workload.node_count];
        Self { workload, own_index, reuses_batches, depots, partial_blocks: BTreeMap::new() }
    }

    /// Returns the first own sequence number that is in no decoded block.
    pub fn get_next_sequence(&self) -> usize {
        self.depots[usize::from(self.own_index)].next_sequence
    }

    /// Returns the own entries from `first_sequence` that were submitted by `now_us` and fit in `max_byte_count`.
    pub fn build_batch(&self, first_sequence: usize, now_us: i64, max_byte_count: usize) -> Option<Batch> {
        let queue = self.workload.get_queue(self.own_index);
        let max_entry_byte_count = max_byte_count.checked_sub(BATCH_HEADER_BYTES)?;
        let end = queue.count_submitted(now_us).min(queue.find_end(first_sequence, max_entry_byte_count));
        (end > first_sequence).then(|| Batch {
            depot: self.own_index,
            sequences: first_sequence..end,
            byte_count: BATCH_HEADER_BYTES + queue.get_byte_count(first_sequence..end),
        })
    }

    pub fn handle_batch(&mut self, batch: &Batch) {
        let depot = &mut self.depots[usize::from(batch.depot)];
        if batch.sequences.start <= depot.received.end {
            depot.received.end = depot.received.end.max(batch.sequences.end);
        } else {
            depot.received = batch.sequences.clone();
        }
    }

    pub fn handle_batch_fragment(&mut self, batch: &Batch, byte_count: usize) {
        let partial_batch = &mut self.depots[usize::from(batch.depot)].partial_batch;
        let earlier_byte_count = partial_batch.take().filter(|(other, _)| other == batch).map_or(0, |(_, count)| count);
        if earlier_byte_count + byte_count >= batch.byte_count {
            self.handle_batch(batch);
        } else {
            *partial_batch = Some((batch.clone(), earlier_byte_count + byte_count));
        }
    }

    /// Returns the depots with received entries that are in no block yet.
    pub fn get_collected_depots(&self) -> NodeSet {
        (0..)
            .zip(&self.depots)
            .filter(|(_, depot)| depot.received.end > depot.next_sequence)
            .map(|pair| pair.0)
            .collect()
    }

    /// Returns, for each depot, the sequence number after its last received entry.
    pub fn get_acknowledgements(&self) -> Rc<[usize]> {
        self.depots.iter().map(|depot| depot.received.end).collect()
    }

    /// Builds the leader's block from all received entries and its own.
    pub fn build_block(&mut self, height: u64, now_us: i64) -> Block {
        let own_entry_count = self.workload.get_queue(self.own_index).count_submitted(now_us);
        self.depots[usize::from(self.own_index)].received.end = own_entry_count;
        let sequences: Vec<_> = self.depots.iter().map(|depot| depot.next_sequence..depot.received.end).collect();
        let digest = blake3::hash(format!("{height} {sequences:?}").as_bytes()).into();
        Block { height, digest, sequences }
    }

    /// Returns the size of the block's parts that only the leader holds: the proposal's signature, the sum of the
    /// depots' signatures, a depot bitmap and one entry count per batch.
    pub fn get_header_byte_count(&self, block: &Block) -> usize {
        let batch_count = block.sequences.iter().filter(|sequences| !sequences.is_empty()).count();
        2 * Signature::BYTES + get_bitmap_byte_count(self.depots.len()) + batch_count
    }

    /// Returns the size of the block's entries.
    pub fn get_body_byte_count(&self, block: &Block) -> usize {
        let batches = (0..).zip(&block.sequences);
        batches.map(|(depot, sequences)| self.workload.get_queue(depot).get_byte_count(sequences.clone())).sum()
    }

    fn get_unknown_byte_count(&self, depot_index: NodeIndex, sequences: &Range<usize>) -> usize {
        let (queue, depot) = (self.workload.get_queue(depot_index), &self.depots[usize::from(depot_index)]);
        let byte_count = queue.get_byte_count(sequences.clone());
        if !self.reuses_batches {
            return byte_count;
        }
        if depot_index == self.own_index {
            return 0;
        }
        let known = sequences.start.max(depot.received.start)..sequences.end.min(depot.received.end);
        let unknown_byte_count = byte_count - if known.is_empty() { 0 } else { queue.get_byte_count(known) };
        match &depot.partial_batch {
            Some((batch, count)) if batch.sequences == *sequences => unknown_byte_count.min(batch.byte_count - count),
            _ => unknown_byte_count,
        }
    }

    /// Returns how many more coded bytes the block at `height` needs, or `None` if no fragment of it was received.
    pub fn get_missing_byte_count(&self, height: u64) -> Option<usize> {
        let PartialBlock { block, received_byte_count } = self.partial_blocks.get(&height)?;
        let batches = (0..).zip(&block.sequences);
        let body_byte_count: usize = batches.map(|(depot, range)| self.get_unknown_byte_count(depot, range)).sum();
        Some((self.get_header_byte_count(block) + body_byte_count).saturating_sub(*received_byte_count))
    }

    /// Returns whether the fragment completes the block.
    pub fn handle_block_fragment(&mut self, block: &Rc<Block>, byte_count: usize) -> bool {
        let partial_block = PartialBlock { block: block.clone(), received_byte_count: 0 };
        self.partial_blocks.entry(block.height).or_insert(partial_block).received_byte_count += byte_count;
        self.get_missing_byte_count(block.height) == Some(0)
    }

    pub fn handle_decoded_block(&mut self, block: &Block) {
        self.partial_blocks.remove(&block.height);
        for (depot, sequences) in self.depots.iter_mut().zip(&block.sequences) {
            depot.next_sequence = depot.next_sequence.max(sequences.end);
        }
    }
}
