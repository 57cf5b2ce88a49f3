//! Committed blocks and what is needed to verify them.

use serde::{Deserialize, Serialize};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{BlockSalt, Certificate, CertifiedBlock, DecodeError, EncodedEntry, EntryRequest, Header};
use utoipa::ToSchema;

use crate::{HistoryGap, Verdict};

/// A committed block.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BlockReply {
    /// The block's height.
    pub height: u64,
    /// The hash of `header`, in hexadecimal.
    pub block_hash: String,
    /// The root of the state after the block, in hexadecimal.
    pub state_root: String,
    /// Whether the node has a `stale_reason`. This block is final in either case.
    pub stale: bool,
    /// The fields that `block_hash` covers.
    #[schema(value_type = Object)]
    pub header: Header,
    /// The entries in order of execution.
    pub entries: Vec<BlockEntry>,
    /// The salt of the hashes in `header`, in hexadecimal, and then the root of the block's card tree if it has one; null
    /// for an empty block and under rule version 1.
    #[schema(value_type = Option<String>)]
    pub salt: Option<BlockSalt>,
    /// `round`, an optional `child_hash`, and `aggregate` with `signers` and `signature`.
    #[schema(value_type = Object)]
    pub certificate: Certificate,
}

/// An entry of a block.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BlockEntry {
    /// The index in the block.
    pub index: usize,
    /// The submitting depot.
    #[schema(value_type = u16)]
    pub depot: NodeIndex,
    /// The bytes that `entries_hash` covers, in hexadecimal.
    #[schema(value_type = String)]
    pub encoded: EncodedEntry,
    /// The entry's fields.
    #[serde(flatten)]
    #[schema(value_type = Object)]
    pub entry: EntryRequest,
    /// The entry's effect.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The depot's name.
    pub depot_name: String,
    /// The token holder whom the depot named.
    pub submitted_by: Option<String>,
}

/// The reply to `GET /v1/committee/changes`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CommitteeChanges {
    /// The changes by ascending height.
    pub changes: Vec<CommitteeChangeReply>,
    /// The node's gaps that start before rule version 3. In these, `changes` may lack changes that cancel each other.
    pub unproven_gaps: Vec<HistoryGap>,
}

/// A block that changed the committee.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = CommitteeChange)]
pub struct CommitteeChangeReply {
    /// The block's height. The previous committee signed it.
    pub height: u64,
    /// The block's header. It is available even if the block is in a gap.
    #[schema(value_type = Object)]
    pub header: Header,
    /// The block's certificate.
    #[schema(value_type = Object)]
    pub certificate: Certificate,
    /// `public_keys` and `weights`, by depot. Weight 0 marks a suspended or removed depot.
    // It stays JSON, because parsing a `Committee` validates every key.
    #[schema(value_type = Object)]
    pub committee: serde_json::Value,
}

/// Decodes a reply of `GET /v1/history`. It does not verify the blocks.
pub fn decode_history(mut body: &[u8]) -> Result<Vec<CertifiedBlock>, DecodeError> {
    let mut blocks = Vec::new();
    while !body.is_empty() {
        let (length, remainder) = body.split_first_chunk().ok_or(DecodeError::Truncated)?;
        let bytes;
        (bytes, body) =
            remainder.split_at_checked(u32::from_be_bytes(*length) as usize).ok_or(DecodeError::Truncated)?;
        blocks.push(CertifiedBlock::from_bytes(bytes)?);
    }
    Ok(blocks)
}
