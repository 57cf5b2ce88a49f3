//! The current format of the stored state.

use serde::{Deserialize, Serialize};
use slotledger_core_api::DiskState;
use slotledger_crypto::Digest;
use slotledger_ledger::Block;
use slotledger_voting::ChainedVoter;

use crate::timing::Slot;
use crate::wire::{Attestation, encode};

pub(super) const FORMAT_VERSION: u8 = 4;

/// The votes at the latest height at which a key has voted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteRecord {
    /// The height of the votes; 0 if the key has not voted.
    pub height: u64,
    pub votes: ChainedVoter<Digest>,
    /// Whether a lost disk wrote the record, so that the key may have later votes.
    pub is_incomplete: bool,
}

/// Ties a voting state to the vote record of its key (rule R3).
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordBinding {
    pub key_hash: Digest,
    /// The records that are consistent with the state. The record is written second, so it may be an earlier one.
    pub records: Vec<Option<VoteRecord>>,
    pub origin: DiskOrigin,
}

/// The variant of [`DiskState`] that the boot ids of a voting state belong to, if it has any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskOrigin {
    Lost,
    Founding,
    Legacy,
}

/// What must be on disk before a vote is sent.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VotingState {
    /// The height of the votes.
    pub height: u64,
    pub record: ChainedVoter<Digest>,
    /// The value of [`DiskState::boot_ids`].
    pub boot_ids: Vec<u64>,
    /// The slot of the write. A grid that the node founds later starts after it.
    pub slot: Slot,
    /// The notarization of `block`, from the lock's round or a later one.
    pub attestation: Option<Attestation>,
    /// The notarized block. It follows the other fields in its own encoding.
    #[serde(skip)]
    pub block: Option<Block>,
    /// It precedes the other fields, from version 4 on.
    #[serde(skip)]
    pub binding: Option<RecordBinding>,
    /// The value of [`predates_vote_record`](crate::predates_vote_record) for the stored bytes.
    #[serde(skip)]
    pub is_legacy: bool,
}

pub(super) type DecodeResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

impl VotingState {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = encode(&(FORMAT_VERSION, &self.binding, self));
        self.block.iter().for_each(|block| block.write_to(&mut bytes));
        bytes
    }

    /// Returns the state of the disk at the time of the write.
    pub fn get_disk_state(&self) -> DiskState {
        match self.binding.as_ref().map(|binding| binding.origin) {
            _ if self.boot_ids.is_empty() && self.is_legacy => DiskState::Legacy(Vec::new()),
            _ if self.boot_ids.is_empty() => DiskState::Confirmed,
            Some(DiskOrigin::Founding) => DiskState::Founding(self.boot_ids.clone()),
            Some(DiskOrigin::Legacy) => DiskState::Legacy(self.boot_ids.clone()),
            Some(DiskOrigin::Lost) | None => DiskState::Lost(self.boot_ids.clone()),
        }
    }

    /// Returns the state with the block at the start of `bytes`, if it has an attestation.
    pub(super) fn decode_block(self, bytes: &[u8]) -> DecodeResult<Self> {
        let block = self.attestation.map(|_| Block::split_first(bytes)).transpose()?.map(|(block, _)| block);
        Ok(Self { block, ..self })
    }
}
