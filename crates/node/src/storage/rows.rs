//! The values in the database's `data` columns. SQLite has no checksums of its own, so each value carries one.

use rusqlite::{Connection, OptionalExtension, Params};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use slotledger_core_api::{Commit, SubmissionNumber};
use slotledger_crypto::Digest;
use slotledger_ledger::{BlockSalt, CertifiedBlock, Date, Movement, Outcome};
use slotledger_replica::{Submission, SubmissionContext};

use super::error::StorageFault;

/// Precedes a submission's context. No source starts with it, since it is not valid in UTF-8.
const CONTEXT_MARKER: u8 = 0xff;

/// Precedes a submission's decision. It is not valid in UTF-8 either.
const DECISION_MARKER: u8 = 0xfe;

/// The request's hash, the context, the decision and the source, if there are any, follow the other fields.
pub(super) fn encode_submission(submission: &Submission) -> Vec<u8> {
    let mut bytes = postcard::to_stdvec(submission).expect("a submission is serializable");
    bytes.extend(submission.request_hash.iter().flatten());
    if submission.request_hash.is_some() && submission.context != SubmissionContext::default() {
        bytes = postcard::to_extend(&(CONTEXT_MARKER, submission.context), bytes).expect("a context is serializable");
    }
    if let Some(decision) = submission.decision.as_ref().filter(|_| submission.request_hash.is_some()) {
        bytes = postcard::to_extend(&(DECISION_MARKER, decision), bytes).expect("a decision is serializable");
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
    let (decision, source) = match rest {
        [DECISION_MARKER, rest @ ..] => (postcard::take_from_bytes(rest).map(|(it, rest)| (Some(it), rest)))
            .map_err(|_| StorageFault::Corrupt(format!("submission {ticket} has an invalid decision")))?,
        _ => (None, rest),
    };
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
        let rejections: Vec<_> =
            commit.outcomes.iter().enumerate().filter(|(_, outcome)| **outcome != Outcome::Applied).collect();
        let effects = (!commit.movements.is_empty()).then(|| {
            let batches = commit.block.block.batches.iter();
            let first_indexes =
                batches.scan(0, |index, batch| Some(std::mem::replace(index, *index + batch.entries.len())));
            let first_sequences = first_indexes.map(|index| commit.sequences[index]).collect();
            BlockEffects { date: commit.date, first_sequences, movements: commit.movements.clone() }
        });
        Self::encode_fields(&commit.block, commit.header.effects_hash, commit.salt, effects.as_ref(), &rejections)
    }

    pub(super) fn to_row(&self) -> Vec<u8> {
        Self::encode_fields(&self.block, self.effects_hash, self.salt, self.effects.as_ref(), &self.rejections)
    }

    fn encode_fields(
        block: &CertifiedBlock,
        effects_hash: Digest,
        salt: Option<BlockSalt>,
        effects: Option<&BlockEffects>,
        rejections: &[(usize, impl Serialize)],
    ) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(&(effects_hash, rejections)).expect("outcomes are serializable");
        if let Some(effects) = effects {
            bytes = postcard::to_extend(&(EFFECTS_MARKER, effects), bytes).expect("movements are serializable");
        }
        bytes.extend(BlockSalt::encode_prefix(salt));
        bytes.extend(block.to_bytes());
        append_checksum(&block.block.height.to_le_bytes(), bytes)
    }

    pub(super) fn decode_row(height: u64, data: &[u8]) -> Result<Self, StorageFault> {
        strip_checksum(&height.to_le_bytes(), data)
            .and_then(|bytes| {
                let ((effects_hash, rejections), block_bytes) = postcard::take_from_bytes(bytes).ok()?;
                let (effects, block_bytes) = match block_bytes {
                    [EFFECTS_MARKER, rest @ ..] => {
                        postcard::take_from_bytes(rest).map(|(it, rest)| (Some(it), rest)).ok()?
                    }
                    _ => (None, block_bytes),
                };
                let (salt, block_bytes) = BlockSalt::split_prefix(block_bytes);
                Some(Self {
                    block: CertifiedBlock::from_bytes(block_bytes).ok()?,
                    effects_hash,
                    salt,
                    effects,
                    rejections,
                })
            })
            .ok_or_else(|| StorageFault::Corrupt(format!("block {height} fails its checksum")))
    }
}

/// The variable that holds [`Store::is_last_sender`](slotledger_replica::Store::is_last_sender).
pub(super) const IS_LAST_SENDER: &str = "is_last_sender";

pub(super) fn select_variable<T: DeserializeOwned>(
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
