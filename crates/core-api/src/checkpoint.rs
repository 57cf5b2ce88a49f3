//! The checkpoints that a driver keeps for serving, and the choice between one and the blocks (rules S3 and S4).

use serde::{Deserialize, Serialize};
use slotledger_crypto::Signature;
use slotledger_ledger::{CertifiedBlock, CommitProof, Committee, CommitteeChange, Ledger};

use crate::SubmissionNumber;

/// The number of checkpoints that a driver keeps, so that a download outlasts the creation of the next.
pub const RETAINED_CHECKPOINT_COUNT: usize = 2;

/// A state with the proof of its commit.
#[derive(Clone, Debug)]
pub struct CertifiedState {
    /// The state.
    pub ledger: Ledger,
    /// The proof of the ledger's header.
    pub proof: CommitProof,
}

/// A downloaded state that replaces the node's own. The node has none of the blocks in between.
#[derive(Clone, Debug)]
pub struct Installation {
    /// The new state.
    pub state: CertifiedState,
    /// The first of the skipped heights. The last is the state's own.
    pub first_height: u64,
    /// The changes of the committee at the skipped heights, each with its result.
    pub committee_changes: Vec<(CommitteeChange, Committee)>,
    /// Whether the state proves that `committee_changes` is complete. Earlier rules than version 3 count no changes.
    pub has_all_changes: bool,
    /// Whether the skipped blocks have entries of this depot, which this disk may never have held. If so, a retry whose
    /// `first_tried_height` is below the state's height must be answered `unknown`.
    pub has_own_entries: bool,
    /// The pending entries that may be in the skipped blocks. The core has dropped them; answer `unknown` for them.
    pub unknown_tickets: Vec<SubmissionNumber>,
    /// See [`PendingQueue::is_last_sender`](crate::PendingQueue::is_last_sender).
    pub is_last_sender: bool,
}

/// Describes a state stream that the node can serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The proof of the state's header.
    pub proof: CommitProof,
    /// The size of the output of [`Ledger::write_state_stream`].
    pub stream_bytes: usize,
    /// The lowest height from which the node has the blocks up to the checkpoint, and they are the smaller transfer.
    pub break_even_height: u64,
}

impl Checkpoint {
    /// Describes the stream of `stream_bytes` for `proof`. It reads blocks of about that size through `get_block`.
    pub fn new(
        proof: CommitProof,
        stream_bytes: usize,
        mut get_block: impl FnMut(u64) -> Option<CertifiedBlock>,
    ) -> Self {
        let (mut height, mut remaining_bytes) = (proof.header.height, stream_bytes + size_of::<CommitProof>());
        while height > 0
            && let Some(block) = get_block(height)
            && let Some(rest_bytes) = remaining_bytes.checked_sub(estimate_served_bytes(&block))
        {
            (height, remaining_bytes) = (height - 1, rest_bytes);
        }
        Self { proof, stream_bytes, break_even_height: height }
    }

    /// Returns the height of the state.
    pub fn height(&self) -> u64 {
        self.proof.header.height
    }
}

/// Returns the approximate size of `certified` on air: its entries, a length for each batch, and its certificate.
fn estimate_served_bytes(certified: &CertifiedBlock) -> usize {
    let batches = &certified.block.batches;
    let entry_bytes: usize = batches.iter().flat_map(|batch| &batch.entries).map(|entry| entry.as_bytes().len()).sum();
    let node_set_bytes = 1 + certified.certificate.aggregate.signers.len().div_ceil(8);
    entry_bytes + batches.len() + 2 * node_set_bytes + Signature::BYTES
}
