//! The stored form of a node's votes and lock (rule V6).

use serde::{Deserialize, Serialize};
use slotledger_core_api::{DiskState, SetupError};
use slotledger_crypto::Digest;
use slotledger_ledger::Block;
use slotledger_voting::ChainedVoter;

use crate::timing::Slot;
use crate::vote_record::VoteRecord;
use crate::wire::{Attestation, encode};

mod version_1;
mod version_2;

const FORMAT_VERSION: u8 = 4;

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
    /// The value of [`predates_vote_record`] for the stored bytes.
    #[serde(skip)]
    pub is_legacy: bool,
}

impl VotingState {
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = encode(&(FORMAT_VERSION, &self.binding, self));
        self.block.iter().for_each(|block| block.write_to(&mut bytes));
        bytes
    }

    /// Decodes the state of a node whose ledger ends at `ledger_height`. Votes at committed heights are dropped.
    pub fn from_bytes(bytes: &[u8], ledger_height: u64) -> Result<Self, SetupError> {
        let state = match bytes {
            [1, content @ ..] => version_1::decode_state(content),
            [2, content @ ..] => version_2::decode_state(content),
            [3, content @ ..] => decode_state(content),
            [FORMAT_VERSION, content @ ..] => decode_bound_state(content),
            [version, ..] => return Err(SetupError::UnknownVersion(*version)),
            [] => Err("the state is empty".into()),
        };
        let state = Self { is_legacy: predates_vote_record(bytes), ..state.map_err(SetupError::CorruptVotingState)? };
        match state.height.cmp(&(ledger_height + 1)) {
            std::cmp::Ordering::Less => {
                Ok(Self { record: ChainedVoter::default(), attestation: None, block: None, ..state })
            }
            std::cmp::Ordering::Equal => Ok(state),
            std::cmp::Ordering::Greater => {
                Err(SetupError::MissingBlocks { voting_height: state.height, ledger_height })
            }
        }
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
    fn decode_block(self, bytes: &[u8]) -> DecodeResult<Self> {
        let block = self.attestation.map(|_| Block::split_first(bytes)).transpose()?.map(|(block, _)| block);
        Ok(Self { block, ..self })
    }
}

type DecodeResult<T> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

fn decode_state(bytes: &[u8]) -> DecodeResult<VotingState> {
    let (state, rest): (VotingState, _) = postcard::take_from_bytes(bytes)?;
    state.decode_block(rest)
}

fn decode_bound_state(bytes: &[u8]) -> DecodeResult<VotingState> {
    let (binding, rest) = postcard::take_from_bytes(bytes)?;
    Ok(VotingState { binding, ..decode_state(rest)? })
}

/// Returns whether the stored voting state in `bytes` is from a release that kept no vote record.
pub fn predates_vote_record(bytes: &[u8]) -> bool {
    matches!(bytes, [1..=3, ..])
}

/// Returns the stored voting state of a disk that is confirmed (rule R3) and has no votes after `ledger_height`. It is
/// for a simulation that starts with a history.
pub fn encode_idle_voting_state(ledger_height: u64) -> Vec<u8> {
    VotingState { height: ledger_height + 1, ..VotingState::default() }.to_bytes()
}
