//! The HTTP API. `docs/http-api.md` describes it for clients.

mod admission;
mod auth;
mod blocks;
mod connections;
mod console;
mod date;
mod entries;
mod entry_reply;
mod extract;
mod handovers;
mod ledger;
mod movements;
mod node;
mod notes;
mod offline_counter;
mod offline_proof;
mod openapi;
mod overview;
mod predictions;
mod problem;
mod proposals;
mod read_rules;
mod reading;
mod reply_budget;
mod row_stream;
mod search;
mod stocktake;
mod tls;
mod tokens;
mod write_timeout;

use std::convert::Infallible;
use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::SystemTime;

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use axum::response::Response;
use axum::routing::get;
use axum::{Router, middleware};
use httpdate::HttpDate;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::auth::Authenticator;
use self::extract::SharedState;
pub(crate) use self::offline_proof::OfflineProofKey;
use self::problem::Problem;
#[cfg(test)]
pub(crate) use self::search::search_entries;
pub(crate) use self::tls::TlsServer;
use crate::shared::Shared;

const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; frame-ancestors 'none'; base-uri 'none'; form-action 'none'";

/// Serves `listener` forever.
pub(crate) async fn serve_api(
    listener: TcpListener,
    tls: Option<TlsServer>,
    shared: Arc<Shared>,
) -> io::Result<Infallible> {
    connections::serve_connections(listener, tls, shared.config.limits, create_router(shared)).await
}

fn create_router(shared: Arc<Shared>) -> Router {
    let authenticator = Arc::new(Authenticator::new(&shared.config));
    let (router, description) = OpenApiRouter::new()
        .routes(routes!(entries::submit_entry, search::list_submissions))
        .routes(routes!(entries::get_submission))
        .routes(routes!(entries::mark_as_given))
        .routes(routes!(handovers::list_handovers))
        .routes(routes!(predictions::predict_outcome))
        .routes(routes!(predictions::predict_series))
        .routes(routes!(notes::append_note, notes::list_notes))
        .routes(routes!(ledger::get_balances))
        .routes(routes!(stocktake::get_stocktake))
        .routes(routes!(ledger::get_catalog))
        .routes(routes!(ledger::get_household))
        .routes(routes!(ledger::get_register))
        .routes(routes!(ledger::get_provisional_changes))
        .routes(routes!(ledger::get_transfers))
        .routes(routes!(ledger::get_waybills))
        .routes(routes!(ledger::get_flags))
        .routes(routes!(ledger::get_stock_requests))
        .routes(routes!(ledger::get_messages))
        .routes(routes!(ledger::get_depots))
        .routes(routes!(ledger::get_lots))
        .routes(routes!(ledger::get_recalled_lots))
        .routes(routes!(ledger::get_committee))
        .routes(routes!(ledger::get_administration))
        .routes(routes!(proposals::list_proposals))
        .routes(routes!(proposals::predict_proposal))
        .routes(routes!(overview::get_overview))
        .routes(routes!(blocks::get_block))
        .routes(routes!(blocks::get_history))
        .routes(routes!(movements::get_movements))
        .routes(routes!(blocks::get_committee_changes))
        .routes(routes!(date::get_date, date::state_date))
        .routes(routes!(offline_counter::get_offline_counter, offline_counter::update_offline_counter))
        .routes(routes!(node::get_genesis))
        .routes(routes!(node::get_status))
        .routes(routes!(node::get_survey))
        .routes(routes!(node::get_session))
        .routes(routes!(tokens::list_tokens, tokens::add_token))
        .routes(routes!(tokens::revoke_token))
        .route_layer(middleware::from_fn_with_state(Arc::clone(&shared), read_rules::apply_read_rule))
        .route_layer(middleware::map_request_with_state(Arc::clone(&shared), node::record_device_time))
        .route_layer(middleware::from_fn_with_state(authenticator, auth::authenticate_request))
        .routes(routes!(node::get_metrics))
        .split_for_parts();
    let description = axum::body::Bytes::from(openapi::complete_description(description));
    router
        .route("/openapi.json", get(async || ([(CONTENT_TYPE, "application/json")], description)))
        .fallback(console::get_file)
        .method_not_allowed_fallback(async || {
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, "the Allow header lists this path's methods")
        })
        .layer(middleware::map_response_with_state(Arc::clone(&shared), finish_response))
        .with_state(shared)
}

async fn finish_response(State(shared): SharedState, mut response: Response) -> Response {
    shared.metrics.http_responses.get_or_create(&[("status", response.status().as_u16())]).inc();
    insert_common_headers(response.headers_mut());
    response
}

fn insert_common_headers(headers: &mut HeaderMap) {
    // hyper's own `Date` stands still after the clock is set back, and the console computes ages from it.
    let date = HeaderValue::try_from(HttpDate::from(SystemTime::now()).to_string());
    headers.insert(header::DATE, date.expect("a date is ASCII"));
    // A cached reply could show a client a lower height than it has seen.
    headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-cache"));
    headers.insert(header::CONTENT_SECURITY_POLICY, HeaderValue::from_static(CONTENT_SECURITY_POLICY));
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_header_is_read_from_the_clock_for_each_reply() {
        let (mut headers, start_time) = (HeaderMap::new(), SystemTime::now());
        insert_common_headers(&mut headers);
        let seconds = 0..=start_time.elapsed().unwrap().as_secs() + 1;
        let mut dates = seconds.map(|offset_s| HttpDate::from(start_time + std::time::Duration::from_secs(offset_s)));
        assert!(dates.any(|date| headers[header::DATE] == date.to_string()), "{headers:?}");
    }
}
