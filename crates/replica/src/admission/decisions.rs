//! Admits what a person decides about a scan: that it is withdrawn, was given on paper, or is replaced by another entry.
//!
//! Each decision is a submission that names its scan by id, so it is as durable as any entry.

use slotledger_core_api::{SubmissionNumber, SubmitError};
use slotledger_http_api::{Decision, DecisionKind, Role, get_bound_depot};
use slotledger_ledger::{
    Date, EncodedEntry, Entry, EntryKind, EntryRequest, FlagTarget, Line, Movement, OccurredOn, Outcome, RequestError,
};

use super::attempt::{Attempt, Context, Draft};
use super::counts;
use super::retry::{Admitted, find_lost_try, hash_request};
use crate::calendar::HostClock;
use crate::queue::NewSubmission;
use crate::records::{AcceptedAt, ScanDecision, Submission, SubmissionContext, SubmissionState};
use crate::refusal::{AdmissionError, Refusal};
use crate::replica::Replica;
use crate::store::Store;
use crate::verdict::merge_decisions;
use crate::view::{StaleReason, View};

/// The first rule version under which an offline withdrawal can reverse an offline issue.
const OFFLINE_TARGET_RULE_VERSION: u32 = 5;

type AdmissionResult<T, S> = Result<T, AdmissionError<<S as Store>::Error>>;

impl Replica {
    /// As [`Self::admit_request`], for every request of a client. A decision may create two submissions, which `submit` must
    /// store in one transaction. It removes those that the core accepts from its argument.
    pub fn admit_submissions<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        attempt: &Attempt,
        clock: HostClock,
        submit: impl FnOnce(&mut Vec<Submission>) -> Result<(), SubmitError>,
    ) -> AdmissionResult<Admitted, S> {
        let Attempt { id, draft, .. } = attempt;
        let earlier_submission = self.find_submission(view, store, id).map_err(AdmissionError::Store)?;
        let target_id = draft.request.target_id.as_ref().filter(|_| draft.request.kind == EntryKind::Reverse);
        if let Some(submission) = earlier_submission {
            if target_id.is_some() && submission.decision.as_ref().map(|it| &it.target_id) == target_id {
                return Ok(Admitted::Submission(submission.ticket));
            }
        } else if get_bound_depot(id).is_none_or(|depot| depot == view.depot)
            && !self.may_repeat_lost_handover(view, store, attempt).map_err(AdmissionError::Store)?
        {
            let (context, mut submissions) = (Context::new(view, store, clock), Vec::new());
            let result = match (target_id, &draft.replaces_id) {
                (Some(target_id), _) => Some(self.admit_withdrawal(&context, attempt, target_id, &mut submissions)),
                (None, Some(scan_id)) => Some(self.admit_replacement(&context, attempt, scan_id, &mut submissions)),
                (None, None) if let Some(date) = get_given_date(&draft.request) => {
                    Some(self.admit_paper_handover(&context, attempt, date, 0, &mut submissions))
                }
                (None, None) => self.check_references(&context, attempt)?.map(Ok),
            };
            if let Some(result) = result {
                let result = result.and_then(|admitted| match admitted {
                    Admitted::Submission(_) => Ok(submit(&mut submissions).map(|()| admitted)?),
                    Admitted::Unknown(_) | Admitted::Deferred => Ok(admitted),
                });
                self.queue.remove_submissions(&submissions);
                return result;
            }
        }
        self.admit_request(view, store, attempt, clock, |submission| submit(&mut vec![submission]))
    }

    /// Records that the goods of the scan with `scan_id` were given on paper. The scan stays in the queue or the ledger, and
    /// books them. Returns the ticket with which that is durable.
    pub fn mark_as_given<S: Store>(
        &mut self,
        view: &View,
        store: &S,
        (scan_id, submitted_by): (&str, &str),
        clock: HostClock,
        mut submit: impl FnMut(Submission) -> Result<(), SubmitError>,
    ) -> AdmissionResult<SubmissionNumber, S> {
        let context = Context::new(view, store, clock);
        let (scan, decision) = self.find_scan(&context, scan_id)?;
        match decision {
            Some(Decision { kind: DecisionKind::Given, .. }) => return Ok(self.queue.get_last_ticket(view)),
            Some(_) => return Err(create_decided_refusal(scan_id).into()),
            None => check_scan_is_known(&scan)?,
        }
        let (mut ticket, displacing_scans) = (0, self.list_displacing_scans(&context, &scan)?);
        // That scan books the goods, so every correction must name it.
        let displacing_id = displacing_scans.last().and_then(|scan| scan.id.clone());
        // The scan's own mark is the last, so a repeat completes an interrupted call.
        for (scan, replacement_id) in displacing_scans.into_iter().map(|it| (it, None)).chain([(scan, displacing_id)]) {
            let paper_issue = match replacement_id {
                None => self.prepare_paper_issue(&context, &scan).map_err(AdmissionError::Store)?,
                Some(_) => None,
            };
            let new_submission = NewSubmission {
                id: None,
                request_hash: Some(Default::default()),
                source: None,
                context: SubmissionContext::default(),
                decision: scan
                    .id
                    .map(|id| ScanDecision { replacement_id, ..ScanDecision::new(&id, DecisionKind::Given) }),
                entry: paper_issue.unwrap_or(scan.entry),
                submitted_by: submitted_by.into(),
                submitted_unix_ms: clock.unix_ms,
                is_unknown: true,
            };
            ticket = self.queue.create_submission(view, new_submission, &mut submit)?;
        }
        Ok(ticket)
    }

    /// Returns the household's earlier waiting scans of the same goods, if the ledger would reject the pending `scan` after
    /// them. They book its goods instead.
    fn list_displacing_scans<S: Store>(
        &self,
        &Context { view, store, ledger, .. }: &Context<S>,
        scan: &Submission,
    ) -> AdmissionResult<Vec<Submission>, S> {
        let find_household =
            |it: &Submission| ledger.find_household_number(ledger.describe_entry(&it.entry).household?, None);
        let (household, entry) = (find_household(scan), scan.entry.decode());
        let has_item = |line: &Line| entry.get_lines().iter().any(|it| it.item == line.item);
        let mut scans = Vec::new();
        for other in self.queue.list_queued_submissions(store).map_err(AdmissionError::Store)? {
            if other.ticket < scan.ticket
                && other.entry.is_scan()
                && find_household(&other) == household
                && other.entry.decode().get_lines().iter().any(has_item)
                && let Some(id) = &other.id
                && self.queue.list_decisions(store, id).map_err(AdmissionError::Store)?.is_empty()
            {
                scans.push(other);
            }
        }
        if !scans.is_empty() {
            let movements = self.predict_queued_movements(view, store).map_err(AdmissionError::Store)?;
            let is_rejected = |it: &Submission| movements.get(&it.ticket).is_some_and(Vec::is_empty);
            scans.retain(|other| is_rejected(scan) && !is_rejected(other));
        }
        Ok(scans)
    }

    /// Returns the outcome and the movements that `draft` would have after the withdrawal of the scan with `scan_id`.
    pub(super) fn predict_replacement<S: Store>(
        &mut self,
        context: &Context<S>,
        draft: &Draft,
        scan_id: &str,
    ) -> AdmissionResult<(Outcome, Vec<Movement>), S> {
        let mut submissions = Vec::new();
        let result = self.withdraw_replaced_scan(context, ("", draft), scan_id, &mut submissions).and_then(|_| {
            let draft = Draft { replaces_id: None, ..draft.clone() };
            self.predict_outcome(context.view, context.store, &draft, context.clock)
        });
        self.queue.remove_submissions(&submissions);
        result
    }

    /// Returns whether `attempt`, which resolves to `entry`, retries a scan about which a lost disk may have had a decision.
    pub(super) fn may_lack_decision(&self, attempt: &Attempt, entry: &EncodedEntry) -> Result<bool, StaleReason> {
        match attempt.first_tried_height.filter(|_| entry.is_scan() && entry.get_offline_tag().is_none()) {
            Some(height) => Ok(height < self.decision_loss_height.ok_or(StaleReason::NotRecovered)?),
            None => Ok(false),
        }
    }

    /// Returns whether `attempt` is a replacement or a paper handover that may have committed from a lost disk. No refusal of
    /// it would be true, and [`Self::admit_request`] answers it without sending it.
    fn may_repeat_lost_handover<S: Store>(&self, view: &View, store: &S, attempt: &Attempt) -> Result<bool, S::Error> {
        let Draft { request, replaces_id, .. } = &attempt.draft;
        let is_handover = replaces_id.is_some() && request.household.is_some() || get_given_date(request).is_some();
        Ok(is_handover
            && request.offline_tag.is_none()
            && (!view.is_recovered && !request.is_offline
                || find_lost_try(attempt, &self.item_history, view, store)? > attempt.first_tried_height))
    }

    /// Refuses a new entry that names a sequence number which another entry may still get. Returns the result for a scan
    /// whose withdrawal has reached this node before it.
    fn check_references<S: Store>(
        &mut self,
        Context { view, store, depot, ledger, .. }: &Context<S>,
        Attempt { id, draft: Draft { request, .. }, .. }: &Attempt,
    ) -> AdmissionResult<Option<Admitted>, S> {
        if let Some(sequence) = request.target_sequence.filter(|_| view.is_recovered && request.offline_tag.is_none())
            && sequence >= ledger.get_next_sequence(*depot)
        {
            let message = format!("target_sequence {sequence} is no committed entry of this depot");
            return Err(Refusal::Contradiction(message).into());
        }
        let is_withdrawn = request.household.is_some()
            && self
                .queue
                .list_decisions(*store, id)
                .map_err(AdmissionError::Store)?
                .iter()
                .any(Submission::is_withdrawal);
        Ok(is_withdrawn.then(|| Admitted::Unknown(Some("the scan was withdrawn, so it is not sent".into()))))
    }

    fn admit_withdrawal<S: Store>(
        &mut self,
        context: &Context<S>,
        attempt @ Attempt { id, draft, .. }: &Attempt,
        target_id: &str,
        submissions: &mut Vec<Submission>,
    ) -> AdmissionResult<Admitted, S> {
        let (request, new_decision) = (&draft.request, ScanDecision::new(target_id, DecisionKind::Withdrawn));
        if request.offline_tag.is_some() {
            let target_sequence = request.predicted_sequence.or(request.target_sequence);
            let request =
                EntryRequest { target_id: None, predicted_sequence: None, target_sequence, ..request.clone() };
            let draft = Draft { request, decision: Some(new_decision), ..draft.clone() };
            return self.collect_request(context, attempt, draft, submissions);
        }
        // The description of a withdrawal has `is_counted`, and an operator may move it to a replacement node.
        let (is_offline, is_counted) = (request.is_offline, request.is_counted.filter(|&is_counted| is_counted));
        let plain_request = EntryRequest { target_id: request.target_id.clone(), ..EntryRequest::new(request.kind) };
        if *request != (EntryRequest { is_offline, is_counted, ..plain_request }) {
            return Err(
                RequestError::UnexpectedField(request.kind, "other than target_id and is_offline".into()).into()
            );
        }
        check_role(draft, Role::Clerk)?;
        let (scan, decision) = self.find_scan(context, target_id)?;
        if decision.as_ref().is_some_and(|it| it.withdrawal_id.is_some()) {
            return Err(create_decided_refusal(target_id).into());
        }
        check_no_paper_issue(decision.as_ref())?;
        check_scan_is_known(&scan)?;
        // Goods may have left under any other scan, so a clerk can only flag it.
        let is_waiting = is_waiting_scan(&scan) && decision.is_none();
        let entry = match scan.get_sequence().filter(|_| draft.role < Role::Supervisor) {
            Some(sequence) => Entry::Flag(FlagTarget::Entry(sequence)).encode().map_err(RequestError::from)?,
            None => {
                check_role(draft, if is_waiting { Role::Clerk } else { Role::Supervisor })?;
                self.prepare_withdrawal(context, &scan)?
            }
        };
        Ok(Admitted::Submission(self.collect_entry(context, (id, draft), entry, new_decision, submissions)?))
    }

    fn admit_replacement<S: Store>(
        &mut self,
        context: &Context<S>,
        attempt @ Attempt { id, draft, .. }: &Attempt,
        scan_id: &str,
        submissions: &mut Vec<Submission>,
    ) -> AdmissionResult<Admitted, S> {
        let scan = self.withdraw_replaced_scan(context, (id, draft), scan_id, submissions)?;
        let Some(date) = get_given_date(&draft.request) else {
            let draft = Draft { replaces_id: None, ..draft.clone() };
            // The scan would be reversed, and nothing would book its goods.
            if let (Outcome::Rejected(rejection), _) =
                self.predict_outcome(context.view, context.store, &draft, context.clock)?
            {
                return Err(Refusal::Contradiction(rejection.describe(context.ledger.catalog())).into());
            }
            return self.collect_request(context, attempt, draft, submissions);
        };
        self.admit_paper_handover(context, attempt, date, scan.ticket, submissions)
    }

    /// Admits the offline issue of goods that were given on paper on `date`, after the submission with `first_ticket`.
    fn admit_paper_handover<S: Store>(
        &mut self,
        context: &Context<S>,
        Attempt { id, draft, .. }: &Attempt,
        date: Date,
        first_ticket: SubmissionNumber,
        submissions: &mut Vec<Submission>,
    ) -> AdmissionResult<Admitted, S> {
        draft.check_permission()?;
        self.check_repetition(context.view, context.store, draft, context.clock)?;
        let entry = self.prepare_given_entry(context, draft, date, first_ticket)?;
        let decision = ScanDecision::new(id, DecisionKind::Given);
        Ok(Admitted::Submission(self.collect_entry(context, (id, draft), entry, decision, submissions)?))
    }

    /// Queues the withdrawal of the scan that the entry with `id` and `draft` replaces, and returns that scan.
    fn withdraw_replaced_scan<S: Store>(
        &mut self,
        context: &Context<S>,
        (id, draft): (&str, &Draft),
        scan_id: &str,
        submissions: &mut Vec<Submission>,
    ) -> AdmissionResult<Submission, S> {
        let (request, ledger) = (&draft.request, context.ledger);
        draft.check_permission()?;
        let (scan, decision) = self.find_scan(context, scan_id)?;
        let find_household = |card: Option<_>| ledger.find_household_number(card?, request.issued_on);
        let is_same_household =
            find_household(request.household) == find_household(ledger.describe_entry(&scan.entry).household);
        let is_offline_issue = request.is_offline && request.offline_tag.is_none() && is_waiting_scan(&scan);
        let kind = match request.kind {
            EntryKind::LateIssue if is_same_household => DecisionKind::Given,
            EntryKind::Issue | EntryKind::Basket if is_same_household && is_offline_issue => {
                get_given_date(request).map_or(DecisionKind::ServedOffline, |_| DecisionKind::Given)
            }
            _ => {
                let message = format!(
                    "replaces_id {scan_id:?} takes a late issue to the same household, or an offline issue while that scan waits"
                );
                return Err(Refusal::Contradiction(message).into());
            }
        };
        check_no_paper_issue(decision.as_ref())?;
        match decision {
            Some(Decision { replacement_id: Some(other_id), .. }) if other_id == id => return Ok(scan),
            None => {}
            // Neither a paper mark nor a clerk's withdrawal after the commit has reversed the scan.
            Some(Decision { kind: DecisionKind::Given | DecisionKind::Withdrawn, withdrawal_id: None, .. })
                if kind == DecisionKind::Given => {}
            Some(_) => return Err(create_decided_refusal(scan_id).into()),
        }
        check_scan_is_known(&scan)?;
        if kind == DecisionKind::Given && !matches!(scan.state, SubmissionState::Committed(_, Outcome::Rejected(_))) {
            self.check_reversible(context, &scan)?;
        }
        let withdrawal_id = format!("{scan_id}-withdrawal");
        if self.find_submission(context.view, context.store, &withdrawal_id).map_err(AdmissionError::Store)?.is_some() {
            return Err(Refusal::OtherContent(withdrawal_id).into());
        }
        let request = EntryRequest { target_id: Some(scan_id.into()), ..EntryRequest::new(EntryKind::Reverse) };
        let withdrawal_draft = Draft::new(request, draft.submitted_by.clone(), draft.role);
        // The core refuses no offline entry, so it would accept such a withdrawal and refuse the late issue.
        let entry =
            if is_offline_issue { self.prepare_withdrawal(context, &scan)? } else { ledger.create_withdrawal() };
        let decision = ScanDecision { replacement_id: Some(id.into()), ..ScanDecision::new(scan_id, kind) };
        self.collect_entry(context, (&withdrawal_id, &withdrawal_draft), entry, decision, submissions)?;
        Ok(scan)
    }

    /// Refuses if the ledger would reject the withdrawal of `scan` as too late, since its replacement would still apply.
    fn check_reversible<S: Store>(
        &mut self,
        &Context { view, store, depot, .. }: &Context<S>,
        scan: &Submission,
    ) -> AdmissionResult<(), S> {
        let ledger = self.queue.get_preview(view, store).map_err(AdmissionError::Store)?.execute_entries();
        let sequence = scan.get_sequence().or(scan.context.accepted_at.map(|accepted_at| accepted_at.sequence));
        if sequence.is_some_and(|sequence| ledger.is_undo_record_evicted(depot, sequence)) {
            let message = "the scan is too old to be reversed, so it still books these goods; do not enter them again";
            return Err(Refusal::Contradiction(message.into()).into());
        }
        Ok(())
    }

    /// Returns the household's issue with `id`, and the decision about it so far.
    fn find_scan<S: Store>(
        &mut self,
        Context { view, store, .. }: &Context<S>,
        id: &str,
    ) -> AdmissionResult<(Submission, Option<Decision>), S> {
        let scan = self.find_submission(view, *store, id).map_err(AdmissionError::Store)?;
        let create_message = || format!("id {id:?} names no issue to a household at this node");
        let scan =
            scan.filter(Submission::is_household_issue).ok_or_else(|| Refusal::Contradiction(create_message()))?;
        Ok((scan, merge_decisions(&self.queue.list_decisions(*store, id).map_err(AdmissionError::Store)?)))
    }

    /// The withdrawal is an offline entry if the counter is open, so that a device can resend it after a lost disk.
    fn prepare_withdrawal<S: Store>(
        &mut self,
        context: &Context<S>,
        scan: &Submission,
    ) -> AdmissionResult<EncodedEntry, S> {
        let Context { view, store, ledger, clock, .. } = *context;
        let is_supported =
            scan.entry.get_offline_tag().is_none() || ledger.rule_version() >= OFFLINE_TARGET_RULE_VERSION;
        let offline_entry = match self.get_offline_date(view, clock) {
            Ok(date) if is_supported => {
                let preview = self.queue.get_offline_preview(view, store, date).map_err(AdmissionError::Store)?;
                preview.prepare_withdrawal(scan.ticket)
            }
            _ => None,
        };
        Ok(offline_entry.unwrap_or_else(|| ledger.create_withdrawal()))
    }

    /// Returns the entry of [`Self::admit_paper_handover`].
    fn prepare_given_entry<S: Store>(
        &mut self,
        context: &Context<S>,
        draft: &Draft,
        date: Date,
        first_ticket: SubmissionNumber,
    ) -> AdmissionResult<EncodedEntry, S> {
        let Context { view, store, ledger, clock, .. } = *context;
        let (first_date, last_date) = (ledger.date(), self.get_offline_date(view, clock)?);
        if !(first_date..=last_date).contains(&date) {
            let message =
                format!("occurred_on is {date}, and the offline counter books only {first_date} to {last_date}");
            return Err(Refusal::Contradiction(message).into());
        }
        // The counter judges the goods as if they left after its queue, and the answers then order them against its counts.
        let mut request = EntryRequest { occurred_on: None, ..draft.request.clone() };
        let (is_counted, counted_sequences, uncounted_sequences) =
            (request.is_counted.take(), request.counted_sequences.take(), request.uncounted_sequences.take());
        let preview = self.queue.get_offline_preview(view, store, date).map_err(AdmissionError::Store)?;
        let entry = (preview.prepare_entry(&request, context).map_err(|error| counts::convert_error(error, ledger))?)
            .map_err(|refusal| Refusal::from_offline_refusal(refusal, ledger.catalog()))?;
        let queued_submissions = self.queue.list_queued_submissions(store).map_err(AdmissionError::Store)?;
        if !queued_submissions.iter().any(|it| it.ticket > first_ticket && matches!(it.entry.decode(), Entry::Count(_)))
        {
            return Ok(entry);
        }
        // The goods may have left before that count.
        let request = EntryRequest {
            ignore_later_counts: false,
            is_counted,
            counted_sequences,
            uncounted_sequences,
            ..ledger.describe_entry(&entry)
        };
        counts::prepare_entry(context, &mut self.queue, &Draft { request, ..draft.clone() })
    }

    /// Admits `attempt` with `draft` as an ordinary request, and appends its submission to `submissions`.
    fn collect_request<S: Store>(
        &mut self,
        &Context { view, store, clock, .. }: &Context<S>,
        attempt: &Attempt,
        draft: Draft,
        submissions: &mut Vec<Submission>,
    ) -> AdmissionResult<Admitted, S> {
        let attempt = Attempt::new(attempt.id.clone(), attempt.first_tried_height, draft);
        self.admit_request(view, store, &attempt, clock, |submission| {
            submissions.push(submission);
            Ok(())
        })
    }

    /// Queues `entry` under `id`, and appends its submission to `submissions`.
    pub(super) fn collect_entry<S: Store>(
        &mut self,
        &Context { view, store, depot, ledger, clock, .. }: &Context<S>,
        (id, draft): (&str, &Draft),
        entry: EncodedEntry,
        mut decision: ScanDecision,
        submissions: &mut Vec<Submission>,
    ) -> AdmissionResult<SubmissionNumber, S> {
        let sequence = self.queue.get_next_client_sequence(view, store).map_err(AdmissionError::Store)?;
        let created_unix_ms = draft.repetition.as_ref().map(|repetition| repetition.check.created_unix_ms);
        if entry.is_withdrawal() && entry.get_offline_tag().is_none() {
            let queue = self.queue.list_queued_submissions(store).map_err(AdmissionError::Store)?;
            let first_sequence = ledger.get_next_sequence(depot);
            let mut client_submissions = queue.iter().filter(|it| !it.entry.decode().is_system()).zip(first_sequence..);
            let scan = client_submissions.find(|(it, _)| it.id.as_ref() == Some(&decision.target_id));
            decision.queue_position = scan.map(|(_, sequence)| (first_sequence, sequence));
        }
        let new_submission = NewSubmission {
            id: Some(id.into()),
            request_hash: Some(hash_request(&draft.request)),
            source: draft.source.clone(),
            context: SubmissionContext {
                accepted_at: Some(AcceptedAt { sequence, date: ledger.date() }),
                ..SubmissionContext::new(ledger, &draft.request, created_unix_ms)
            },
            decision: Some(decision),
            entry: ledger.attribute_entry(depot, &entry, &draft.submitted_by),
            submitted_by: draft.submitted_by.clone(),
            submitted_unix_ms: clock.unix_ms,
            is_unknown: false,
        };
        Ok(self.queue.create_submission(view, new_submission, |submission| {
            submissions.push(submission);
            Ok(())
        })?)
    }
}

/// Returns whether nobody can have been told to hand over the goods of `scan` yet.
fn is_waiting_scan(scan: &Submission) -> bool {
    scan.entry.is_scan() && scan.state == SubmissionState::Pending
}

/// Refuses a new decision about a `scan` whose entry the node cannot identify, since that would change no booking.
fn check_scan_is_known(scan: &Submission) -> Result<(), Refusal> {
    let message = "the node cannot tell whether this scan is in the ledger; look up its household's entries, reverse one by \
                   its number if its goods never left, and book a handover that is missing";
    (scan.state != SubmissionState::Unknown).then_some(()).ok_or_else(|| Refusal::Contradiction(message.into()))
}

/// Refuses to withdraw or replace a scan whose `decision` names a paper issue or an earlier scan, since that would stay booked.
fn check_no_paper_issue(decision: Option<&Decision>) -> Result<(), Refusal> {
    let Some(Decision { withdrawal_id: None, replacement_id: Some(id), .. }) = decision else { return Ok(()) };
    Err(Refusal::Contradiction(format!("entry {id:?} books the goods of this scan; reverse or replace that one")))
}

/// Returns the date on which the goods of an offline issue were given on paper.
fn get_given_date(request: &EntryRequest) -> Option<Date> {
    let is_new_issue = matches!(request.kind, EntryKind::Issue | EntryKind::Basket) && request.offline_tag.is_none();
    request.occurred_on.and_then(OccurredOn::to_date).filter(|_| request.is_offline && is_new_issue)
}

fn check_role(draft: &Draft, role: Role) -> Result<(), Refusal> {
    (draft.role >= role).then_some(()).ok_or(Refusal::Forbidden(draft.request.kind, role))
}

fn create_decided_refusal(scan_id: &str) -> Refusal {
    Refusal::Contradiction(format!("scan {scan_id:?} has been withdrawn, served offline or given on paper already"))
}
