//! The outcomes that entries would have, without recording or transmitting them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_stream::try_stream;
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use slotledger_http_api::{
    AtHeight, EntryMovement, MAX_SERIES_BYTES, MAX_SERIES_LENGTH, Prediction, Predictions, Verdict,
};
use slotledger_ledger::EntryRequest;
use slotledger_replica::{Series, View};
use utoipa::ToSchema;

use super::admission::{convert_error, parse_draft};
use super::auth::Principal;
use super::entry_reply::describe_movements;
use super::extract::{JsonObject, MAX_BODY_BYTES, SharedState, read_body};
use super::problem::{Problem, QueryError, query_snapshot};
use super::reading::{ReadParameters, ReadReply, Readable};
use super::row_stream::stream_rows;
use crate::shared::Shared;
use crate::storage::Reader;

/// The time after which the prediction of a series lets other requests run.
const SERIES_STEP_DURATION: Duration = Duration::from_millis(5);
/// The longest wait for the earlier series. It exceeds the time that their clients have for a body.
const SERIES_QUEUE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SeriesRequest<'a> {
    /// The entries without `id`, in the order of their submission.
    #[serde(borrow)]
    #[schema(value_type = Vec<EntryRequest>, max_items = 20_000)]
    entries: &'a RawValue,
}

/// The predicted effect of one entry.
#[derive(Serialize, ToSchema)]
pub(super) struct EntryPrediction {
    #[serde(flatten)]
    verdict: Verdict,
    /// What the entry would move, such as a count's difference.
    movements: Vec<EntryMovement>,
}

/// Predict an entry's outcome
///
/// Executes the entry after this node's pending ones, and asks the questions that its submission would ask. Other
/// entries may commit first and change the outcome, so it is no basis for handing over goods.
#[utoipa::path(post, path = "/v1/predictions", params(ReadParameters), request_body = EntryRequest, responses(
    (status = 200, description = "The outcome if the entry were submitted now", body = AtHeight<EntryPrediction>),
    (status = 409, description = "The entry is offline, and the offline counter is not open"),
))]
pub(super) async fn predict_outcome(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    readable: Readable,
    body: JsonObject,
) -> Result<ReadReply<EntryPrediction>, Problem> {
    let draft = parse_draft(&shared, body, &principal)?;
    query_snapshot(&shared, |view, reader| {
        let snapshot = readable.read_shared_state(&shared, view)?;
        let result = shared.replica.lock().predict_outcome(view, reader, &draft, shared.read_clock());
        let (outcome, movements) = result.map_err(|error| convert_error(&shared, view, reader, error))?;
        let verdict = Verdict::new(&outcome, view.ledger.catalog()).with_movements(&movements, view.ledger.catalog());
        Ok(snapshot.create_reply(EntryPrediction { verdict, movements: describe_movements(movements, &view.ledger) }))
    })
    .await
}

/// Predict a series of entries
///
/// Executes each entry after this node's pending ones and the earlier ones of the series.
#[utoipa::path(post, path = "/v1/predictions/series", params(ReadParameters), request_body = inline(SeriesRequest), responses(
    (status = 200, description = "The outcome, refusal or question of each entry", body = AtHeight<Predictions>),
))]
pub(super) async fn predict_series(
    State(shared): SharedState,
    Extension(principal): Extension<Principal>,
    readable: Readable,
    body: Body,
) -> Result<Response, Problem> {
    let permit = (tokio::time::timeout(SERIES_QUEUE_TIMEOUT, Arc::clone(&shared.series_permit).acquire_owned()).await)
        .map_err(|_| Problem::unavailable("the node predicts one series at a time"))?;
    let entries = parse_series(&read_body(body, MAX_SERIES_BYTES).await?)?;
    for (index, entry) in entries.iter().enumerate() {
        // A parsed value can take a hundred times the bytes of its text.
        if entry.get().len() > MAX_BODY_BYTES {
            let detail = format!("entries[{index}] exceeds {MAX_BODY_BYTES} bytes");
            return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
        }
        let result = JsonObject::from_slice(entry.get().as_bytes()).and_then(|it| parse_draft(&shared, it, &principal));
        result.map_err(|problem| Problem::unprocessable(format!("entries[{index}]: {}", problem.document.detail)))?;
    }
    let (head, mut series) = query_snapshot(&shared, |view, reader| {
        let head = readable.read_shared_state(&shared, view)?.create_reply(Predictions { predictions: Vec::new() });
        Ok((head, shared.replica.lock().start_series(view, reader)?))
    })
    .await?;
    // The questions of a long series would not fit in memory together.
    let predictions = try_stream! {
        let (_permit, mut step_start) = (permit, Instant::now());
        for entry in entries {
            yield query_snapshot(&shared, |view, reader| {
                match predict_next_entry(&shared, view, reader, &mut series, &entry, &principal) {
                    Err(QueryError::Refused(Problem { document, .. })) if document.status < 500 => {
                        Ok(Prediction { refusal: Some(*document), ..Prediction::default() })
                    }
                    result => result,
                }
            })
            .await?;
            if step_start.elapsed() >= SERIES_STEP_DURATION {
                tokio::task::yield_now().await;
                step_start = Instant::now();
            }
        }
    };
    stream_rows(head, "predictions", predictions).await
}

fn parse_series(bytes: &[u8]) -> Result<Vec<Box<RawValue>>, Problem> {
    let describe_error = |error: serde_json::Error| {
        let status = if error.is_data() { StatusCode::UNPROCESSABLE_ENTITY } else { StatusCode::BAD_REQUEST };
        Problem::new(status, format!("the body is not a JSON object with the array entries: {error}"))
    };
    let SeriesRequest { entries } = serde_json::from_slice(bytes).map_err(describe_error)?;
    // Counting first keeps a body of tiny elements from becoming millions of allocations.
    let entry_count = serde_json::from_str::<Vec<IgnoredAny>>(entries.get()).map_err(describe_error)?.len();
    if entry_count > MAX_SERIES_LENGTH {
        let detail = format!("the series has {entry_count} entries, and the limit is {MAX_SERIES_LENGTH}");
        return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail));
    }
    serde_json::from_str(entries.get()).map_err(describe_error)
}

fn predict_next_entry(
    shared: &Shared,
    view: &View,
    reader: &Reader,
    series: &mut Series,
    entry: &RawValue,
    principal: &Principal,
) -> Result<Prediction, QueryError> {
    let draft = parse_draft(shared, JsonObject::from_slice(entry.get().as_bytes())?, principal)?;
    let result = shared.replica.lock().extend_series(view, reader, series, &draft, shared.read_clock());
    let (sequence, outcome) = result.map_err(|error| convert_error(shared, view, reader, error))?;
    let verdict = Verdict::new(&outcome, series.ledger().catalog());
    Ok(Prediction { sequence: Some(sequence), verdict, refusal: None })
}
