//! Each depot's recent rate of entries, as the committed blocks show it. A new leader sizes its first grants by it.

use slotledger_crypto::MAX_NODE_COUNT;
use slotledger_ledger::Block;

use crate::queue::{count_block_bytes, count_entry_bytes};

/// The share of the sums that each block leaves.
const DECAY: f64 = 0.8;
/// Blocks that a laggard commits in a row took longer than it seems, and one after a stall holds only a part of it.
const MIN_BLOCK_S: f64 = 4.0;
const MAX_BLOCK_S: f64 = 15.0;

pub struct Load {
    /// Decaying sums of each depot's bytes, and of the time in which they were submitted.
    depot_bytes: Vec<f64>,
    duration_s: f64,
    /// The bytes of entries in the last block, and in its largest batch.
    pub last_block_bytes: usize,
    pub last_batch_bytes: usize,
}

impl Load {
    pub fn new() -> Self {
        Self {
            depot_bytes: vec![0.0; MAX_NODE_COUNT],
            duration_s: MIN_BLOCK_S,
            last_block_bytes: 0,
            last_batch_bytes: 0,
        }
    }

    /// Records `block`, which committed `interval_us` after the one before.
    pub fn record_block(&mut self, block: &Block, interval_us: i64) {
        self.depot_bytes.iter_mut().for_each(|bytes| *bytes *= DECAY);
        self.duration_s = self.duration_s * DECAY + (interval_us as f64 / 1e6).clamp(MIN_BLOCK_S, MAX_BLOCK_S);
        (self.last_block_bytes, self.last_batch_bytes) = (count_block_bytes(block), 0);
        for batch in &block.batches {
            let bytes = count_entry_bytes(&batch.entries);
            self.depot_bytes[usize::from(batch.depot)] += bytes as f64;
            self.last_batch_bytes = self.last_batch_bytes.max(bytes);
        }
    }

    /// Returns each depot's rate in bytes per second.
    pub fn get_rates(&self) -> Vec<f64> {
        self.depot_bytes.iter().map(|bytes| bytes / self.duration_s).collect()
    }
}
