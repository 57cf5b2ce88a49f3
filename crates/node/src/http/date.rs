//! The depot's date: reading it, stating it, and the reply to an entry that must wait for it.

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use chrono::{NaiveTime, Timelike};
use slotledger_http_api::{DateReply, DateSource, DateStatement, Role};
use slotledger_replica::{DateRefusal, HostClock};

use super::auth::Principal;
use super::extract::{JsonObject, SharedState};
use super::problem::Problem;
use super::reading::{ReadParameters, ReadSnapshot, Readable};
use crate::shared::Shared;

/// Get the ledger's date and the depot's
#[utoipa::path(get, path = "/v1/date", params(ReadParameters), responses(
    (status = 200, description = "The dates", body = DateReply),
))]
pub(super) async fn get_date(State(shared): SharedState, reading: ReadSnapshot) -> Json<DateReply> {
    Json(describe_date(&shared, reading, shared.read_clock()))
}

/// State today's date at this depot
///
/// The statement overrules the depot's clocks until the node restarts, and the node reports it to the ledger.
#[utoipa::path(put, path = "/v1/date", request_body = DateStatement, responses(
    (status = 200, description = "The dates after the statement", body = DateReply),
    (status = 403, description = "The token is not a supervisor's"),
))]
pub(super) async fn state_date(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    body: JsonObject,
) -> Result<Json<DateReply>, Problem> {
    if principal.role < Role::Supervisor {
        return Err(Problem::new(StatusCode::FORBIDDEN, "stating the date requires a supervisor token"));
    }
    let DateStatement { date, time } = body.parse_fields()?;
    let (time_of_day_ms, clock) = (time.as_deref().map(parse_time_of_day_ms).transpose()?, shared.read_clock());
    let view = shared.view.borrow().clone();
    shared.replica.lock().calendar.state_date(&view.ledger, date, time_of_day_ms, clock)?;
    Ok(Json(describe_date(&shared, Readable::default().mark_shared_state(&shared, &view), clock)))
}

fn parse_time_of_day_ms(text: &str) -> Result<u64, Problem> {
    let time = NaiveTime::parse_from_str(text, "%H:%M")
        .map_err(|_| Problem::unprocessable(format!("invalid time {text:?}: expected HH:MM from 00:00 to 23:59")))?;
    Ok(u64::from(time.num_seconds_from_midnight()) * 1000)
}

fn describe_date(shared: &Shared, reading: ReadSnapshot, clock: HostClock) -> DateReply {
    let (ReadSnapshot { ledger, stale_reason, .. }, replica) = (reading, shared.replica.lock());
    let (status, (depot_date, source)) =
        (ledger.get_date_status(), replica.calendar.get_own_date(&ledger, clock).unzip());
    DateReply {
        height: ledger.height(),
        stale: stale_reason.is_some(),
        stale_reason,
        date: ledger.date(),
        utc_offset: ledger.catalog().utc_offset,
        is_confirmed: status.is_confirmed,
        is_disputed: status.disputing_date.is_some(),
        depot_date,
        source: source.map(|source| match source {
            slotledger_replica::DateSource::Statement => DateSource::Statement,
            slotledger_replica::DateSource::Device => DateSource::Device,
            slotledger_replica::DateSource::HostClock => DateSource::HostClock,
        }),
        accepts_dated_entries: replica.calendar.accepts_date(&ledger, clock),
        alarm: replica.calendar.alarm().map(str::to_owned),
    }
}

impl From<DateRefusal> for Problem {
    fn from(refusal: DateRefusal) -> Self {
        match refusal {
            DateRefusal::Unsettled(_) => Self::unavailable(refusal),
            DateRefusal::Question(question) => question.into(),
            DateRefusal::BeforeStart { .. } => Self::unprocessable(refusal),
        }
    }
}
