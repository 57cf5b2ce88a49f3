//! Keeps messages from taking the airtime of a depot's other entries.

use slotledger_ledger::{EncodedEntry, Entry};

use super::attempt::Context;
use crate::queue::SubmissionQueue;
use crate::refusal::{AdmissionError, Refusal};
use crate::store::Store;

/// Refuses `entry` if it is a message that the ledger would reject, or if another one is pending. An issue thus waits
/// behind at most one message.
pub(super) fn check_message<S: Store>(
    &Context { store, depot, ledger, .. }: &Context<S>,
    queue: &SubmissionQueue,
    entry: &EncodedEntry,
) -> Result<(), AdmissionError<S::Error>> {
    let is_message = |entry: &EncodedEntry| matches!(entry.decode(), Entry::Message(_));
    if !is_message(entry) {
        return Ok(());
    }
    if let Some(rejection) = ledger.predict_movements(depot, entry).0.rejection() {
        return Err(Refusal::Contradiction(rejection.describe(ledger.catalog())).into());
    }
    let submissions = queue.list_queued_submissions(store).map_err(AdmissionError::Store)?;
    if submissions.iter().any(|submission| is_message(&submission.entry)) {
        return Err(Refusal::MessagePending.into());
    }
    Ok(())
}
