//! The prediction of an administrative operation.

use axum::body::Body;
use axum::extract::State;
use slotledger_http_api::{AtHeight, ProposalPrediction};
use slotledger_ledger::{MAX_OPERATION_BYTES, Proposal};
use tokio::sync::Mutex;

use super::extract::{JsonObject, SharedState, read_body};
use super::problem::Problem;
use super::reading::{ReadParameters, ReadReply, ReadSnapshot};

/// Keys and sealed link keys take twice their size in hexadecimal.
const MAX_BODY_BYTES: usize = 3 * MAX_OPERATION_BYTES;

/// An operation may visit every household, so only one prediction runs at a time, outside the HTTP thread.
static PREDICTION_LOCK: Mutex<()> = Mutex::const_new(());

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposals {
    proposals: Vec<Proposal>,
}

/// Predict the result of an unsigned proposal
///
/// The body has the `proposals` of a proposal file, or is one of them. Nothing is recorded or transmitted.
#[utoipa::path(post, path = "/v1/admin/predictions", params(ReadParameters), request_body = Object, responses(
    (status = 200, description = "The result if enough officers signed it now", body = AtHeight<ProposalPrediction>),
))]
pub(super) async fn predict_proposal(
    State(shared): SharedState,
    snapshot: ReadSnapshot,
    body: Body,
) -> Result<ReadReply<ProposalPrediction>, Problem> {
    let (ledger, depot) = (snapshot.ledger.clone(), shared.config.index);
    let bytes = read_body(body, MAX_BODY_BYTES).await?;
    let guard = PREDICTION_LOCK.lock().await;
    let predict_result = move || {
        let _guard = guard;
        let body = JsonObject::from_slice(&bytes)?;
        let proposals = match body.0.contains_key("proposals") {
            true => body.parse_fields::<Proposals>()?.proposals,
            false => vec![body.parse_fields()?],
        };
        Ok::<_, Problem>(ledger.predict_proposals(depot, &proposals))
    };
    let result = tokio::task::spawn_blocking(predict_result).await.map_err(Problem::unavailable)??;
    Ok(snapshot.create_reply(ProposalPrediction { error: result.err().map(|error| error.to_string()) }))
}
