//! What an import records on the node beside each entry, so that a later import knows the entry's file and date.

use serde::{Deserialize, Serialize};
use slotledger_ledger::Date;

use super::{date::TimeOfDay, row_dates::DateKeys, words::is_among};

/// The words that people and programs add to the name of an edited copy of a file.
const VERSION_WORDS: &str = "copy of corrected correction fixed fix final new edited edit updated update revised rev";
/// The number of version numbers below a file's own that are tried for a file that release 0.2.0 imported.
const EARLIER_VERSION_COUNT: u8 = 9;

/// The row from which an entry was imported. Its JSON is the submission's `source`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RowSource {
    /// The hash of the file's cells, followed by that of its name except in release 0.1.0.
    pub(super) file: String,
    /// The hash of the file's name without its version marks.
    pub(super) name: Option<String>,
    /// The `file` of earlier versions with which this one shared a row.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) parents: Vec<String>,
    /// The hash of the entries of earlier versions that the user kept although this one has no row for them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) kept: Option<String>,
    /// The hash of the row's fields, which does not depend on the size of a pack.
    pub(super) content: Option<String>,
    /// The hash of the ids, fields and dates of the file's rows before the next one that the import had to submit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) rows: Option<String>,
    /// The hash of the titles, the header and all cells of those rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) cells: Option<String>,
    /// The hash of the names of the file's columns, if the row has no id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) columns: Option<String>,
    /// The hash of the numbers of the documents that the row or a title names.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) document: Option<String>,
    /// The hash of those numbers without a suffix that may be a date or a remark, if they have one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) document_stem: Option<String>,
    /// The hash of the row's KoboToolbox UUID.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) uuid: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) date: Option<Date>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) time: Option<TimeOfDay>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) possible_date: Option<Date>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) hint_date: Option<Date>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) latest_date: Option<Date>,
    /// Without `date`: the dates in the row's cells, or else the one in a title that is not the export's.
    #[serde(skip_serializing_if = "DateKeys::is_empty")]
    pub(super) date_keys: DateKeys,
    /// The hashes of the bins in which a count found goods.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) bins: Vec<u16>,
    /// Whether the file gave the row no id.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_derived: bool,
}

impl RowSource {
    /// Returns the source of the submission with `id` and `source`. Releases 0.1.0 and 0.2.0 recorded none, but the ids
    /// that they derived have a part of it.
    pub fn parse(id: &str, source: Option<&str>) -> Option<Self> {
        let recorded_source = source.and_then(|text| serde_json::from_str::<Self>(text).ok());
        recorded_source.filter(|source| !source.file.is_empty()).or_else(|| {
            let (file, content, date) = match id.trim_end_matches('~').split('/').collect::<Vec<_>>()[..] {
                [content, date, _, file] => (file, Some(content.strip_prefix("row-")?.to_owned()), date.parse().ok()),
                [file, _] if file.starts_with("import-") => (file, None, None),
                _ => return None,
            };
            Some(Self { file: file.to_owned(), content, date, is_derived: true, ..Self::default() })
        })
    }

    /// Returns whether release 0.1.0 booked the row. It recorded neither the file's name nor the row's date.
    pub(super) fn is_first_release(&self) -> bool {
        self.content.is_none()
    }
}

/// The hashes of a file's name.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct FileName {
    /// The end of [`RowSource::file`].
    pub suffix: String,
    /// [`RowSource::name`]. `Receipts (2)`, `Receipts_v3` and `Copy of receipts` have that of `Receipts`.
    pub base_hash: String,
    /// The suffixes of the names that earlier versions may have had.
    earlier_suffixes: Vec<String>,
}

impl FileName {
    pub fn new(file_stem: &str) -> Self {
        let is_version = |word: &str| word.is_empty() || is_among(word, VERSION_WORDS) || parse_version(word).is_some();
        let (mut name, separators) = (file_stem, [' ', '-', '_', '.']);
        while let Some((rest, _)) = name.rsplit_once(separators).filter(|(_, word)| is_version(word)) {
            name = rest;
        }
        while let Some((_, rest)) = name.split_once(separators).filter(|(word, _)| is_version(word)) {
            name = rest;
        }
        let mut earlier_names = vec![file_stem.to_owned(), name.to_owned()];
        if let Some(word) = file_stem.rsplit(separators).next()
            && let Some(number) = parse_version(word)
        {
            let start = &file_stem[..file_stem.len() - word.len()];
            let format_name = |other: u8| format!("{start}{}", word.replace(&number.to_string(), &other.to_string()));
            earlier_names.extend((number.saturating_sub(EARLIER_VERSION_COUNT)..number).map(format_name));
        }
        let format_suffix = |name: &str| format!("-{}", &hash_bytes(name.as_bytes())[..8]);
        Self {
            suffix: format_suffix(file_stem),
            base_hash: hash_bytes(name.to_lowercase().as_bytes()),
            earlier_suffixes: earlier_names.iter().map(|name| format_suffix(name)).collect(),
        }
    }

    /// Returns whether the file of `source` had this name, apart from version marks.
    pub fn is_shared_with(&self, source: &RowSource) -> bool {
        match &source.name {
            Some(name) => *name == self.base_hash,
            None => self.earlier_suffixes.iter().any(|suffix| source.file.ends_with(suffix)),
        }
    }
}

/// Parses `v2` or `(2)`.
fn parse_version(word: &str) -> Option<u8> {
    word.strip_prefix(['v', 'V']).or(word.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')))?.parse().ok()
}

pub(super) fn format_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a source or note is representable in JSON")
}

pub(super) fn hash_bytes(bytes: &[u8]) -> String {
    shorten_hash(blake3::hash(bytes))
}

pub(super) fn shorten_hash(hash: blake3::Hash) -> String {
    hash.to_hex()[..16].to_owned()
}
