//! Decides whether a new entry may record an event that this depot has recorded already, and asks if so.
//!
//! Unlike a retry, such a repetition has an id of its own: a card is scanned on two phones, or two clerks book one truck.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::ControlFlow;

use serde_json::json;
use slotledger_http_api::{DateJump, DistinctFrom, Downtime, RepetitionCheck, Role};
use slotledger_ledger::{
    Answer, Card, CardNumber, Collection, Date, EntryKind, EntryRequest, ItemIndex, OccurredOn, Question,
};

use super::attempt::{Draft, RepetitionDraft};
use super::similarity::Event;
use crate::calendar::{Calendar, HostClock};
use crate::records::{Candidate, RunningTime, Submission, SubmissionState};
use crate::refusal::{AdmissionError, Refusal};
use crate::replica::Replica;
use crate::store::Store;
use crate::view::View;

/// An issue within this time before a scan of its household may be the same handover.
const SHIFT_DURATION_MS: u64 = 8 * 3_600_000;
/// Any other entry may be repeated by one with an equal quantity within this time.
const VISIT_DURATION_MS: u64 = 30 * 60_000;
/// An entry that has waited longer on its device may precede the cut-off of a count that is not submitted yet.
const MAX_PRESENT_AGE_S: u32 = 20;
const DAY_S: u32 = 86_400;
/// After a jump of the date, only this many entries of earlier dates are compared. At its guaranteed rate, a depot makes fewer in [`VISIT_DURATION_MS`].
const MAX_UNTIMED_COUNT: usize = 1000;
/// A delivery note is compared with the entries of this many days.
const DELIVERY_NOTE_DAY_COUNT: u16 = 31;
/// A question lists this many entries with other quantities, and counts the rest.
const MAX_LISTED_COUNT: usize = 3;
/// A question offers at most this many dates: the earliest possible ones, and today.
const MAX_OFFERED_DATES: usize = 8;

/// The result of [`Replica::compare_request`].
#[derive(Debug)]
pub enum Finding {
    /// The request is a new event.
    New,
    /// It is new, but its "now" is outdated, and this replaces it: a count may have seen the goods meanwhile.
    Dated(OccurredOn),
    /// Only a person can tell. The submission is the latest one that the question names.
    Repetition(Question, Option<Box<Submission>>),
}

impl Replica {
    /// Compares `request` with the depot's pending and recent entries.
    pub fn compare_request<S: Store>(
        &self,
        view: &View,
        store: &S,
        request: &EntryRequest,
        repetition: &RepetitionDraft,
        clock: HostClock,
    ) -> Result<Finding, S::Error> {
        let &RepetitionDraft { check, ref distinct_from, running_time } = repetition;
        let is_downtime_overnight = self.is_downtime_overnight.or(repetition.get_downtime_answer());
        let mut queued = self.queue.list_queued_submissions(store)?;
        let withdrawn_ids = BTreeSet::from_iter(queued.iter().filter_map(|it| Some(it.get_withdrawn_id()?.to_owned())));
        queued.retain(|submission| !is_withdrawn(submission, &withdrawn_ids));
        let queued_requests = queued.iter().map(|submission| view.ledger.describe_entry(&submission.entry));
        let replacements = queued_requests.filter(|request| request.kind == EntryKind::ReplaceCard);
        let pending_replacements = replacements.filter_map(|it| it.household.zip(it.new_card)).collect();
        let comparison = Comparison {
            view,
            calendar: &self.calendar,
            clock,
            queued: &queued,
            withdrawn_ids: &withdrawn_ids,
            pending_replacements,
            check,
            distinct_from,
            running_time,
            is_downtime_overnight,
            untimed_entry_time_ms: None,
        };
        // The booking date of an entry whose time is lost shows its age only if the ledger's date has not jumped since.
        let time_ms = store.get_untimed_entry_time_ms()?;
        let compare_after_jump = || {
            Comparison { untimed_entry_time_ms: Some(time_ms), ..comparison.clone() }.compare_request(request, store)
        };
        let answer = self.find_date_jump(view, distinct_from);
        if answer.is_some_and(|it| it.has_jumped) {
            return compare_after_jump();
        }
        let finding = comparison.compare_request(request, store)?;
        let is_answer_needed = answer.is_none()
            && comparison.has_run_less_than(SHIFT_DURATION_MS, time_ms)
            && !matches!(finding, Finding::Repetition(..))
            && matches!(compare_after_jump()?, Finding::Repetition(..));
        Ok(if is_answer_needed { Finding::Repetition(comparison.ask_about_date_jump(), None) } else { finding })
    }

    /// Returns the answer to the question `date_jump` under the ledger's date: the depot's, or else the request's.
    fn find_date_jump(&self, view: &View, distinct_from: &DistinctFrom) -> Option<DateJump> {
        self.date_jump.into_iter().chain(distinct_from.date_jump).find(|it| it.date == view.ledger.date())
    }

    /// Refuses `draft` if it may be a repetition. Otherwise returns it with the time at which its goods moved.
    pub(super) fn check_repetition<'a, S: Store>(
        &mut self,
        view: &View,
        store: &S,
        draft: &'a Draft,
        clock: HostClock,
    ) -> Result<Cow<'a, Draft>, AdmissionError<S::Error>> {
        let Some(repetition) = &draft.repetition else { return Ok(Cow::Borrowed(draft)) };
        // An auditor may predict, but states nothing.
        if draft.role >= Role::Clerk {
            self.is_downtime_overnight = self.is_downtime_overnight.or(repetition.get_downtime_answer());
            self.date_jump = self.find_date_jump(view, &repetition.distinct_from);
        }
        match self.compare_request(view, store, &draft.request, repetition, clock).map_err(AdmissionError::Store)? {
            Finding::New => Ok(Cow::Borrowed(draft)),
            Finding::Dated(occurred_on) => {
                let request = EntryRequest { occurred_on: Some(occurred_on), ..draft.request.clone() };
                Ok(Cow::Owned(Draft { request, ..draft.clone() }))
            }
            Finding::Repetition(question, submission) => Err(Refusal::Repetition(question, submission).into()),
        }
    }
}

#[derive(Clone)]
struct Comparison<'a> {
    view: &'a View,
    calendar: &'a Calendar,
    clock: HostClock,
    /// The submissions that will execute before the request, in their order.
    queued: &'a [Submission],
    /// The scans that they withdraw.
    withdrawn_ids: &'a BTreeSet<String>,
    /// The old and the new card of each replacement among them.
    pending_replacements: Vec<(Card, Card)>,
    check: RepetitionCheck,
    distinct_from: &'a DistinctFrom,
    running_time: RunningTime,
    is_downtime_overnight: Option<bool>,
    /// If the ledger's date may have jumped, the latest running time of an entry whose time is lost.
    untimed_entry_time_ms: Option<u64>,
}

impl Comparison<'_> {
    fn compare_request<S: Store>(&self, request: &EntryRequest, store: &S) -> Result<Finding, S::Error> {
        let ledger = &*self.view.ledger;
        let event = Event::new(request, ledger.catalog());
        let card = self.find_household(request).map(|number| ledger.get_card(number)).or(request.household);
        let candidates = self.list_candidates(&event, card, store)?;
        let requests = Vec::from_iter(candidates.iter().map(|it| ledger.describe_entry(&it.submission.entry)));
        let events = Vec::from_iter(candidates.iter().zip(requests.iter().map(|it| Event::new(it, ledger.catalog()))));
        let unanswered = || events.iter().filter(|(candidate, _)| !self.is_answered(&candidate.submission));
        let list_matches = |is_overnight| {
            Vec::from_iter(unanswered().filter(|(it, earlier)| self.may_repeat(&event, it, earlier, is_overnight)))
        };
        let matches = list_matches(self.is_downtime_overnight == Some(true));
        // A night with the node off looks the same as a restart in which every clock jumps.
        if self.is_downtime_overnight.is_none() && list_matches(true).len() < matches.len() {
            return Ok(Finding::Repetition(self.ask_about_downtime(), None));
        }
        if let Some((latest, _)) = matches.first() {
            return Ok(Finding::Repetition(
                self.ask_about_matches(&event, &matches),
                Some(latest.submission.clone().into()),
            ));
        }
        if !self.distinct_from.includes_unlisted
            && let Some(text) = self.describe_unlisted_entries(&event, card, &events, store)?
        {
            let distinct_from = DistinctFrom { includes_unlisted: true, ..self.distinct_from.clone() };
            return Ok(Finding::Repetition(create_question(&event, text, &distinct_from), None));
        }
        // The goods of an issue leave after its verdict, and those of any other entry have moved when it is made.
        let has_moved = request.occurred_on == Some(OccurredOn::Now) && !event.is_issue();
        let is_unseen_count = |(candidate, earlier): &(&Candidate, Event)| {
            earlier.request.kind == EntryKind::Count && event.may_share_goods(earlier) && self.is_unseen(candidate)
        };
        if has_moved && (self.check.age_s > MAX_PRESENT_AGE_S || unanswered().any(is_unseen_count)) {
            return Ok(match self.calendar.list_creation_dates(ledger, self.check, self.clock)[..] {
                [date] => Finding::Dated(OccurredOn::Date(date)),
                ref dates => Finding::Repetition(ask_about_date(dates), None),
            });
        }
        Ok(Finding::New)
    }

    fn is_answered(&self, submission: &Submission) -> bool {
        submission.id.as_ref().is_some_and(|id| self.distinct_from.ids.contains(id))
            || submission.get_sequence().is_some_and(|sequence| self.distinct_from.sequences.contains(&sequence))
    }

    /// Returns the household that `request` names, also by a card that a pending entry will give it.
    fn find_household(&self, request: &EntryRequest) -> Option<CardNumber> {
        let ledger = &self.view.ledger;
        let card = (self.pending_replacements.iter().rev())
            .fold(request.household?, |card, &(old_card, new_card)| if card == new_card { old_card } else { card });
        ledger.find_household_number(card, request.issued_on)
    }

    /// Returns the entries with the same household, or with none, that stand and are not too old, newest first.
    fn list_candidates<S: Store>(
        &self,
        event: &Event,
        card: Option<Card>,
        store: &S,
    ) -> Result<Vec<Candidate>, S::Error> {
        let ledger = &*self.view.ledger;
        let household = self.find_household(event.request);
        let is_same_household = |submission: &Submission| {
            // A withdrawn card may have passed to another household since, so the recorded one has precedence.
            let recorded = submission.context.household.filter(|_| submission.get_sequence().is_some());
            let request = ledger.describe_entry(&submission.entry);
            request.household.is_some() == card.is_some()
                && recorded.or_else(|| self.find_household(&request)) == household
        };
        let pending = self.queued.iter().rev().filter(|it| it.id.is_some() && is_same_household(it));
        let mut candidates = Vec::from_iter(pending.map(|it| Candidate {
            submission: it.clone(),
            date: None,
            movements: Vec::new(),
            is_reversed: false,
        }));
        // The ledger itself rejects a second reversal or return.
        if card.is_none() && !event.has_goods() {
            return Ok(candidates);
        }
        // A device's date may be a day ahead of the ledger's.
        let day_count = if event.has_delivery_note() { DELIVERY_NOTE_DAY_COUNT } else { 1 };
        let first_date =
            event.get_stated_date().unwrap_or_else(|| self.get_first_recent_date(event)).subtract_days(day_count);
        store.visit_candidates(ledger, card, &mut |candidate| {
            let SubmissionState::Committed(_, outcome) = &candidate.submission.state else {
                return ControlFlow::Continue(());
            };
            let may_match = candidate.date >= Some(first_date)
                || self.is_unseen(&candidate)
                || self.has_run_briefly(event, &candidate)
                || self.may_hide_entries(event) && candidates.len() < MAX_UNTIMED_COUNT;
            if !may_match {
                return ControlFlow::Break(());
            }
            let is_undone = candidate.is_reversed || is_withdrawn(&candidate.submission, self.withdrawn_ids);
            if outcome.is_applied() && !is_undone && is_same_household(&candidate.submission) {
                candidates.push(candidate);
            }
            ControlFlow::Continue(())
        })?;
        Ok(candidates)
    }

    fn may_repeat(&self, event: &Event, candidate: &Candidate, earlier: &Event, is_overnight: bool) -> bool {
        if !event.resembles(earlier) {
            return false;
        }
        let (is_household, is_equal) = (event.is_household_issue(), event.has_equal_line(earlier));
        let is_recent = self.is_recent(event, candidate, is_overnight);
        // Two persons who book one paper may date it differently. One person's papers of several days all have dates.
        let has_one_date = event.get_stated_date().is_some() != earlier.get_stated_date().is_some();
        let may_be_one_paper = !is_household && event.compare_references(earlier).unwrap_or(has_one_date);
        if event.has_same_delivery_note(earlier) || may_be_one_paper && is_equal && is_recent {
            return true;
        }
        let is_same_date = match (event.get_stated_date(), earlier.get_stated_date()) {
            // A page displays totals, in which a person cannot recognize a recent entry.
            (None, None) => {
                return self.is_unseen(candidate) || (is_household || is_equal) && is_recent;
            }
            (Some(date), Some(earlier_date)) => date == earlier_date,
            // An entry that was booked on its own date may be minutes old, whatever the dates are now.
            (None, Some(earlier_date)) => {
                [self.view.ledger.date(), self.get_created_date()].contains(&earlier_date)
                    || candidate.date == Some(earlier_date) && is_recent
            }
            (Some(date), None) => {
                let booking_date = candidate.date.unwrap_or(self.view.ledger.date());
                // The device's date may be wrong, and the goods may have left on any day on which the scan waited.
                let accepted_date = candidate.submission.context.accepted_at.map(|accepted_at| accepted_at.date);
                match candidate.submission.context.created_unix_ms {
                    _ if is_household && accepted_date.is_some_and(|it| (it..=booking_date).contains(&date)) => true,
                    Some(unix_ms) => date == booking_date || date == self.get_date(unix_ms),
                    // A program may have copied the row of a tally sheet on any later day.
                    None => date == booking_date || date < booking_date && is_household && is_equal,
                }
            }
        };
        is_same_date && (is_household || is_equal || self.is_unseen(candidate))
    }

    /// Returns whether the author of the request cannot have seen the effect of `candidate`.
    fn is_unseen(&self, candidate: &Candidate) -> bool {
        match &candidate.submission.state {
            SubmissionState::Committed(position, _) => {
                self.check.displayed_height.is_some_and(|it| position.height > it)
            }
            _ => true,
        }
    }

    /// Returns whether the node ran for less than the window between the commit of `candidate` and the making of `event`.
    fn has_run_briefly(&self, event: &Event, candidate: &Candidate) -> bool {
        let commit_ms = candidate.submission.context.commit_running_time_ms;
        commit_ms.is_some_and(|commit_ms| self.has_run_less_than(get_window_ms(event), commit_ms))
    }

    /// Returns whether the node ran for less than `duration_ms` between `start_ms` and the making of the request.
    fn has_run_less_than(&self, duration_ms: u64, start_ms: u64) -> bool {
        self.running_time.now_ms.saturating_sub(start_ms) < duration_ms + self.get_age_ms()
    }

    /// Returns whether a jump of the date may make a recent entry whose time is lost look older.
    fn may_hide_entries(&self, event: &Event) -> bool {
        self.untimed_entry_time_ms.is_some_and(|time_ms| self.has_run_less_than(get_window_ms(event), time_ms))
    }

    /// `is_overnight` says whether the node was off for a shift or longer before this boot.
    fn is_recent(&self, event: &Event, candidate: &Candidate, is_overnight: bool) -> bool {
        let context = candidate.submission.context;
        let Some(commit_ms) = context.commit_running_time_ms else {
            return self.may_hide_entries(event) || candidate.date >= Some(self.get_first_recent_date(event));
        };
        // The time for which the node was off counts only if the ledger and the devices also agree that it has passed.
        let has_device_time_passed =
            |unix_ms| self.check.created_unix_ms.saturating_sub(unix_ms) >= get_window_ms(event);
        let was_off_overnight = is_overnight
            && commit_ms < self.running_time.start_ms
            && candidate.date < Some(self.view.ledger.date())
            && context.created_unix_ms.is_some_and(has_device_time_passed);
        self.has_run_briefly(event, candidate) && !was_off_overnight
    }

    /// Returns the first date on which an entry is recent if nothing but its date is known.
    fn get_first_recent_date(&self, event: &Event) -> Date {
        let date = self.view.ledger.date();
        let max_age_days = u16::try_from(self.check.age_s / DAY_S + 1).unwrap_or(u16::MAX);
        let start_date = self.get_date(self.check.created_unix_ms.saturating_sub(get_window_ms(event)));
        start_date.clamp(date.subtract_days(max_age_days), date)
    }

    fn get_age_ms(&self) -> u64 {
        1000 * u64::from(self.check.age_s)
    }

    fn get_created_date(&self) -> Date {
        self.get_date(self.check.created_unix_ms)
    }

    fn get_date(&self, unix_ms: u64) -> Date {
        self.view.ledger.get_local_date(unix_ms)
    }

    /// Returns why an entry that is not among `events` may have recorded `event`.
    fn describe_unlisted_entries<S: Store>(
        &self,
        event: &Event,
        card: Option<Card>,
        events: &[(&Candidate, Event)],
        store: &S,
    ) -> Result<Option<String>, S::Error> {
        let (ledger, stated_date) = (&self.view.ledger, event.get_stated_date());
        let get_recent_date =
            || if self.may_hide_entries(event) { ledger.start_date() } else { self.get_first_recent_date(event) };
        let first_date = stated_date.unwrap_or_else(get_recent_date);
        if let Some(card) = card.filter(|_| event.is_issue() && stated_date.is_none()) {
            // The state has each household's recent collections, so a gap does not question every scan.
            let is_listed = |item: ItemIndex, date: Date| {
                events.iter().any(|(candidate, earlier)| earlier.has_item(item) && candidate.date >= Some(date))
            };
            let is_recent = |item: ItemIndex, collection: Collection| {
                collection.depot == self.view.depot && collection.date >= first_date && event.has_item(item)
            };
            let mut brought_collections = ledger.list_brought_collections(card).into_iter();
            if let Some((other_card, item, collection)) = brought_collections.find(|&(_, item, it)| is_recent(item, it))
            {
                let (name, date) =
                    (ledger.catalog().items[usize::from(item)].get_name(), collection.date.format_day_and_month());
                return Ok(Some(format!(
                    "Persons of this household collected {name} here on {date}, on card {other_card}."
                )));
            }
            let mut collections = ledger.list_collections(card).into_iter();
            let unlisted = collections.find(|&(item, it)| is_recent(item, it) && !is_listed(item, it.date));
            return Ok(unlisted.and_then(|(item, collection)| {
                let (name, date) =
                    (ledger.catalog().get_item(item)?.get_name(), collection.date.format_day_and_month());
                Some(format!(
                    "This household has collected {name} here on {date}, in an entry that the depot's computer lacks."
                ))
            }));
        }
        let Some(end_date) = store.find_gap_end_date(ledger)?.filter(|_| event.has_goods()) else { return Ok(None) };
        let is_unseen = |height| self.view.gaps.iter().any(|gap| gap.has_own_entries && gap.last_height > height);
        Ok((end_date >= first_date || stated_date.is_none() && self.check.displayed_height.is_some_and(is_unseen)).then(|| {
            format!(
                "The depot's computer lacks entries up to {}, so this may be booked already. Restore an archive there to check.",
                end_date.format_day_and_month()
            )
        }))
    }

    fn ask_about_downtime(&self) -> Question {
        let RunningTime { start_ms, now_ms } = self.running_time;
        let uptime_minutes = now_ms.saturating_sub(start_ms) / 60_000;
        let text = format!(
            "The depot's computer last started {} h {} min ago. Was it off for 8 hours or more just before that?",
            uptime_minutes / 60,
            uptime_minutes % 60
        );
        let answers =
            [("Yes, overnight or longer", true), ("No, or I do not know", false)].map(|(label, is_overnight)| {
                let downtime = Some(Downtime { start_ms, is_overnight });
                Answer::new(label, json!({"distinct_from": DistinctFrom { downtime, ..self.distinct_from.clone() }}))
            });
        Question::new("downtime", text, answers)
    }

    fn ask_about_date_jump(&self) -> Question {
        let text = "The depot's computer was repaired or upgraded, and lacks the times of earlier entries. In the last 8 \
                    hours, has the ledger's date moved forward other than at midnight?";
        let answers = [("No", false), ("Yes, or I do not know", true)].map(|(label, has_jumped)| {
            let date_jump = Some(DateJump { date: self.view.ledger.date(), has_jumped });
            Answer::new(label, json!({"distinct_from": DistinctFrom { date_jump, ..self.distinct_from.clone() }}))
        });
        Question::new("date_jump", text, answers)
    }

    /// Returns the question whose answer accepts all `matches`. It names each one that has an equal quantity.
    fn ask_about_matches(&self, event: &Event, matches: &[&(&Candidate, Event)]) -> Question {
        let (ledger, mut distinct_from) = (&self.view.ledger, self.distinct_from.clone());
        for (Candidate { submission, .. }, _) in matches {
            match submission.get_sequence() {
                Some(sequence) => distinct_from.sequences.push(sequence),
                None => distinct_from.ids.extend(submission.id.clone()),
            }
        }
        let (equal, other): (Vec<_>, Vec<_>) = matches.iter().partition(|(_, earlier)| event.has_equal_line(earlier));
        let describe_match = |&(Candidate { submission, date, .. }, earlier): &&(&Candidate, Event)| {
            let author = match submission.id {
                Some(_) => Some(submission.submitted_by.clone()),
                None => ledger.get_submitter(self.view.depot, &submission.entry),
            };
            let author = author.map(|name| format!(" by {name}")).unwrap_or_default();
            let date = earlier.get_stated_date().or(*date).map(|date| format!(", on {}", date.format_day_and_month()));
            let is_handed_over = earlier.is_issue() && earlier.request.is_offline;
            let progress = if is_handed_over { "handed over offline" } else { "not confirmed yet" };
            let number = submission.get_sequence().map_or(progress.into(), |it| format!("entry {it}"));
            format!("Already entered{author}: {}{} ({number}).", earlier.describe_content(), date.unwrap_or_default())
        };
        let listed = equal.into_iter().chain(other.iter().copied().take(MAX_LISTED_COUNT));
        let mut sentences = Vec::from_iter(listed.map(describe_match));
        if other.len() > MAX_LISTED_COUNT {
            sentences.push(format!("{} more entries have other quantities.", other.len() - MAX_LISTED_COUNT));
        }
        let is_too_old = |scan: &Candidate| {
            scan.submission.get_sequence().is_some_and(|it| ledger.is_undo_record_evicted(self.view.depot, it))
        };
        let replaced_id = match matches {
            [(candidate, earlier)] if !is_too_old(candidate) => find_replaced_id(event, candidate, earlier),
            _ => None,
        };
        let other_lot = replaced_id.and_then(|_| event.find_other_lot(&matches[0].0.movements));
        sentences.extend(other_lot.map(|lot| format!("That entry has booked lot {lot}.")));
        sentences.extend(replaced_id.map(|_| format!("This row has {}.", event.describe_content())));
        let mut question = create_question(event, sentences.join(" "), &distinct_from);
        let create_answer = |id| Answer::new("Same handover: book this row instead", json!({"replaces_id": id}));
        question.answers.splice(..0, replaced_id.map(create_answer));
        question
    }
}

fn is_withdrawn(submission: &Submission, withdrawn_ids: &BTreeSet<String>) -> bool {
    submission.id.as_ref().is_some_and(|id| withdrawn_ids.contains(id))
}

/// Returns the id of `scan` if `row` is the row of a tally sheet, unless that scan has booked its goods under its date.
fn find_replaced_id<'a>(row: &Event, scan: &'a Candidate, scan_event: &Event) -> Option<&'a String> {
    let is_booked = (scan.date.is_some() || scan_event.request.is_offline)
        && scan_event.get_stated_date().or(scan.date) == row.get_stated_date()
        && row.has_equal_quantities(scan_event)
        && row.find_other_lot(&scan.movements).is_none();
    let is_replaceable = row.request.kind == EntryKind::LateIssue && scan.submission.is_household_issue();
    scan.submission.id.as_ref().filter(|_| is_replaceable && !is_booked)
}

fn get_window_ms(event: &Event) -> u64 {
    if event.is_household_issue() { SHIFT_DURATION_MS } else { VISIT_DURATION_MS }
}

/// Returns the question on which of `dates` the goods of a waiting entry moved.
fn ask_about_date(dates: &[Date]) -> Question {
    let offered_dates = dates.iter().take(MAX_OFFERED_DATES - 1).chain(dates.iter().skip(MAX_OFFERED_DATES - 1).last());
    let answers = offered_dates.map(|date| Answer::new(date.format_in_full(), json!({"occurred_on": date})));
    let text = "This entry has waited on the device, and the clocks do not show on which date it was made. When did the \
                goods move?";
    Question::new("occurred_on", text, answers)
}

fn create_question(event: &Event, text: String, distinct_from: &DistinctFrom) -> Question {
    let is_scan = event.is_household_issue() && event.get_stated_date().is_none();
    let answer =
        Answer::new(if is_scan { "Issue again" } else { "Submit it anyway" }, json!({"distinct_from": distinct_from}));
    Question::new("repetition", format!("{text} This would be recorded as well."), vec![answer])
}
