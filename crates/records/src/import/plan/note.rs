//! What no submission records for a later import: the user's answers, and the entries that rows were taken for. The node
//! stores it for all hosts.

use serde::{Deserialize, Serialize};
use slotledger_ledger::EntryRequest;

use super::{source::RowSource, submission::Submission};
use crate::import::answers::SourceRule;

/// The most links, and the most values of another list, in one part of a note. A node accepts 16 KiB.
const MAX_LINK_COUNT: usize = 6;
const MAX_VALUE_COUNT: usize = 32;

/// The record of one import. The notes of release 0.3.0 have only `source` and `links`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportNote {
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
    /// The rule for the files with the columns of `source`.
    pub(crate) source_by: Option<SourceRule>,
    /// No entry without a source up to this one is a removed row of `source`.
    pub(crate) checked_sequence: Option<u64>,
    /// No file will correct an entry without a source up to this one.
    pub(crate) final_sequence: Option<u64>,
    /// No row will return for a line that is detached from `source` so far.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) are_omissions_final: bool,
    /// Under the rule `date`, a file with the columns of `source` is a version of its date's sheet even if its name is new.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) allows_renaming: bool,
    /// The keys of the unread columns and text that the user has declared harmless.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) ignored_parts: Vec<String>,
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
pub(crate) struct Link {
    #[serde(flatten)]
    pub(crate) entry: EntryKey,
    /// The index of the entry's line. Without it, each line of `request` stands for a line of its item.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) line_index: Option<usize>,
    /// The id under which the row was or would have been submitted.
    pub(crate) id: String,
    pub(crate) source: RowSource,
    /// The row's content. Release 0.3.0 may have omitted it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) request: Option<EntryRequest>,
}

impl ImportNote {
    /// Returns the JSON of notes that together equal this one, and that a node accepts. An empty note has no part.
    pub fn format_parts(&self) -> Vec<String> {
        let source = RowSource { parents: Vec::new(), ..self.source.clone() };
        let base = Self { source, ..Self::default() };
        let Self { source_by, checked_sequence, final_sequence, are_omissions_final, allows_renaming, .. } = *self;
        let parts = [
            vec![Self {
                source_by,
                checked_sequence,
                final_sequence,
                are_omissions_final,
                allows_renaming,
                ..base.clone()
            }],
            base.distribute_values(&self.source.parents, MAX_VALUE_COUNT, |part| &mut part.source.parents),
            base.distribute_values(&self.ignored_parts, MAX_VALUE_COUNT, |part| &mut part.ignored_parts),
            base.distribute_values(&self.links, MAX_LINK_COUNT, |part| &mut part.links),
            base.distribute_values(&self.detached, MAX_VALUE_COUNT, |part| &mut part.detached),
            base.distribute_values(&self.attached, MAX_VALUE_COUNT, |part| &mut part.attached),
        ];
        parts.iter().flatten().filter(|part| **part != base).map(|part| serde_json::json!(part).to_string()).collect()
    }

    /// Returns copies of this note, each with up to `max_count` of `values` in the list that `get_list` selects.
    fn distribute_values<T: Clone>(
        &self,
        values: &[T],
        max_count: usize,
        get_list: fn(&mut Self) -> &mut Vec<T>,
    ) -> Vec<Self> {
        let create_part = |values: &[T]| {
            let mut part = self.clone();
            *get_list(&mut part) = values.to_vec();
            part
        };
        values.chunks(max_count).map(create_part).collect()
    }
}
