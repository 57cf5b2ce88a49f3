//! The prediction of an administrative operation.

use axum::extract::State;
use slotledger_http_api::{AtHeight, ProposalPrediction};
use tokio::sync::Mutex;

use super::extract::{JsonObject, SharedState};
use super::problem::Problem;
use super::reading::{ReadParameters, ReadReply, ReadSnapshot};

/// An operation may visit every household, so only one prediction runs at a time, outside the HTTP thread.
static PREDICTION_LOCK: Mutex<()> = Mutex::const_new(());

/// Predict the result of an unsigned proposal
///
/// The body is one element of `proposals` in a proposal file. Nothing is recorded or transmitted.
#[utoipa::path(post, path = "/v1/admin/predictions", params(ReadParameters), request_body = Object, responses(
    (status = 200, description = "The result if enough officers signed it now", body = AtHeight<ProposalPrediction>),
))]
pub(super) async fn predict_proposal(
    State(shared): SharedState,
    snapshot: ReadSnapshot,
    body: JsonObject,
) -> Result<ReadReply<ProposalPrediction>, Problem> {
    let (ledger, depot) = (snapshot.ledger.clone(), shared.config.index);
    let guard = PREDICTION_LOCK.lock().await;
    let predict_result = move || {
        let _guard = guard;
        body.parse_fields().map(|proposal| ledger.predict_proposal(depot, &proposal))
    };
    let result = tokio::task::spawn_blocking(predict_result).await.map_err(Problem::unavailable)??;
    Ok(snapshot.create_reply(ProposalPrediction { error: result.err().map(|error| error.to_string()) }))
}
