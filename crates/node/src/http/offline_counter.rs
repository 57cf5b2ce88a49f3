//! Opening and closing the offline counter, and the statement that ends the wait after a lost disk.

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use slotledger_http_api::{AtHeight, OfflineCounter, OfflineCounterUpdate, Role};

use super::auth::Principal;
use super::extract::{JsonObject, SharedState};
use super::problem::Problem;
use super::reading::{ReadParameters, ReadReply, ReadSnapshot};
use crate::status::describe_offline_counter;

/// Get the state of the offline counter
#[utoipa::path(get, path = "/v1/offline-counter", params(ReadParameters), responses(
    (status = 200, description = "The state", body = AtHeight<OfflineCounter>),
))]
pub(super) async fn get_offline_counter(
    State(shared): SharedState,
    reading: ReadSnapshot,
) -> ReadReply<OfflineCounter> {
    reading.create_reply(describe_offline_counter(&shared))
}

/// Open or close the offline counter, or state that every device has resent
///
/// The counter stays open across restarts, and closes by itself once the node commits again.
#[utoipa::path(put, path = "/v1/offline-counter", request_body = OfflineCounterUpdate, responses(
    (status = 200, description = "The state after the change", body = OfflineCounter),
    (status = 403, description = "The token is not a supervisor's"),
    (status = 409, description = "The counter cannot open, or no device can have resent yet"),
))]
pub(super) async fn update_offline_counter(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    body: JsonObject,
) -> Result<Json<OfflineCounter>, Problem> {
    if principal.role < Role::Supervisor {
        return Err(Problem::new(StatusCode::FORBIDDEN, "changing the offline counter requires a supervisor token"));
    }
    let OfflineCounterUpdate { is_open, has_every_device_resent } = body.parse_fields()?;
    {
        let (view, clock, mut replica) = (shared.view.borrow().clone(), shared.read_clock(), shared.replica.lock());
        let old_state = replica.offline;
        if has_every_device_resent {
            let create_problem =
                |reason| Problem::new(StatusCode::CONFLICT, format!("no device can have resent yet: {reason}"));
            replica.confirm_resend(&view).map_err(create_problem)?;
        }
        match is_open {
            Some(true) => replica.open_offline_counter(&view, clock).map_err(|reason| {
                replica.offline = old_state;
                Problem::new(StatusCode::CONFLICT, reason)
            })?,
            Some(false) => replica.offline.is_open = false,
            None => {}
        }
    }
    tracing::info!(?is_open, has_every_device_resent, supervisor = principal.name, "offline counter updated");
    shared.store_offline_state().await.map_err(|error| {
        let problem = Problem::unavailable(format!("the node is stopping: {error}"));
        shared.failures.report_failure(error);
        problem
    })?;
    Ok(Json(describe_offline_counter(&shared)))
}
