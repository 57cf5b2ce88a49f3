//! The present verdicts of many entries, for a client that keeps them on screen.

use axum::extract::State;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::{AtHeight, Handover, HandoverCode, HandoverQuery, Handovers, MAX_HANDOVER_QUERY_LENGTH};
use slotledger_replica::{JudgedEntry, Store, decide_handover};

use super::entry_reply::describe_submission;
use super::extract::{JsonObject, SharedState};
use super::problem::{Problem, query_snapshot};
use super::reading::{ReadParameters, ReadReply, ReadSnapshot, Readable};
use crate::storage::{Reader, StorageError, SubmissionFilter};

/// Get the `handover` of several entries
#[utoipa::path(post, path = "/v1/handovers", params(ReadParameters), request_body = HandoverQuery, responses(
    (status = 200, description = "The verdicts", body = AtHeight<Handovers>),
    (status = 422, description = "The query is too long"),
))]
pub(super) async fn list_handovers(
    State(shared): SharedState,
    readable: Readable,
    body: JsonObject,
) -> Result<ReadReply<Handovers>, Problem> {
    let (HandoverQuery { ids, sequences }, depot) = (body.parse_fields()?, shared.config.index);
    let entry_count = ids.len() + sequences.len();
    if entry_count > MAX_HANDOVER_QUERY_LENGTH {
        let detail =
            format!("ids and sequences name {entry_count} entries, and the limit is {MAX_HANDOVER_QUERY_LENGTH}");
        return Err(Problem::unprocessable(detail));
    }
    query_snapshot(&shared, |view, reader| {
        let reading = readable.read_shared_state(&shared, view)?;
        let find_by_id = |id: &String| {
            let reply = reader.find_submission(id)?.map(|it| describe_submission(reader, depot, it, &reading));
            Ok::<_, StorageError>(reply.transpose()?.map(|reply| reply.handover))
        };
        let by_id = ids.iter().map(find_by_id).collect::<Result<_, _>>()?;
        let by_sequence = sequences.iter().map(|&sequence| decide_by_sequence(reader, depot, sequence, &reading));
        Ok(reading.create_reply(Handovers { by_id, by_sequence: by_sequence.collect::<Result<_, _>>()? }))
    })
    .await
}

fn decide_by_sequence(
    reader: &Reader,
    depot: NodeIndex,
    sequence: u64,
    reading: &ReadSnapshot,
) -> Result<Handover, StorageError> {
    let ledger = &*reading.ledger;
    if sequence >= ledger.get_next_sequence(depot) {
        return Ok(Handover::new(HandoverCode::Unchecked, format!("this node has no entry {sequence}")));
    }
    for is_without_id in [false, true] {
        let filter = SubmissionFilter {
            is_without_id,
            is_without_card: false,
            sequence: Some(sequence),
            ..SubmissionFilter::for_card(ledger, None)
        };
        if let Some(submission) = reader.search_submissions(&filter)?.pop() {
            return Ok(describe_submission(reader, depot, submission, reading)?.handover);
        }
    }
    // The entry is in a skipped block, so only the state's bounded log knows it.
    let entry = JudgedEntry {
        ledger,
        depot,
        date: reading.date,
        submission: None,
        sequence: Some(sequence),
        movements: &[],
        is_undone: reader.get_reversal(sequence)?.is_some(),
        is_stale: reading.stale_reason.is_some() || !ledger.has_undo_record(depot, sequence),
        eviction_reason: None,
    };
    Ok(decide_handover(&entry, reader)?.0)
}
