//! Decides whether a request repeats a submission, is refused, needs an answer or joins the queue.
//!
//! The `view` and the `store` of a call must be at one height, and no other request may run during the call. Each entry
//! is then checked against exactly the entries that will execute before it.

mod attempt;
mod counted_ids;
mod counts;
mod decisions;
mod duplicates;
mod messages;
mod offline;
mod paper_issues;
mod preconditions;
mod retry;
mod series;
mod similarity;

use std::borrow::Cow;
use std::collections::BTreeMap;

use slotledger_core_api::{SubmissionNumber, SubmitError};
use slotledger_http_api::{LOST_DECISION_REASON, Role, get_bound_depot};
use slotledger_ledger::{AfterSequence, EncodedEntry, EntryKind, Movement, Outcome, RequestError};

use self::attempt::Context;
pub use self::attempt::{Attempt, Draft, RepetitionDraft};
pub use self::duplicates::Finding;
pub use self::retry::Admitted;
pub use self::series::Series;
use crate::calendar::HostClock;
use crate::queue::{NewSubmission, check_view};
use crate::records::{AcceptedAt, Submission, SubmissionContext};
use crate::refusal::{AdmissionError, Refusal};
use crate::replica::Replica;
use crate::store::Store;
use crate::view::{StaleReason, View};
use crate::withdrawals::count_pauses;

/// Each pause costs up to two blocks, and an entry behind this many still meets the deadline.
const MAX_PAUSE_COUNT: usize = 3;
const PAUSE_RETRY_AFTER_S: u32 = 2;

impl Replica {
    /// Returns the submission with `attempt`'s id. If there is none, creates one and passes it to `submit`.
    pub fn admit_request<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        attempt: &Attempt,
        clock: HostClock,
        submit: impl FnOnce(Submission) -> Result<(), SubmitError>,
    ) -> Result<Admitted, AdmissionError<S::Error>> {
        let Attempt { id, first_tried_height, draft, .. } = attempt;
        let (ledger, depot) = (&*view.ledger, view.depot);
        let earlier_submission = self.find_submission(view, store, id).map_err(AdmissionError::Store)?;
        // A repeat records nothing, so every role may use it to learn a result whose reply was lost.
        if earlier_submission.is_none() {
            draft.check_permission()?;
        }
        // An old catalog could make a valid request look malformed.
        let lacks_blocks = earlier_submission.as_ref().is_some_and(|it| it.is_accepted_above(ledger.height()));
        if !view.is_recovered && (!draft.request.is_offline || lacks_blocks) {
            return Err(StaleReason::NotRecovered.into());
        }
        if let Some(submission) = earlier_submission {
            return retry::check_repeat(&draft.request, &submission, &mut self.item_history, ledger, store);
        }
        if let Some(bound_depot) = get_bound_depot(id).filter(|&bound_depot| bound_depot != depot) {
            return Err(Refusal::OtherDepot { id: id.clone(), bound_depot, depot }.into());
        }
        // The ledger books a tag once.
        let request = &draft.request;
        let is_idempotent = request.offline_tag.is_some();
        let lost_try_height = match is_idempotent {
            true => None,
            false => retry::find_lost_try(attempt, &self.item_history, view, store).map_err(AdmissionError::Store)?,
        };
        // A refusal of the preconditions or the content is true only if no earlier try can have been recorded.
        let may_be_retry = lost_try_height > *first_tried_height;
        let is_unknown = may_be_retry && first_tried_height.is_some();
        // A device may hold the entry that the first try became, and a recorded id would turn its resend away.
        if is_unknown && request.is_offline {
            return Ok(Admitted::Unknown(None));
        }
        match ledger.resolve_request(request) {
            Ok(entry) if !is_unknown && self.may_lack_decision(attempt, &entry)? => {
                return Ok(Admitted::Unknown(Some(LOST_DECISION_REASON.into())));
            }
            Err(RequestError::UnknownItem(_) | RequestError::Quantity(_)) if is_unknown => {
                return Ok(Admitted::Unknown(None));
            }
            Err(error) if !is_idempotent => return Err(error.into()),
            _ => {}
        }
        match preconditions::check_preconditions(attempt, &mut self.queue, view, store) {
            // A stored `source` would claim that the entries before it are settled, so nothing is recorded.
            Err(AdmissionError::Refused(_)) if is_unknown => return Ok(Admitted::Unknown(None)),
            result => result?,
        }
        // A question or a refusal from an outdated state could be wrong. The offline counter has its own conditions.
        if !request.is_offline {
            check_view(view)?;
        }
        let entry = match lost_try_height.filter(|_| may_be_retry) {
            Some(_) if is_unknown => {
                ledger.attribute_entry(depot, &ledger.resolve_request(request)?, &draft.submitted_by)
            }
            Some(height) => return Err(Refusal::MayBeRetry(height).into()),
            None => {
                let mut context = Context::new(view, store, clock);
                context.request_time.first_try_sequence =
                    retry::find_first_try_sequence(attempt, view, store).map_err(AdmissionError::Store)?;
                context.request_time.first_tried_height =
                    context.request_time.first_try_sequence.and(*first_tried_height);
                let entry = self.prepare_entry(&context, draft)?;
                self.check_pause_count(view, store, &entry)?;
                entry
            }
        };
        let created_unix_ms = draft.repetition.as_ref().map(|repetition| repetition.check.created_unix_ms);
        let sequence = self.queue.get_next_client_sequence(view, store).map_err(AdmissionError::Store)?;
        let accepted_at = Some(AcceptedAt { sequence, date: ledger.date() });
        let new_submission = NewSubmission {
            id: Some(id.clone()),
            request_hash: Some(retry::hash_request(&draft.request)),
            source: draft.source.clone(),
            context: SubmissionContext {
                accepted_at,
                ..SubmissionContext::new(ledger, &draft.request, created_unix_ms)
            },
            decision: draft.decision.clone(),
            entry,
            submitted_by: draft.submitted_by.clone(),
            submitted_unix_ms: clock.unix_ms,
            is_unknown,
        };

        Ok(Admitted::Submission(self.queue.create_submission(view, new_submission, submit)?))
    }

    /// Returns the outcome and the movements that `draft` would have after the depot's queued entries, or what would refuse it.
    pub fn predict_outcome<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        draft: &Draft,
        clock: HostClock,
    ) -> Result<(Outcome, Vec<Movement>), AdmissionError<S::Error>> {
        if let Some(scan_id) = &draft.replaces_id {
            return self.predict_replacement(&Context::new(view, store, clock), draft, scan_id);
        }
        let entry = match self.prepare_entry(&Context::new(view, store, clock), draft) {
            Err(AdmissionError::Refused(Refusal::OfflineRejection(rejection, _))) => {
                return Ok((Outcome::Rejected(rejection), Vec::new()));
            }
            result => result?,
        };
        if draft.request.is_offline && draft.request.offline_tag.is_none() {
            let date = self.get_offline_date(view, clock)?;
            return Ok(self
                .queue
                .get_offline_preview(view, store, date)
                .map_err(AdmissionError::Store)?
                .predict_movements(&entry));
        }
        let preview = self.queue.get_preview(view, store).map_err(AdmissionError::Store)?;
        Ok(preview.execute_entries().predict_movements(view.depot, &entry))
    }

    /// Returns the position after the depot's committed and pending entries, unless it has none.
    pub fn get_after_sequence<S: Store>(&mut self, view: &View, store: &S) -> Result<Option<AfterSequence>, S::Error> {
        Ok(self.queue.get_preview(view, store)?.get_position_before(u64::MAX))
    }

    /// Returns the series that starts after the depot's queued entries.
    pub fn start_series<S: Store>(&self, view: &View, store: &S) -> Result<Series, S::Error> {
        Ok(Series::new(view, &self.queue.list_predicted_submissions(view, store)?))
    }

    /// Returns the movements that each queued entry would have if the queue committed next.
    pub fn predict_queued_movements<S: Store>(
        &self,
        view: &View,
        store: &S,
    ) -> Result<BTreeMap<SubmissionNumber, Vec<Movement>>, S::Error> {
        let submissions = self.queue.list_predicted_submissions(view, store)?;
        let series = Series::new(view, &submissions);
        Ok(submissions.iter().zip(series.entries()).map(|(it, entry)| (it.ticket, entry.movements.clone())).collect())
    }

    /// Appends `draft` to `series`, unless its submission would be refused. Returns its sequence number and its outcome.
    pub fn extend_series<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        series: &mut Series,
        draft: &Draft,
        clock: HostClock,
    ) -> Result<(u64, Outcome), AdmissionError<S::Error>> {
        draft.check_permission()?;
        let context = Context {
            ledger: series.ledger(),
            series_entries: Some(series.entries()),
            ..Context::new(view, store, clock)
        };
        let entry = self.prepare_entry(&context, draft)?;
        Ok(series.append_entry(entry)?)
    }

    /// Refuses a scan that would wait for too many commits. A withdrawal needs an earlier scan, so that bounds the wait of
    /// every entry. In an outage, no refusal would shorten it.
    fn check_pause_count<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        entry: &EncodedEntry,
    ) -> Result<(), AdmissionError<S::Error>> {
        if entry.is_scan() && self.offline_review.is_committing {
            let preview = self.queue.get_preview(view, store).map_err(AdmissionError::Store)?;
            if count_pauses(view, preview) >= MAX_PAUSE_COUNT {
                return Err(SubmitError::QueueFull { retry_after_s: PAUSE_RETRY_AFTER_S }.into());
            }
        }
        Ok(())
    }

    /// Returns the entry to queue for `draft`, which is no retry. Submissions and predictions share all of these checks.
    fn prepare_entry<S: Store>(
        &mut self,
        context: &Context<S>,
        draft: &Draft,
    ) -> Result<EncodedEntry, AdmissionError<S::Error>> {
        let Context { view, depot, ledger, clock, .. } = *context;
        let context = &mut { *context };
        context.request_time.local_date = self.calendar.find_date_before_start(ledger, clock).or(view.local_date);
        if draft.request.is_offline || draft.request.offline_tag.is_some() {
            return self.prepare_offline_entry(context, draft);
        }
        let content = ledger.resolve_request(&draft.request)?;
        // The pending entries may wait for this very correction of the date, also if no review has held them yet.
        if let Some(entry) = ledger.create_overtaking_entry(&content)
            && !self.calendar.accepts_date(&view.ledger, clock)
        {
            let submissions = self.queue.list_queued_submissions(context.store).map_err(AdmissionError::Store)?;
            if submissions.iter().any(|submission| submission.entry.is_overtaking()) {
                return Err(Refusal::MessagePending.into());
            } else if submissions.iter().any(|submission| submission.entry.is_dated()) {
                return Ok(entry);
            }
        }
        messages::check_message(context, &self.queue, &content)?;
        self.check_resend_complete(view, &draft.request)?;
        let (draft, repetition_result) = match self.check_repetition(view, context.store, draft, clock) {
            // The question says that the entry would be recorded, which is false for a count that a later one supersedes.
            Err(error) if draft.request.kind == EntryKind::Count => (Cow::Borrowed(draft), Err(error)),
            result => (result?, Ok(())),
        };
        let draft = &*draft;
        // An auditor may predict, but states nothing.
        let date_answer = draft.current_date.filter(|_| draft.role >= Role::Clerk);
        // Only a prediction gets here with a stale view, and its reply says so.
        if view.get_stale_reason().is_none() {
            self.calendar.check_entry(&view.ledger, depot, &content, date_answer, clock)?;
        }
        let entry = counts::prepare_entry(context, &mut self.queue, draft)?;
        if ledger.is_submitter_omitted(&entry, &draft.submitted_by) {
            return Err(Refusal::NoRoomForSubmitter(entry.as_bytes().len(), draft.submitted_by.clone()).into());
        }
        repetition_result.map(|()| entry)
    }
}
