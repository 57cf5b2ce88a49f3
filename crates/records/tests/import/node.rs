//! A model of a node that receives imports.

use slotledger_records::import::{
    ImportOptions, MatchingRows, PlanOptions, Submission, SubmissionState, parse_file, plan_import,
};

use crate::{create_catalog_options, format_request, parse_entries};

const DEFAULT: PlanOptions =
    PlanOptions { matching_rows: None, changed_rows: None, ignore_later_counts: false, retry_rejected: false };
pub const SKIP: PlanOptions = PlanOptions { matching_rows: Some(MatchingRows::Skip), ..DEFAULT };
pub const BOOK: PlanOptions = PlanOptions { matching_rows: Some(MatchingRows::Book), ..DEFAULT };
pub const RETRY: PlanOptions = PlanOptions { retry_rejected: true, ..DEFAULT };

/// Accepts each id once, as a node does.
pub struct Node {
    pub options: ImportOptions,
    pub submissions: Vec<Submission>,
    /// Each import is an hour after the last.
    unix_ms: u64,
}

impl Node {
    pub fn with_file(file: &str) -> Self {
        let mut node = Self { options: create_catalog_options(), submissions: Vec::new(), unix_ms: 0 };
        node.options.file_stem = "receipts".to_owned();
        assert!(!node.import_file(file, PlanOptions::default()).unwrap().is_empty());
        node
    }

    /// Returns the entries that the import books, or its first error.
    pub fn import_file(&mut self, file: &str, plan_options: PlanOptions) -> Result<Vec<String>, String> {
        let (entries, earlier_submissions) = (parse_entries(file, &self.options), self.submissions.clone());
        let mut plan = plan_import(&entries, &earlier_submissions, &self.options, plan_options);
        let cancelled_entries = parse_file(file.as_bytes(), &self.options).unwrap().cancelled_entries;
        plan.check_cancelled_rows(&cancelled_entries, &earlier_submissions, &self.options);
        if let Some(error) = plan.messages.errors.first() {
            return Err(error.to_string());
        }
        self.unix_ms += 3_600_000;
        let date = self.options.depot.as_ref().unwrap().date;
        for (_, id, request) in plan.submissions {
            match self.submissions.iter().find(|submission| submission.id == id) {
                Some(submission) => assert_eq!(submission.request, *request, "the node would answer 409 for {id}"),
                None => self.submissions.push(Submission {
                    id,
                    request: request.clone(),
                    state: SubmissionState::Accepted,
                    date,
                    submitted_on: date,
                    count_difference: None,
                    sequence: Some(self.submissions.len() as u64),
                    submitted_by: "amina".to_owned(),
                    submitted_unix_ms: self.unix_ms,
                }),
            }
        }
        Ok(self.submissions[earlier_submissions.len()..]
            .iter()
            .map(|submission| format_request(&submission.request))
            .collect())
    }

    #[track_caller]
    pub fn assert_booked(&mut self, file: &str, plan_options: PlanOptions, expected: &[&str]) {
        assert_eq!(self.import_file(file, plan_options).unwrap(), expected);
        assert_eq!(self.import_file(file, plan_options), Ok(Vec::new()), "a repeat must book nothing");
    }

    #[track_caller]
    pub fn assert_refused(&mut self, file: &str, expected_cause: &str) {
        let error = self.import_file(file, PlanOptions::default()).unwrap_err();
        assert!(error.contains(expected_cause), "{error}");
    }
}
