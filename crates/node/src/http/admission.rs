//! Translates between HTTP and the replica's admission: a body becomes a draft, and a refusal a problem.

use axum::http::StatusCode;
use serde::Deserialize;
use slotledger_core_api::SubmitError;
use slotledger_replica::{AdmissionError, DateAnswer, Draft, HostClock, Refusal, StaleReason, View};
use utoipa::ToSchema;

use super::auth::Principal;
use super::extract::JsonObject;
use super::problem::{Problem, QueryError};
use crate::shared::Shared;
use crate::storage::StorageError;

/// The fields that submissions and predictions have beside those of their entry.
#[derive(Deserialize, ToSchema)]
pub(super) struct DraftFields {
    /// An answer to the question `current_date`, copied from its `fields`. It is not part of the entry's content.
    #[schema(value_type = Option<String>, pattern = "^(other|[0-9]{4}-[0-9]{2}-[0-9]{2})@-?[0-9]+$")]
    current_date: Option<DateAnswer>,
}

/// Parses the fields that submissions and predictions share.
pub(super) fn parse_draft(mut body: JsonObject, principal: &Principal) -> Result<Draft, Problem> {
    let DraftFields { current_date } = body.split_fields(&["current_date"]).parse_fields()?;
    Ok(Draft { current_date, ..Draft::new(body.parse_fields()?, principal.name.clone(), principal.role) })
}

/// Reads the clocks. Without a radio the node is not recovered, and the monotonic time has no use.
pub(super) fn read_clock(shared: &Shared) -> HostClock {
    shared.wall_clock.read_clock(shared.driver.read_clock_us().unwrap_or_default())
}

pub(super) fn convert_error(shared: &Shared, view: &View, error: AdmissionError<StorageError>) -> QueryError {
    match error {
        AdmissionError::Refused(refusal) => describe_refusal(shared, view, refusal).into(),
        AdmissionError::Store(error) => error.into(),
    }
}

fn describe_refusal(shared: &Shared, view: &View, refusal: Refusal) -> Problem {
    match refusal {
        Refusal::Question(question) => question.into(),
        Refusal::Date(refusal) => refusal.into(),
        Refusal::Request(_) | Refusal::NoRoomForSubmitter(..) | Refusal::Contradiction(_) => {
            Problem::unprocessable(refusal)
        }
        Refusal::Forbidden(..) => Problem::new(StatusCode::FORBIDDEN, refusal),
        Refusal::OtherDepot { .. } | Refusal::OtherContent(_) => Problem::new(StatusCode::CONFLICT, refusal),
        Refusal::PreconditionFailed(_) => Problem::new(StatusCode::PRECONDITION_FAILED, refusal),
        Refusal::MayBeRetry(_) => {
            Problem::new(StatusCode::PRECONDITION_REQUIRED, refusal).with_height(view.ledger.height())
        }
        Refusal::Core(SubmitError::QueueFull { retry_after_s }) => Problem::too_many_requests(refusal, retry_after_s),
        Refusal::Stale(StaleReason::NotRecovered) => Problem::not_recovered(shared),
        Refusal::Core(_) | Refusal::Stale(_) | Refusal::Superseded => Problem::unavailable(refusal),
    }
}
