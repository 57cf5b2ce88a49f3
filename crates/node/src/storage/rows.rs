//! The values in the database's `data` columns. SQLite has no checksums of its own, so each value carries one.

use rusqlite::{Connection, Params};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slotledger_core_api::{Commit, Ticket};
use slotledger_crypto::Digest;
use slotledger_ledger::{BlockSalt, CertifiedBlock, EncodedEntry, Outcome};

use super::StorageFault;

/// An entry that this node accepted, and what became of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Submission {
    #[serde(skip)]
    pub ticket: Ticket,
    /// The client's name for the entry; `None` if the node generated it.
    #[serde(skip)]
    pub id: Option<String>,
    pub entry: EncodedEntry,
    /// The name of the token's holder.
    pub submitted_by: String,
    pub submitted_unix_ms: u64,
    pub state: SubmissionState,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SubmissionState {
    Pending,
    /// An earlier try may have committed from a disk that is lost.
    Unknown,
    Committed(Position, Outcome),
}

/// The location of a committed entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Position {
    pub height: u64,
    /// The index in the block.
    pub index: usize,
    /// The index among all entries of this depot.
    pub sequence: u64,
}

impl Submission {
    pub(super) fn encode_row(&self) -> Vec<u8> {
        let bytes = postcard::to_stdvec(self).expect("a submission is serializable");
        append_checksum(&get_submission_key(self.ticket, &self.id), bytes)
    }

    pub(super) fn decode_row(ticket: Ticket, id: Option<String>, data: &[u8]) -> Result<Self, StorageFault> {
        strip_checksum(&get_submission_key(ticket, &id), data)
            .and_then(|bytes| postcard::from_bytes(bytes).ok())
            .map(|submission| Self { ticket, id, ..submission })
            .ok_or_else(|| StorageFault::Corrupt(format!("submission {ticket} fails its checksum")))
    }
}

pub(super) fn select_submissions(
    connection: &Connection,
    clause: &str,
    parameters: impl Params,
) -> Result<Vec<Submission>, StorageFault> {
    connection
        .prepare_cached(&format!("SELECT ticket, id, data FROM submissions WHERE {clause}"))?
        .query_and_then(parameters, |row| Submission::decode_row(row.get(0)?, row.get(1)?, &row.get::<_, Vec<u8>>(2)?))?
        .collect()
}

fn get_submission_key(ticket: Ticket, id: &Option<String>) -> Vec<u8> {
    [&ticket.to_le_bytes(), id.as_deref().unwrap_or_default().as_bytes()].concat()
}

/// A block with the outcomes of its entries.
pub(crate) struct StoredBlock {
    pub block: CertifiedBlock,
    /// The one field of the header that only an execution can compute.
    pub effects_hash: Digest,
    pub salt: Option<BlockSalt>,
    /// The outcomes other than "applied", by ascending entry index.
    rejections: Vec<(usize, Outcome)>,
}

impl StoredBlock {
    pub fn get_outcome(&self, entry_index: usize) -> &Outcome {
        let position = self.rejections.binary_search_by_key(&entry_index, |(index, _)| *index);
        position.map_or(&Outcome::Applied, |position| &self.rejections[position].1)
    }

    pub(super) fn encode_row(commit: &Commit) -> Vec<u8> {
        let rejections: Vec<_> =
            commit.outcomes.iter().enumerate().filter(|(_, outcome)| **outcome != Outcome::Applied).collect();
        let mut bytes =
            postcard::to_stdvec(&(commit.header.effects_hash, rejections)).expect("outcomes are serializable");
        bytes.extend(BlockSalt::encode_prefix(commit.salt));
        bytes.extend(commit.block.to_bytes());
        append_checksum(&commit.block.block.height.to_le_bytes(), bytes)
    }

    pub(super) fn decode_row(height: u64, data: &[u8]) -> Result<Self, StorageFault> {
        strip_checksum(&height.to_le_bytes(), data)
            .and_then(|bytes| {
                let ((effects_hash, rejections), block_bytes) = postcard::take_from_bytes(bytes).ok()?;
                let (salt, block_bytes) = BlockSalt::split_prefix(block_bytes);
                Some(Self { block: CertifiedBlock::from_bytes(block_bytes).ok()?, effects_hash, salt, rejections })
            })
            .ok_or_else(|| StorageFault::Corrupt(format!("block {height} fails its checksum")))
    }
}

/// Encodes the `data` of the row with `key`.
pub(super) fn encode_value(key: &[u8], value: &impl Serialize) -> Vec<u8> {
    append_checksum(key, postcard::to_stdvec(value).expect("a row's value is serializable"))
}

/// Decodes the output of [`encode_value`] from a row of `table`.
pub(super) fn decode_value<T: DeserializeOwned>(table: &str, key: &[u8], data: &[u8]) -> Result<T, StorageFault> {
    let value = strip_checksum(key, data).and_then(|bytes| postcard::from_bytes(bytes).ok());
    value.ok_or_else(|| StorageFault::Corrupt(format!("a row of {table} fails its checksum")))
}

pub(super) fn append_checksum(key: &[u8], mut bytes: Vec<u8>) -> Vec<u8> {
    let checksum = compute_checksum(key, &bytes);
    bytes.extend(checksum);
    bytes
}

pub(super) fn strip_checksum<'a>(key: &[u8], data: &'a [u8]) -> Option<&'a [u8]> {
    let (bytes, checksum) = data.split_last_chunk()?;
    (*checksum == compute_checksum(key, bytes)).then_some(bytes)
}

fn compute_checksum(key: &[u8], bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(key);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}
