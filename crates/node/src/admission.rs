//! Decides whether a submitted entry is new, so that no retry applies twice.

use std::collections::VecDeque;

use parking_lot::Mutex;
use slotledger_core_api::{SubmitError, Ticket};
use slotledger_ledger::EncodedEntry;

use crate::runtime::{Shared, get_unix_time};
use crate::storage::{StorageError, Submission, SubmissionState};

/// An entry from a client or from the node itself, before it has a ticket.
pub(crate) struct NewSubmission {
    /// The client's name for the entry; `None` if the node generated it.
    pub id: Option<String>,
    pub entry: EncodedEntry,
    pub submitted_by: String,
    /// Present in a retry: the highest height that the client knew before its first try.
    pub first_tried_height: Option<u64>,
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum AdmissionError {
    #[error(transparent)]
    Refused(#[from] SubmitError),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// Assigns tickets. They reach the write queue, and so the disk, in increasing order.
pub(crate) struct Admission(Mutex<AdmissionState>);

struct AdmissionState {
    last_ticket: Ticket,
    /// The submissions that the database may not show yet.
    unsynced: VecDeque<(Ticket, Option<String>)>,
}

impl Admission {
    pub fn new(last_ticket: Ticket) -> Self {
        Self(Mutex::new(AdmissionState { last_ticket, unsynced: VecDeque::new() }))
    }

    /// Returns the ticket of the submission with `new_submission`'s id, and creates that submission if there is none.
    /// It is durable once the view's `last_ticket` reaches the ticket, and its entry may differ from the given one.
    pub fn admit_entry(&self, shared: &Shared, new_submission: NewSubmission) -> Result<Ticket, AdmissionError> {
        let NewSubmission { id, entry, submitted_by, first_tried_height } = new_submission;
        let admission = &mut *self.0.lock();
        // The view is read before the database, so every submission is found in at least one of the two lookups. Once
        // the view is recovered, the database also has every orphan.
        let view = shared.view.borrow().clone();
        if !view.is_recovered {
            return Err(SubmitError::NotRecovered.into());
        }
        admission.unsynced.retain(|(ticket, _)| *ticket > view.last_ticket);
        let reader = shared.reader.lock();
        if let Some(id) = &id {
            if let Some((ticket, _)) = admission.unsynced.iter().find(|(_, other_id)| other_id.as_ref() == Some(id)) {
                return Ok(*ticket);
            }
            if let Some(submission) = reader.find_submission(id)? {
                return Ok(submission.ticket);
            }
        }
        let is_unknown = first_tried_height.is_some() && reader.get_orphan_height(&entry)? > first_tried_height;
        let ticket = admission.last_ticket + 1;
        let state = if is_unknown { SubmissionState::Unknown } else { SubmissionState::Pending };
        let submitted_unix_ms = get_unix_time().as_millis() as u64;
        let submission = Submission { ticket, id: id.clone(), entry, submitted_by, submitted_unix_ms, state };
        if is_unknown {
            shared.write_queue.push_submission(submission);
        } else {
            shared.driver.submit_entry(submission)?;
        }
        admission.last_ticket = ticket;
        admission.unsynced.push_back((ticket, id));
        Ok(ticket)
    }
}
