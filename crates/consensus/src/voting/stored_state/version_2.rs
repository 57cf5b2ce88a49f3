//! Reads the voting state from before leases had a pace and attestations had confirmations.

use serde::Deserialize;
use slotledger_crypto::{Digest, NodeIndex, NodeSet};
use slotledger_voting::ChainedVoter;

use super::state::{DecodeResult, VotingState};
use crate::timing::Slot;
use crate::wire::fields::node_set;
use crate::wire::{Attestation, Lease, Origin, Standby, Votes};

#[derive(Deserialize)]
struct StoredAttestation {
    origin: Origin,
    #[serde(with = "node_set")]
    required: NodeSet,
    lease: (u32, NodeIndex, Slot, Slot, Option<Standby>),
    votes: Votes,
}

impl From<StoredAttestation> for Attestation {
    fn from(StoredAttestation { origin, required, lease, votes }: StoredAttestation) -> Self {
        let (term, leader, start, end, standby) = lease;
        // Statements omit a pace of 0, so the stored votes still verify.
        let lease = Lease { term, leader, start, end, pace: 0, standby };
        Self { origin, required, lease, votes: votes.0, confirmations: None }
    }
}

#[derive(Deserialize)]
struct StoredState {
    height: u64,
    record: ChainedVoter<Digest>,
    boot_ids: Vec<u64>,
    slot: Slot,
    attestation: Option<StoredAttestation>,
}

/// Decodes the bytes after the version.
pub fn decode_state(bytes: &[u8]) -> DecodeResult<VotingState> {
    let (StoredState { height, record, boot_ids, slot, attestation }, rest) = postcard::take_from_bytes(bytes)?;
    let attestation = attestation.map(Attestation::from);
    VotingState { height, record, boot_ids, slot, attestation, block: None, binding: None, is_legacy: true }
        .decode_block(rest)
}
