//! The depot's submissions from their acceptance to their commit.

use std::collections::VecDeque;

use slotledger_core_api::{SubmissionNumber, SubmitError};
use slotledger_ledger::{Date, EncodedEntry, OfflinePreview, QueuePreview};

use crate::records::{RequestHash, ScanDecision, Submission, SubmissionContext, SubmissionState};
use crate::refusal::Refusal;
use crate::store::Store;
use crate::view::View;
use crate::withdrawals::predict_targets;

/// An entry from a client or from the node itself, before it has a ticket.
pub(crate) struct NewSubmission {
    /// The client's name for the entry; `None` if the node generated it.
    pub id: Option<String>,
    /// The hash of the client's request.
    pub request_hash: Option<RequestHash>,
    /// The client's note on where the entry came from.
    pub source: Option<String>,
    /// What later entries are compared with.
    pub context: SubmissionContext,
    /// What it decides about a scan.
    pub decision: Option<ScanDecision>,
    /// The entry.
    pub entry: EncodedEntry,
    /// The name of the token's holder.
    pub submitted_by: String,
    /// The host's wall clock.
    pub submitted_unix_ms: u64,
    /// Whether an earlier try may have committed from a lost disk. The entry is then recorded and not sent.
    pub is_unknown: bool,
}

/// Refuses every new entry while it could not commit through this node.
pub(crate) fn check_view(view: &View) -> Result<(), Refusal> {
    match view.get_stale_reason() {
        Some(reason) => Err(reason.into()),
        None if view.is_superseded => Err(Refusal::Superseded),
        None => Ok(()),
    }
}

/// Assigns tickets, which reach the disk in increasing order.
#[derive(Default)]
pub(crate) struct SubmissionQueue {
    /// The submissions that the store may not show yet.
    unsynced: VecDeque<Submission>,
    /// The ticket of the last submission with a source since the node started, or 0.
    pub last_source_ticket: SubmissionNumber,
    /// Once the node has recovered, only a block or a checkpoint removes an entry, so it is valid for its height.
    preview: Option<QueuePreview>,
    is_preview_reusable: bool,
    /// The index of the stored entries that counts have read, and the store's gaps at that time.
    pub history_index: std::sync::Arc<std::sync::Mutex<(slotledger_ledger::HistoryIndex, Vec<crate::records::Gap>)>>,
    /// Only a block or a checkpoint removes an entry of a client, so it is valid for its height and date.
    offline_preview: Option<OfflinePreview>,
}

impl SubmissionQueue {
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

    /// Returns the submissions whose entries will execute after the blocks in `store`, in their order.
    pub fn list_queued_submissions<S: Store>(&self, store: &S) -> Result<Vec<Submission>, S::Error> {
        Ok(store.get_pending_submissions()?.into_iter().chain(self.iter_unsynced(store)?.cloned()).collect())
    }

    /// As [`Self::list_queued_submissions`], with the target that each withdrawal has if they commit next.
    pub fn list_predicted_submissions<S: Store>(&self, view: &View, store: &S) -> Result<Vec<Submission>, S::Error> {
        let mut submissions = self.list_queued_submissions(store)?;
        predict_targets(view, store, &mut submissions).map(|()| submissions)
    }

    /// Returns the submissions with a decision about the scan `target_id`, in their order.
    pub fn list_decisions<S: Store>(&self, store: &S, target_id: &str) -> Result<Vec<Submission>, S::Error> {
        let mut submissions = store.list_decisions(target_id)?;
        let last_ticket = submissions.last().map_or(0, |submission| submission.ticket);
        let is_match = |it: &&Submission| it.decision.as_ref().is_some_and(|decision| decision.target_id == target_id);
        submissions.extend(self.unsynced.iter().filter(|it| it.ticket > last_ticket).filter(is_match).cloned());
        Ok(submissions)
    }

    /// Takes back the latest `submissions`, which have not reached the core.
    pub fn remove_submissions(&mut self, submissions: &[Submission]) {
        if let Some(first) = submissions.first() {
            self.unsynced.retain(|submission| submission.ticket < first.ticket);
            self.drop_previews();
        }
    }

    fn drop_previews(&mut self) {
        (self.preview, self.offline_preview) = (None, None);
    }

    /// Returns the entries of [`Self::list_queued_submissions`]. It reads `store` once for each height.
    pub fn get_preview<S: Store>(&mut self, view: &View, store: &S) -> Result<&mut QueuePreview, S::Error> {
        self.drop_outdated_preview(view);
        if self.preview.is_none() {
            let mut preview = QueuePreview::new(&view.ledger, view.depot);
            for submission in self.list_predicted_submissions(view, store)? {
                preview.push_entry(submission.entry.clone(), submission.get_acceptance());
            }
            (self.preview, self.is_preview_reusable) = (Some(preview), view.is_recovered);
        }
        Ok(self.preview.as_mut().expect("the preview is loaded"))
    }

    /// As [`Self::get_preview`], on the depot's own `date`.
    pub fn get_offline_preview<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        date: Date,
    ) -> Result<&mut OfflinePreview, S::Error> {
        if self.offline_preview.as_ref().is_none_or(|preview| preview.get_base() != (view.ledger.height(), date)) {
            let mut preview = OfflinePreview::new(&view.ledger, view.depot, date);
            for submission in self.list_predicted_submissions(view, store)? {
                preview.push_entry(submission.entry.clone(), submission.get_acceptance());
            }
            self.offline_preview = Some(preview);
        }
        Ok(self.offline_preview.as_mut().expect("the preview is loaded"))
    }

    /// Returns the sequence number that the next entry gets if only the clients' entries commit before it.
    pub fn get_next_client_sequence<S: Store>(&mut self, view: &View, store: &S) -> Result<u64, S::Error> {
        self.drop_outdated_preview(view);
        match &self.offline_preview {
            Some(preview) => Ok(preview.get_next_client_sequence()),
            None => Ok(self.get_preview(view, store)?.get_next_client_sequence()),
        }
    }

    /// Releases a preview that `view` has outdated, which keeps an old state in memory.
    pub fn drop_outdated_preview(&mut self, view: &View) {
        self.preview.take_if(|preview| !self.is_preview_reusable || preview.get_height() != view.ledger.height());
        self.offline_preview.take_if(|preview| preview.get_base().0 != view.ledger.height());
    }

    /// Returns the queued entries that `store` does not show yet.
    pub fn list_unsynced_entries<S: Store>(&self, store: &S) -> Result<Vec<EncodedEntry>, S::Error> {
        Ok(self.iter_unsynced(store)?.map(|submission| submission.entry.clone()).collect())
    }

    fn iter_unsynced<S: Store>(&self, store: &S) -> Result<impl Iterator<Item = &Submission>, S::Error> {
        let last_ticket = store.get_last_ticket()?;
        Ok((self.unsynced.iter()).filter(move |submission| {
            submission.ticket > last_ticket && matches!(submission.state, SubmissionState::Pending)
        }))
    }

    /// Returns the last ticket that was given out.
    pub fn get_last_ticket(&self, view: &View) -> SubmissionNumber {
        self.unsynced.back().map_or(0, |submission| submission.ticket).max(view.last_ticket)
    }

    /// Returns whether an entry that the node generated is pending.
    pub fn has_generated_entry<S: Store>(&mut self, view: &View, store: &S) -> Result<bool, S::Error> {
        Ok(self.find_unsynced(view, None).is_some()
            || store.get_pending_submissions()?.iter().any(|pending| pending.id.is_none()))
    }

    /// Gives a ticket to `new_submission`, whose id the node does not know, and passes it to `submit`.
    pub fn create_submission(
        &mut self,
        view: &View,
        new_submission: NewSubmission,
        submit: impl FnOnce(Submission) -> Result<(), SubmitError>,
    ) -> Result<SubmissionNumber, Refusal> {
        let is_mark = new_submission.is_unknown && new_submission.decision.is_some();
        if new_submission.entry.get_offline_tag().is_none() && !is_mark {
            check_view(view)?;
        }
        let NewSubmission {
            id,
            request_hash,
            source,
            context,
            decision,
            entry,
            submitted_by,
            submitted_unix_ms,
            is_unknown,
        } = new_submission;
        let state = if is_unknown { SubmissionState::Unknown } else { SubmissionState::Pending };
        let ticket = self.get_last_ticket(view) + 1;
        let submission = Submission {
            ticket,
            id,
            request_hash,
            source,
            context,
            decision,
            entry,
            submitted_by,
            submitted_unix_ms,
            state,
        };
        submit(submission.clone())?;
        if submission.source.is_some() {
            self.last_source_ticket = ticket;
        }
        if submission.is_withdrawal() {
            self.drop_previews();
        }
        if let Some(preview) = self.preview.as_mut().filter(|_| !is_unknown) {
            preview.push_entry(submission.entry.clone(), submission.get_acceptance());
        }
        if let Some(preview) = self.offline_preview.as_mut().filter(|_| !is_unknown) {
            preview.push_entry(submission.entry.clone(), submission.get_acceptance());
        }
        self.unsynced.push_back(submission);
        Ok(ticket)
    }

    fn find_unsynced(&mut self, view: &View, id: Option<&str>) -> Option<&Submission> {
        self.unsynced.retain(|submission| submission.ticket > view.last_ticket);
        self.unsynced.iter().find(|it| it.id.as_deref() == id && (id.is_some() || it.decision.is_none()))
    }
}
