//! The limits on a new block. Any node must be able to serve it, and any leader to propose it again.

use slotledger_ledger::{Batch, Block};
use slotledger_row_codec::RowModel;

use crate::dissemination::erasure::MAX_SOURCE_COUNT;
use crate::schedule::get_segment_symbol_bytes;
use crate::timing::Timing;

/// The most stored entry bytes of a new block. It bounds the cost of executing one.
pub const MAX_BLOCK_BYTES: usize = 100_000;
/// An upper bound on everything but the rows in a segment of one block, or in a proposal.
const OBJECT_OVERHEAD_BYTES: usize = 384;
/// An upper bound on the length prefix of a batch's rows.
const BATCH_OVERHEAD_BYTES: usize = 3;

/// Returns the stored size of the entries of `block`.
pub fn count_entry_bytes(block: &Block) -> usize {
    block.iter_entries().map(|(_, entry)| entry.as_bytes().len()).sum()
}

/// The room that is left in a block.
#[derive(Clone, Copy, Debug)]
pub struct BlockCapacity {
    entry_bytes: usize,
    row_bytes: usize,
}

impl BlockCapacity {
    /// Returns the room in an empty block.
    pub fn new(timing: &Timing) -> Self {
        let row_bytes =
            (MAX_SOURCE_COUNT * get_segment_symbol_bytes(timing, usize::MAX)).saturating_sub(OBJECT_OVERHEAD_BYTES);
        Self { entry_bytes: MAX_BLOCK_BYTES, row_bytes }
    }

    /// Reserves room for `batch` and returns true, if it fits. `model` is that of the block's height.
    ///
    /// The batch is encoded again, because its sender may have chosen a shorter encoding than later senders will.
    pub fn reserve_batch(&mut self, batch: &Batch, model: &RowModel) -> bool {
        let entry_bytes: usize = batch.entries.iter().map(|entry| entry.as_bytes().len()).sum();
        let row_bytes = model.encode(&batch.entries).len() + BATCH_OVERHEAD_BYTES;
        let has_room = entry_bytes <= self.entry_bytes && row_bytes <= self.row_bytes;
        if has_room {
            *self = Self { entry_bytes: self.entry_bytes - entry_bytes, row_bytes: self.row_bytes - row_bytes };
        }
        has_room
    }
}
