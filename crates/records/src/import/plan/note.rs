//! What no submission records for a later import: the user's answers, and the entries that rows were taken for. The node
//! stores it for all hosts. The importing host keeps a copy with the ids and sources of its entries, in case the node loses
//! its disk.

use serde::{Deserialize, Serialize};
use slotledger_ledger::EntryRequest;

use super::{
    source::{RowSource, format_json},
    submission::Submission,
};
use crate::import::{answers::SourceKind, map::identity::FileIdentity};

/// The size of the changes in one part of a note. Escaped as a JSON string, the part fits the node's limit of 16 KiB.
const MAX_PART_BYTES: usize = 6 << 10;

/// The record of one import. The notes of release 0.3.0 have only `unix_ms`, `source` and `links`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportNote {
    /// The time of the import on its host's clock. It orders the notes of one host.
    pub unix_ms: u64,
    /// The file, and its earlier versions.
    pub(crate) source: RowSource,
    /// The entries that its rows were taken for.
    pub(crate) links: Vec<Link>,
    /// The lines for which the file has no row, and need have none from now on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) detached: Vec<(EntryKey, usize)>,
    /// The detached lines for which it has a row again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) attached: Vec<(EntryKey, usize)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) source_kind: Option<SourceKind>,
    /// The user has seen the entries without a source up to this one, and none is a removed row.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) checked_sequence: Option<u64>,
    /// The keys of the unread columns and text that the user has declared harmless.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) ignored_parts: Vec<String>,
    /// The links of the rows that it booked. They matter only after a lost disk, so they are stored apart.
    #[serde(skip)]
    pub booked_rows: Vec<Link>,
}

/// Names an entry, also after the node has lost its id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EntryKey {
    /// The entry's id at the node, or the empty string if it is lost.
    pub entry_id: String,
    /// The entry's number, unless it was pending.
    pub sequence: Option<u64>,
}

impl From<&Submission> for EntryKey {
    fn from(submission: &Submission) -> Self {
        Self { entry_id: submission.id.clone(), sequence: submission.sequence }
    }
}

/// A row, and the entry that stands for it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    #[serde(flatten)]
    pub(crate) entry: EntryKey,
    /// The index of the entry's line. Without it, each line of `request` stands for a line of its item.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) line_index: Option<usize>,
    /// The id under which the row was or would have been submitted.
    pub(crate) id: String,
    pub(crate) source: RowSource,
    /// The row's content, unless the row booked the entry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) request: Option<EntryRequest>,
}

impl ImportNote {
    /// Returns the version of the file, as text that can be a part of a file's name.
    pub fn get_version(&self) -> &str {
        &self.source.file
    }

    /// Returns whether the imported file had the name and the cells of `file`.
    pub fn is_of_file(&self, file: &FileIdentity) -> bool {
        self.source.file == file.hash
    }

    /// Returns whether the note says anything that the sources of the submitted entries do not.
    pub(crate) fn has_content(&self) -> bool {
        let source = RowSource { parents: Vec::new(), ..self.source.clone() };
        *self != Self { unix_ms: self.unix_ms, source, ..Self::default() }
    }

    /// Returns the JSON of notes that together equal this one, and that a node accepts. An empty note has no part.
    pub fn format_parts(&self) -> Vec<String> {
        let source = RowSource { parents: Vec::new(), ..self.source.clone() };
        let base = Self { unix_ms: self.unix_ms, source, ..Self::default() };
        let mut parts =
            vec![Self { source_kind: self.source_kind, checked_sequence: self.checked_sequence, ..base.clone() }];
        let mut writer = PartWriter { parts: &mut parts, base: &base, part_bytes: 0 };
        writer.append_values(&self.source.parents, |part| &mut part.source.parents);
        writer.append_values(&self.ignored_parts, |part| &mut part.ignored_parts);
        writer.append_values(&self.links, |part| &mut part.links);
        writer.append_values(&self.detached, |part| &mut part.detached);
        writer.append_values(&self.attached, |part| &mut part.attached);
        parts.iter().filter(|part| part.has_content()).map(format_json).collect()
    }
}

struct PartWriter<'a> {
    parts: &'a mut Vec<ImportNote>,
    base: &'a ImportNote,
    part_bytes: usize,
}

impl PartWriter<'_> {
    fn append_values<T: Clone + Serialize>(&mut self, values: &[T], get_list: fn(&mut ImportNote) -> &mut Vec<T>) {
        for value in values {
            let value_bytes = format_json(value).len() + 1;
            if self.part_bytes + value_bytes > MAX_PART_BYTES {
                self.parts.push(self.base.clone());
                self.part_bytes = 0;
            }
            self.part_bytes += value_bytes;
            get_list(self.parts.last_mut().expect("a note has a first part")).push(value.clone());
        }
    }
}
