//! Submitting entries and following them to their commit.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::json;
use slotledger_core_api::SubmitError;
use slotledger_http_api::{AtHeight, EntryReply, EntryStatus, Role, Verdict};
use slotledger_ledger::{EncodedEntry, EntryRequest};
use slotledger_replica::{AdmissionError, NewSubmission, Refusal, Store, Submission};
use tokio::time::Instant;
use utoipa::openapi::{RefOr, Schema};
use utoipa::{IntoParams, PartialSchema, ToSchema};

use super::auth::Holder;
use super::entry_reply::describe_submission;
use super::extract::{JsonObject, PathParameter, QueryParameters, SharedState};
use super::problem::{Problem, query_storage};
use super::reading::{ReadParameters, ReadReply, Reading};
use crate::host_clock::get_unix_time;
use crate::shared::Shared;

const MAX_ID_LENGTH: usize = 256;
const MAX_WAIT: Duration = Duration::from_secs(300);

/// The fields that a submission has beside those of its entry.
#[derive(Deserialize, ToSchema)]
struct Envelope {
    /// The client's name for the entry, unique at this depot.
    #[schema(min_length = 1, max_length = 256)]
    id: String,
    /// Marks a retry: the highest height that the client knew before its first try.
    first_tried_height: Option<u64>,
}

/// The schema of the body: an entry and its [`Envelope`] in one object.
struct SubmitRequest;

impl PartialSchema for SubmitRequest {
    fn schema() -> RefOr<Schema> {
        let (RefOr::T(Schema::Object(mut object)), RefOr::T(Schema::Object(envelope))) =
            (EntryRequest::schema(), Envelope::schema())
        else {
            unreachable!("structs have object schemas");
        };
        object.properties.extend(envelope.properties);
        object.required.extend(envelope.required);
        object.examples =
            vec![json!({"id": "till-2-0041", "kind": "issue", "item": "rice", "quantity": 5, "household": 17})];
        object.into()
    }
}

impl ToSchema for SubmitRequest {}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub(super) struct WaitParameters {
    /// The number of seconds to wait for the commit. Values above 300 count as 300.
    #[param(minimum = 0)]
    wait_s: f64,
}

impl WaitParameters {
    fn get_deadline(&self) -> Result<Instant, Problem> {
        if self.wait_s.is_nan() || self.wait_s < 0.0 {
            return Err(Problem::new(
                StatusCode::BAD_REQUEST,
                format!("wait_s is {}, expected at least 0", self.wait_s),
            ));
        }
        Ok(Instant::now() + Duration::from_secs_f64(self.wait_s.min(MAX_WAIT.as_secs_f64())))
    }
}

fn check_permission(holder: &Holder, request: &EntryRequest) -> Result<(), Problem> {
    let kind = request.kind;
    let (role, role_name) = if request.needs_supervisor() {
        (Role::Supervisor, "supervisor")
    } else {
        (Role::Clerk, "clerk or supervisor")
    };
    (holder.role >= role)
        .then_some(())
        .ok_or_else(|| Problem::new(StatusCode::FORBIDDEN, format!("kind {kind} requires a {role_name} token")))
}

/// Submit an entry
///
/// The same `id` with the same content returns the first result, to every role.
#[utoipa::path(post, path = "/v1/entries", params(WaitParameters), request_body = inline(SubmitRequest), responses(
    (status = 200, description = "The entry is committed, or its status is unknown", body = EntryReply),
    (status = 202, description = "The entry is on this node's disk", body = EntryReply),
    (status = 403, description = "The token's role may not submit this kind"),
    (status = 409, description = "The id was used with other content"),
    (status = 422, description = "The entry is invalid, or a later count may already have made its change"),
    (status = 428, description = "The node lost a disk, and needs `first_tried_height` to tell whether this is a retry"),
))]
pub(super) async fn submit_entry(
    State(shared): SharedState,
    Extension(holder): Extension<Holder>,
    QueryParameters(wait): QueryParameters<WaitParameters>,
    mut body: JsonObject,
) -> Result<impl IntoResponse, Problem> {
    let deadline = wait.get_deadline()?;
    let Envelope { id, first_tried_height } = body.split_fields(&["id", "first_tried_height"]).parse_fields()?;
    if !(1..=MAX_ID_LENGTH).contains(&id.chars().count()) {
        return Err(Problem::unprocessable(format!("id must have 1 to {MAX_ID_LENGTH} characters")));
    }
    let request: EntryRequest = body.parse_fields()?;
    // A repeat records nothing, so every role may use it to learn a result whose reply was lost.
    if let Err(problem) = check_permission(&holder, &request) {
        query_storage(&shared, |reader| reader.find_submission(&id))?.ok_or(problem)?;
    }
    let entry = {
        // An old catalog could make a valid request look malformed.
        if !shared.view.borrow().is_recovered {
            return Err(Problem::not_recovered(&shared));
        }
        let reading = Reading::from(&*shared.view.borrow());
        let entry = reading.ledger.resolve_request(&request).map_err(Problem::unprocessable)?;
        reading.ledger.attribute_entry(shared.config.index, &entry, &holder.name)
    };
    if request.is_backdated() && is_first_try(&shared, &id, &entry, first_tried_height)? {
        check_later_counts(&shared, &request, &entry).await?;
    }
    let submitted_unix_ms = get_unix_time().as_millis() as u64;
    let new_submission = NewSubmission {
        id: Some(id.clone()),
        entry: entry.clone(),
        submitted_by: holder.name,
        submitted_unix_ms,
        first_tried_height,
    };
    let ticket = shared.admit_entry(new_submission).map_err(|error| match error {
        AdmissionError::Refused(refusal) => describe_refusal(&shared, refusal),
        AdmissionError::Store(error) => Problem::from_storage_failure(&shared, error),
    })?;
    let _ = shared.view.subscribe().wait_for(|view| view.last_ticket >= ticket).await;
    if load_submission(&shared, &id)?.entry.without_submitter() != entry.without_submitter() {
        return Err(Problem::new(StatusCode::CONFLICT, format!("id {id:?} was already used with other content")));
    }
    let (reading, reply) = wait_for_commit(&shared, &id, deadline).await?;
    let status = if reply.status == EntryStatus::Pending { StatusCode::ACCEPTED } else { StatusCode::OK };
    Ok((status, reading.get_height_header(), Json(reply)))
}

/// Returns whether `entry` cannot have been recorded before, so that a refusal of its content is true.
fn is_first_try(
    shared: &Shared,
    id: &str,
    entry: &EncodedEntry,
    first_tried_height: Option<u64>,
) -> Result<bool, Problem> {
    query_storage(shared, |reader| {
        Ok(reader.find_submission(id)?.is_none() && reader.get_orphan_height(entry)? <= first_tried_height)
    })
}

/// Refuses `entry`, which encodes `request`, if a committed or pending count may already have made its change.
async fn check_later_counts(shared: &Shared, request: &EntryRequest, entry: &EncodedEntry) -> Result<(), Problem> {
    if !request.is_backdated() || request.ignore_later_counts {
        return Ok(());
    }
    let mut views = shared.view.subscribe();
    // The view may lag the store. A count that committed in between would be neither pending nor in `ledger`.
    let (ledger, submissions) = loop {
        let ledger = views.borrow().ledger.clone();
        let (submissions, height) =
            query_storage(shared, |reader| Ok((reader.get_pending_submissions()?, reader.get_height()?)))?;
        if height <= ledger.height() {
            break (ledger, submissions);
        }
        let _ = views.wait_for(|view| view.ledger.height() >= height).await;
    };
    let pending_entries = Vec::from_iter(submissions.into_iter().map(|submission| submission.entry));
    let depot = shared.config.index;
    let mut book_search = ledger.start_book_search(depot, entry);
    if let Some(search) = &mut book_search {
        query_storage(shared, |reader| reader.run_book_search(search, ledger.get_next_sequence(depot)))?;
    }
    ledger.check_later_counts(depot, &pending_entries, entry, book_search.as_ref()).map_err(Problem::unprocessable)
}

fn describe_refusal(shared: &Shared, refusal: Refusal) -> Problem {
    match refusal {
        Refusal::Core(SubmitError::QueueFull { retry_after_s }) => Problem::too_many_requests(refusal, retry_after_s),
        Refusal::MayBeRetry(_) => {
            Problem::new(StatusCode::PRECONDITION_REQUIRED, refusal).with_height(shared.view.borrow().ledger.height())
        }
        _ => Problem::unavailable(refusal),
    }
}

/// Get a submission
#[utoipa::path(get, path = "/v1/entries/{id}", params(("id" = String, Path, example = "till-2-0041"), WaitParameters, ReadParameters), responses(
    (status = 200, description = "The submission", body = EntryReply),
    (status = 404, description = "This node's disk has no such id"),
))]
pub(super) async fn get_submission(
    State(shared): SharedState,
    PathParameter(id): PathParameter<String>,
    QueryParameters(wait): QueryParameters<WaitParameters>,
    initial_reading: Reading,
) -> Result<impl IntoResponse, Problem> {
    // A waiting request must not keep an old state in memory.
    drop(initial_reading);
    let (reading, reply) = wait_for_commit(&shared, &id, wait.get_deadline()?).await?;
    Ok((reading.get_height_header(), Json(reply)))
}

fn load_submission(shared: &Shared, id: &str) -> Result<Submission, Problem> {
    query_storage(shared, |reader| reader.find_submission(id))?
        .ok_or_else(|| Problem::not_found(format!("this node has no entry with id {id:?}")))
}

async fn wait_for_commit(shared: &Shared, id: &str, deadline: Instant) -> Result<(Reading, EntryReply), Problem> {
    let mut views = shared.view.subscribe();
    loop {
        let height = {
            let reading = Reading::from(&*views.borrow());
            let submission = load_submission(shared, id)?;
            let reply =
                query_storage(shared, |reader| describe_submission(reader, shared.config.index, submission, &reading))?;
            if reply.status != EntryStatus::Pending || Instant::now() >= deadline {
                return Ok((reading, reply));
            }
            reading.ledger.height()
        };
        let _ = tokio::time::timeout_at(deadline, views.wait_for(|view| view.ledger.height() > height)).await;
    }
}

/// Predict an entry's outcome
///
/// Executes the entry against the current state, without recording or transmitting it. Pending entries of this and
/// other depots may change the outcome, so it is no basis for handing over goods.
#[utoipa::path(post, path = "/v1/predictions", params(ReadParameters), request_body = EntryRequest, responses(
    (status = 200, description = "The outcome if the entry committed next", body = AtHeight<Verdict>),
))]
pub(super) async fn predict_outcome(
    State(shared): SharedState,
    reading: Reading,
    body: JsonObject,
) -> Result<ReadReply<Verdict>, Problem> {
    let request = body.parse_fields()?;
    let entry = reading.ledger.resolve_request(&request).map_err(Problem::unprocessable)?;
    check_later_counts(&shared, &request, &entry).await?;
    let outcome = reading.ledger.predict_outcome(shared.config.index, &entry);
    Ok(reading.create_reply(Verdict::new(&outcome, reading.ledger.catalog())))
}
