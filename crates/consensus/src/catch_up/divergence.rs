//! Proves that this node executes the next block differently from a quorum (rule S9).
//!
//! A segment carries no hashes, so one that fails its certificate may as well be forged, and an attacker decides how
//! long the real one takes. The only proof is that more than f members sign another result for the same block.

use slotledger_crypto::{Digest, NodeIndex, NodeSet};
use slotledger_link::LocalTime;

use crate::timing::Slot;
use crate::wire::{DivergenceState, HashPrefix, SignedResult};

/// A node asks for results only after a mismatch this old, since the real block usually follows a forged one sooner.
const REQUEST_DELAY_US: i64 = 45_000_000;
const MAX_MISMATCH_COUNT: usize = 8;
/// An owner signs one result in this many rotations, which bounds the windows that false requests take.
const ROTATIONS_PER_RESULT: Slot = 3;

/// A served block that did not execute, or failed its certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mismatch {
    /// The block's height.
    pub height: u64,
    /// See [`compute_content_hash`](crate::statement::compute_content_hash).
    pub content_hash: Digest,
    /// The start of the block hash that this node computed, if the block executed.
    pub hash_prefix: Option<HashPrefix>,
}

/// The evidence at the node's next height.
#[derive(Default)]
pub struct Divergence {
    first_mismatch_time: Option<LocalTime>,
    /// Each mismatch with the members that have signed another result for it, the oldest first.
    mismatches: Vec<(Mismatch, NodeSet)>,
    is_confirmed: bool,
}

impl Divergence {
    pub fn record_mismatch(&mut self, mismatch: Mismatch, now: LocalTime) {
        self.first_mismatch_time.get_or_insert(now);
        if self.mismatches.iter().any(|(known, _)| *known == mismatch) {
            return;
        }
        if self.mismatches.len() >= MAX_MISMATCH_COUNT
            && let Some(index) = (0..self.mismatches.len()).min_by_key(|&index| self.mismatches[index].1.len())
        {
            self.mismatches.remove(index);
        }
        self.mismatches.push((mismatch, NodeSet::new()));
    }

    /// Returns the mismatch for which `result` of `signer` would be new evidence, if its signature is valid.
    pub fn find_mismatch(&self, signer: NodeIndex, result: &SignedResult) -> Option<Mismatch> {
        let is_evidence = |(mismatch, signers): &&(Mismatch, NodeSet)| {
            mismatch.content_hash.starts_with(&result.content_prefix)
                && mismatch.hash_prefix != Some(result.hash_prefix)
                && !signers.contains(signer)
        };
        self.mismatches.iter().find(is_evidence).map(|(mismatch, _)| *mismatch).filter(|_| !self.is_confirmed)
    }

    /// Records the verified result of the member `signer`. Returns whether it is the one that completes the proof.
    pub fn record_signer(&mut self, mismatch: &Mismatch, signer: NodeIndex, max_faulty: usize) -> bool {
        let Some((_, signers)) = self.mismatches.iter_mut().find(|(known, _)| known == mismatch) else { return false };
        signers.insert(signer);
        signers.len() > max_faulty && !std::mem::replace(&mut self.is_confirmed, true)
    }

    /// `is_lagging` says whether other nodes seem to have committed the height.
    pub fn get_state(&self, now: LocalTime, is_lagging: bool) -> DivergenceState {
        match self.first_mismatch_time {
            _ if self.is_confirmed => DivergenceState::Confirmed,
            Some(time) if is_lagging && now - time >= REQUEST_DELAY_US => DivergenceState::Suspected,
            _ => DivergenceState::None,
        }
    }
}

/// The height for which a peer has asked this node's result.
#[derive(Default)]
pub struct ResultRequests {
    height: Option<u64>,
    /// The first slot in which this node answers again.
    next_slot: Slot,
}

impl ResultRequests {
    pub fn record_request(&mut self, height: u64) {
        self.height = Some(height);
    }

    /// Removes and returns the requested height, if an answer is due in `slot`.
    pub fn take_height(&mut self, slot: Slot, node_count: usize) -> Option<u64> {
        let height = self.height.take_if(|_| slot >= self.next_slot)?;
        self.next_slot = slot.saturating_add(ROTATIONS_PER_RESULT * node_count as Slot);
        Some(height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forged_blocks_do_not_displace_a_mismatch_with_signers() {
        let create_mismatch = |byte| Mismatch { height: 1, content_hash: [byte; 32], hash_prefix: None };
        let mut divergence = Divergence::default();
        divergence.record_mismatch(create_mismatch(0), LocalTime(0));
        assert!(!divergence.record_signer(&create_mismatch(0), 1, 1));
        (1..100).for_each(|byte| divergence.record_mismatch(create_mismatch(byte), LocalTime(0)));
        assert_eq!(divergence.mismatches.len(), MAX_MISMATCH_COUNT);
        assert!(divergence.record_signer(&create_mismatch(0), 2, 1));
    }
}
