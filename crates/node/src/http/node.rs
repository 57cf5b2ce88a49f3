//! The endpoints that answer in every state of the node.

use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use slotledger_http_api::{AtHeight, NodeStatus, Role, Session, Survey};
use slotledger_survey::analyze_links;
use tokio_util::io::ReaderStream;

use super::auth::Principal;
use super::extract::SharedState;
use super::problem::{HEIGHT_HEADER, Problem};
use super::reading::{ReadParameters, ReadReply, ReadSnapshot, Readable};
use crate::status::collect_status;

const CLIENT_TIME_HEADER: &str = "slotledger-client-time";
const CHUNK_BYTES: usize = 32 * 1024;
const OPENMETRICS_MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Tells the replica the time on a clerk's or supervisor's device, if the authenticated `request` has it.
pub(super) async fn record_device_time(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    request: Request,
) -> Result<Request, Problem> {
    if let Some(value) = request.headers().get(CLIENT_TIME_HEADER) {
        let unix_ms = value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
            Problem::new(StatusCode::BAD_REQUEST, "Slotledger-Client-Time must be whole milliseconds since 1970")
        })?;
        if principal.role >= Role::Clerk {
            let now_us = shared.driver.read_uptime_us();
            shared.replica.lock().calendar.record_device_time(&principal.name, i64::max(unix_ms, 0) as u64, now_us);
        }
    }
    Ok(request)
}

/// Get the node's status
#[utoipa::path(get, path = "/v1/status",
    params(("min_height" = Option<u64>, Query, description = "The node waits up to 2 s for this height, then answers with `stale` set")),
    responses((status = 200, description = "The status", body = NodeStatus)),
)]
pub(super) async fn get_status(State(shared): SharedState, readable: Readable) -> impl IntoResponse {
    let status = collect_status(&shared, readable.min_height);
    ([(HEIGHT_HEADER, status.height)], Json(status))
}

/// Get the measured radio links, the depots that they do not serve, and those that should coordinate
#[utoipa::path(get, path = "/v1/survey", params(ReadParameters), responses(
    (status = 200, description = "The survey", body = AtHeight<Survey>),
))]
pub(super) async fn get_survey(State(shared): SharedState, reading: ReadSnapshot) -> ReadReply<Survey> {
    reading.create_reply(analyze_links(&reading.ledger, shared.config.index, &shared.driver.list_link_measurements()))
}

/// Get the holder of the request's token
#[utoipa::path(get, path = "/v1/session", responses((status = 200, description = "The principal", body = Session)))]
pub(super) async fn get_session(
    State(shared): SharedState,
    Extension(Principal { name, role, .. }): Extension<Principal>,
) -> Json<Session> {
    let depot = shared.config.index;
    Json(Session { name, role, depot, depot_name: shared.view.borrow().ledger.catalog().get_depot_name(depot) })
}

/// Get the genesis file
#[utoipa::path(get, path = "/v1/genesis", responses((status = 200, description = "The genesis", body = Object)))]
pub(super) async fn get_genesis(State(shared): SharedState) -> Result<impl IntoResponse, Problem> {
    // With a household register the file has many megabytes, so it is streamed.
    let file = tokio::fs::File::open(&shared.config.genesis_file).await;
    let file = file.map_err(|error| Problem::unavailable(format!("cannot read genesis_file: {error}")))?;
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(ReaderStream::with_capacity(file, CHUNK_BYTES))))
}

/// Get Prometheus metrics
#[utoipa::path(get, path = "/metrics", security(()), responses(
    (status = 200, description = "The metrics", body = String, content_type = "application/openmetrics-text"),
))]
pub(super) async fn get_metrics(State(shared): SharedState) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPENMETRICS_MEDIA_TYPE)], shared.metrics.encode_text(&collect_status(&shared, 0)))
}
