//! Decides whether a request repeats a submission, is refused, or joins the queue.
//!
//! The checks and the admission see one height and run without an interruption, so each entry is checked against
//! exactly the entries that will execute before it.

use axum::http::StatusCode;
use slotledger_core_api::{SubmitError, Ticket};
use slotledger_http_api::Role;
use slotledger_ledger::{EncodedEntry, EntryRequest};
use slotledger_replica::{AdmissionError, NewSubmission, Refusal, Store, View};

use super::auth::Holder;
use super::problem::{Problem, QueryError};
use crate::host_clock::get_unix_time;
use crate::shared::Shared;
use crate::storage::Reader;

/// One `POST /v1/entries`.
pub(super) struct Attempt {
    pub id: String,
    pub first_tried_height: Option<u64>,
    pub request: EntryRequest,
    pub holder: Holder,
}

impl Attempt {
    /// Returns the ticket of the request's submission, which may be an earlier one, and may not be synced yet.
    pub fn admit_request(&self, shared: &Shared, view: &View, reader: &Reader) -> Result<Ticket, QueryError> {
        let Self { id, first_tried_height, request, holder } = self;
        let earlier_submission = shared.replica.lock().find_submission(view, reader, id)?;
        // A repeat records nothing, so every role may use it to learn a result whose reply was lost.
        if earlier_submission.is_none() {
            self.check_permission()?;
        }
        // An old catalog could make a valid request look malformed.
        if !view.is_recovered {
            return Err(Problem::not_recovered(shared).into());
        }
        let entry = view.ledger.resolve_request(request).map_err(Problem::unprocessable)?;
        if let Some(submission) = earlier_submission {
            let detail = format!("id {id:?} was already used with other content");
            let is_repeat = submission.entry.without_submitter() == entry;
            return is_repeat.then_some(submission.ticket).ok_or(Problem::new(StatusCode::CONFLICT, detail).into());
        }
        let entry = view.ledger.attribute_entry(shared.config.index, &entry, &holder.name);
        // A refusal of the content is true only if no earlier try can have been recorded.
        if reader.get_orphan_height(&entry)? <= *first_tried_height {
            check_later_counts(shared, view, reader, request, &entry)?;
        }
        let new_submission = NewSubmission {
            id: Some(id.clone()),
            entry,
            submitted_by: holder.name.clone(),
            submitted_unix_ms: get_unix_time().as_millis() as u64,
            first_tried_height: *first_tried_height,
        };
        let submit = |submission| shared.driver.submit(submission);
        shared.replica.lock().admit_entry(view, reader, new_submission, submit).map_err(|error| match error {
            AdmissionError::Refused(refusal) => describe_refusal(view, refusal).into(),
            AdmissionError::Store(error) => error.into(),
        })
    }

    fn check_permission(&self) -> Result<(), Problem> {
        let kind = self.request.kind;
        let (role, role_name) = if self.request.needs_supervisor() {
            (Role::Supervisor, "supervisor")
        } else {
            (Role::Clerk, "clerk or supervisor")
        };
        (self.holder.role >= role)
            .then_some(())
            .ok_or_else(|| Problem::new(StatusCode::FORBIDDEN, format!("kind {kind} requires a {role_name} token")))
    }
}

/// Refuses `entry`, which encodes `request`, if a committed or queued count may already have made its change.
pub(super) fn check_later_counts(
    shared: &Shared,
    view: &View,
    reader: &Reader,
    request: &EntryRequest,
    entry: &EncodedEntry,
) -> Result<(), QueryError> {
    if !request.is_backdated() || request.ignore_later_counts {
        return Ok(());
    }
    let (ledger, depot) = (&view.ledger, shared.config.index);
    let queued_entries = shared.replica.lock().list_queued_entries(reader)?;
    let mut book_search = ledger.start_book_search(depot, entry);
    if let Some(search) = &mut book_search {
        reader.run_book_search(search, ledger.get_next_sequence(depot))?;
    }
    Ok(ledger
        .check_later_counts(depot, &queued_entries, entry, book_search.as_ref())
        .map_err(Problem::unprocessable)?)
}

fn describe_refusal(view: &View, refusal: Refusal) -> Problem {
    match refusal {
        Refusal::Core(SubmitError::QueueFull { retry_after_s }) => Problem::too_many_requests(refusal, retry_after_s),
        Refusal::MayBeRetry(_) => {
            Problem::new(StatusCode::PRECONDITION_REQUIRED, refusal).with_height(view.ledger.height())
        }
        _ => Problem::unavailable(refusal),
    }
}
