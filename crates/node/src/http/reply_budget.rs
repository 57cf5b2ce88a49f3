//! Bounds the memory of the replies that clients have not read yet.

use std::sync::Arc;

use axum::body::{Body, Bytes, HttpBody};
use axum::response::Response;
use futures_util::stream;
use http_body_util::BodyExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::problem::Problem;

const NODE_BUDGET_BYTES: usize = 6 << 20;
/// One token's slow clients leave most of the node's budget to the other tokens.
pub(super) const TOKEN_BUDGET_BYTES: usize = 2 << 20;
const RESERVED_BYTES: usize = 2 << 20;
/// The connection limit alone bounds the replies up to this size.
const UNCHARGED_BYTES: usize = 8 << 10;
/// The buffers of a streamed reply.
const STREAM_BYTES: usize = 128 << 10;

/// Marks the reply to a write, which an error must not replace: the client would take the write for refused.
#[derive(Clone)]
pub(super) struct SubmissionReply;

/// Marks a streamed reply that holds a ledger state, and so uses up its token's whole budget.
#[derive(Clone)]
pub(super) struct LargeReply;

/// The bytes that all tokens' unread replies may hold.
pub(super) struct NodeBudget {
    bytes: Arc<Semaphore>,
    /// For a [`SubmissionReply`] that the other budgets have no room for.
    reserved_bytes: Arc<Semaphore>,
}

/// The bytes that one token's unread replies may hold.
pub(super) struct ReplyBudget {
    node_budget: Arc<NodeBudget>,
    token_bytes: Arc<Semaphore>,
}

/// A body that returns its permits once it is written or its connection closes.
struct ChargedBytes {
    bytes: Vec<u8>,
    _permits: Vec<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl NodeBudget {
    pub fn new() -> Self {
        Self { bytes: Semaphore::new(NODE_BUDGET_BYTES).into(), reserved_bytes: Semaphore::new(RESERVED_BYTES).into() }
    }
}

impl ReplyBudget {
    pub fn new(node_budget: Arc<NodeBudget>) -> Self {
        Self { node_budget, token_bytes: Arc::new(Semaphore::new(TOKEN_BUDGET_BYTES)) }
    }

    /// Charges `response` to the budget until it is written, or discards it if the budget is used up.
    pub async fn charge_response(&self, response: Response) -> Result<Response, Problem> {
        let exact_length = response.body().size_hint().exact().map(|length| length as usize);
        let stream_bytes = response.extensions().get().map_or(STREAM_BYTES, |LargeReply| TOKEN_BUDGET_BYTES);
        let charged_length = exact_length.unwrap_or(stream_bytes).min(TOKEN_BUDGET_BYTES);
        if charged_length <= UNCHARGED_BYTES {
            return Ok(response);
        }
        let acquire_permits = |budgets: &[&Arc<Semaphore>]| {
            let permits =
                budgets.iter().map(|&budget| Arc::clone(budget).try_acquire_many_owned(charged_length as u32));
            permits.collect::<Result<Vec<_>, _>>()
        };
        let permits = match acquire_permits(&[&self.token_bytes, &self.node_budget.bytes]) {
            Ok(permits) => permits,
            Err(_) if response.extensions().get::<SubmissionReply>().is_none() => {
                return Err(Problem::unavailable("the buffer for replies is full of replies that are not read yet"));
            }
            Err(_) => match acquire_permits(&[&self.node_budget.reserved_bytes]) {
                Ok(permits) => permits,
                // A failed body closes the connection. Unlike an error status, a missing reply makes the client ask again.
                Err(error) => return Ok(response.map(|_| Body::from_stream(stream::iter([Err::<Bytes, _>(error)])))),
            },
        };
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

#[cfg(test)]
mod tests {
    use axum::Extension;
    use axum::response::IntoResponse;

    use super::*;

    #[tokio::test]
    async fn reply_to_a_submission_is_never_replaced_by_a_refusal() {
        let budget = ReplyBudget::new(NodeBudget::new().into());
        let create_body = || vec![0_u8; TOKEN_BUDGET_BYTES];
        let _unread_reply = budget.charge_response(create_body().into_response()).await.unwrap();
        assert_eq!(budget.charge_response(create_body().into_response()).await.unwrap_err().document.status, 503);
        let charge_submission = || budget.charge_response((Extension(SubmissionReply), create_body()).into_response());
        let (first_reply, second_reply) = (charge_submission().await.unwrap(), charge_submission().await.unwrap());
        assert_eq!(first_reply.into_body().collect().await.unwrap().to_bytes().len(), TOKEN_BUDGET_BYTES);
        assert!(second_reply.status().is_success() && second_reply.into_body().collect().await.is_err());
    }
}
