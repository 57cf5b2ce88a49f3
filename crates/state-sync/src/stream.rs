//! Reorders the segments of one state stream and verifies its units (rule S6).

use std::collections::BTreeMap;

use slotledger_ledger::{CheckpointError, CommitProof, Ledger, StateDownload};

use crate::SEGMENT_BYTES;

/// A laggard keeps a segment that is fewer than this many ahead of the first that it lacks. That takes at most
/// 5 MB, and lets it use the rest of a transfer that it has fallen behind.
pub const REORDER_WINDOW_SEGMENTS: u32 = 2048;

pub struct StreamReceiver {
    pub proof: CommitProof,
    pub state: StateDownload,
    /// Unverified segments after a missing one.
    waiting_segments: BTreeMap<u32, Vec<u8>>,
}

impl StreamReceiver {
    /// `proof` is verified, and `ledger` is the state that the node holds meanwhile.
    pub fn new(proof: CommitProof, ledger: &Ledger) -> Self {
        Self { proof, state: StateDownload::with_base(proof.header, ledger), waiting_segments: BTreeMap::new() }
    }

    pub fn height(&self) -> u64 {
        self.proof.header.height
    }

    pub fn get_next_index(&self) -> u32 {
        (self.state.get_offset() / SEGMENT_BYTES) as u32 + 1
    }

    /// Appends the units that the segment completes to `verified_units`. After an error, the next index is that of the
    /// invalid unit's start.
    pub fn add_segment(
        &mut self,
        index: u32,
        bytes: &[u8],
        verified_units: &mut Vec<u8>,
    ) -> Result<(), CheckpointError> {
        let mut next_index = self.get_next_index();
        if (next_index..next_index + REORDER_WINDOW_SEGMENTS).contains(&index) {
            self.waiting_segments.insert(index, bytes.to_vec());
        }
        while let Some(bytes) = self.waiting_segments.remove(&next_index) {
            let new_bytes = bytes.get(self.state.get_offset() % SEGMENT_BYTES..).unwrap_or_default();
            self.state.append_bytes(new_bytes, verified_units)?;
            if bytes.len() < SEGMENT_BYTES {
                // The stream ends here, so a unit that is still incomplete has a forged length.
                self.state.discard_overrun(self.state.get_offset());
                break;
            }
            next_index += 1;
        }
        Ok(())
    }
}
