//! A row that was cancelled after an import must not stay booked unnoticed.

use std::collections::{BTreeMap, HashSet};

use super::{
    identity::{DerivedId, ImportedEntry, list_name_hashes},
    options::ImportOptions,
    plan::Plan,
    submission::{Submission, SubmissionState},
};

impl Plan<'_> {
    /// Adds an error for each of `cancelled_entries` that is among `submissions` and in effect. `submissions` must
    /// include the results of those entries' lookups.
    pub fn check_cancelled_rows(
        &mut self,
        cancelled_entries: &[ImportedEntry],
        submissions: &[Submission],
        options: &ImportOptions,
    ) {
        let planned_ids: HashSet<_> = self.submissions.iter().map(|(_, id, _)| id.as_str()).collect();
        let file_hashes: HashSet<_> =
            planned_ids.iter().filter_map(|id| Some(DerivedId::parse(id)?.file_hash)).collect();
        let name_hashes = list_name_hashes(&options.file_stem);
        let is_version_of_file = |id: DerivedId| {
            file_hashes.contains(id.file_hash) || name_hashes.iter().any(|hash| id.file_hash.ends_with(hash))
        };
        let mut unclaimed_submissions: BTreeMap<_, _> = (submissions.iter())
            .filter(|it| it.state == SubmissionState::Accepted && !planned_ids.contains(it.id.as_str()))
            .map(|it| (it.id.trim_end_matches('~'), it))
            .collect();
        for entry in cancelled_entries {
            let id = match entry.get_content_prefix() {
                None => ([&entry.id].into_iter().chain(&entry.identity.aliases))
                    .find_map(|id| Some(*unclaimed_submissions.get_key_value(id.as_str())?.0)),
                Some(prefix) => (unclaimed_submissions.range(prefix..).map(|(id, _)| *id))
                    .take_while(|id| id.starts_with(prefix))
                    .find(|id| DerivedId::parse(id).is_some_and(|id| id.date == entry.date && is_version_of_file(id))),
            };
            if let Some(submission) = id.and_then(|id| unclaimed_submissions.remove(id)) {
                let message = format!(
                    "the row is cancelled, but is booked as {}; reverse that entry, or pass --changed-rows skip to keep it",
                    submission.describe(options.catalog.as_ref())
                );
                self.messages.add_error(entry.line, message);
            }
        }
        self.messages.sort_by_line();
    }
}
