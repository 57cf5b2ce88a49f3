//! Serves checkpoints to nodes for which they are smaller than the blocks (rules S3 to S5).

use slotledger_ledger::CommitProof;

use super::Node;
use super::catch_up::MAX_FETCH_BYTES;
use crate::position::{PAGE_BYTES, Position, get_checkpoint_tag};
use crate::wire::{CheckpointOffer, Served, encode};
use crate::{CertifiedState, Checkpoint, Write};

/// The most blocks in an offer. Entries that a node sent before it fell behind commit in the first or the second.
const MAX_OFFERED_BLOCKS: usize = 4;
/// The bytes that an object needs for its kind and the length of one list.
const OBJECT_OVERHEAD_BYTES: usize = 3;

impl Node {
    /// Hands the state to the driver if `proof`, that of the block which has just been applied, is a checkpoint's.
    pub(super) fn save_due_checkpoint(&mut self, proof: CommitProof) {
        if self.options.is_checkpoint_height(proof.header.height) {
            self.request_write(Write::Checkpoint(Box::new(CertifiedState { ledger: self.ledger.clone(), proof })));
        }
    }

    /// Returns the position from which to serve a node that reports `position`, or `None` if this node cannot.
    pub(super) fn route_request(&self, position: u64) -> Option<u64> {
        let latest = self.block_store.get_checkpoints().pop();
        match Position::from_integer(position)? {
            Position::Blocks(height) if latest.is_some_and(|checkpoint| height < checkpoint.break_even_height) => {
                Some(Position::Offer(height).to_integer())
            }
            Position::Blocks(height) => (height < self.ledger.height()).then_some(position),
            Position::Offer(height) => (height < latest?.height()).then_some(position),
            Position::Page { tag, index } => self.find_checkpoint(tag, index).map(|_| position),
        }
    }

    /// Returns the checkpoint with `tag`, if it has a page at `page_index`.
    fn find_checkpoint(&self, tag: u64, page_index: usize) -> Option<Checkpoint> {
        let mut checkpoints = self.block_store.get_checkpoints().into_iter();
        let checkpoint = checkpoints.rfind(|checkpoint| get_checkpoint_tag(checkpoint.height()) == tag)?;
        (page_index < checkpoint.stream_bytes.div_ceil(PAGE_BYTES)).then_some(checkpoint)
    }

    /// Returns the offer for a node that knows the committee up to `height`: at least one of the changes that it lacks,
    /// and more up to `max_bytes`.
    pub(super) fn build_offer(&self, height: u64, max_bytes: usize) -> Option<Served> {
        let checkpoints = self.block_store.get_checkpoints();
        let latest = checkpoints.last()?;
        let mut offer = CheckpointOffer {
            blocks: self.collect_blocks(height + 1, MAX_OFFERED_BLOCKS, MAX_FETCH_BYTES / 2),
            committee_changes: Vec::new(),
            proof: latest.proof,
            stream_sizes: checkpoints.iter().map(|checkpoint| (checkpoint.height(), checkpoint.stream_bytes)).collect(),
        };
        let (mut total_bytes, mut changed_height) = (OBJECT_OVERHEAD_BYTES + encode(&offer).len(), height);
        while let Some(change) = self.block_store.get_committee_change(changed_height) {
            (total_bytes, changed_height) = (total_bytes + encode(&change).len(), change.proof.header.height);
            if changed_height >= latest.height() || total_bytes > max_bytes && !offer.committee_changes.is_empty() {
                break;
            }
            offer.committee_changes.push(Box::new(change));
        }
        Some(Served::CheckpointOffer(Box::new(offer)))
    }

    /// Returns the pages from `first_index` on that fit in `max_bytes`, and their number.
    pub(super) fn build_pages(&self, tag: u64, first_index: usize, max_bytes: usize) -> Option<(Served, u64)> {
        let checkpoint = self.find_checkpoint(tag, first_index)?;
        let (offset, room_bytes) = (first_index * PAGE_BYTES, max_bytes.saturating_sub(OBJECT_OVERHEAD_BYTES));
        let length = match checkpoint.stream_bytes - offset {
            rest_bytes if rest_bytes <= room_bytes => rest_bytes,
            _ => room_bytes / PAGE_BYTES * PAGE_BYTES,
        };
        let bytes = self.block_store.read_state_stream(checkpoint.height(), offset..offset + length)?;
        Some((Served::Pages(bytes), length.div_ceil(PAGE_BYTES) as u64))
    }
}
