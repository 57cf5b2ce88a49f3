//! Translates a request's `counted_ids` into sequence numbers.
//!
//! A pending entry has no final number, because the node's own entries may overtake it. Its id is stable.

use slotledger_ledger::EntryRequest;

use super::attempt::Context;
use crate::queue::SubmissionQueue;
use crate::refusal::{AdmissionError, Refusal};
use crate::store::Store;

/// Returns the present sequence number of each of `ids`.
pub(super) fn list_sequences<S: Store>(
    context: &Context<S>,
    queue: &SubmissionQueue,
    ids: &[String],
) -> Result<Vec<u64>, AdmissionError<S::Error>> {
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    // The context of a series has executed these already.
    let queued_submissions = queue.list_queued_submissions(context.store).map_err(AdmissionError::Store)?;
    let first_pending_sequence = context.view.ledger.get_next_sequence(context.depot);
    let find_sequence = |id: &String| {
        let sequence = match queued_submissions.iter().position(|it| it.id.as_ref() == Some(id)) {
            Some(index) => Some(first_pending_sequence + index as u64),
            None => context.store.find_submission(id).map_err(AdmissionError::Store)?.and_then(|it| it.get_sequence()),
        };
        let create_message =
            || format!("counted_ids names {id:?}, which is no pending or committed entry of this node");
        Ok(sequence.ok_or_else(|| Refusal::Contradiction(create_message()))?)
    };
    ids.iter().map(find_sequence).collect()
}

/// Returns `request` with `sequences` in `counted_sequences`. They answer nothing about any other entry.
pub(super) fn add_sequences(request: &EntryRequest, sequences: &[u64]) -> EntryRequest {
    let mut request = request.clone();
    if sequences.is_empty() {
        return request;
    }
    if request.counted_sequences.is_none() {
        request.uncounted_sequences.get_or_insert_default();
    }
    request.counted_sequences.get_or_insert_default().extend(sequences);
    request
}
