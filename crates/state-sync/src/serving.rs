//! Builds the segments of the checkpoints on disk (rules S4 and S5).

use serde::{Deserialize, Serialize};
use slotledger_core_api::BlockStore;
use slotledger_ledger::{CommitProof, CommitteeChange};

use crate::{SEGMENT_BYTES, SegmentId};

/// Proves the server's latest checkpoint to a laggard.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    /// The first of the changes that the laggard lacks.
    pub committee_changes: Vec<CommitteeChange>,
    pub proof: CommitProof,
    /// The heights of all checkpoints that the server has.
    pub served_heights: Vec<u64>,
}

pub fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("proofs are serializable")
}

/// Returns the offer for a node at `laggard_height`, if the latest checkpoint in `store` is smaller than the blocks up
/// to it, or if `store` lacks one of those.
pub fn choose_checkpoint(store: &dyn BlockStore, laggard_height: u64) -> Option<SegmentId> {
    let checkpoint = store.get_checkpoints().pop()?;
    (laggard_height < checkpoint.break_even_height).then_some(SegmentId { height: laggard_height, index: 0 })
}

/// Returns the segment `id`, if `store` has it.
pub fn get_segment(store: &dyn BlockStore, id: SegmentId) -> Option<Vec<u8>> {
    if id.is_offer() {
        return build_offer(store, id.height);
    }
    let checkpoint = store.get_checkpoints().into_iter().find(|checkpoint| checkpoint.height() == id.height)?;
    let offset = (id.index as usize - 1).checked_mul(SEGMENT_BYTES)?;
    let length = checkpoint.stream_bytes.checked_sub(offset)?.min(SEGMENT_BYTES);
    store.read_state_stream(id.height, offset..offset + length)
}

/// Returns an offer with at least one of the changes above `known_height`, and more up to the segment size.
fn build_offer(store: &dyn BlockStore, known_height: u64) -> Option<Vec<u8>> {
    let checkpoints = store.get_checkpoints();
    let latest = checkpoints.last().filter(|checkpoint| checkpoint.height() > known_height)?;
    let served_heights = checkpoints.iter().map(|checkpoint| checkpoint.height()).collect();
    let mut offer = Offer { committee_changes: Vec::new(), proof: latest.proof, served_heights };
    let (mut total_bytes, mut changed_height) = (encode_value(&offer).len(), known_height);
    while let Some(change) = store.get_committee_change(changed_height) {
        (total_bytes, changed_height) = (total_bytes + encode_value(&change).len(), change.proof.header.height);
        if changed_height >= latest.height() || total_bytes >= SEGMENT_BYTES && !offer.committee_changes.is_empty() {
            break;
        }
        offer.committee_changes.push(change);
    }
    Some(encode_value(&offer))
}
