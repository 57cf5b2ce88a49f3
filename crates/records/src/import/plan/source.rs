//! What an import records on the node beside each entry, so that a later import knows the entry's file and date.

use serde::{Deserialize, Serialize};
use slotledger_ledger::Date;

use crate::import::{
    map::identity::FileIdentity,
    read::{date::TimeOfDay, words::hash_bytes},
};

const MAX_LABEL_BYTES: usize = 64;

/// The row from which an entry was imported. Its JSON is the submission's `source`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RowSource {
    /// The version of the file: the hash of its cells, followed by that of its name.
    pub(crate) file: String,
    /// The hash of the source's name.
    pub(crate) name: String,
    /// The value of `--source` that names the source. Release 0.3.0 recorded none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) label: Option<String>,
    /// The `file` or the `name` of earlier versions.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) parents: Vec<String>,
    /// The hash of the names of the file's columns. Release 0.3.0 recorded it only for a row without an id.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) columns: Option<String>,
    /// The row's id, if an earlier attempt has used it up.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) id: Option<String>,
    /// Without an id, the hash of the row's cells. It tells apart rows with equal fields.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) row: Option<String>,
    /// The hash of the row's KoboToolbox UUID.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) uuid: Option<String>,
    /// Whether the entry is a basket that was made of the cells of a tally row.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_cells: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) date: Option<Date>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) time: Option<TimeOfDay>,
    /// The time of the entry's last row, if that is later than `time`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) end_time: Option<TimeOfDay>,
    /// The hashes of the bins in which a count found goods.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) bins: Vec<u16>,
    /// Whether the row is a receipt whose supplier and reference were read. Releases up to 0.4.0 read neither.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub(crate) has_read_supplier: bool,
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
        serde_json::to_string(self).expect("a source is representable in JSON")
    }

    pub(crate) fn has_columns_of(&self, file: &FileIdentity) -> bool {
        self.columns.as_ref() == Some(&file.column_hash)
    }

    /// Returns the value of `--source` that names this source.
    pub(crate) fn get_label(&self) -> String {
        self.label.clone().unwrap_or_else(|| format!("#{}", self.name))
    }
}

/// The name of a source.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SourceName {
    /// [`RowSource::name`].
    pub hash: String,
    /// [`RowSource::label`].
    pub label: String,
}

/// Returns the name that a value of `--source` gives. The path of a spreadsheet gives that of its file.
pub fn parse_source_name(text: &str) -> &str {
    let is_extension = |text: &str| ["csv", "tsv", "txt", "xlsx"].iter().any(|it| it.eq_ignore_ascii_case(text));
    let path = text.rsplit_once('.').filter(|(_, extension)| is_extension(extension));
    path.and_then(|(path, _)| path.rsplit(std::path::is_separator).next()).unwrap_or(text)
}

impl SourceName {
    pub fn new(name: &str) -> Self {
        let given_hash = name.strip_prefix('#').filter(|text| text.len() == 16 && hex::decode(text).is_ok());
        let hash = given_hash.map_or_else(|| hash_bytes(name.to_lowercase().as_bytes()), str::to_owned);
        let is_valid_label = name.len() <= MAX_LABEL_BYTES && parse_source_name(name) == name;
        Self { label: if is_valid_label { name.to_owned() } else { format!("#{hash}") }, hash }
    }
}
