//! Books the goods of a scan that was given on paper, if the ledger rejects that scan.
//!
//! A *paper issue* is the scan as a dated issue. It is prepared with the mark and stored in it, so the ledger can tell that
//! it broke no rule when the goods left. Whenever its effect would depend on a person's answer, the tally row has to book them.

use std::ops::ControlFlow;

use slotledger_core_api::SubmitError;
use slotledger_http_api::{DecisionKind, Role};
use slotledger_ledger::{EncodedEntry, Entry, EntryRequest, Line, Outcome, PastEntry, Rejection};

use super::attempt::{Context, Draft};
use super::counts;
use super::series::Series;
use crate::calendar::HostClock;
use crate::records::{ScanDecision, Submission, SubmissionState};
use crate::refusal::AdmissionError;
use crate::replica::Replica;
use crate::store::Store;
use crate::view::View;

impl Replica {
    /// Returns whether [`Self::submit_paper_issues`] has a marked scan to examine.
    pub fn has_marked_scans(&self) -> bool {
        self.marked_scan_ids.as_ref().is_none_or(|ids| !ids.is_empty())
    }

    /// Submits the paper issue of each marked scan that the ledger has rejected. Call it after each [`Self::review_state`],
    /// under the conditions of [`Self::admit_submissions`].
    pub fn submit_paper_issues<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        clock: HostClock,
        mut submit: impl FnMut(&mut Vec<Submission>) -> Result<(), SubmitError>,
    ) -> Result<(), S::Error> {
        let (context, mut remaining_ids) = (Context::new(view, store, clock), Vec::new());
        for scan_id in self.take_marked_scan_ids(store)? {
            let Some(scan) = self.queue.find_submission(view, store, &scan_id)? else { continue };
            if scan.state == SubmissionState::Pending || view.get_stale_reason().is_some() {
                remaining_ids.push(scan_id);
                continue;
            }
            let Some(Submission { entry, submitted_by, .. }) = self.find_due_mark(&context, &scan, &scan_id)? else {
                continue;
            };
            let (id, mut submissions) = (create_paper_issue_id(&scan_id), Vec::new());
            let draft = Draft::new(view.ledger.describe_entry(&entry), submitted_by, Role::Clerk);
            let decision =
                ScanDecision { replacement_id: Some(id.clone()), ..ScanDecision::new(&scan_id, DecisionKind::Given) };
            let result = self.collect_entry(&context, (&id, &draft), entry, decision, &mut submissions);
            let result = result.and_then(|_| Ok(submit(&mut submissions)?));
            self.queue.remove_submissions(&submissions);
            match result {
                Ok(()) => tracing::info!(id, "paper issue of a rejected scan submitted"),
                Err(AdmissionError::Refused(_)) => remaining_ids.push(scan_id),
                Err(AdmissionError::Store(error)) => return Err(error),
            }
        }
        self.marked_scan_ids = Some(remaining_ids);
        Ok(())
    }

    /// At the boot, these are the pending scans with a decision.
    fn take_marked_scan_ids<S: Store>(&mut self, store: &S) -> Result<Vec<String>, S::Error> {
        if let Some(ids) = self.marked_scan_ids.take() {
            return Ok(ids);
        }
        let mut ids = Vec::new();
        for scan in self.queue.list_queued_submissions(store)?.into_iter().filter(|it| it.entry.is_scan()) {
            if let Some(id) = scan.id
                && !self.queue.list_decisions(store, &id)?.is_empty()
            {
                ids.push(id);
            }
        }
        Ok(ids)
    }

    /// Returns the paper issue of `scan`, if that is pending, was made today, and applies as a dated issue without an answer.
    pub(super) fn prepare_paper_issue<S: Store>(
        &mut self,
        context: &Context<S>,
        scan: &Submission,
    ) -> Result<Option<EncodedEntry>, S::Error> {
        let Context { view, store, ledger, clock, .. } = *context;
        let get_date = |unix_ms| ledger.get_local_date(unix_ms);
        let mut times = scan.context.created_unix_ms.into_iter().chain([scan.submitted_unix_ms]);
        let is_of_today = times.all(|unix_ms| get_date(unix_ms) == get_date(clock.unix_ms));
        let is_waiting = scan.entry.is_scan() && scan.state == SubmissionState::Pending;
        if !is_waiting || !is_of_today {
            return Ok(None);
        }
        let own_date = self.calendar.get_own_date(ledger, clock).map(|(date, _)| date);
        let Some(date) = own_date.filter(|&date| date >= ledger.date()) else {
            return Ok(None);
        };
        let mut submissions = self.queue.list_predicted_submissions(view, store)?;
        submissions.retain(|submission| submission.ticket < scan.ticket);
        let series = Series::new(view, &submissions);
        let mut context = Context { ledger: series.ledger(), series_entries: Some(series.entries()), ..*context };
        context.request_time.local_date = Some(date);
        let request = EntryRequest { occurred_on: Some(date.into()), ..ledger.describe_entry(&scan.entry) };
        let draft = Draft::new(request, scan.submitted_by.clone(), Role::Clerk);
        match counts::prepare_entry(&context, &mut self.queue, &draft) {
            // It has `accepted_on` only if it would apply, and only from rule version 5.
            Ok(entry) if entry.get_accepted_on().is_none() => Ok(None),
            Ok(entry) => {
                self.marked_scan_ids.iter_mut().for_each(|ids| ids.extend(scan.id.clone()));
                Ok(Some(entry))
            }
            Err(AdmissionError::Refused(_)) => Ok(None),
            Err(AdmissionError::Store(error)) => Err(error),
        }
    }

    /// Returns the mark of `scan` if the ledger has rejected that scan, would apply the mark's paper issue, and no other
    /// entry can have booked or counted its goods.
    fn find_due_mark<S: Store>(
        &mut self,
        &Context { view, store, depot, ledger, .. }: &Context<S>,
        scan: &Submission,
        scan_id: &str,
    ) -> Result<Option<Submission>, S::Error> {
        let SubmissionState::Committed(position, Outcome::Rejected(rejection)) = &scan.state else { return Ok(None) };
        let Ok([mark]) = <[_; 1]>::try_from(self.queue.list_decisions(store, scan_id)?) else { return Ok(None) };
        let Some(date) = mark.entry.get_occurred_on().filter(|_| mark.id.is_none()) else {
            return Ok(None);
        };
        // That collection may be this very handover.
        let has_collected_here =
            matches!(rejection, Rejection::HouseholdLimit { last_collection: Some(it), .. } if it.depot == depot);
        // The disk may be a backup from before the paper issue.
        let may_be_booked = store.find_unmatched_entry(&mark.entry.to_content())?.is_some()
            || store.find_gap_end_date(ledger)? >= Some(date)
            || self.queue.find_submission(view, store, &create_paper_issue_id(scan_id))?.is_some();
        // Such a backup may also lack the scan's withdrawal.
        let may_lack_decision = self.decision_loss_height.is_none_or(|height| position.height < height);
        if has_collected_here || may_be_booked || may_lack_decision {
            return Ok(None);
        }
        let find_household =
            |entry: &EncodedEntry| ledger.find_household_number(ledger.describe_entry(entry).household?, None);
        let (household, scan_entry) = (find_household(&scan.entry), scan.entry.decode());
        let has_item = |line: &Line| scan_entry.get_lines().iter().any(|it| it.item == line.item);
        let may_have_goods = |PastEntry { entry, movements, .. }: &PastEntry| {
            let Some(entry) = entry else { return !movements.is_empty() };
            let fields = entry.decode();
            let is_handover = !movements.is_empty() && find_household(entry) == household;
            fields.get_lines().iter().any(has_item) && (is_handover || matches!(fields, Entry::Count(_)))
        };
        let series = self.start_series(view, store)?;
        let mut has_conflict = series.entries().iter().any(may_have_goods);
        let mut visit = |entry: PastEntry| {
            if entry.sequence <= position.sequence {
                return ControlFlow::Break(());
            }
            has_conflict |= may_have_goods(&entry);
            ControlFlow::Continue(())
        };
        let is_complete = store.visit_entries(ledger.get_next_sequence(depot), &mut visit)?;
        let (outcome, _) = series.ledger().predict_movements(depot, &mark.entry);
        Ok((is_complete && !has_conflict && outcome.is_applied()).then_some(mark))
    }
}

fn create_paper_issue_id(scan_id: &str) -> String {
    format!("{scan_id}-paper-issue")
}
