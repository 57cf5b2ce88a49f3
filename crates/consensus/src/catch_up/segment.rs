//! Builds and verifies segments of the chain (rule S1).

use std::sync::Arc;

use slotledger_crypto::Scheme;
use slotledger_ledger::{Certificate, Ledger};
use slotledger_row_codec::{MAX_EXPANSION_FACTOR, RowModel};

use super::divergence::Mismatch;
use crate::chain::{AttestedBlock, Candidate, Chain};
use crate::statement::compute_content_hash;
use crate::voting::block_size::count_entry_bytes;
use crate::wire::{Rows, Segment, ServedBlock, Votes, get_hash_prefix};

/// The most stored entry bytes that a node encodes for one segment, or executes for one served block. It is the size of
/// the largest block that release 0.1 could commit.
const MAX_SEGMENT_ENTRY_BYTES: usize = 11_000 * MAX_EXPANSION_FACTOR;

/// Iterates over the committed blocks that a segment after `base_height` can hold.
pub(crate) fn iter_served_blocks(chain: &Chain, base_height: u64) -> impl Iterator<Item = ServedBlock> {
    let (model, mut free_bytes) = (chain.load_model(base_height + 1), MAX_SEGMENT_ENTRY_BYTES);
    (base_height + 1..=chain.height()).map_while(move |height| {
        let certified = chain.get_block(height)?;
        free_bytes = free_bytes.checked_sub(count_entry_bytes(&certified.block))?;
        let Certificate { round, aggregate, child_hash } = certified.certificate;
        Some(ServedBlock {
            rows: Rows::new(&certified.block.batches, &model),
            round,
            child_hash,
            votes: Votes(aggregate),
        })
    })
}

/// Returns the `block_count` blocks after `base_height`, of which the last may be the tip, if `chain` has them all and
/// their entries do not exceed the limit of a segment.
pub fn build_segment(chain: &Chain, base_height: u64, block_count: u8) -> Option<Segment> {
    let last_height = base_height.checked_add(block_count.into()).filter(|&height| height <= chain.height() + 1)?;
    let committed_count = last_height.min(chain.height()).saturating_sub(base_height) as usize;
    let blocks = Vec::from_iter(iter_served_blocks(chain, base_height).take(committed_count).map(Box::new));
    if blocks.len() < committed_count {
        return None;
    }
    let tip = if last_height > chain.height() { Some(chain.find_attested_block()?) } else { None };
    let encode_rows = |tip: &AttestedBlock| Rows::new(&tip.candidate.block.batches, &chain.load_model(base_height + 1));
    let tip = tip.map(|tip| Box::new((encode_rows(tip), tip.attestation)));
    Some(Segment::Chain { base_height, blocks, tip })
}

/// Returns the certificate of the block after `base_height`, if `chain` has committed that block (rule S13).
pub(crate) fn build_certificate_segment(chain: &Chain, base_height: u64) -> Option<Segment> {
    let Certificate { round, aggregate, child_hash } = chain.get_block(base_height.checked_add(1)?)?.certificate;
    Some(Segment::Certificate { base_height, round, child_hash, votes: Votes(aggregate) })
}

/// The valid blocks at the start of a segment that are new to a node.
#[derive(Default)]
pub struct VerifiedSegment {
    /// The committed blocks.
    pub commits: Vec<(Arc<Candidate>, Certificate)>,
    /// The attested block after them.
    pub tip: Option<AttestedBlock>,
    /// The first block that this node cannot execute, or whose certificate does not match the result.
    pub mismatch: Option<Mismatch>,
}

fn is_certified(candidate: &Candidate, certificate: &Certificate, scheme: &Scheme) -> bool {
    let Candidate { parent, block, ledger, .. } = candidate;
    let (block_hash, state_root) = (candidate.hash(), ledger.state_root());
    certificate.verify(scheme, parent.committee(), &parent.chain_id(), block.height, &block_hash, &state_root).is_ok()
}

/// Returns the commit of `tip`, if `segment` is its valid certificate. Another block may have replaced the tip, so a
/// failure is no mismatch.
pub(crate) fn verify_certificate_segment(
    segment: &Segment,
    tip: Option<Arc<Candidate>>,
    scheme: &Scheme,
) -> VerifiedSegment {
    let &Segment::Certificate { round, child_hash, votes, .. } = segment else { return VerifiedSegment::default() };
    let certificate = Certificate { round, aggregate: votes.0, child_hash };
    let commit = tip.filter(|tip| is_certified(tip, &certificate, scheme)).map(|tip| (tip, certificate));
    VerifiedSegment { commits: Vec::from_iter(commit), ..VerifiedSegment::default() }
}

/// Executes the blocks of `segment` that follow `ledger`, and verifies their proofs.
pub fn verify_segment(segment: &Segment, mut ledger: Ledger, model: &RowModel, scheme: &Scheme) -> VerifiedSegment {
    let mut verified = VerifiedSegment::default();
    let Segment::Chain { base_height, blocks, tip } = segment else { return verified };
    let mut height = *base_height;
    let decode_block = |rows: &Rows, height| {
        rows.decode_block(height, model).filter(|block| count_entry_bytes(block) <= MAX_SEGMENT_ENTRY_BYTES)
    };
    for ServedBlock { rows, round, child_hash, votes } in blocks.iter().map(Box::as_ref) {
        height += 1;
        if height > ledger.height() {
            let Some(block) = decode_block(rows, height) else { return verified };
            let certificate = Certificate { round: *round, aggregate: votes.0, child_hash: *child_hash };
            let result = Candidate::execute(&ledger, block.clone()).ok();
            let Some(candidate) = result.as_ref().filter(|candidate| is_certified(candidate, &certificate, scheme))
            else {
                let hash_prefix = result.map(|candidate| get_hash_prefix(&candidate.hash()));
                let mismatch = Mismatch { height, content_hash: compute_content_hash(&block), hash_prefix };
                return VerifiedSegment { mismatch: Some(mismatch), ..verified };
            };
            ledger = candidate.ledger.clone();
            verified.commits.push((candidate.clone(), certificate));
        }
    }
    verified.tip = tip.as_deref().and_then(|(rows, attestation)| {
        let block = decode_block(rows, height + 1)?;
        AttestedBlock { candidate: Candidate::execute(&ledger, block).ok()?, attestation: *attestation }
            .verify(scheme)
            .ok()
    });
    verified
}
