//! The values in the database's `data` columns. SQLite has no checksums of its own, so each value carries one.

use std::io::Read;

use flate2::Compression;
use flate2::bufread::{DeflateDecoder, DeflateEncoder};
use rusqlite::{Connection, OptionalExtension, Params};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slotledger_core_api::{Commit, SubmissionNumber};
use slotledger_crypto::Digest;
use slotledger_ledger::{BlockSalt, CertifiedBlock, Date, Movement, Outcome};
use slotledger_replica::{Submission, SubmissionContext};

use super::copies::compare_keys;
use super::error::StorageFault;

/// Precedes a submission's context. No source starts with it, since it is not valid in UTF-8.
const CONTEXT_MARKER: u8 = 0xff;

/// Precedes a submission's decision. It is not valid in UTF-8 either.
const DECISION_MARKER: u8 = 0xfe;

/// Precedes [`SubmissionContext::committed_unix_ms`]. No UTF-8 text starts with it.
const COMMIT_TIME_MARKER: u8 = 0xfd;

/// The request's hash, the context, the decision, the commit time and the source, if there are any, follow the other fields.
pub(super) fn encode_submission(submission: &Submission) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(submission).expect("a submission is serializable");
    bytes.extend(submission.request_hash.iter().flatten());
    if submission.request_hash.is_some() && submission.context != SubmissionContext::default() {
        bytes = postcard::to_extend(&(CONTEXT_MARKER, submission.context), bytes).expect("a context is serializable");
    }
    if let Some(decision) = submission.decision.as_ref().filter(|_| submission.request_hash.is_some()) {
        bytes = postcard::to_extend(&(DECISION_MARKER, decision), bytes).expect("a decision is serializable");
    }
    if let Some(unix_ms) = submission.context.committed_unix_ms.filter(|_| submission.request_hash.is_some()) {
        bytes = postcard::to_extend(&(COMMIT_TIME_MARKER, unix_ms), bytes).expect("a time is serializable");
    }
    bytes.extend(submission.source.iter().flat_map(|source| source.bytes()));
    append_checksum(&get_submission_key(submission.ticket, &submission.id), bytes)
}

pub(super) fn decode_submission(
    ticket: SubmissionNumber,
    id: Option<String>,
    data: &[u8],
) -> Result<Submission, StorageFault> {
    let (submission, rest) = strip_checksum(&get_submission_key(ticket, &id), data)
        .and_then(|bytes| postcard::take_from_bytes(bytes).ok())
        .ok_or_else(|| StorageFault::Corrupt("a row of submissions fails its checksum".into()))?;
    let (request_hash, rest) = rest.split_first_chunk().map_or((None, &[][..]), |(hash, rest)| (Some(*hash), rest));
    let (context, rest) = match rest {
        [CONTEXT_MARKER, rest @ ..] => postcard::take_from_bytes(rest)
            .map_err(|_| StorageFault::Corrupt(format!("submission {ticket} has an invalid context")))?,
        _ => (SubmissionContext::default(), rest),
    };
    let (decision, rest) = match rest {
        [DECISION_MARKER, rest @ ..] => (postcard::take_from_bytes(rest).map(|(it, rest)| (Some(it), rest)))
            .map_err(|_| StorageFault::Corrupt(format!("submission {ticket} has an invalid decision")))?,
        _ => (None, rest),
    };
    let (committed_unix_ms, source) = match rest {
        [COMMIT_TIME_MARKER, rest @ ..] => (postcard::take_from_bytes(rest).map(|(it, rest)| (Some(it), rest)))
            .map_err(|_| StorageFault::Corrupt(format!("submission {ticket} has an invalid commit time")))?,
        _ => (None, rest),
    };
    let context = SubmissionContext { committed_unix_ms, ..context };
    let source = (!source.is_empty()).then(|| String::from_utf8_lossy(source).into());
    Ok(Submission { ticket, id, request_hash, source, context, decision, ..submission })
}

pub(super) fn select_submissions(
    connection: &Connection,
    clause: &str,
    parameters: impl Params,
) -> Result<Vec<Submission>, StorageFault> {
    connection
        .prepare_cached(&format!("SELECT ticket, id, data FROM submissions WHERE {clause}"))?
        .query_and_then(parameters, |row| decode_submission(row.get(0)?, row.get(1)?, &row.get::<_, Vec<u8>>(2)?))?
        .collect()
}

fn get_submission_key(ticket: SubmissionNumber, id: &Option<String>) -> Vec<u8> {
    [&ticket.to_le_bytes(), id.as_deref().unwrap_or_default().as_bytes()].concat()
}

/// A block with the outcomes of its entries.
pub(crate) struct StoredBlock {
    pub block: CertifiedBlock,
    /// The one field of the header that only an execution can compute.
    pub effects_hash: Digest,
    pub salt: Option<BlockSalt>,
    /// Absent if the block has no movement, or is not above [`HEIGHT_WITHOUT_MOVEMENTS`].
    pub effects: Option<BlockEffects>,
    /// The outcomes other than "applied", by ascending entry index.
    rejections: Vec<(usize, Outcome)>,
}

/// What the feed of movements needs of a block's execution.
#[derive(Serialize, Deserialize)]
pub(crate) struct BlockEffects {
    pub date: Date,
    /// By batch, the sequence number of its first entry.
    pub first_sequences: Vec<u64>,
    pub movements: Vec<Movement>,
}

/// Precedes [`BlockEffects`]. Neither a salt nor a block starts with it.
const EFFECTS_MARKER: u8 = 0xfe;
/// Follows the hash of the effects and an empty list of rejections, in a row whose other fields are compressed.
const COMPRESSION_MARKER: [u8; 2] = [0, 0xfd];
/// Larger rows are compressed, because entries that repeat take almost no airtime and could otherwise fill the disk.
const MAX_UNCOMPRESSED_BYTES: usize = 4096;
/// The variable with the last height that a format before version 6 stored.
pub(super) const HEIGHT_WITHOUT_MOVEMENTS: &str = "height_without_movements";

impl StoredBlock {
    pub fn get_outcome(&self, entry_index: usize) -> &Outcome {
        let position = self.rejections.binary_search_by_key(&entry_index, |(index, _)| *index);
        position.map_or(&Outcome::Applied, |position| &self.rejections[position].1)
    }

    /// Returns the movements of the entry at `entry_index`, as far as they are stored.
    pub fn get_movements(&self, entry_index: usize) -> &[Movement] {
        let movements = self.effects.as_ref().map_or(&[][..], |effects| &effects.movements);
        let movements = &movements[movements.partition_point(|it| it.entry_index < entry_index)..];
        &movements[..movements.partition_point(|it| it.entry_index == entry_index)]
    }

    pub(super) fn encode_row(commit: &Commit) -> Vec<u8> {
        let outcomes = commit.outcomes.iter().cloned().enumerate();
        let rejections = outcomes.filter(|(_, outcome)| !outcome.is_applied()).collect();
        let effects = (!commit.movements.is_empty()).then(|| {
            let batches = commit.block.block.batches.iter();
            let first_indexes =
                batches.scan(0, |index, batch| Some(std::mem::replace(index, *index + batch.entries.len())));
            let first_sequences = first_indexes.map(|index| commit.sequences[index]).collect();
            BlockEffects { date: commit.date, first_sequences, movements: commit.movements.clone() }
        });
        let (block, effects_hash) = (commit.block.clone(), commit.header.effects_hash);
        Self { block, effects_hash, salt: commit.salt, effects, rejections }.into_row()
    }

    fn into_row(mut self) -> Vec<u8> {
        let mut bytes = self.encode_fields();
        if bytes.len() > MAX_UNCOMPRESSED_BYTES {
            self.convert_indexes(|previous_index, index| index.wrapping_sub(std::mem::replace(previous_index, index)));
            bytes = COMPRESSION_MARKER.to_vec();
            let fields = self.encode_fields();
            DeflateEncoder::new(&fields[..], Compression::default())
                .read_to_end(&mut bytes)
                .expect("memory has no I/O error");
        }
        append_checksum(&self.block.block.height.to_le_bytes(), [&self.effects_hash, &bytes[..]].concat())
    }

    pub(super) fn decode_row(height: u64, data: &[u8]) -> Result<Self, StorageFault> {
        let decode_bytes = |bytes: &[u8]| {
            let (&effects_hash, bytes) = bytes.split_first_chunk()?;
            let Some(compressed_bytes) = bytes.strip_prefix(&COMPRESSION_MARKER) else {
                return Self::decode_fields(effects_hash, bytes);
            };
            let mut bytes = Vec::new();
            DeflateDecoder::new(compressed_bytes).read_to_end(&mut bytes).ok()?;
            let mut stored = Self::decode_fields(effects_hash, &bytes)?;
            stored.convert_indexes(|previous_index, difference| {
                *previous_index = previous_index.wrapping_add(difference);
                *previous_index
            });
            Some(stored)
        };
        strip_checksum(&height.to_le_bytes(), data)
            .and_then(decode_bytes)
            .ok_or_else(|| StorageFault::Corrupt(format!("block {height} fails its checksum")))
    }

    /// Replaces the entry indexes of the rejections, and those of the movements, with the results of `convert`, which
    /// keeps the previous index in its first argument. A compressed row has their differences, since those repeat.
    fn convert_indexes(&mut self, convert: impl Fn(&mut usize, usize) -> usize) {
        let mut previous_indexes = (0, 0);
        for (index, _) in &mut self.rejections {
            *index = convert(&mut previous_indexes.0, *index);
        }
        for movement in self.effects.iter_mut().flat_map(|effects| &mut effects.movements) {
            movement.entry_index = convert(&mut previous_indexes.1, movement.entry_index);
        }
    }

    /// Encodes all but `effects_hash`.
    fn encode_fields(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(&self.rejections).expect("outcomes are serializable");
        if let Some(effects) = &self.effects {
            bytes = postcard::to_extend(&(EFFECTS_MARKER, effects), bytes).expect("movements are serializable");
        }
        bytes.extend(BlockSalt::encode_prefix(self.salt));
        bytes.extend(self.block.to_bytes());
        bytes
    }

    fn decode_fields(effects_hash: Digest, bytes: &[u8]) -> Option<Self> {
        let (rejections, block_bytes) = postcard::take_from_bytes(bytes).ok()?;
        let (effects, block_bytes) = match block_bytes {
            [EFFECTS_MARKER, rest @ ..] => postcard::take_from_bytes(rest).map(|(it, rest)| (Some(it), rest)).ok()?,
            _ => (None, block_bytes),
        };
        let (salt, block_bytes) = BlockSalt::split_prefix(block_bytes);
        Some(Self { block: CertifiedBlock::from_bytes(block_bytes).ok()?, effects_hash, salt, effects, rejections })
    }
}

/// The variable that holds [`Store::is_last_sender`](slotledger_replica::Store::is_last_sender).
pub(super) const IS_LAST_SENDER: &str = "is_last_sender";

pub(super) fn select_variable<T: DeserializeOwned>(
    connection: &Connection,
    name: &str,
) -> Result<Option<T>, StorageFault> {
    compare_keys(connection, "SELECT 1 FROM {variables} WHERE name = ?1", [name])?;
    select_unchecked_variable(connection, name)
}

/// Like [`select_variable`], for a database whose second b-tree may be damaged.
pub(super) fn select_unchecked_variable<T: DeserializeOwned>(
    connection: &Connection,
    name: &str,
) -> Result<Option<T>, StorageFault> {
    let mut statement = connection.prepare_cached("SELECT data FROM variables WHERE name = ?1")?;
    let data: Option<Vec<u8>> = statement.query_row([name], |row| row.get(0)).optional()?;
    data.map(|data| decode_value("variables", name.as_bytes(), &data)).transpose()
}

/// An unchanged value writes no page.
pub(super) fn store_variable(connection: &Connection, name: &str, value: &impl Serialize) -> Result<(), StorageFault> {
    let query = "INSERT INTO variables VALUES (?1, ?2) ON CONFLICT DO UPDATE SET data = ?2 WHERE data != ?2";
    connection.prepare_cached(query)?.execute((name, encode_value(name.as_bytes(), value)))?;
    Ok(())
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

#[cfg(test)]
mod tests {
    use slotledger_crypto::{Aggregate, NodeSet, Signature};
    use slotledger_ledger::{Batch, Block, Certificate, Entry, Line, MovementKind, Receive, Rejection};

    use super::*;

    /// Returns a block of equal entries, of which every second is rejected.
    fn create_stored_block(entry_count: usize) -> StoredBlock {
        let line = Line { item: 6, quantity: 1, lot: Some("LOT-0123456789ABCDEF".parse().unwrap()) };
        let create_movement = |entry_index| Movement {
            entry_index,
            depot: 3,
            item: line.item,
            kind: MovementKind::Receive,
            is_reversal: false,
            quantity: 1,
            lot: line.lot.clone(),
            counterparty: None,
        };
        let movements = (0..entry_count).step_by(2).map(create_movement).collect();
        let entries = vec![Entry::Receive(Receive { line, expires_on: None }).encode().unwrap(); entry_count];
        let aggregate = Aggregate { signers: NodeSet::full(4), signature: Signature([1; _]) };
        StoredBlock {
            block: CertifiedBlock {
                block: Block { height: 9, batches: vec![Batch { depot: 3, entries }] },
                block_hash: [1; 32],
                state_root: [2; 32],
                certificate: Certificate { round: 1, aggregate, child_hash: None },
            },
            effects_hash: [3; 32],
            salt: None,
            effects: Some(BlockEffects { date: Date::default(), first_sequences: vec![5], movements }),
            rejections: (1..entry_count)
                .step_by(2)
                .map(|it| (it, Outcome::Rejected(Rejection::StockOverflow)))
                .collect(),
        }
    }

    #[test]
    fn row_of_repeated_entries_is_as_small_as_their_airtime_and_decodes_whole() {
        for entry_count in [1, 4_000] {
            let row = create_stored_block(entry_count).into_row();
            assert!(row.len() < 300 + entry_count / 2, "{entry_count} entries take {} bytes", row.len());
            let (actual, expected) = (StoredBlock::decode_row(9, &row).unwrap(), create_stored_block(entry_count));
            assert_eq!(
                (actual.encode_fields(), actual.effects_hash),
                (expected.encode_fields(), expected.effects_hash)
            );
        }
    }
}
