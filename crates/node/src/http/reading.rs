//! The state that a read answers from, with the reason for which it may be far behind.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use slotledger_http_api::AtHeight;
use slotledger_ledger::{Date, Ledger};
use slotledger_replica::{Gap, StaleReason, View};
use utoipa::IntoParams;

use super::problem::{HEIGHT_HEADER, Problem};
use crate::shared::Shared;
use crate::status::check_min_height;

const MIN_HEIGHT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadParameters {
    /// The lowest acceptable height. The node waits up to 2 s for it, then answers 503.
    pub min_height: u64,
    /// Whether a node that may be far behind answers from its disk, with `stale` set, instead of 503.
    pub allow_stale: bool,
}

impl ReadParameters {
    pub fn with_min_height(min_height: u64) -> Self {
        Self { min_height, allow_stale: false }
    }

    /// Returns once the node has `min_height`, or after [`MIN_HEIGHT_TIMEOUT`].
    pub async fn wait_for_height(&self, shared: &Shared) {
        let mut views = shared.view.subscribe();
        let arrival = views.wait_for(|view| view.ledger.height() >= self.min_height);
        let _ = tokio::time::timeout(MIN_HEIGHT_TIMEOUT, arrival).await;
    }
}

/// A durable state that satisfies the request's [`ReadParameters`].
pub(crate) struct ReadSnapshot {
    pub ledger: Arc<Ledger>,
    pub gaps: Vec<Gap>,
    pub stale_reason: Option<String>,
    pub is_key_replaced: bool,
    /// The later of the ledger's date and the depot's.
    pub date: Date,
}

impl From<&View> for ReadSnapshot {
    fn from(view: &View) -> Self {
        Self {
            ledger: Arc::clone(&view.ledger),
            gaps: view.gaps.clone(),
            stale_reason: view.get_stale_reason().map(|reason| reason.to_string()),
            is_key_replaced: view.is_key_replaced(),
            date: view.ledger.date().max(view.local_date.unwrap_or_default()),
        }
    }
}

/// The request's [`ReadParameters`], after [`apply_read_rule`](super::read_rules::apply_read_rule) has checked them.
///
/// That suffices for the depot's own submissions and for blocks, which a lag does not outdate.
#[derive(Clone, Copy, Default)]
pub(super) struct Readable {
    pub min_height: u64,
    pub allow_stale: bool,
}

impl Readable {
    /// Returns the reading of state that other depots change. While the node lags, it is marked stale or refused.
    pub fn read_shared_state(&self, shared: &Shared, view: &View) -> Result<ReadSnapshot, Problem> {
        match shared.read_lag_reason(view) {
            Some(reason) if !self.allow_stale => {
                Err(Problem::unavailable(format!("{reason}; allow_stale=true returns its stored data")))
            }
            lag_reason => Ok(self.create_snapshot(view, lag_reason)),
        }
    }

    /// Like [`Self::read_shared_state`], but never refuses.
    pub fn mark_shared_state(&self, shared: &Shared, view: &View) -> ReadSnapshot {
        self.create_snapshot(view, shared.read_lag_reason(view))
    }

    fn create_snapshot(&self, view: &View, lag_reason: Option<StaleReason>) -> ReadSnapshot {
        let stale_reason = view.get_stale_reason().or(lag_reason).map(|reason| reason.to_string());
        let stale_reason = stale_reason.or_else(|| check_min_height(view.ledger.height(), self.min_height).err());
        ReadSnapshot { stale_reason, ..view.into() }
    }
}

impl FromRequestParts<Arc<Shared>> for Readable {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, _: &Arc<Shared>) -> Result<Self, Problem> {
        Ok(*parts.extensions.get().expect("apply_read_rule precedes the handler of each read"))
    }
}

/// It is only marked, since the route's [`ReadRule`](super::read_rules::ReadRule) has decided about a refusal.
impl FromRequestParts<Arc<Shared>> for ReadSnapshot {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        let readable = Readable::from_request_parts(parts, shared).await?;
        let view = shared.view.borrow().clone();
        Ok(readable.mark_shared_state(shared, &view))
    }
}

/// A JSON reply with the header `Slotledger-Height`.
pub(crate) struct ReadReply<Content>(pub AtHeight<Content>);

pub(super) fn describe_gap(Gap { first_height, last_height, .. }: &Gap) -> String {
    format!(
        "this node caught up from a checkpoint and lacks blocks {first_height} to {last_height}; ask another node, or \
         fill the gap from an archive with `slotledger restore`"
    )
}

impl ReadSnapshot {
    /// Returns the last gap that may have entries of this depot.
    pub fn find_gap_with_own_entries(&self) -> Option<&Gap> {
        self.gaps.iter().rfind(|gap| gap.has_own_entries)
    }

    pub fn get_height_header(&self) -> [(HeaderName, HeaderValue); 1] {
        [(HEIGHT_HEADER, self.ledger.height().into())]
    }

    pub fn create_reply<Content>(&self, content: Content) -> ReadReply<Content> {
        let stale_reason = self.stale_reason.clone();
        ReadReply(AtHeight { height: self.ledger.height(), stale: stale_reason.is_some(), stale_reason, content })
    }
}

impl<Content: Serialize> IntoResponse for ReadReply<Content> {
    fn into_response(self) -> Response {
        ([(HEIGHT_HEADER, self.0.height)], Json(self.0)).into_response()
    }
}
