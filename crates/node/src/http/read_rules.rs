//! The layer that applies `min_height`, staleness and the limit on large bodies to each route, before its handler.

use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderName, HeaderValue, Method};
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, RequestExt};
use slotledger_replica::StaleReason;
use tokio::sync::Semaphore;

use super::auth::Principal;
use super::extract::{QueryParameters, SharedState};
use super::problem::{HEIGHT_HEADER, Problem};
use super::reading::{ReadParameters, Readable};
use super::reply_budget::SubmissionReply;
use crate::shared::Shared;
use crate::status::check_min_height;

const STALE_HEADER: HeaderName = HeaderName::from_static("slotledger-stale");
/// One for each request that is reading or holding a proposal of up to 92 KiB.
static PROPOSAL_PERMITS: Semaphore = Semaphore::const_new(16);

/// When the node refuses a route with 503.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadRule {
    /// State that other depots change. It is refused below `min_height`, and without `allow_stale` whenever it may be old.
    Current,
    /// What a node that is cut off needs to queue entries. Like `Current`, but a lag only marks the reply.
    Stored,
    /// What operators need in every state of the node. It is only marked, also below `min_height`.
    Unconditional,
    /// A change, which is refused only below `min_height`.
    Write,
}

impl ReadRule {
    /// A `GET` or `POST` that is not listed has the strictest rule.
    pub fn select(method: &Method, path: &str) -> Self {
        match path {
            _ if matches!(*method, Method::PUT | Method::DELETE) => Self::Write,
            "/v1/entries" | "/v1/notes" | "/v1/tokens" if method == Method::POST => Self::Write,
            "/v1/status"
            | "/v1/date"
            | "/v1/offline-counter"
            | "/v1/survey"
            | "/v1/session"
            | "/v1/genesis"
            | "/v1/notes"
            | "/v1/tokens" => Self::Unconditional,
            "/v1/catalog"
            | "/v1/entries"
            | "/v1/entries/{id}"
            | "/v1/blocks/{height}"
            | "/v1/history"
            | "/v1/committee/changes" => Self::Stored,
            _ => Self::Current,
        }
    }
}

/// Refuses the authenticated `request` by its [`ReadRule`], or attaches a [`Readable`] to it and marks the reply.
pub(super) async fn apply_read_rule(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let rule = ReadRule::select(request.method(), path.as_str());
    let QueryParameters(parameters @ ReadParameters { min_height, allow_stale }) = request.extract_parts().await?;
    // A token has one request in the common queue, so that its slow bodies cannot keep the other tokens waiting.
    let _permits = match path.as_str() {
        "/v1/admin/predictions" => Some((principal.body_lock.lock().await, PROPOSAL_PERMITS.acquire().await.ok())),
        "/v1/predictions/series" => Some((principal.body_lock.lock().await, None)),
        _ => None,
    };
    if matches!(rule, ReadRule::Current | ReadRule::Stored) && !allow_stale {
        check_progress(&shared)?;
    }
    parameters.wait_for_height(&shared).await;
    let height = shared.view.borrow().ledger.height();
    if rule != ReadRule::Unconditional {
        check_min_height(height, min_height).map_err(|reason| describe_low_height(&shared, reason))?;
    }
    if rule == ReadRule::Write {
        let mut response = next.run(request).await;
        response.extensions_mut().insert(SubmissionReply);
        return Ok(response);
    }
    let readable = Readable { min_height, allow_stale };
    let is_stale = {
        let view = shared.view.borrow().clone();
        match rule {
            ReadRule::Current => readable.read_shared_state(&shared, &view)?.stale_reason.is_some(),
            _ => readable.mark_shared_state(&shared, &view).stale_reason.is_some(),
        }
    };
    request.extensions_mut().insert(readable);
    let mut response = next.run(request).await;
    if response.status().is_success() {
        response.headers_mut().entry(HEIGHT_HEADER).or_insert(height.into());
    }
    if is_stale {
        response.headers_mut().insert(STALE_HEADER, HeaderValue::from_static("true"));
    }
    Ok(response)
}

/// Fails if the node has not caught up since it started, or cannot get later blocks.
fn check_progress(shared: &Shared) -> Result<(), Problem> {
    let view = shared.view.borrow().clone();
    match view.get_stale_reason() {
        _ if !view.is_recovered => Err(Problem::not_recovered(shared)),
        Some(reason @ (StaleReason::LinkKeyMissing | StaleReason::DiskBlocked)) => Err(Problem::unavailable(reason)),
        _ => Ok(()),
    }
}

fn describe_low_height(shared: &Shared, reason: String) -> Problem {
    let view = shared.view.borrow().clone();
    if view.get_stale_reason().or_else(|| shared.read_lag_reason(&view)).is_some() {
        return Problem::unavailable(reason);
    }
    Problem::unavailable(format!(
        "{reason}. If this lasts because the operators have given up blocks, run `slotledger status --reset-height` with \
         the same state directory"
    ))
}
