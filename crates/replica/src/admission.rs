//! Decides whether a submitted entry is new, so that no retry applies twice.

use std::collections::VecDeque;

use slotledger_core_api::{SubmitError, Ticket};
use slotledger_ledger::EncodedEntry;

use crate::records::{RequestHash, Submission, SubmissionState};
use crate::store::Store;
use crate::view::{StaleReason, View};

/// An entry from a client or from the node itself, before it has a ticket.
pub struct NewSubmission {
    /// The client's name for the entry; `None` if the node generated it.
    pub id: Option<String>,
    /// The hash of the client's request.
    pub request_hash: Option<RequestHash>,
    /// The client's note on where the entry came from.
    pub source: Option<String>,
    /// The entry.
    pub entry: EncodedEntry,
    /// The name of the token's holder.
    pub submitted_by: String,
    /// The host's wall clock.
    pub submitted_unix_ms: u64,
    /// The highest height that the client knew before its first try.
    pub first_tried_height: Option<u64>,
    /// The last height of an unmatched entry that differs from `entry`, and to which an earlier catalog may have resolved the request.
    pub equivalent_entry_height: Option<u64>,
}

/// Why a new submission was not recorded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The core refused it.
    #[error(transparent)]
    Core(#[from] SubmitError),
    /// It could not commit through this node.
    #[error(transparent)]
    Stale(#[from] StaleReason),
    /// It could execute under an earlier date than this node's own.
    #[error(
        "the node waits for the depots to agree on today's date; if this lasts, see date_alarm in its status, and correct \
         the clocks, sign in devices at other depots or have the officers run set-date"
    )]
    DateUnsettled,
    /// This node could not tell its entries from those of the other process.
    #[error("another node has started with this depot's key; switch one of them off and restart the other")]
    Superseded,
    /// It has no `first_tried_height`, and an equal entry of unknown id may have committed at this height.
    #[error(
        "this node lost the disk that knew the ids of its entries up to height {0}, and one of them may equal this one, \
         so it cannot tell whether this is a retry; send it again with first_tried_height, which for a first try is \
         the node's current height"
    )]
    MayBeRetry(u64),
}

/// Why [`Replica::admit_entry`](crate::Replica::admit_entry) returned no ticket.
#[derive(Debug)]
pub enum AdmissionError<E> {
    /// Nothing was recorded.
    Refused(Refusal),
    /// The store failed.
    Store(E),
}

impl<E> From<Refusal> for AdmissionError<E> {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// Assigns tickets, which reach the disk in increasing order.
#[derive(Default)]
pub(crate) struct Admission {
    /// The submissions that the store may not show yet.
    unsynced: VecDeque<Submission>,
    /// The ticket of the last submission with a source since the node started, or 0.
    pub last_source_ticket: Ticket,
}

impl Admission {
    /// Returns the submission with `id`. `view` must be at most as recent as `store`.
    pub fn find_submission<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        id: &str,
    ) -> Result<Option<Submission>, S::Error> {
        match self.find_unsynced(view, Some(id)) {
            None => store.find_submission(id),
            submission => Ok(submission.cloned()),
        }
    }

    /// Returns the entries that will execute after the blocks in `store`, in their order.
    pub fn list_queued_entries<S: Store>(&self, store: &S) -> Result<Vec<EncodedEntry>, S::Error> {
        let stored_entries = store.get_pending_submissions()?.into_iter().map(|submission| submission.entry);
        Ok(stored_entries.chain(self.list_unsynced_entries(store)?).collect())
    }

    /// Returns the queued entries that `store` does not show yet.
    pub fn list_unsynced_entries<S: Store>(&self, store: &S) -> Result<Vec<EncodedEntry>, S::Error> {
        let last_ticket = store.get_last_ticket()?;
        let unsynced = (self.unsynced.iter()).filter(|submission| {
            submission.ticket > last_ticket && matches!(submission.state, SubmissionState::Pending)
        });
        Ok(unsynced.map(|submission| submission.entry.clone()).collect())
    }

    /// Returns whether an entry that the node generated is pending.
    pub fn has_generated_entry<S: Store>(&mut self, view: &View, store: &S) -> Result<bool, S::Error> {
        Ok(self.find_unsynced(view, None).is_some()
            || store.get_pending_submissions()?.iter().any(|pending| pending.id.is_none()))
    }

    /// Gives a ticket to `new_submission`, whose id the node does not know, and passes it to `submit`.
    pub fn create_submission<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        new_submission: NewSubmission,
        submit: impl FnOnce(Submission) -> Result<(), SubmitError>,
    ) -> Result<Ticket, AdmissionError<S::Error>> {
        let NewSubmission {
            id,
            request_hash,
            source,
            entry,
            submitted_by,
            submitted_unix_ms,
            first_tried_height,
            equivalent_entry_height,
        } = new_submission;
        // Once the view is recovered, the store has every unmatched entry.
        if let Some(reason) = view.get_stale_reason() {
            return Err(Refusal::Stale(reason).into());
        }
        if view.is_superseded {
            return Err(Refusal::Superseded.into());
        }
        let unmatched_height = store.get_unmatched_height(&entry).map_err(AdmissionError::Store)?;
        let unmatched_height = unmatched_height.max(equivalent_entry_height).filter(|_| id.is_some());
        let state = match (unmatched_height, first_tried_height) {
            (Some(unmatched_height), None) => return Err(Refusal::MayBeRetry(unmatched_height).into()),
            _ if unmatched_height > first_tried_height => SubmissionState::Unknown,
            _ => SubmissionState::Pending,
        };
        let ticket = self.unsynced.back().map_or(0, |submission| submission.ticket).max(view.last_ticket) + 1;
        let submission = Submission { ticket, id, request_hash, source, entry, submitted_by, submitted_unix_ms, state };
        submit(submission.clone()).map_err(Refusal::Core)?;
        if submission.source.is_some() {
            self.last_source_ticket = ticket;
        }
        self.unsynced.push_back(submission);
        Ok(ticket)
    }

    fn find_unsynced(&mut self, view: &View, id: Option<&str>) -> Option<&Submission> {
        self.unsynced.retain(|submission| submission.ticket > view.last_ticket);
        self.unsynced.iter().find(|submission| submission.id.as_deref() == id)
    }
}
