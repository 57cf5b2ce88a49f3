//! The rules of every read: no answer before recovery unless it is marked stale, and none below `min_height`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderName, HeaderValue};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use slotledger_http_api::AtHeight;
use slotledger_ledger::Ledger;
use slotledger_replica::{Gap, StaleReason, View};
use utoipa::IntoParams;

use super::extract::QueryParameters;
use super::problem::{HEIGHT_HEADER, Problem};
use crate::shared::Shared;

const MIN_HEIGHT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub(super) struct ReadParameters {
    /// The lowest acceptable height. The node waits up to 2 s for it, then answers 503.
    pub min_height: u64,
    /// Whether a node that has not caught up since it started may answer from its disk, with `stale` set.
    allow_stale: bool,
}

/// A durable state that satisfies the request's [`ReadParameters`].
pub(super) struct Reading {
    pub ledger: Arc<Ledger>,
    pub gaps: Vec<Gap>,
    pub stale_reason: Option<String>,
}

impl From<&View> for Reading {
    fn from(view: &View) -> Self {
        Self {
            ledger: Arc::clone(&view.ledger),
            gaps: view.gaps.clone(),
            stale_reason: view.get_stale_reason().map(|reason| reason.to_string()),
        }
    }
}

/// Proves that the node's present state, and so any later one, satisfies the request's [`ReadParameters`].
pub(super) struct Readable;

impl FromRequestParts<Arc<Shared>> for Reading {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        Readable::from_request_parts(parts, shared).await?;
        Ok(Self::from(&*shared.view.borrow()))
    }
}

impl FromRequestParts<Arc<Shared>> for Readable {
    type Rejection = Problem;

    async fn from_request_parts(parts: &mut Parts, shared: &Arc<Shared>) -> Result<Self, Problem> {
        let QueryParameters(ReadParameters { min_height, allow_stale }) =
            QueryParameters::from_request_parts(parts, shared).await?;
        let mut views = shared.view.subscribe();
        if !allow_stale && !views.borrow().is_recovered {
            return Err(Problem::not_recovered(shared));
        }
        let stale_reason = views.borrow().get_stale_reason().filter(|_| !allow_stale);
        if let Some(reason @ (StaleReason::LinkKeyMissing | StaleReason::DiskBlocked)) = stale_reason {
            return Err(Problem::unavailable(reason));
        }
        let _ =
            tokio::time::timeout(MIN_HEIGHT_TIMEOUT, views.wait_for(|view| view.ledger.height() >= min_height)).await;
        let height = views.borrow().ledger.height();
        match height {
            height if height < min_height => {
                Err(Problem::unavailable(format!("the node is at height {height}, below min_height {min_height}")))
            }
            _ => Ok(Self),
        }
    }
}

/// A JSON reply with the header `Slotledger-Height`.
pub(super) struct ReadReply<Content>(pub AtHeight<Content>);

pub(super) fn describe_gap(Gap { first_height, last_height, .. }: &Gap) -> String {
    format!(
        "this node caught up from a checkpoint and lacks blocks {first_height} to {last_height}; ask another node, or \
         fill the gap from an archive with `slotledger restore`"
    )
}

impl Reading {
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
