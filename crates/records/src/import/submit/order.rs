//! The order of a file's rows, its counts and the booked entries where their dates leave it open. It follows from times of
//! day, from the order of the file's lines, or from the user's answer.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};
use slotledger_ledger::{Date, EntryKind, EntryRequest, OccurredOn};

use crate::import::{
    answers::{Answers, CountedAt},
    plan::{
        line::Line,
        planner::{Plan, PlanInput},
        steps::Step,
        submission::{Submission, SubmissionState},
    },
    read::date::TimeOfDay,
};

/// Names an entry of the depot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum EntryReference {
    /// A committed entry.
    Sequence(u64),
    /// A pending entry, or an earlier step.
    Id(String),
}

/// A request whose statements may name entries that have no sequence number yet.
#[derive(Clone, Debug)]
pub struct StatedRequest {
    pub(super) request: EntryRequest,
    /// The cut-off of a count is the last of these.
    last_entries: Vec<EntryReference>,
    /// The entries that precede a count, or the counts that follow a movement.
    pub(super) counted_entries: Vec<EntryReference>,
    uncounted_entries: Vec<EntryReference>,
    /// The counts that follow a movement if the user says that it `is_counted`.
    pub(super) doubtful_counts: Vec<EntryReference>,
    /// Whether the user must say on which side of this count an entry is, or this movement of the last count.
    pub(super) is_unordered: bool,
    /// Whether a count lies between the rows of this movement.
    pub(super) is_split: bool,
    /// The committed entries whose side of this count the user must say.
    pub(super) unordered_sequences: Vec<u64>,
}

impl StatedRequest {
    /// Returns the request without the statements that name entries.
    pub fn get_request(&self) -> &EntryRequest {
        &self.request
    }

    /// Returns the request to submit. `get_sequence` waits for the commit of the entry with an id.
    pub fn complete<E>(&self, mut get_sequence: impl FnMut(&str) -> Result<Option<u64>, E>) -> Result<EntryRequest, E> {
        let mut list_sequences = |entries: &[EntryReference]| {
            let sequences = entries.iter().map(|entry| match entry {
                EntryReference::Sequence(sequence) => Ok(Some(*sequence)),
                EntryReference::Id(id) => get_sequence(id),
            });
            sequences.filter_map(Result::transpose).collect::<Result<Vec<_>, E>>()
        };
        let mut request = self.request.clone();
        let last_sequence = list_sequences(&self.last_entries)?.into_iter().max();
        request.after_sequence = request.after_sequence.or(last_sequence.map(Into::into));
        if self.count_listed_entries() > 0 {
            request.counted_sequences.get_or_insert_default().extend(list_sequences(&self.counted_entries)?);
            request.uncounted_sequences.get_or_insert_default().extend(list_sequences(&self.uncounted_entries)?);
        }
        Ok(request)
    }

    /// Returns the request to predict. A count that names an uncommitted entry is taken to follow all entries in doubt.
    pub(super) fn approximate(&self) -> EntryRequest {
        self.complete(|_| Err(())).unwrap_or_else(|()| {
            // Without its cut-off, the node would search for the moment of that figure.
            let book_quantity = self.request.book_quantity.clone().filter(|_| self.last_entries.is_empty());
            EntryRequest { is_counted: Some(true), book_quantity, ..self.request.clone() }
        })
    }

    pub(super) fn count_listed_entries(&self) -> usize {
        self.counted_entries.len() + self.uncounted_entries.len()
    }
}

/// A line of a standing entry or of a step.
struct Event<'a> {
    line: Line<'a>,
    entry: EntryReference,
    /// The last date on which it may have taken place.
    last_date: Date,
    time: Option<TimeOfDay>,
    /// The time of the entry's last row, or the latest time of a live entry, if that is later than `time`.
    end_time: Option<TimeOfDay>,
    /// Its line, if the file has it.
    row_line: Option<u64>,
    is_live: bool,
    /// Whether it reverses an entry that an import found wrong. No count has seen the goods of that entry.
    is_correction: bool,
    /// Whether it is an undated row that may replace such an entry.
    may_replace: bool,
}

pub(super) struct Timeline<'a> {
    /// In the order of booking.
    events: Vec<Event<'a>>,
    /// The indexes of the counts among `events`.
    count_indexes: Vec<usize>,
    last_sequence: Option<u64>,
    submissions_by_sequence: FxHashMap<u64, &'a Submission>,
    /// For each entry that a new row may replace, the sequence numbers from it to its reversal.
    corrections: Vec<Range<u64>>,
    /// Whether the file's dates and times never decrease, so that its lines order the rows of one date.
    is_chronological: bool,
    /// By its first line, the lines of each entry of several rows of which `--counted-lines` names only some.
    split_entries: FxHashMap<u64, Vec<u64>>,
    today: Date,
    answers: &'a Answers,
}

impl<'a> Timeline<'a> {
    pub fn new(PlanInput { entries, submissions, depot, answers, .. }: PlanInput<'a>, plan: &Plan) -> Self {
        let reversals = submissions
            .iter()
            .filter(|it| it.request.kind == EntryKind::Reverse && it.state == SubmissionState::Accepted);
        let reversal_sequences: FxHashMap<_, _> =
            reversals.map(|it| (it.request.target_sequence, it.sequence)).collect();
        let sequences =
            plan.reversed_indexes.iter().chain(&plan.replaced_indexes).filter_map(|&index| submissions[index].sequence);
        let corrections =
            sequences.map(|it| it..reversal_sequences.get(&Some(it)).copied().flatten().unwrap_or(u64::MAX));
        let mut timeline = Self {
            corrections: corrections.collect(),
            events: Vec::new(),
            count_indexes: Vec::new(),
            last_sequence: submissions.iter().filter_map(|submission| submission.sequence).max(),
            submissions_by_sequence: submissions.iter().filter_map(|it| Some((it.sequence?, it))).collect(),
            is_chronological: entries.iter().filter_map(|entry| entry.date).is_sorted()
                && entries.iter().filter_map(|entry| Some((entry.date, entry.time?))).is_sorted(),
            split_entries: (entries.iter().filter(|entry| !entry.later_lines.is_empty()))
                .map(|entry| (entry.line, [&[entry.line], &entry.later_lines[..]].concat()))
                .filter(|(_, lines)| {
                    !lines.iter().map(|it| answers.counted_lines.contains(it)).is_sorted_by(|left, right| left == right)
                })
                .collect(),
            today: depot.date,
            answers,
        };
        let rows: FxHashMap<_, _> = plan.kept_rows.iter().map(|row| (row.entry_index, row)).collect();
        for (entry_index, submission) in
            submissions.iter().enumerate().filter(|(_, it)| it.state == SubmissionState::Accepted)
        {
            if plan.reversed_indexes.binary_search(&entry_index).is_ok() {
                continue;
            }
            let (row, is_live) = (rows.get(&entry_index), submission.is_live() && !submission.has_lost_source());
            let is_timed = is_live && submission.submitted_on == submission.date;
            for mut line in timeline.list_moved_lines(&submission.request, submission.get_stated_date()) {
                line.date = line.date.or(is_timed.then_some(submission.date));
                let source_time = row.map_or(submission.source.as_ref().and_then(|it| it.time), |row| row.time);
                let live_minutes = submission.event_minutes.filter(|_| is_timed && source_time.is_none());
                timeline.append_event(Event {
                    line,
                    entry: submission
                        .sequence
                        .map_or(EntryReference::Id(submission.id.clone()), EntryReference::Sequence),
                    last_date: line.date.unwrap_or(submission.date),
                    time: source_time.or(live_minutes.map(|[first, _]| first)),
                    end_time: live_minutes
                        .map_or(submission.source.as_ref().and_then(|it| it.end_time), |[first, last]| {
                            (last > first).then_some(last)
                        }),
                    row_line: row.map(|row| row.line),
                    is_live,
                    is_correction: submission.source.as_ref().is_some_and(|source| source.is_correction),
                    may_replace: submission
                        .source
                        .as_ref()
                        .map_or(submission.has_lost_id() && line.date.is_none() && !submission.is_live(), |source| {
                            source.may_replace
                        }),
                });
            }
        }
        timeline
    }

    /// A reversal moves the goods of its target.
    fn list_moved_lines(&self, request: &'a EntryRequest, date: Option<Date>) -> Vec<Line<'a>> {
        let target = request.target_sequence.and_then(|sequence| self.submissions_by_sequence.get(&sequence));
        match target.filter(|_| request.kind == EntryKind::Reverse) {
            Some(target) => Line::split_request(&target.request, date)
                .into_iter()
                .map(|line| Line { kind: request.kind, ..line })
                .collect(),
            None => Line::split_request(request, date),
        }
    }

    fn append_event(&mut self, event: Event<'a>) {
        self.count_indexes.extend((event.line.kind == EntryKind::Count).then_some(self.events.len()));
        self.events.push(event);
    }

    /// Returns the request of `step`, which follows the steps of the earlier calls.
    pub fn state_order(&mut self, step: &'a Step) -> StatedRequest {
        let events =
            Vec::from_iter(self.list_moved_lines(&step.request, step.get_date()).into_iter().map(|line| Event {
                line,
                entry: EntryReference::Id(step.id.clone()),
                last_date: line.date.unwrap_or(self.today),
                time: step.source.time,
                end_time: step.source.end_time,
                row_line: step.line,
                is_live: false,
                is_correction: step.source.is_correction,
                may_replace: step.source.may_replace,
            }));
        let mut stated = StatedRequest {
            request: step.request.clone(),
            last_entries: Vec::new(),
            counted_entries: Vec::new(),
            uncounted_entries: Vec::new(),
            doubtful_counts: Vec::new(),
            is_unordered: false,
            is_split: false,
            unordered_sequences: Vec::new(),
        };
        match step.request.kind {
            EntryKind::Count => self.order_count(&events[0], &mut stated),
            EntryKind::Reverse | EntryKind::ReplaceCard => {}
            kind => {
                // A row is never "now".
                let occurred_on = step.get_date().map_or(OccurredOn::Unknown, OccurredOn::Date);
                stated.request.occurred_on = (kind != EntryKind::LateIssue).then_some(occurred_on);
                self.order_movement(&events, &mut stated);
                // The node applies `is_counted` only to the goods that it doubts itself, if there are any.
                stated.doubtful_counts = events.iter().flat_map(|event| self.iter_doubtful_counts(event)).collect();
                stated.is_unordered = stated.request.is_counted.is_none() && !stated.doubtful_counts.is_empty();
            }
        }
        events.into_iter().for_each(|event| self.append_event(event));
        stated
    }

    /// Returns whether `event` precedes `count`, if their times or their lines tell. Their dates do not.
    fn is_before(&self, event: &Event, count: &Event) -> Option<bool> {
        let times =
            event.time.zip(count.time).filter(|(left, right)| left != right && event.line.date == count.line.date);
        if overlaps(event, count) {
            return None;
        }
        let lines = event.row_line.zip(count.row_line).filter(|_| self.is_chronological);
        event
            .is_correction
            .then_some(true)
            .or(times.map(|(left, right)| left < right))
            .or(lines.map(|(left, right)| left < right))
    }

    /// States whether the `lines` of a movement precede the last counts of their goods, as far as that is known.
    fn order_movement(&self, lines: &[Event], stated: &mut StatedRequest) {
        let pairs = lines.iter().flat_map(|event| self.iter_last_counts(event).map(move |count| (event, count)));
        let is_named = |event: &Event, count: &Event| {
            let is_pair = |&(line, sequence): &(u64, u64)| {
                event.row_line == Some(line) && count.entry == EntryReference::Sequence(sequence)
            };
            self.answers.counted_by.iter().any(is_pair)
        };
        let get_row_answer = |event: &Event| {
            let line = self.split_entries.get(&event.row_line?)?.get(event.line.index)?;
            Some(self.answers.counted_lines.contains(line) || self.answers.is_counted == Some(true))
        };
        let sides =
            Vec::from_iter(pairs.filter(|(event, count)| !has_other_date(event, count)).map(|(event, count)| {
                (
                    count,
                    is_named(event, count).then_some(true).or(self.is_before(event, count)).or(get_row_answer(event)),
                )
            }));
        let spans_count = |event: &Event| {
            let mut counts = self.iter_last_counts(event);
            event.end_time.is_some() && counts.any(|count| count.end_time.is_none() && overlaps(event, count))
        };
        stated.is_split = lines.iter().any(spans_count)
            || sides.iter().any(|(count, side)| sides.iter().any(|it| it.0.entry == count.entry && it.1 != *side));
        if sides.is_sorted_by(|left, right| left.1 == right.1) {
            stated.request.is_counted = sides.first().and_then(|(_, is_before)| *is_before);
            return;
        }
        for (count, is_before) in sides {
            match is_before {
                Some(true) => stated.counted_entries.push(count.entry.clone()),
                Some(false) => stated.uncounted_entries.push(count.entry.clone()),
                None => {}
            }
        }
    }

    /// Iterates over the last count of each lot that `event` may move.
    fn iter_last_counts(&self, event: &Event) -> impl Iterator<Item = &Event<'a>> {
        let mut lots = FxHashSet::default();
        let counts = self.count_indexes.iter().rev().map(|&index| &self.events[index]);
        counts.filter(move |count| event.line.may_have_goods(&count.line) && lots.insert(count.line.lot))
    }

    /// Iterates over the last counts of the undated `event` at which an entry was booked that it may correct. Such a count
    /// rightly stated that no document was unbooked, so the node would take the row to follow it.
    fn iter_doubtful_counts(&self, event: &Event) -> impl Iterator<Item = EntryReference> {
        let is_corrected_since = |count: &&Event| {
            let sequence = if let EntryReference::Sequence(sequence) = count.entry { sequence } else { u64::MAX - 1 };
            self.corrections.iter().any(|range| range.contains(&sequence))
        };
        let counts = self.iter_last_counts(event).filter(|_| event.line.date.is_none());
        counts.filter(is_corrected_since).map(|count| count.entry.clone())
    }

    fn order_count(&self, count: &Event, stated: &mut StatedRequest) {
        let EntryRequest { after_sequence, book_quantity, .. } = count.line.request;
        let get_time = |counted_at: &CountedAt| if let CountedAt::Time(time) = counted_at { Some(*time) } else { None };
        let (time, default_side) = (
            count.time.or(self.answers.counted_at.iter().find_map(get_time)),
            get_default_side(&self.answers.counted_at),
        );
        let has_cut_off = after_sequence.is_some()
            || count.line.date.is_none() && book_quantity.is_some() && self.answers.counted_at.is_empty();
        let is_of_today = !has_cut_off && (time.is_some() || default_side == Some(false));
        let date = count.line.date.or(is_of_today.then_some(self.today));
        let count = &Event { line: Line { date, ..count.line }, time, entry: count.entry.clone(), ..*count };
        stated.request.counted_on = date;

        let is_in_doubt = |event: &&Event| {
            let is_before_cut_off = matches!(event.entry, EntryReference::Sequence(sequence) if Some(sequence) <= after_sequence.map(|it| it.sequence));
            (event.line.may_have_goods(&count.line) || event.line.kind == EntryKind::Return)
                && !has_other_date(event, count)
                && date.is_none_or(|date| date <= event.last_date)
                && !is_before_cut_off
                // The node refuses a dated count that a later one has superseded.
                && (event.line.kind != EntryKind::Count || date.is_none() || event.row_line.is_some())
                // The node knows the other entries since a cut-off.
                && (!has_cut_off || event.is_correction || event.may_replace && after_sequence.is_some() || event.row_line.is_some() && !event.is_live)
        };
        let is_named = |event: &Event| matches!(event.entry, EntryReference::Sequence(it) if self.answers.counted_entries.contains(&it));
        let events = self.events.iter().filter(is_in_doubt);
        let events = Vec::from_iter(
            events.map(|event| (event, is_named(event).then_some(true).or(self.is_before(event, count)))),
        );
        stated.request.counted_sequences = Some(self.answers.counted_entries.clone()).filter(|it| !it.is_empty());
        stated.request.uncounted_sequences = stated.request.counted_sequences.as_ref().map(|_| Vec::new());
        stated.is_unordered = default_side.is_none() && events.iter().any(|(_, is_before)| is_before.is_none());
        for (event, _) in events.iter().filter(|(_, is_before)| is_before.is_none()) {
            if let EntryReference::Sequence(sequence) = event.entry {
                stated.unordered_sequences.push(sequence);
            }
        }
        let follows_all = !has_cut_off && events.iter().all(|(_, is_before)| is_before.or(default_side) == Some(true));
        if follows_all && date.is_none_or(|date| date >= self.today) && time.is_none() {
            // The counter may issue goods while the file is imported.
            let last_event = self
                .events
                .iter()
                .rfind(|event| event.line.may_have_goods(&count.line) || event.line.kind == EntryKind::Return);
            stated.last_entries.extend(self.last_sequence.map(EntryReference::Sequence));
            stated.last_entries.extend(last_event.map(|event| event.entry.clone()));
        } else if follows_all
            && !events.is_empty()
            && date < Some(self.today)
            && events.iter().all(|(it, _)| !it.may_replace)
        {
            stated.request.is_counted = Some(true);
        } else {
            // An undated count precedes the booked rows under it.
            let later_dates =
                events.iter().filter(|(_, is_before)| *is_before == Some(false)).map(|(event, _)| event.last_date);
            stated.request.counted_on = date.or(later_dates.min().filter(|_| !has_cut_off));
            for (event, is_before) in events {
                // Behind a cut-off, the node applies a general answer only to the entries that it doubts itself.
                match is_before.or(default_side.filter(|_| has_cut_off || event.may_replace)) {
                    Some(true) => stated.counted_entries.push(event.entry.clone()),
                    Some(false) => stated.uncounted_entries.push(event.entry.clone()),
                    None => stated.request.is_counted = default_side,
                }
            }
        }
    }
}

/// Returns whether `event` or `count` has rows of several times, and the other took place between them.
fn overlaps(event: &Event, count: &Event) -> bool {
    let starts_within = |inner: &Event, outer: &Event| {
        let times = outer.time.zip(outer.end_time).zip(inner.time);
        times.is_some_and(|((start, end), time)| (start..=end).contains(&time))
    };
    event.line.date == count.line.date && (starts_within(event, count) || starts_within(count, event))
}

fn has_other_date(event: &Event, count: &Event) -> bool {
    event.line.date.zip(count.line.date).is_some_and(|(left, right)| left != right)
}

/// Returns whether the entries without a time precede a count that was taken at `counted_at`.
pub(super) fn get_default_side(counted_at: &[CountedAt]) -> Option<bool> {
    counted_at.iter().find(|it| !matches!(it, CountedAt::Time(_))).map(|it| *it == CountedAt::End)
}
