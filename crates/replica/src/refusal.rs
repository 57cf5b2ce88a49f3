//! The reasons why a request is not recorded.

use slotledger_core_api::SubmitError;
use slotledger_crypto::NodeIndex;
use slotledger_http_api::Role;
use slotledger_ledger::{Catalog, EntryKind, MAX_ENTRY_BYTES, OfflineRefusal, Question, Rejection, RequestError};

use crate::calendar::DateRefusal;
use crate::offline_state::ClosedReason;
use crate::records::Submission;
use crate::view::StaleReason;

/// Why a request was not recorded.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    /// The core refused it.
    #[error(transparent)]
    Core(#[from] SubmitError),
    /// It could not commit through this node.
    #[error(transparent)]
    Stale(#[from] StaleReason),
    /// It depends on a date that the depot doubts.
    #[error(transparent)]
    Date(#[from] DateRefusal),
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
    /// Its kind needs at least this role.
    #[error("kind {0} requires a {role} token", role = if *.1 == Role::Clerk { "clerk or supervisor" } else { "supervisor" })]
    Forbidden(EntryKind, Role),
    /// Its id is one that only another depot accepts.
    #[error(
        "id {id:?} is bound to depot {bound_depot}, where it may have applied, and this is depot {depot}; ask depot \
         {bound_depot}'s node for its outcome"
    )]
    OtherDepot {
        /// The request's id.
        id: String,
        /// The depot that the id names.
        bound_depot: NodeIndex,
        /// This node's depot.
        depot: NodeIndex,
    },
    /// This id names another entry.
    #[error("id {0:?} was already used with other content")]
    OtherContent(String),
    /// Its `previous_id` or `checked_id` does not hold.
    #[error("{0}")]
    PreconditionFailed(String),
    /// It is malformed.
    #[error(transparent)]
    Request(#[from] RequestError),
    /// Its entry of this many bytes has no room for this name.
    #[error(
        "the entry needs {0} bytes, which leaves no room for the submitter {1:?} within the limit of {MAX_ENTRY_BYTES}; \
         split its lines or its text between two entries"
    )]
    NoRoomForSubmitter(usize, String),
    /// It is a message, and the depot's previous one has not committed.
    #[error("the depot's previous message is still on its way; send this one after it has arrived")]
    MessagePending,
    /// It contradicts the depot's stock or history.
    #[error("{0}")]
    Contradiction(String),
    /// It needs a fact that only a person knows.
    #[error(transparent)]
    Question(#[from] Question),
    /// It may record an event a second time. The submission is the latest one that the question names.
    #[error("{0}")]
    Repetition(Question, Option<Box<Submission>>),
    /// The offline counter, or the counter for all households, is closed.
    #[error(transparent)]
    Closed(#[from] ClosedReason),
    /// The offline counter does not take it.
    #[error(transparent)]
    Offline(#[from] OfflineRefusal),
    /// The offline counter finds that it breaks a rule, for this reason.
    #[error("{1}")]
    OfflineRejection(Rejection, String),
    /// The offline counter's queue is at its limit.
    #[error("the offline counter holds its limit of {} entries", crate::MAX_OFFLINE_QUEUE_COUNT)]
    OfflineQueueFull,
    /// It has an `offline_tag`, and nothing shows that this depot has accepted it.
    #[error(
        "this offline entry has no valid offline_proof from this node's key; a supervisor must sign in and resend it"
    )]
    UnprovenResend,
}

impl Refusal {
    pub(crate) fn from_offline_refusal(refusal: OfflineRefusal, catalog: &Catalog) -> Self {
        let OfflineRefusal::Rejected(rejection) = refusal else { return refusal.into() };
        let reason = rejection.describe(catalog);
        Self::OfflineRejection(rejection, reason)
    }
}

/// Why the admission of a request ended without a result.
#[derive(Debug)]
pub enum AdmissionError<E> {
    /// Nothing was recorded.
    Refused(Refusal),
    /// The store failed.
    Store(E),
}

impl<E, R: Into<Refusal>> From<R> for AdmissionError<E> {
    fn from(refusal: R) -> Self {
        Self::Refused(refusal.into())
    }
}
