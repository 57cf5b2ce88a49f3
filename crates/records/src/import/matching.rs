//! Finds the earlier entries that rows with unknown ids may stand for. See `journal/import-ids-and-ambiguity.md`.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};

use slotledger_ledger::{Date, EntryKind, EntryRequest, LotCode};

use super::{
    identity::{DerivedId, ImportedEntry, list_name_hashes},
    options::ImportOptions,
    submission::{Submission, SubmissionState},
};

/// Entries that one person submitted within this time of each other may be rows of one file.
const MAX_ROW_INTERVAL_MS: u64 = 120_000;
/// The indexes of [`Key`].
const FIELD_INDEXES: std::ops::Range<usize> = 0..4;
const QUANTITY_INDEX: usize = 2;

/// An earlier entry that a row may repeat.
#[derive(Clone, Copy)]
pub(super) enum Match<'a> {
    /// It has the row's content, and one of the two has no id of its own.
    Equal(&'a Submission),
    /// No other row stands for it, so the row may be its edited form.
    Changed(&'a Submission),
}

/// The kind, the item, the quantity and the other party of one line of an entry.
type Key = [String; FIELD_INDEXES.end];

/// One line of an entry. Lines are compared, because a file's ids decide which rows form one entry.
struct Line<'a> {
    key: Key,
    request: &'a EntryRequest,
    lot: Option<&'a LotCode>,
    /// The date of the event, if it is known.
    date: Option<Date>,
}

struct EarlierLine<'a> {
    line: Line<'a>,
    submission: &'a Submission,
    derived_id: Option<DerivedId<'a>>,
    /// Whether a row stands for this line. One row at most does.
    is_claimed: bool,
}

/// A line of the entry at `entry_index`, with the index of the earlier line that it has claimed.
struct NewLine<'a> {
    line: Line<'a>,
    entry_index: usize,
    earlier_index: Option<usize>,
    is_equal: bool,
}

struct Matcher<'a> {
    entries: &'a [ImportedEntry],
    options: &'a ImportOptions,
    new_lines: Vec<NewLine<'a>>,
    /// Those of a file with the same name come first, then those of other files without ids, each newest first.
    earlier_lines: Vec<EarlierLine<'a>>,
    name_hashes: [String; 2],
}

/// Returns a match for each of `entries`. `own_submissions` has the submission under each entry's id, if there is one,
/// and whether its content is the entry's. Such an entry gets no match.
pub(super) fn find_matches<'a>(
    entries: &'a [ImportedEntry],
    own_submissions: &[Option<(&'a Submission, bool)>],
    submissions: &'a [Submission],
    options: &'a ImportOptions,
) -> Vec<Option<Match<'a>>> {
    let mut matcher = Matcher::new(entries, own_submissions, submissions, options);
    matcher.claim_equal_lines();
    let known_rows = entries.iter().zip(own_submissions).filter(|(entry, _)| entry.identity.file_hash.is_none());
    matcher.claim_changed_lines(known_rows.filter_map(|(_, own)| Some(own.as_ref()?.0)).collect());
    let mut matches = vec![None; entries.len()];
    for lines in matcher.new_lines.chunk_by(|left, right| left.entry_index == right.entry_index) {
        let lines_by_priority = lines.iter().filter(|line| !line.is_equal).chain(lines);
        let earlier_index = lines_by_priority.filter_map(|line| line.earlier_index).next();
        let create_match = if lines.iter().all(|line| line.is_equal) { Match::Equal } else { Match::Changed };
        matches[lines[0].entry_index] =
            earlier_index.map(|index| create_match(matcher.earlier_lines[index].submission));
    }
    matches
}

impl<'a> Matcher<'a> {
    fn new(
        entries: &'a [ImportedEntry],
        own_submissions: &[Option<(&'a Submission, bool)>],
        submissions: &'a [Submission],
        options: &'a ImportOptions,
    ) -> Self {
        let new_entries = entries.iter().enumerate().filter(|(index, _)| own_submissions[*index].is_none());
        let new_lines = new_entries.flat_map(|(entry_index, entry)| {
            let lines = split_lines(&entry.request, entry.date).into_iter();
            lines.map(move |line| NewLine { line, entry_index, earlier_index: None, is_equal: false })
        });
        let claimed_ids: HashSet<_> =
            own_submissions.iter().flatten().filter(|(_, is_same)| *is_same).map(|(own, _)| &own.id).collect();
        let is_available = |submission: &&Submission| {
            matches!(submission.state, SubmissionState::Accepted | SubmissionState::Reversed)
                && !claimed_ids.contains(&submission.id)
        };
        let mut earlier_lines = Vec::new();
        for submission in submissions.iter().filter(is_available) {
            let derived_id = DerivedId::parse(&submission.id);
            let date = submission.request.issued_on.or(derived_id.and_then(|id| id.date));
            let lines = split_lines(&submission.request, date).into_iter();
            earlier_lines.extend(lines.map(|line| EarlierLine { line, submission, derived_id, is_claimed: false }));
        }
        let name_hashes = list_name_hashes(&options.file_stem);
        earlier_lines.sort_by_key(|earlier| {
            let Submission { state, submitted_unix_ms, .. } = earlier.submission;
            let origin = (!earlier.has_name(&name_hashes), earlier.derived_id.is_none());
            (*state == SubmissionState::Reversed, origin, std::cmp::Reverse(*submitted_unix_ms))
        });
        Self { entries, options, new_lines: new_lines.collect(), earlier_lines, name_hashes }
    }

    /// Two different ids name two events, so equal content matters only if one side has no id, or has lost a part of it.
    /// A random id is no id, but only on the day of the event.
    fn claim_equal_lines(&mut self) {
        let is_equal = |new: &Line, earlier: &Line| {
            let (request, other) = (new.request, earlier.request);
            are_compatible(new.date, earlier.date)
                && are_compatible(new.lot, earlier.lot)
                && are_compatible(request.waybill, other.waybill)
                && are_compatible(request.reference.as_ref(), other.reference.as_ref())
        };
        // The hash in a derived id does not change with the size of a pack.
        self.claim_lines(
            |earlier| earlier.derived_id.and_then(|id| id.content_prefix).map(str::to_owned),
            |entry, _| entry.get_content_prefix().map(str::to_owned),
            is_equal,
        );
        self.claim_lines(
            |earlier| earlier.derived_id.map(|_| earlier.line.key.clone()),
            |_, line| Some(line.key.clone()),
            is_equal,
        );
        self.claim_lines(
            |earlier| Some(earlier.line.key.clone()),
            |entry, line| entry.identity.is_derived().then(|| line.key.clone()),
            is_equal,
        );
        self.claim_lines(
            |earlier| earlier.submission.is_orphan().then(|| earlier.line.key.clone()),
            |_, line| Some(line.key.clone()),
            is_equal,
        );
        let today = self.options.depot.as_ref().map(|depot| depot.date);
        // A handover on paper may also have been scanned or typed, under an id that the sheet cannot have.
        self.claim_lines(
            |earlier| Some((earlier.line.key.clone(), earlier.get_event_date())),
            |entry, line| line.date.or(today).filter(|_| entry.is_paper_issue()).map(|date| (line.key.clone(), date)),
            is_equal,
        );
        self.claim_lines(
            |earlier| earlier.submission.has_random_id().then(|| (earlier.line.key.clone(), earlier.get_event_date())),
            |_, line| {
                line.date
                    .or(today)
                    .filter(|_| line.request.kind != EntryKind::Count)
                    .map(|date| (line.key.clone(), date))
            },
            is_equal,
        );
        // A sender's reference names one waybill under any id.
        let get_waybill_line = |line: &Line| Some((line.request.reference.clone()?, line.key.clone()));
        self.claim_lines(|earlier| get_waybill_line(&earlier.line), |_, line| get_waybill_line(line), is_equal);
        // A spreadsheet turns `0041` into `41`, and `--id-prefix` can be forgotten.
        for prefix_count in 0..=1 {
            self.claim_lines(
                |earlier| {
                    let id = earlier.submission.id.splitn(prefix_count + 1, '/').nth(prefix_count)?;
                    Some((normalize_id(id), earlier.line.key.clone()))
                },
                |entry, line| Some((normalize_id(&entry.id), line.key.clone())),
                is_equal,
            );
        }
        self.new_lines.iter_mut().for_each(|line| line.is_equal = line.earlier_index.is_some());
    }

    /// The surer it is that an entry came from an earlier version of the file, the more its row may have changed.
    /// `known_submissions` are those whose ids the file has.
    fn claim_changed_lines(&mut self, known_submissions: Vec<&'a Submission>) {
        // An entry that was scanned or typed is no evidence of another version of the file.
        let equal_lines = || {
            self.new_lines.iter().filter_map(|new| {
                let earlier = &self.earlier_lines[new.earlier_index?];
                let is_scan = self.entries[new.entry_index].is_paper_issue() && earlier.is_counter_issue();
                (!is_scan && !earlier.submission.has_random_id()).then_some(earlier)
            })
        };
        let file_hashes: HashSet<_> = equal_lines().filter_map(|earlier| Some(earlier.derived_id?.file_hash)).collect();
        let equal_times = SubmissionTimes::new(equal_lines().map(|earlier| earlier.submission));
        let known_times = SubmissionTimes::new(known_submissions);
        let (name_hashes, today) = (self.name_hashes.clone(), self.options.depot.as_ref().map(|depot| depot.date));
        // Its reversal has made room for the corrected row.
        for earlier in &mut self.earlier_lines {
            earlier.is_claimed |= earlier.submission.state == SubmissionState::Reversed;
        }
        // A count sets the stock, so a second one adds nothing. With `book_quantity` it also keeps later movements.
        let is_count = |line: &Line| line.request.kind == EntryKind::Count;
        let can_repeat = |line: &Line| line.request.book_quantity.is_none();
        let shares_rows = |earlier: &EarlierLine| {
            earlier.derived_id.is_some_and(|id| file_hashes.contains(id.file_hash))
                || earlier.submission.is_orphan() && equal_times.is_near(earlier.submission)
        };

        // The row's id was edited, or the ids were renumbered.
        self.claim_lines(
            |earlier| known_times.is_near(earlier.submission).then(|| earlier.line.key.clone()),
            |_, line| Some(line.key.clone()),
            |new, earlier| are_compatible(new.date, earlier.date) && are_compatible(new.lot, earlier.lot),
        );
        // One field was edited.
        for field_index in [QUANTITY_INDEX].into_iter().chain(FIELD_INDEXES.filter(|&index| index != QUANTITY_INDEX)) {
            let is_related = |earlier: &EarlierLine| {
                shares_rows(earlier)
                    || equal_times.is_near(earlier.submission)
                    || (earlier.has_name(&name_hashes) || earlier.submission.is_orphan()) && !is_count(&earlier.line)
            };
            self.claim_lines(
                |earlier| is_related(earlier).then(|| earlier.line.mask_key(field_index)),
                |_, line| can_repeat(line).then(|| line.mask_key(field_index)),
                |new, earlier| is_count(new) == is_count(earlier),
            );
        }
        // A household rarely collects one item twice in a day.
        let get_visit =
            |line: &Line, date: Option<Date>| line.request.household.map(|_| (line.mask_key(QUANTITY_INDEX), date));
        self.claim_lines(
            |earlier| earlier.derived_id.and_then(|_| get_visit(&earlier.line, Some(earlier.get_event_date()))),
            |_, line| get_visit(line, line.date.or(today)),
            |_, _| true,
        );
        self.claim_lines(
            |earlier| get_visit(&earlier.line, Some(earlier.get_event_date())),
            |entry, line| get_visit(line, line.date.or(today)).filter(|_| entry.is_paper_issue()),
            |_, _| true,
        );
        // A sender's reference names one waybill under any id.
        let get_waybill_line = |line: &Line| Some((line.request.reference.clone()?, line.mask_key(QUANTITY_INDEX)));
        self.claim_lines(
            |earlier| get_waybill_line(&earlier.line),
            |_, line| get_waybill_line(line),
            |new, earlier| are_compatible(new.lot, earlier.lot),
        );
        // Two files without ids rarely describe the same goods, party and date.
        let get_dated_event =
            |line: &Line| line.date.filter(|_| !is_count(line)).map(|date| (line.mask_key(QUANTITY_INDEX), date));
        self.claim_lines(
            |earlier| earlier.derived_id.and_then(|_| get_dated_event(&earlier.line)),
            |_, line| get_dated_event(line),
            |new, earlier| are_compatible(new.lot, earlier.lot),
        );
        // Several fields were edited.
        self.claim_lines(
            |earlier| shares_rows(earlier).then(|| is_count(&earlier.line)),
            |_, line| can_repeat(line).then(|| is_count(line)),
            |_, _| true,
        );
    }

    /// Lets each new line without a claim take the first unclaimed earlier line that has its key and passes `is_match`.
    fn claim_lines<K: std::hash::Hash + Eq>(
        &mut self,
        get_earlier_key: impl Fn(&EarlierLine) -> Option<K>,
        get_new_key: impl Fn(&ImportedEntry, &Line) -> Option<K>,
        is_match: impl Fn(&Line, &Line) -> bool,
    ) {
        let mut indexes_by_key = HashMap::<K, VecDeque<usize>>::new();
        for (index, earlier) in self.earlier_lines.iter().enumerate().filter(|(_, earlier)| !earlier.is_claimed) {
            if let Some(key) = get_earlier_key(earlier) {
                indexes_by_key.entry(key).or_default().push_back(index);
            }
        }
        for new in self.new_lines.iter_mut().filter(|new| new.earlier_index.is_none()) {
            let entry = &self.entries[new.entry_index];
            let key = get_new_key(entry, &new.line);
            let Some(indexes) = key.and_then(|key| indexes_by_key.get_mut(&key)) else { continue };
            let possible_dates = get_booking_dates(&new.line, self.options);
            let position = indexes.iter().position(|&index| {
                let earlier = &self.earlier_lines[index];
                // A handover at the counter is another event than one on paper of another day.
                let is_other_visit = entry.is_on_paper
                    && earlier.is_counter_issue()
                    && new.line.date.is_some_and(|date| date != earlier.get_event_date());
                // A row can be booked before its date.
                let is_same_date = new.line.date.is_some() && new.line.date == earlier.line.date;
                !is_other_visit
                    && (is_same_date || possible_dates.allow(earlier.submission))
                    && is_match(&new.line, &earlier.line)
            });
            new.earlier_index = position.and_then(|position| indexes.remove(position));
            new.earlier_index.inspect(|&index| self.earlier_lines[index].is_claimed = true);
        }
    }
}

/// The dates on which an event can have been booked.
struct BookingDates {
    first_date: Option<Date>,
    /// From this date on, only as a late issue.
    next_period_start: Option<Date>,
}

fn get_booking_dates(line: &Line, options: &ImportOptions) -> BookingDates {
    let depot = options.depot.as_ref();
    // East of UTC, today's events can bear the ledger's next date.
    let is_tomorrow = |date: &Date| depot.is_some_and(|depot| *date == depot.date.add_days(1));
    let period = depot.and_then(|depot| depot.ration_periods.get(&line.key[1]));
    let period =
        period.filter(|period| line.request.household.is_some() && line.date.is_some_and(|date| date < period.start));
    BookingDates {
        first_date: line.date.map(|date| date.subtract_days(is_tomorrow(&date).into())),
        next_period_start: period.map(|period| period.start),
    }
}

impl BookingDates {
    fn allow(&self, Submission { date, submitted_on, request, .. }: &Submission) -> bool {
        Some(*date) >= self.first_date
            && (request.issued_on.is_some() || self.next_period_start.is_none_or(|start| *submitted_on < start))
    }
}

/// Who submitted some entries, and when.
struct SubmissionTimes<'a>(BTreeSet<(&'a str, u64)>);

impl<'a> SubmissionTimes<'a> {
    fn new(submissions: impl IntoIterator<Item = &'a Submission>) -> Self {
        Self(submissions.into_iter().map(|it| (it.submitted_by.as_str(), it.submitted_unix_ms)).collect())
    }

    fn is_near(&self, Submission { submitted_by, submitted_unix_ms: time_ms, .. }: &Submission) -> bool {
        let [start, end] = [time_ms.saturating_sub(MAX_ROW_INTERVAL_MS), time_ms.saturating_add(MAX_ROW_INTERVAL_MS)];
        self.0.range((submitted_by.as_str(), start)..=(submitted_by.as_str(), end)).next().is_some()
    }
}

impl Line<'_> {
    fn mask_key(&self, field_index: usize) -> Key {
        let mut key = self.key.clone();
        key[field_index].clear();
        key
    }
}

impl EarlierLine<'_> {
    /// An entry without a date of its own describes the day of its submission, although it may commit after a stall.
    fn get_event_date(&self) -> Date {
        self.line.date.unwrap_or(self.submission.submitted_on)
    }

    /// Returns whether the entry may have been made at the handover, and not from a sheet.
    fn is_counter_issue(&self) -> bool {
        self.line.request.issued_on.is_none() && self.derived_id.is_none()
    }

    fn has_name(&self, name_hashes: &[String]) -> bool {
        self.derived_id.is_some_and(|id| name_hashes.iter().any(|hash| id.file_hash.ends_with(hash)))
    }
}

fn split_lines(request: &EntryRequest, date: Option<Date>) -> Vec<Line<'_>> {
    let EntryRequest { household, recipient, counterparty, target_sequence, new_card, .. } = request;
    let kind = match request.kind {
        EntryKind::Basket | EntryKind::LateIssue => EntryKind::Issue,
        kind => kind,
    };
    let recipient = recipient.as_ref().map(|code| code.to_ascii_lowercase());
    let party = format!("{:?}", (household, recipient, counterparty, target_sequence, new_card));
    let create_line = |item: &str, quantity, lot| Line {
        key: [kind.to_string(), item.to_owned(), format!("{quantity:?}"), party.clone()],
        request,
        lot,
        date,
    };
    match request.lines.as_deref() {
        Some(lines @ [_, ..]) => {
            lines.iter().map(|line| create_line(&line.item, Some(&line.quantity), line.lot.as_ref())).collect()
        }
        _ => vec![create_line(request.item.as_deref().unwrap_or(""), request.quantity.as_ref(), request.lot.as_ref())],
    }
}

/// Returns whether two values are equal, or one is absent.
fn are_compatible<T: PartialEq>(left: Option<T>, right: Option<T>) -> bool {
    left.zip(right).is_none_or(|(left, right)| left == right)
}

fn normalize_id(id: &str) -> String {
    id.trim_end_matches('~').trim_end_matches(".0").trim_start_matches(['\'', '0']).to_lowercase()
}
