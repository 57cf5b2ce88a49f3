//! The rules of every read: no answer that may be far behind unless it is marked stale, and none below `min_height`.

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

use super::extract::QueryParameters;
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
    allow_stale: bool,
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

/// Proves that the node's present state, and so any later one, satisfies the request's [`ReadParameters`].
///
/// That suffices for the depot's own submissions and for blocks, which a lag does not outdate.
pub(super) struct Readable {
    allow_stale: bool,
}

impl Readable {
    /// Returns the reading of state that other depots change. While the node lags, it is marked stale or refused.
    pub fn read_shared_state(&self, shared: &Shared, view: &View) -> Result<ReadSnapshot, Problem> {
        match shared.driver.get_status().and_then(|(status, _)| shared.find_lag_reason(view, &status)) {
            None => Ok(view.into()),
            Some(reason) if self.allow_stale => {
                Ok(ReadSnapshot { stale_reason: Some(reason.to_string()), ..view.into() })
            }
            Some(reason) => Err(Problem::unavailable(format!("{reason}; allow_stale=true returns its stored data"))),
        }
    }
}

impl FromRequestParts<Arc<Shared>> for ReadSnapshot {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        let readable = Readable::from_request_parts(parts, shared).await?;
        readable.read_shared_state(shared, &shared.view.borrow().clone())
    }
}

impl FromRequestParts<Arc<Shared>> for Readable {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        let QueryParameters(parameters @ ReadParameters { min_height, allow_stale }) =
            QueryParameters::from_request_parts(parts, shared).await?;
        let views = &shared.view;
        if !allow_stale && !views.borrow().is_recovered {
            return Err(Problem::not_recovered(shared));
        }
        let stale_reason = views.borrow().get_stale_reason().filter(|_| !allow_stale);
        if let Some(reason @ (StaleReason::LinkKeyMissing | StaleReason::DiskBlocked)) = stale_reason {
            return Err(Problem::unavailable(reason));
        }
        parameters.wait_for_height(shared).await;
        check_min_height(views.borrow().ledger.height(), min_height).map_err(Problem::unavailable)?;
        Ok(Self { allow_stale })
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
