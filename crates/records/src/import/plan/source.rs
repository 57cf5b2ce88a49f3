//! What an import records on the node beside each entry, so that a later import knows the entry's file and date.

use serde::{Deserialize, Serialize};
use slotledger_ledger::Date;

use crate::import::read::{
    date::TimeOfDay,
    words::{hash_bytes, is_among},
};

/// The words that people and programs add to the name of an edited copy of a file.
const VERSION_WORDS: &str = "copy of corrected correction fixed fix final new edited edit updated update revised rev";
const MAX_LABEL_BYTES: usize = 64;

/// The row from which an entry was imported. Its JSON is the submission's `source`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RowSource {
    /// The version of the file: the hash of its cells, followed by that of its name.
    pub(crate) file: String,
    /// The hash of the source's name without its version marks.
    pub(crate) name: String,
    /// The value of `--source` that names the source. Release 0.3.0 recorded none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) label: Option<String>,
    /// The `file` of earlier versions.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) parents: Vec<String>,
    /// The hash of the names of the file's columns, if the row has no id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) columns: Option<String>,
    /// The row's id, if an earlier attempt has used it up.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) id: Option<String>,
    /// The hash of the row's fields, which does not depend on the size of a pack.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) content: Option<String>,
    /// Without an id, the hash of the row's cells and the file's text. It tells apart rows with equal fields.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) row: Option<String>,
    /// The hash of the row's KoboToolbox UUID.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) uuid: Option<String>,
    /// For a basket that was made of the cells of a tally row: the `content` and the `uuid` of each line.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) lines: Vec<(String, Option<String>)>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) date: Option<Date>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) time: Option<TimeOfDay>,
    /// The hashes of the bins in which a count found goods.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) bins: Vec<u16>,
    /// Whether the file gave the row no id.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_derived: bool,
    /// Whether the row has no date, and may replace a reversed entry. It may then precede a count that saw no unbooked document.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) may_replace: bool,
    /// Whether the entry is no row, but reverses the entry of a row that was changed or removed.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_correction: bool,
}

impl RowSource {
    /// Parses the `source` of a submission. Other programs may record other text.
    pub fn parse(text: &str) -> Option<Self> {
        serde_json::from_str::<Self>(text).ok().filter(|source| !source.file.is_empty())
    }

    /// Returns the JSON that the node stores.
    pub fn format_json(&self) -> String {
        format_json(self)
    }

    /// Returns the value of `--source` that names this source.
    pub(crate) fn get_label(&self) -> String {
        self.label.clone().unwrap_or_else(|| format!("#{}", self.name))
    }
}

/// The name of a source.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SourceName {
    /// [`RowSource::name`]. `Receipts (2)`, `Receipts_v3` and `Copy of receipts` have that of `Receipts`.
    pub hash: String,
    /// [`RowSource::label`].
    pub label: String,
}

impl SourceName {
    pub fn new(file_stem: &str) -> Self {
        let is_version = |word: &str| word.is_empty() || is_among(word, VERSION_WORDS) || parse_version(word).is_some();
        let (mut name, separators) = (file_stem, [' ', '-', '_', '.']);
        while let Some((rest, _)) = name.rsplit_once(separators).filter(|(_, word)| is_version(word)) {
            name = rest;
        }
        while let Some((_, rest)) = name.split_once(separators).filter(|(word, _)| is_version(word)) {
            name = rest;
        }
        let given_hash = file_stem.strip_prefix('#').filter(|text| text.len() == 16 && hex::decode(text).is_ok());
        let hash = given_hash.map_or_else(|| hash_bytes(name.to_lowercase().as_bytes()), str::to_owned);
        Self { label: if file_stem.len() <= MAX_LABEL_BYTES { file_stem.to_owned() } else { format!("#{hash}") }, hash }
    }
}

/// Parses `v2` or `(2)`.
fn parse_version(word: &str) -> Option<u8> {
    word.strip_prefix(['v', 'V']).or(word.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')))?.parse().ok()
}

pub(super) fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a source or note is representable in JSON")
}
