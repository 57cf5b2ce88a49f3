//! Translates between HTTP and the replica's admission: a body becomes a draft, and a refusal a problem.

use axum::http::StatusCode;
use serde::Deserialize;
use slotledger_core_api::SubmitError;
use slotledger_http_api::{DistinctFrom, RepetitionCheck};
use slotledger_replica::{AdmissionError, DateAnswer, Draft, Refusal, RepetitionDraft, StaleReason, View};
use utoipa::ToSchema;

use super::auth::Principal;
use super::entry_reply::describe_submission;
use super::extract::JsonObject;
use super::problem::{Problem, QueryError};
use crate::shared::Shared;
use crate::storage::{Reader, StorageError};

const MAX_COUNTED_IDS: usize = 1000;
/// About one commit.
const MESSAGE_RETRY_AFTER_S: u32 = 5;

/// The fields that submissions and predictions have beside those of their entry.
#[derive(Deserialize, ToSchema)]
pub(super) struct DraftFields {
    /// An answer to the question `current_date`, copied from its `fields`. It is not part of the entry's content.
    #[schema(value_type = Option<String>, pattern = "^(other|[0-9]{4}-[0-9]{2}-[0-9]{2})@-?[0-9]+$")]
    current_date: Option<DateAnswer>,
    /// Like `counted_sequences`, by the entries' ids, which pending entries have too. It says nothing about other entries.
    #[schema(max_items = 1000)]
    counted_ids: Option<Vec<String>>,
    /// Asks the question `repetition` if the entry may record an event a second time.
    #[schema(inline)]
    repetition_check: Option<RepetitionCheck>,
    /// An answer to the question `repetition`, copied from its `fields`. It is not part of the entry's content.
    #[schema(inline)]
    distinct_from: Option<DistinctFrom>,
    /// The id of a scan of the same household that this late issue or offline issue replaces. The node records the entry
    /// together with that scan's withdrawal. It is not part of the entry's content.
    replaces_id: Option<String>,
}

/// Parses the fields that submissions and predictions share.
pub(super) fn parse_draft(shared: &Shared, mut body: JsonObject, principal: &Principal) -> Result<Draft, Problem> {
    let DraftFields { current_date, counted_ids, repetition_check, distinct_from, replaces_id } = body
        .split_fields(&["current_date", "counted_ids", "repetition_check", "distinct_from", "replaces_id"])
        .parse_fields()?;
    let (distinct_from, running_time) = (distinct_from.unwrap_or_default(), shared.running_clock.read_time());
    let repetition = repetition_check.map(|check| RepetitionDraft { check, distinct_from, running_time });
    let counted_ids = counted_ids.unwrap_or_default();
    if counted_ids.len() > MAX_COUNTED_IDS {
        let detail = format!("counted_ids has {} ids, and the limit is {MAX_COUNTED_IDS}", counted_ids.len());
        return Err(Problem::unprocessable(detail));
    }
    let mut request = body.parse_fields()?;
    Ok(Draft {
        has_offline_proof: shared.offline_proof_key.take_proof(&mut request),
        current_date,
        counted_ids,
        repetition,
        replaces_id,
        ..Draft::new(request, principal.name.clone(), principal.role)
    })
}

pub(super) fn convert_error(
    shared: &Shared,
    view: &View,
    reader: &Reader,
    error: AdmissionError<StorageError>,
) -> QueryError {
    match error {
        AdmissionError::Refused(Refusal::Repetition(question, Some(submission))) => {
            let mut problem = Problem::from(question);
            match describe_submission(reader, shared.config.index, *submission, &view.into()) {
                Ok(reply) => problem.document.repeated_entry = Some(reply),
                Err(error) => return error.into(),
            }
            problem.into()
        }
        AdmissionError::Refused(refusal) => describe_refusal(shared, view, refusal).into(),
        AdmissionError::Store(error) => error.into(),
    }
}

fn describe_refusal(shared: &Shared, view: &View, refusal: Refusal) -> Problem {
    match refusal {
        Refusal::Question(question) | Refusal::Repetition(question, _) => question.into(),
        Refusal::Date(refusal) => refusal.into(),
        Refusal::Request(_) | Refusal::NoRoomForSubmitter(..) | Refusal::Contradiction(_) => {
            Problem::unprocessable(refusal)
        }
        Refusal::Offline(_) | Refusal::OfflineRejection(..) | Refusal::OfflineQueueFull => {
            Problem::unprocessable(refusal)
        }
        Refusal::Closed(_) => Problem::new(StatusCode::CONFLICT, refusal),
        Refusal::Forbidden(..) | Refusal::UnprovenResend => Problem::new(StatusCode::FORBIDDEN, refusal),
        Refusal::OtherDepot { .. } | Refusal::OtherContent(_) => Problem::new(StatusCode::CONFLICT, refusal),
        Refusal::PreconditionFailed(_) => Problem::new(StatusCode::PRECONDITION_FAILED, refusal),
        Refusal::MayBeRetry(_) => {
            Problem::new(StatusCode::PRECONDITION_REQUIRED, refusal).with_height(view.ledger.height())
        }
        Refusal::Core(SubmitError::QueueFull { retry_after_s }) => Problem::too_many_requests(refusal, retry_after_s),
        Refusal::MessagePending => Problem::too_many_requests(refusal, MESSAGE_RETRY_AFTER_S),
        Refusal::Stale(StaleReason::NotRecovered) => Problem::not_recovered(shared),
        Refusal::Core(_) | Refusal::Stale(_) | Refusal::Superseded => Problem::unavailable(refusal),
    }
}
