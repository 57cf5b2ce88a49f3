//! What the node cannot keep for a later import: the source of a file that submitted nothing, the links that did not fit
//! into its submissions, and the ids and sources of its entries once the node has lost its disk. The importing host stores it.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use slotledger_ledger::{Date, EntryKind, EntryRequest};

use super::{
    identity::FileIdentity,
    links::{Link, apply_links},
    source::{RowSource, hash_bytes},
    submission::{Submission, SubmissionState},
};

/// The record of one import.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportNote {
    /// The id of the node's last submission before the import.
    previous_id: String,
    date: Date,
    unix_ms: u64,
    /// The file, with the links of its skipped rows.
    pub(super) source: RowSource,
    /// The links of the rows that it booked. They matter only after a lost disk, so they are stored apart.
    #[serde(skip)]
    pub booked_rows: Vec<Link>,
}

impl ImportNote {
    pub(super) fn new(source: RowSource, submissions: &[Submission], (date, unix_ms): (Date, u64)) -> Self {
        let previous = submissions.iter().rfind(|submission| !submission.is_placeholder());
        let previous_id = previous.map(|it| it.get_node_id().to_owned()).unwrap_or_default();
        Self { previous_id, date, unix_ms, source, booked_rows: Vec::new() }
    }

    /// Returns a name that differs from that of any other note.
    pub fn format_name(&self) -> String {
        format!("{}-{}", self.unix_ms, hash_bytes(format!("{self:?}").as_bytes()))
    }

    /// Returns a node's `submissions` with all links applied, and with a placeholder for each of `notes`. The user has
    /// withdrawn the decision to skip the rows of `rebooked_file`.
    pub fn apply_all(
        mut notes: Vec<Self>,
        submissions: Vec<Submission>,
        rebooked_file: Option<&FileIdentity>,
    ) -> Vec<Submission> {
        notes.sort_by_key(|note| note.unix_ms);
        let node_links = submissions.iter().flat_map(|it| &it.source).flat_map(|source| source.links.clone());
        let mut links = Vec::from_iter(notes.iter_mut().flat_map(|note| note.booked_rows.drain(..)));
        links.extend(notes.iter_mut().flat_map(|note| note.source.links.drain(..)).chain(node_links));
        links.retain(|link| link.request.is_none() || rebooked_file.is_none_or(|file| file.hash != link.source.file));

        let ends_by_id: HashMap<_, _> = submissions.iter().map(|it| it.id.as_str()).zip(1..).collect();
        let orphan_count = ends_by_id.get("").copied().unwrap_or(0);
        let placeholders = notes.into_iter().map(|Self { previous_id, date, unix_ms, mut source, .. }| {
            let end = ends_by_id.get(previous_id.as_str()).copied();
            // The node has lost the entries with which the import compared its rows.
            source.rows = source.rows.filter(|_| end.is_some());
            let submission = Submission {
                id: Submission::PLACEHOLDER_ID.to_owned(),
                node_id: None,
                request: EntryRequest::new(EntryKind::Admin),
                source: Some(source),
                state: SubmissionState::Rejected,
                date,
                submitted_on: date,
                movements: None,
                sequence: None,
                height: None,
                submitted_by: String::new(),
                submitted_unix_ms: unix_ms,
            };
            (end.unwrap_or(orphan_count), submission)
        });
        let placeholders = Vec::from_iter(placeholders);
        let mut submissions = apply_links(submissions, links);
        submissions.extend(placeholders);
        submissions.sort_by_key(|(end, _)| *end);
        submissions.into_iter().map(|(_, submission)| submission).collect()
    }
}
