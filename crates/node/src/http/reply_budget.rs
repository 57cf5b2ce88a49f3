//! Bounds the memory of the replies that clients have not read yet.

use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::problem::Problem;

const NODE_BUDGET_BYTES: usize = 6 << 20;
/// One token's slow clients leave most of the node's budget to the other tokens.
const TOKEN_BUDGET_BYTES: usize = 2 << 20;
/// The connection limit alone bounds the replies up to this size.
const UNCHARGED_BYTES: usize = 8 << 10;
/// The buffers of a streamed reply.
const STREAM_BYTES: usize = 128 << 10;

/// The bytes that one token's unread replies may hold.
pub(super) struct ReplyBudget {
    node_bytes: Arc<Semaphore>,
    token_bytes: Arc<Semaphore>,
}

/// A body that returns its permits once it is written or its connection closes.
struct ChargedBytes {
    bytes: Vec<u8>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Returns the budget that all tokens share.
pub(super) fn create_node_budget() -> Arc<Semaphore> {
    Arc::new(Semaphore::new(NODE_BUDGET_BYTES))
}

impl ReplyBudget {
    pub fn new(node_bytes: Arc<Semaphore>) -> Self {
        Self { node_bytes, token_bytes: Arc::new(Semaphore::new(TOKEN_BUDGET_BYTES)) }
    }

    /// Charges `response` to the budget until it is written, or discards it if the budget is used up.
    pub async fn charge_response(&self, response: Response) -> Result<Response, Problem> {
        let exact_length = response.body().size_hint().exact().map(|length| length as usize);
        let charged_length = exact_length.unwrap_or(STREAM_BYTES).min(TOKEN_BUDGET_BYTES);
        if charged_length <= UNCHARGED_BYTES {
            return Ok(response);
        }
        let acquire_permit = |budget: &Arc<Semaphore>| {
            let permit = Arc::clone(budget).try_acquire_many_owned(charged_length as u32);
            permit.map_err(|_| Problem::unavailable("the buffer for replies is full of replies that are not read yet"))
        };
        let permits = [acquire_permit(&self.token_bytes)?, acquire_permit(&self.node_bytes)?];
        let (parts, body) = response.into_parts();
        let body = if exact_length.is_some() {
            // The copy drops the serializer's spare capacity.
            let bytes = body.collect().await.map_err(Problem::unavailable)?.to_bytes().to_vec();
            Body::from(Bytes::from_owner(ChargedBytes { bytes, _permits: permits }))
        } else {
            Body::new(body.map_frame(move |frame| {
                let _permits = &permits;
                frame
            }))
        };
        Ok(Response::from_parts(parts, body))
    }
}
