//! What the node cannot keep for a later import: the source of a file that submitted nothing, the links that did not fit
//! into its submissions, and which file booked an entry once the node has lost its disk. The importing host stores it.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};
use slotledger_ledger::{Date, EntryKind, EntryRequest};

use super::{
    source::{RowSource, hash_bytes},
    submission::{Submission, SubmissionState},
};

const NOTE_ID: &str = "\0note";

/// The record of one import.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ImportNote {
    /// The id of the node's last submission before the import.
    previous_id: String,
    date: Date,
    unix_ms: u64,
    pub(super) source: RowSource,
}

impl ImportNote {
    pub(super) fn new(source: RowSource, submissions: &[Submission], (date, unix_ms): (Date, u64)) -> Self {
        let previous = submissions.iter().rfind(|submission| submission.id != NOTE_ID);
        Self { previous_id: previous.map(|it| it.id.clone()).unwrap_or_default(), date, unix_ms, source }
    }

    /// Returns a name that differs from that of any other note.
    pub fn format_name(&self) -> String {
        format!("{}-{}", self.unix_ms, hash_bytes(format!("{self:?}").as_bytes()))
    }

    /// Inserts `notes` among a node's `submissions`, each as a submission that changed nothing.
    pub fn insert_all(mut notes: Vec<Self>, submissions: &mut Vec<Submission>) {
        let ends_by_id: HashMap<_, _> = submissions.iter().map(|it| it.id.as_str()).zip(1..).collect();
        let orphan_count = ends_by_id.get("").copied().unwrap_or(0);
        notes.sort_by_key(|note| note.unix_ms);
        let notes = notes.into_iter().map(|Self { previous_id, date, unix_ms, mut source }| {
            let end = ends_by_id.get(previous_id.as_str()).copied();
            // The node has lost the entries with which the import compared its rows.
            source.rows = source.rows.filter(|_| end.is_some());
            let submission = Submission {
                id: NOTE_ID.to_owned(),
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
        let notes = Vec::from_iter(notes);
        let mut positions = Vec::from_iter((1..).zip(submissions.drain(..)).chain(notes));
        positions.sort_by_key(|(end, _)| *end);
        submissions.extend(positions.into_iter().map(|(_, submission)| submission));
    }
}
