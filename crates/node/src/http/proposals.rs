//! The pending proposals, and the prediction of an administrative operation.

use axum::body::Body;
use axum::extract::State;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{AtHeight, PendingProposals, ProposalPrediction};
use slotledger_ledger::{MAX_BUNDLE_OPERATIONS, MAX_OPERATION_BYTES, Proposal};
use tokio::sync::Mutex;

use super::extract::{JsonObject, QueryParameters, SharedState, read_body};
use super::problem::Problem;
use super::reading::{ReadParameters, ReadReply, ReadSnapshot};

/// Keys and sealed link keys take twice their size in hexadecimal.
const MAX_BODY_BYTES: usize = 3 * MAX_OPERATION_BYTES;

/// A page ends with the publisher whose proposals fill it.
const PAGE_BYTES: usize = 32 * 1024;

/// An operation may visit every household or hold hundreds of keys, so one request runs at a time, outside the HTTP thread.
static OPERATION_LOCK: Mutex<()> = Mutex::const_new(());

#[derive(serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Proposals {
    proposals: Vec<Proposal>,
}

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct ProposalFilter {
    /// Omits the proposals of depots with a lower index.
    #[param(value_type = Option<u16>)]
    from_publisher: Option<NodeIndex>,
    /// Restricts the reply to the proposals whose `id` starts with this.
    id: Option<String>,
}

/// List the proposals that wait for officers' approvals
///
/// Proposals, approvals and withdrawals are submitted as entries of kind `admin`.
#[utoipa::path(get, path = "/v1/admin/proposals", params(ProposalFilter, ReadParameters), responses(
    (status = 200, description = "One page of proposals", body = AtHeight<PendingProposals>),
))]
pub(super) async fn list_proposals(
    QueryParameters(filter): QueryParameters<ProposalFilter>,
    snapshot: ReadSnapshot,
) -> Result<ReadReply<PendingProposals>, Problem> {
    let (ledger, guard) = (snapshot.ledger.clone(), OPERATION_LOCK.lock().await);
    let read_page = move || {
        let (_guard, id, first_publisher) = (guard, filter.id.unwrap_or_default(), filter.from_publisher.unwrap_or(0));
        let mut publishers = first_publisher..ledger.committee().node_count() as NodeIndex;
        let (mut proposals, mut byte_count) = (Vec::new(), 0);
        while byte_count < PAGE_BYTES
            && let Some(publisher) = publishers.next()
        {
            for proposal in ledger.list_pending_proposals(publisher, &id) {
                byte_count += proposal.body.len() + proposal.descriptions.iter().map(String::len).sum::<usize>();
                proposals.push(proposal);
            }
        }
        let decided = if first_publisher == 0 { ledger.list_decided_proposals(&id) } else { Vec::new() };
        let threshold = ledger.get_admin_view().officers.threshold;
        PendingProposals { threshold, proposals, next_publisher: publishers.next(), decided }
    };
    Ok(snapshot.create_reply(tokio::task::spawn_blocking(read_page).await.map_err(Problem::unavailable)?))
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
    let guard = OPERATION_LOCK.lock().await;
    let predict_result = move || {
        let _guard = guard;
        let body = JsonObject::from_slice(&bytes)?;
        let proposals = match body.0.contains_key("proposals") {
            true => body.parse_fields::<Proposals>()?.proposals,
            false => vec![body.parse_fields()?],
        };
        let result = ledger.predict_proposals(depot, &proposals);
        ledger
            .check_envelopes(proposals.get(..MAX_BUNDLE_OPERATIONS).unwrap_or(&proposals), &shared.secret_key)
            .map_err(Problem::unprocessable)?;
        Ok::<_, Problem>(result)
    };
    let result = tokio::task::spawn_blocking(predict_result).await.map_err(Problem::unavailable)??;
    Ok(snapshot.create_reply(ProposalPrediction { error: result.err().map(|error| error.to_string()) }))
}
