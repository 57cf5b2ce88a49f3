//! What a client sends, and the state against which it is checked.

use slotledger_crypto::NodeIndex;
use slotledger_http_api::{DistinctFrom, RepetitionCheck, Role};
use slotledger_ledger::{EntryRequest, Ledger, PastEntry, RequestTime};

use crate::calendar::{DateAnswer, HostClock};
use crate::records::{RunningTime, ScanDecision};
use crate::refusal::Refusal;
use crate::view::View;

/// What a submission and a prediction have in common.
#[derive(Clone)]
pub struct Draft {
    /// The entry.
    pub request: EntryRequest,
    /// The name of the token's holder.
    pub submitted_by: String,
    /// The token's role.
    pub role: Role,
    /// The client's note on where the entry came from.
    pub source: Option<String>,
    /// The answer to the question `current_date`.
    pub current_date: Option<DateAnswer>,
    /// The ids of entries that belong in the request's `counted_sequences`.
    pub counted_ids: Vec<String>,
    /// Present if the client asks for a comparison with earlier entries.
    pub repetition: Option<RepetitionDraft>,
    /// The id of the scan that is withdrawn together with the submission of this entry.
    pub replaces_id: Option<String>,
    /// The mark of a scan that another node had, or what a resent withdrawal decides, which the replica derives.
    pub decision: Option<ScanDecision>,
    /// Whether the driver has verified that a node with this key accepted the request under its `offline_tag`.
    pub has_offline_proof: bool,
}

impl Draft {
    /// Returns the draft of `request` without any optional field.
    pub fn new(request: EntryRequest, submitted_by: String, role: Role) -> Self {
        Self {
            request,
            submitted_by,
            role,
            source: None,
            current_date: None,
            counted_ids: Vec::new(),
            repetition: None,
            replaces_id: None,
            decision: None,
            has_offline_proof: false,
        }
    }

    pub(super) fn check_permission(&self) -> Result<(), Refusal> {
        let role = if self.request.needs_supervisor() { Role::Supervisor } else { Role::Clerk };
        (self.role >= role).then_some(()).ok_or(Refusal::Forbidden(self.request.kind, role))
    }
}

/// What a client has sent for the comparison of its request, and when.
#[derive(Clone)]
pub struct RepetitionDraft {
    /// The client's times.
    pub check: RepetitionCheck,
    /// The answers so far.
    pub distinct_from: DistinctFrom,
    /// The node's time.
    pub running_time: RunningTime,
}

impl RepetitionDraft {
    /// Returns the answer to the question `downtime`, unless it is about another boot.
    pub(super) fn get_downtime_answer(&self) -> Option<bool> {
        let downtime = self.distinct_from.downtime?;
        (downtime.start_ms == self.running_time.start_ms).then_some(downtime.is_overnight)
    }
}

/// One try to submit a [`Draft`].
pub struct Attempt {
    /// The client's name for the entry.
    pub id: String,
    /// The highest height that the client knew before its first try.
    pub first_tried_height: Option<u64>,
    /// The last entry with a source that the client knows.
    pub previous_id: Option<String>,
    /// The last entry with the same card, or with the same items and no card, that the client knows.
    pub checked_id: Option<String>,
    /// The entry and its submitter.
    pub draft: Draft,
}

impl Attempt {
    /// Returns the attempt without preconditions.
    pub fn new(id: String, first_tried_height: Option<u64>, draft: Draft) -> Self {
        Self { id, first_tried_height, previous_id: None, checked_id: None, draft }
    }
}

/// The state against which a [`Draft`] is checked.
pub(super) struct Context<'a, S> {
    pub view: &'a View,
    /// It is at the height of `view`.
    pub store: &'a S,
    pub depot: NodeIndex,
    /// The ledger of `view`, or in a series its copy after the entries that precede the draft.
    pub ledger: &'a Ledger,
    /// The entries that have led from the ledger of `view` to `ledger`, oldest first. It is `None` outside a series.
    pub series_entries: Option<&'a [PastEntry]>,
    pub clock: HostClock,
    pub request_time: RequestTime,
}

impl<S> Clone for Context<'_, S> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<S> Copy for Context<'_, S> {}

impl<'a, S> Context<'a, S> {
    /// Returns the context of a draft that follows the node's queue.
    pub fn new(view: &'a View, store: &'a S, clock: HostClock) -> Self {
        Self {
            view,
            store,
            depot: view.depot,
            ledger: &view.ledger,
            series_entries: None,
            clock,
            request_time: RequestTime::default(),
        }
    }
}
