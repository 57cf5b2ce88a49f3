//! Submitting entries and following them to their commit.

use std::time::Duration;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::{Extension, Json};
use serde::Deserialize;
use serde_json::json;
use slotledger_core_api::SubmissionNumber;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{
    DEPOT_HEADER, EntryReply, EntryStatus, Handover, HandoverCode, Role, Verdict, get_bound_depot,
};
use slotledger_ledger::{EntryKind, EntryRequest};
use slotledger_replica::{
    Admitted, Attempt, Draft, LOST_OUTCOME_REASON, Refusal, ScanDecision, StaleReason, Store, Submission, View,
};
use tokio::time::Instant;
use utoipa::openapi::{RefOr, Schema};
use utoipa::{IntoParams, PartialSchema, ToSchema};

use super::admission::{DraftFields, convert_error, parse_draft};
use super::auth::Principal;
use super::entry_reply::{create_reply, describe_submission};
use super::extract::{JsonObject, PathParameter, QueryParameters, SharedState};
use super::problem::{Problem, QueryError, query_snapshot};
use super::reading::{ReadParameters, ReadSnapshot, Readable};
use super::reply_budget::SubmissionReply;
use crate::clock_steps::read_clock_offset_ms;
use crate::shared::Shared;
use crate::storage::Reader;
use crate::unix_time::get_unix_time;

const MAX_ID_LENGTH: usize = 256;
const MAX_SOURCE_LENGTH: usize = 1024;
/// Starts the ids that the console generates. It keeps one queue for each depot, so they reach no other.
const CONSOLE_ID_PREFIX: &str = "console-";
/// The hexadecimal digits that follow it in every release.
const CONSOLE_ID_DIGIT_COUNT: usize = 32;
const MAX_WAIT: Duration = Duration::from_secs(300);

/// The fields that a submission has beside those of its entry.
#[derive(Deserialize, ToSchema)]
struct Envelope {
    /// The client's name for the entry, unique at this depot. A new one must start with `@N-`, where N is this depot,
    /// unless the request has the header `Slotledger-Depot`.
    #[schema(min_length = 1, max_length = 256)]
    id: String,
    /// Marks a retry: the highest height that the client knew before its first try.
    first_tried_height: Option<u64>,
    /// The newest `id` that the client found in a search with the entry's `card`, or else with `without_card`. A new entry
    /// gets 412 if that search has a later result by now, with its card or one of its items. An empty value precedes all ids.
    checked_id: Option<String>,
}

/// The schema of the body: an entry and its [`Envelope`] in one object.
struct SubmitRequest;

impl PartialSchema for SubmitRequest {
    fn schema() -> RefOr<Schema> {
        let (RefOr::T(Schema::Object(mut object)), RefOr::T(Schema::Object(envelope)), RefOr::T(Schema::Object(draft))) =
            (EntryRequest::schema(), Envelope::schema(), DraftFields::schema())
        else {
            unreachable!("structs have object schemas");
        };
        object.properties.extend(envelope.properties.into_iter().chain(draft.properties));
        object.required.extend(envelope.required);
        object.examples =
            vec![json!({"id": "@0-till-2-0041", "kind": "issue", "item": "rice", "quantity": 5, "household": 17})];
        object.into()
    }
}

impl ToSchema for SubmitRequest {}

/// The parameters of a client that submits the rows of a file.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct SeriesParameters {
    /// Where the entry came from. The node stores this text with the submission.
    #[param(max_length = 1024)]
    source: Option<String>,
    /// Accepts a new entry only if the node has this `id`, and has accepted no entry with a `source` after it. An empty
    /// value precedes all ids.
    previous_id: Option<String>,
}

#[derive(Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub(super) struct WaitParameters {
    /// The number of seconds to wait for a commit. Values above 300 count as 300.
    #[param(minimum = 0)]
    wait_s: f64,
}

impl WaitParameters {
    pub fn get_deadline(&self) -> Result<Instant, Problem> {
        if self.wait_s.is_nan() || self.wait_s < 0.0 {
            return Err(Problem::new(
                StatusCode::BAD_REQUEST,
                format!("wait_s is {}, expected at least 0", self.wait_s),
            ));
        }
        Ok(Instant::now() + Duration::from_secs_f64(self.wait_s.min(MAX_WAIT.as_secs_f64())))
    }
}

/// Submit an entry
///
/// The same `id` with the same content returns the first result, to every role. A new `id` without the prefix `@N-` needs
/// the header `Slotledger-Depot: N`, where N is the depot of its first try.
#[utoipa::path(post, path = "/v1/entries", params(WaitParameters, SeriesParameters), request_body = inline(SubmitRequest), responses(
    (status = 200, description = "The entry is committed, or its status is unknown", body = EntryReply),
    (status = 202, description = "The entry is on this node's disk", body = EntryReply),
    (status = 403, description = "The token's role may not submit this kind"),
    (status = 409, description = "The id was used with other content, or is bound to another depot; or the offline counter is closed"),
    (status = 412, description = "The condition `previous_id` or `checked_id` does not hold"),
    (status = 422, description = "The entry is invalid or names no depot, or the node needs the answer to a `question`"),
    (status = 428, description = "The node lost a disk, and needs `first_tried_height` to tell whether this is a retry"),
    (status = 504, description = "The node's disk does not answer. The entry may still commit; repeat it with the same id"),
))]
pub(super) async fn submit_entry(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    QueryParameters(wait): QueryParameters<WaitParameters>,
    QueryParameters(series): QueryParameters<SeriesParameters>,
    headers: HeaderMap,
    mut body: JsonObject,
) -> Result<impl IntoResponse, Problem> {
    let deadline = wait.get_deadline()?;
    let Envelope { id, first_tried_height, checked_id } =
        body.split_fields(&["id", "first_tried_height", "checked_id"]).parse_fields()?;
    if !(1..=MAX_ID_LENGTH).contains(&id.chars().count()) {
        return Err(Problem::unprocessable(format!("id must have 1 to {MAX_ID_LENGTH} characters")));
    }
    if series.source.as_ref().is_some_and(|source| source.chars().count() > MAX_SOURCE_LENGTH) {
        return Err(Problem::unprocessable(format!("source must have at most {MAX_SOURCE_LENGTH} characters")));
    }
    let mut draft = Draft { source: series.source, ..parse_draft(&shared, body, &principal)? };
    let request = &mut draft.request;
    let is_scan = matches!(request.kind, EntryKind::Issue | EntryKind::Basket) && request.household.is_some();
    draft.decision = request.scan_mark.take_if(|_| is_scan).map(|mark| ScanDecision::new(&id, mark.into()));
    let attempt = Attempt { id, first_tried_height, previous_id: series.previous_id, checked_id, draft };
    let stated_depot = parse_depot_header(&headers)?;
    let (reading, reply) = loop {
        let admitted = query_snapshot(&shared, |view, reader| {
            check_depot(&shared, view, reader, &attempt, stated_depot)?;
            admit_request(&shared, view, reader, &attempt)
        });
        match admitted.await? {
            Admitted::Submission(ticket) => {
                wait_for_sync(&shared, ticket).await.map_err(Problem::into_unconfirmed)?;
                break wait_for_commit(&shared, &attempt.id, deadline).await.map_err(Problem::into_unconfirmed)?;
            }
            Admitted::Unknown(reason) => {
                let reading = ReadSnapshot::from(&*shared.view.borrow());
                let reply = create_reply(attempt.id, attempt.draft.request, principal.name, &reading);
                let handover = Handover::new(HandoverCode::Unknown, reason.as_deref().unwrap_or(LOST_OUTCOME_REASON));
                let (verdict, submitted_unix_ms) =
                    (Verdict { reason, ..Verdict::default() }, get_unix_time().as_millis() as u64);
                break (
                    reading,
                    EntryReply { status: EntryStatus::Unknown, handover, verdict, submitted_unix_ms, ..reply },
                );
            }
            Admitted::Deferred => tokio::task::yield_now().await,
        }
    };
    let status = if reply.status == EntryStatus::Pending { StatusCode::ACCEPTED } else { StatusCode::OK };
    Ok((status, reading.get_height_header(), Extension(SubmissionReply), Json(reply)))
}

fn parse_depot_header(headers: &HeaderMap) -> Result<Option<NodeIndex>, Problem> {
    let Some(value) = headers.get(DEPOT_HEADER) else { return Ok(None) };
    let create_problem =
        || Problem::new(StatusCode::BAD_REQUEST, format!("{DEPOT_HEADER} is {value:?}, expected a depot's index"));
    value.to_str().ok().and_then(|text| text.parse().ok()).map(Some).ok_or_else(create_problem)
}

/// Refuses an `attempt` that another depot may have applied. Ids never go on air, so only the request can exclude that.
fn check_depot(
    shared: &Shared,
    view: &View,
    reader: &Reader,
    Attempt { id, draft, .. }: &Attempt,
    stated_depot: Option<NodeIndex>,
) -> Result<(), QueryError> {
    let depot = shared.config.index;
    if let Some(bound_depot) = stated_depot.filter(|&stated_depot| stated_depot != depot) {
        let refusal = Refusal::OtherDepot { id: id.clone(), bound_depot, depot };
        return Err(convert_error(shared, view, reader, refusal.into()));
    }
    let is_console_id = id.strip_prefix(CONSOLE_ID_PREFIX).is_some_and(|digits| {
        digits.len() == CONSOLE_ID_DIGIT_COUNT && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
    });
    let is_bound = stated_depot.or(get_bound_depot(id)).is_some() || is_console_id;
    // An officers' operation has a nonce, so it applies once wherever it is submitted.
    if is_bound || draft.request.kind == EntryKind::Admin || reader.find_submission(id)?.is_some() {
        return Ok(());
    }
    let detail = format!(
        "id {id:?} is new to this node and names no depot, so another depot may have applied it; if the entry is for \
         this depot, start its id with @{depot}- or send the header {DEPOT_HEADER}: {depot}"
    );
    Err(Problem::unprocessable(detail).into())
}

fn admit_request(shared: &Shared, view: &View, reader: &Reader, attempt: &Attempt) -> Result<Admitted, QueryError> {
    let submit = |submissions: &mut Vec<Submission>| {
        let tickets = Vec::from_iter(submissions.iter().map(|submission| submission.ticket));
        shared.driver.submit_together(submissions)?;
        for ticket in tickets {
            shared.clock_steps.lock().record_submission(ticket, read_clock_offset_ms());
        }
        Ok(())
    };
    let result = shared.replica.lock().admit_submissions(view, reader, attempt, shared.read_clock(), submit);
    result.map_err(|error| convert_error(shared, view, reader, error))
}

/// Get a submission
#[utoipa::path(get, path = "/v1/entries/{id}", params(("id" = String, Path, example = "@0-till-2-0041"), WaitParameters, ReadParameters), responses(
    (status = 200, description = "The submission", body = EntryReply),
    (status = 404, description = "This node's disk has no such id"),
))]
pub(super) async fn get_submission(
    State(shared): SharedState,
    PathParameter(id): PathParameter<String>,
    QueryParameters(wait): QueryParameters<WaitParameters>,
    _: Readable,
) -> Result<impl IntoResponse, Problem> {
    let (reading, reply) = wait_for_commit(&shared, &id, wait.get_deadline()?).await?;
    Ok((reading.get_height_header(), Json(reply)))
}

/// State that the goods of a scan were given on paper
///
/// The scan still books them unless it is rejected, and nobody is told to hand them over. A repeat changes nothing.
#[utoipa::path(put, path = "/v1/entries/{id}/given", params(("id" = String, Path, example = "@0-till-2-0041")), responses(
    (status = 200, description = "The scan, with its `decision`", body = EntryReply),
    (status = 403, description = "The token is an auditor's"),
    (status = 422, description = "The id names no issue to a household, or that was withdrawn, served offline or is unknown"),
    (status = 504, description = "The node's disk does not answer; repeat the request"),
))]
pub(super) async fn mark_as_given(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    PathParameter(id): PathParameter<String>,
) -> Result<impl IntoResponse, Problem> {
    if principal.role < Role::Clerk {
        return Err(Problem::new(StatusCode::FORBIDDEN, "marking a scan requires a clerk or supervisor token"));
    }
    let ticket = query_snapshot(&shared, |view, reader| {
        let (clock, submit) = (shared.read_clock(), |submission| shared.driver.submit(submission));
        let result = shared.replica.lock().mark_as_given(view, reader, (&id, &principal.name), clock, submit);
        result.map_err(|error| convert_error(&shared, view, reader, error))
    })
    .await?;
    wait_for_sync(&shared, ticket).await.map_err(Problem::into_unconfirmed)?;
    let (reading, reply) = wait_for_commit(&shared, &id, Instant::now()).await?;
    Ok((reading.get_height_header(), Json(reply)))
}

async fn wait_for_sync(shared: &Shared, ticket: SubmissionNumber) -> Result<(), Problem> {
    let mut views = shared.view.subscribe();
    let view = views.wait_for(|view| view.last_ticket >= ticket || view.is_disk_blocked).await;
    view.is_ok_and(|view| view.last_ticket >= ticket)
        .then_some(())
        .ok_or_else(|| Problem::unavailable(StaleReason::DiskBlocked))
}

async fn wait_for_commit(shared: &Shared, id: &str, deadline: Instant) -> Result<(ReadSnapshot, EntryReply), Problem> {
    let mut views = shared.view.subscribe();
    loop {
        let (reading, reply) = query_snapshot(shared, |view, reader| {
            let reading = ReadSnapshot::from(view);
            let submission = reader.find_submission(id)?;
            let submission =
                submission.ok_or_else(|| Problem::not_found(format!("this node has no entry with id {id:?}")))?;
            if !view.is_recovered && submission.is_accepted_above(reading.ledger.height()) {
                return Err(Problem::unavailable(StaleReason::NotRecovered).into());
            }
            let mut reply = describe_submission(reader, shared.config.index, submission, &reading)?;
            shared.offline_proof_key.add_proof(&mut reply);
            Ok((reading, reply))
        })
        .await?;
        if reply.status != EntryStatus::Pending || Instant::now() >= deadline {
            return Ok((reading, reply));
        }
        let height = reading.ledger.height();
        // A waiting request must not keep an old state in memory.
        drop(reading);
        let _ = tokio::time::timeout_at(deadline, views.wait_for(|view| view.ledger.height() > height)).await;
    }
}
