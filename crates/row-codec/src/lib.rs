//! Compresses a batch of ledger entries for the radio. Decoding restores each entry byte for byte.
//!
//! Nodes that record the same batches in the same order in [`RowStatistics`] derive the same [`RowModel`]. A batch
//! decodes correctly only with the model that encoded it. Several byte strings decode to one batch, and there is no
//! checksum, so hashes and signatures must cover the decoded entries.

mod batch_tables;
mod coder;
mod exclusion;
mod field;
mod layout;
mod row;
mod sharing;
mod statistics;
mod step;
mod tables;

use std::sync::Arc;

use slotledger_ledger::EncodedEntry;

use self::{
    coder::{Decoder, Encoder},
    layout::BatchState,
    row::Row,
    sharing::{SharedResults, get_or_train_model},
    tables::{ModelCoder, Tables},
};
pub use self::{layout::MAX_RECORDED_ROW_COUNT, sharing::set_model_sharing, statistics::RowStatistics};

/// The most entries that one encoded byte yields. The encoder pads a denser batch.
pub const MAX_ENTRIES_PER_BYTE: usize = 2;
/// The most bytes of entries that one encoded byte yields. The encoder pads a denser batch.
pub const MAX_EXPANSION_FACTOR: usize = 16;

/// Bytes are not a batch under the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RowDecodeError {
    /// No encoder produces this range code.
    #[error("the bytes are not a valid range code")]
    InvalidCode,
    /// The fields of the row with this index are not an entry.
    #[error("row {0} is not a valid entry")]
    InvalidEntry(usize),
    /// The batch is denser than an encoder may make it.
    #[error("the batch exceeds {MAX_ENTRIES_PER_BYTE} entries or {MAX_EXPANSION_FACTOR} entry bytes per encoded byte")]
    ExpansionLimit,
}

/// The probabilities with which batches are encoded and decoded.
#[derive(Clone, Debug, Default)]
pub struct RowModel {
    tables: Tables,
    /// `None` unless the model is shared.
    results: Option<Arc<SharedResults>>,
}

impl RowModel {
    /// Returns the untrained model, which exploits only repetition within a batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Derives a model with integer arithmetic. Empty statistics give the untrained model.
    pub fn from_statistics(statistics: &RowStatistics) -> Self {
        Self { tables: Tables::new(statistics), results: None }
    }

    /// Returns the model of the statistics of `batches`.
    pub fn train(batches: &[&[EncodedEntry]]) -> Arc<Self> {
        get_or_train_model(batches, || {
            let mut statistics = RowStatistics::new();
            batches.iter().for_each(|batch| statistics.record_batch(batch));
            Self::from_statistics(&statistics)
        })
    }

    /// Encodes `entries` and their count. The decoder must get exactly these bytes. No entries give no bytes.
    pub fn encode(&self, entries: &[EncodedEntry]) -> Vec<u8> {
        let encode_all = || self.encode_prefix(entries, usize::MAX).1;
        self.results.as_ref().map_or_else(encode_all, |results| results.encodings.get_or_compute(entries, encode_all))
    }

    /// Returns the number of leading `entries` that fit in `max_bytes`, and what [`RowModel::encode`] gives for them.
    pub fn encode_prefix(&self, entries: &[EncodedEntry], max_bytes: usize) -> (usize, Vec<u8>) {
        let mut coder = ModelCoder::new(&self.tables, Encoder::default());
        let (mut state, mut entry_bytes, mut prefixes) = (BatchState::default(), 0, Vec::new());
        for entry in entries {
            entry_bytes += entry.as_bytes().len();
            let min_bytes = compute_min_bytes(prefixes.len() + 1, entry_bytes);
            if min_bytes.max(coder.symbols.get_min_bytes()) > max_bytes {
                break;
            }
            state.code_row(&mut coder, Some(Row::from_entry(entry)));
            let snapshot = (coder.symbols.take_snapshot(), coder.batch_tables.count_updates());
            prefixes.push((snapshot, state.position(), min_bytes));
        }
        while let Some(((snapshot, update_count), position, min_bytes)) = prefixes.pop() {
            coder.batch_tables.undo_updates(update_count);
            coder.symbols.restore_snapshot(snapshot);
            position.code_end(&mut coder);
            let mut bytes = coder.symbols.to_bytes();
            bytes.resize(bytes.len().max(min_bytes), 0);
            if bytes.len() <= max_bytes {
                return (prefixes.len() + 1, bytes);
            }
        }
        (0, Vec::new())
    }

    /// Decodes the output of [`RowModel::encode`]. For any `bytes`, time and output are linear in their length.
    pub fn decode(&self, bytes: &[u8]) -> Result<Vec<EncodedEntry>, RowDecodeError> {
        let decode_all = || self.decode_rows(bytes);
        self.results.as_ref().map_or_else(decode_all, |results| results.decodings.get_or_compute(bytes, decode_all))
    }

    fn decode_rows(&self, bytes: &[u8]) -> Result<Vec<EncodedEntry>, RowDecodeError> {
        if bytes.is_empty() {
            return Ok(Vec::new());
        }
        let mut coder = ModelCoder::new(&self.tables, Decoder::new(bytes));
        let (mut state, mut entry_bytes, mut entries) = (BatchState::default(), 0, Vec::new());
        loop {
            let row = state.code_row(&mut coder, None);
            if coder.symbols.has_failed() {
                return Err(RowDecodeError::InvalidCode);
            }
            let Some(row) = row else { return Ok(entries) };
            let entry = row.to_entry().ok_or(RowDecodeError::InvalidEntry(entries.len()))?;
            entry_bytes += entry.as_bytes().len();
            entries.push(entry);
            if compute_min_bytes(entries.len(), entry_bytes) > bytes.len() {
                return Err(RowDecodeError::ExpansionLimit);
            }
        }
    }
}

fn compute_min_bytes(entry_count: usize, entry_bytes: usize) -> usize {
    entry_count.div_ceil(MAX_ENTRIES_PER_BYTE).max(entry_bytes.div_ceil(MAX_EXPANSION_FACTOR))
}
