//! The ledger applies entries in the order of booking. A dated row must not cross a count, or be a count that crosses
//! other entries, where that order changes the result.

use std::collections::{HashMap, HashSet};

use slotledger_ledger::{Date, EntryKind, EntryRequest, LotCode, Quantity};

use super::{
    claims::Line,
    date::TimeOfDay,
    identity::ImportedEntry,
    messages::Messages,
    options::ImportOptions,
    plan::{MatchingRows, PlanOptions},
    row_dates::UnstatedDate,
    submission::{Submission, SubmissionState},
};

/// A standing entry, with its place in time.
pub(super) struct Event<'a> {
    pub submission: &'a Submission,
    /// The date that the entry or its row states, or the latest that a title or an unreadable cell allows.
    stated_date: Option<Date>,
    /// Its line, if the file has it. The file orders the rows of one date.
    pub line: Option<u64>,
}

/// A file's new entries among the standing ones.
pub(super) struct Chronology<'a> {
    pub new_entries: &'a [&'a ImportedEntry],
    new_counts: Vec<&'a ImportedEntry>,
    pub events: Vec<Event<'a>>,
    /// The indexes of the counts in `events`.
    count_indexes: Vec<usize>,
    options: &'a ImportOptions,
}

impl Event<'_> {
    /// Returns the latest date on which it may have taken place.
    pub fn get_date(&self) -> Date {
        self.stated_date.unwrap_or(self.submission.date)
    }

    /// Returns the earliest date that its row may give it.
    pub fn get_earliest_date(&self) -> Option<Date> {
        let source = self.submission.source.as_ref();
        source.and_then(|source| source.possible_date.or(source.hint_date)).or(self.stated_date)
    }

    /// Returns whether it took place after `entry`, by the times of day on the date that both have.
    fn is_later_that_day(&self, entry: &ImportedEntry) -> bool {
        entry.time.is_some() && entry.get_earliest_date() == Some(self.get_date()) && self.get_time() > entry.time
    }

    /// Returns the time that its row states, or else that of its submission if it was scanned or typed on its date.
    fn get_time(&self) -> Option<TimeOfDay> {
        let Submission { source, request, submitted_unix_ms, .. } = self.submission;
        if let Some(source) = source {
            return source.time;
        }
        let unix_s = submitted_unix_ms / 1000;
        let is_prompt = request.issued_on.is_none() && Date::from_unix_seconds(unix_s as i64) == self.get_date();
        is_prompt.then_some((unix_s / 60 % (24 * 60)) as TimeOfDay)
    }

    /// Returns the change of stock that a count made, if it is known.
    fn get_difference(&self) -> Option<i64> {
        Some(self.submission.movements.as_ref()?.iter().map(|(.., change)| change).sum())
    }

    /// Returns whether it may have changed the stock of the goods of `count`.
    fn may_move_goods(&self, count: &EntryRequest) -> bool {
        let request = &self.submission.request;
        match &self.submission.movements {
            Some(movements) if request.kind != EntryKind::Count && request.kind != EntryKind::Admin => {
                movements.iter().any(|(item, lot, _)| Some(item) == count.item.as_ref() && *lot == count.lot)
            }
            None if matches!(request.kind, EntryKind::Return | EntryKind::Reverse) => true,
            _ => has_goods(request, count),
        }
    }
}

impl<'a> Chronology<'a> {
    /// `kept_entries` has each row that is booked already, with its submission.
    pub fn new(
        new_entries: &'a [&'a ImportedEntry],
        kept_entries: &[(&ImportedEntry, &Submission)],
        submissions: &'a [Submission],
        options: &'a ImportOptions,
    ) -> Self {
        let rows: HashMap<_, _> = kept_entries.iter().map(|(entry, earlier)| (&raw const **earlier, *entry)).collect();
        let reversed_by_sequence: HashMap<_, _> =
            submissions.iter().filter(|it| it.state == SubmissionState::Reversed).map(|it| (it.sequence, it)).collect();
        let events = submissions.iter().filter(|it| it.state == SubmissionState::Accepted).filter_map(|submission| {
            let row = rows.get(&&raw const *submission);
            let latest_date =
                submission.source.as_ref().and_then(|it| it.latest_date).map(|it| it.min(submission.date));
            let stated_date = submission.get_stated_date().or(row.and_then(|entry| entry.date)).or(latest_date);
            // A reversed count is as if it had not been taken.
            let target = reversed_by_sequence.get(&submission.request.target_sequence);
            let undoes_count = submission.request.kind == EntryKind::Reverse
                && target.is_some_and(|target| target.request.kind == EntryKind::Count);
            (!undoes_count).then(|| Event { submission, stated_date, line: row.map(|entry| entry.line) })
        });
        let events = Vec::from_iter(events);
        let count_indexes = (0..events.len()).filter(|&index| is_count(&events[index].submission.request)).collect();
        let new_counts = new_entries.iter().copied().filter(|entry| is_count(&entry.request)).collect();
        Self { new_entries, new_counts, events, count_indexes, options }
    }

    fn iter_counts(&self) -> impl Iterator<Item = &Event<'a>> {
        self.count_indexes.iter().map(|&index| &self.events[index])
    }

    pub fn describe_event(&self, event: &Event) -> String {
        event.submission.describe(self.options.catalog.as_ref())
    }

    /// Adds an error for each new entry whose effect an entry of a later date has had, which would undo one, or whose date
    /// changes what it would book.
    pub fn check_entries(&self, ignore_later_counts: bool, messages: &mut Messages) {
        for entry in &self.new_counts {
            let result = match (&entry.request.book_quantity, entry.get_earliest_date()) {
                (None, None) => self.check_later_rows(entry),
                (None, Some(date)) => self.check_later_movements(entry, date, ignore_later_counts),
                (Some(_), _) if ignore_later_counts => Ok(()),
                (Some(_), date) => (date.map_or(Ok(()), |date| self.check_later_counts(entry, date))).and_then(|()| {
                    self.options.depot.iter().try_for_each(|depot| self.check_book_quantity(entry, depot))
                }),
            };
            messages.record_result(entry.line, result.map_err(|message| message + describe_date_source(entry)));
            if !ignore_later_counts {
                messages.record_result(entry.line, self.check_counted_bins(entry));
            }
        }
        if !ignore_later_counts {
            self.check_counted_movements(messages);
        }
        self.check_dates(messages);
    }

    /// Returns whether `entry` is a late issue or a confirmation that follows a count. The node knows only when a count was
    /// booked, so it needs `after_sequence`. [`Self::check_entries`] has checked the entry.
    pub fn follows_count(&self, entry: &ImportedEntry) -> bool {
        let mut counts = self.iter_counts().filter(|count| has_goods(&entry.request, &count.submission.request));
        let is_earlier_row = |count: &Event| count.line.is_some_and(|line| line < entry.line);
        let follows_new_count =
            self.new_counts.iter().any(|count| count.line < entry.line && has_goods(&entry.request, &count.request));
        match entry.request.kind {
            EntryKind::LateIssue => {
                follows_new_count
                    || counts.any(|count| {
                        (is_earlier_row(count) || count.stated_date.is_some() && count.stated_date < entry.date)
                            && entry.date <= Some(count.submission.date)
                    })
            }
            // The node must still check a confirmation against any count that may follow it.
            EntryKind::Confirm => {
                let is_recounted = |event: &Event| {
                    let EntryRequest { item, lot, .. } = &event.submission.request;
                    let mut earlier_counts = self.new_counts.iter().filter(|count| count.line < entry.line);
                    earlier_counts.any(|count| (&count.request.item, &count.request.lot) == (item, lot))
                };
                let are_earlier = Vec::from_iter(
                    counts.map(|it| is_earlier_row(it) || Some(it.get_date()) < entry.date || is_recounted(it)),
                );
                (follows_new_count || !are_earlier.is_empty()) && !are_earlier.contains(&false)
            }
            _ => false,
        }
    }

    /// Fails if `count` names bins, and omits one in which another file's count found goods that day. On the next day,
    /// it must share one. It would replace that part of the stocktake.
    fn check_counted_bins(&self, count: &ImportedEntry) -> Result<(), String> {
        let Some(depot) = &self.options.depot else { return Ok(()) };
        let has_bin = |hash: &u16| count.bin_hashes.contains(hash) || count.empty_bin_hashes.contains(hash);
        let last_count = self.iter_counts().filter(|other| has_goods(&count.request, &other.submission.request)).last();
        let Some(other) = last_count.filter(|other| other.line.is_none()) else { return Ok(()) };
        let bins = other.submission.source.as_ref().map_or(&[][..], |source| &source.bins);
        let (date, other_date) = (count.get_earliest_date().unwrap_or(depot.date), other.get_date());
        let is_partial = match date.count_days_since(other_date) {
            _ if bins.is_empty() || count.bin_hashes.is_empty() && count.empty_bin_hashes.is_empty() => false,
            0 => !bins.iter().all(has_bin),
            1 => !bins.iter().any(has_bin),
            _ => false,
        };
        match is_partial {
            true => Err(format!(
                "the count sets the whole stock, but lacks a bin of {}; put all bins in one file, with 0 for an empty \
                 one, or pass --ignore-later-counts if it covers all goods",
                self.describe_event(other)
            )),
            false => Ok(()),
        }
    }

    /// Fails if a count without a date and `book_quantity` would overwrite a booked row that follows it in its file.
    fn check_later_rows(&self, count: &ImportedEntry) -> Result<(), String> {
        let mut later_rows = self.events.iter().filter(|event| event.line > Some(count.line));
        later_rows.find(|event| event.may_move_goods(&count.request)).map_or(Ok(()), |event| {
            Err(format!(
                "the count would overwrite {}, which follows it in the file; move the row to the end if it was counted \
                 last, or add a column book_quantity with the ledger's stock at the time of the count",
                self.describe_event(event)
            ))
        })
    }

    /// Fails if a count without `book_quantity` would overwrite the movements since its `date`.
    fn check_later_movements(
        &self,
        count: &ImportedEntry,
        date: Date,
        ignore_later_counts: bool,
    ) -> Result<(), String> {
        let movement = self.events.iter().find(|event| {
            let is_later = match event.line {
                Some(line) if event.stated_date.is_none_or(|stated_date| stated_date == date) => line > count.line,
                _ => event.get_date() > date || event.is_later_that_day(count) && !ignore_later_counts,
            };
            is_later && event.may_move_goods(&count.request)
        });
        let remedy = "add a column book_quantity with the ledger's stock at the time of the count";
        if let Some(movement) = movement {
            // An entry may be typed long after its event.
            let remedy = match movement.line.is_none() && movement.is_later_that_day(count) {
                true => {
                    "if those goods moved before the count, pass --ignore-later-counts, and otherwise add a column \
                     book_quantity; a time without an offset is taken to be in UTC"
                }
                false => remedy,
            };
            return Err(format!("the count of {date} would overwrite {}; {remedy}", self.describe_event(movement)));
        }
        let moved_stock_date = self.options.depot.as_ref().and_then(|depot| depot.moved_stock_date);
        if moved_stock_date > Some(date) && !ignore_later_counts {
            return Err(format!(
                "the count of {date} may overwrite stock that officers have since moved with move-stock; {remedy}, or \
                 pass --ignore-later-counts if this depot received none"
            ));
        }
        Ok(())
    }

    /// Fails if a count with `book_quantity` would replace a newer one.
    fn check_later_counts(&self, count: &ImportedEntry, date: Date) -> Result<(), String> {
        let mut later_counts =
            self.iter_counts().filter(|other| other.get_date() > date || other.is_later_that_day(count));
        later_counts.find(|other| has_goods(&count.request, &other.submission.request)).map_or(Ok(()), |other| {
            let description = self.describe_event(other);
            Err(format!(
                "the count of {date} is older than {description}; remove the row, or pass --ignore-later-counts"
            ))
        })
    }

    /// Adds an error for each movement that a count of its goods has seen. A count of a later date has, unless it found no
    /// difference and the rows cancel out. One of the same date may have, if it found most of the file's change, any
    /// difference before a late issue, exactly the first deliveries, or a difference that is not known. A later time of day
    /// counts as a later date.
    fn check_counted_movements(&self, messages: &mut Messages) {
        let first_date = self.new_entries.iter().filter_map(|entry| entry.get_earliest_date()).min();
        let first_line = self.new_entries.first().map(|entry| entry.line);
        let may_include_rows = |count: &&Event| {
            first_date.is_some_and(|date| date <= count.get_date())
                || first_line.zip(count.line).is_some_and(|(first, line)| first < line)
        };
        let mut counts_by_line = HashMap::new();
        for count in self.iter_counts().filter(may_include_rows) {
            let (count_date, count_line) = (count.get_date(), count.line.unwrap_or(u64::MAX));
            let earlier_entries = self.new_entries.iter().filter(|entry| {
                match (entry.get_earliest_date(), count.stated_date, count.line) {
                    (_, None, Some(_)) | (None, _, Some(_)) => entry.line < count_line,
                    (date, ..) => date.is_some_and(|date| (date, entry.line) < (count_date, count_line)),
                }
            });
            let changes = earlier_entries.map(|entry| (entry, sum_change(&entry.request, &count.submission.request)));
            let changes = Vec::from_iter(changes.filter(|(_, change)| *change != 0));
            let total_change: i128 = changes.iter().map(|(_, change)| change).sum();
            // The count may have been taken between two deliveries.
            let mut arrivals = changes.iter().filter(|(_, change)| *change > 0);
            let mut arrived_quantity = 0;
            let surplus_line = arrivals.find_map(|(entry, change)| {
                arrived_quantity += change;
                (count.get_difference().map(i128::from) == Some(arrived_quantity)).then_some(entry.line)
            });
            let is_counted = |entry: &&ImportedEntry| {
                let is_late_issue = entry.request.kind == EntryKind::LateIssue;
                let is_earlier = entry.get_earliest_date() < Some(count_date) || count.is_later_that_day(entry);
                match (is_earlier, count.get_difference().map(i128::from)) {
                    (true, Some(0)) => is_late_issue || total_change != 0,
                    (true, _) | (false, None) => true,
                    (false, Some(difference)) => {
                        2 * difference * total_change.signum() > total_change.abs()
                            || is_late_issue && difference != 0
                            || surplus_line >= Some(entry.line)
                    }
                }
            };
            let counted_entries = changes.into_iter().map(|(entry, _)| *entry).filter(is_counted);
            counts_by_line.extend(counted_entries.map(|entry| (entry.line, (entry, count))));
        }
        for (line, (entry, count)) in counts_by_line {
            let message = format!(
                "the row may precede {}, which then includes these goods; reverse that count, import, and \
                 count again, or pass --ignore-later-counts if the goods moved after the count",
                self.describe_event(count)
            );
            messages.add_error(line, message + describe_date_source(entry));
        }
    }

    /// Adds an error for each entry of a future date, and for each one that leaves the choice of a lot to the ledger
    /// although the usable lots have changed since its date.
    fn check_dates(&self, messages: &mut Messages) {
        let Some(depot) = &self.options.depot else { return };
        // By item, the last date on which its usable lots were other ones.
        let mut change_dates = HashMap::<&str, Date>::new();
        let arrivals = self.events.iter().flat_map(|event| {
            let movements = event.submission.movements.iter().flatten();
            let arrivals = movements.filter(|(_, lot, change)| lot.is_some() && *change > 0);
            let is_arrival = matches!(event.submission.request.kind, EntryKind::Receive | EntryKind::Confirm);
            let is_dated = event.stated_date.is_some() || event.line.is_none();
            arrivals.filter(move |_| is_arrival && is_dated).map(|(item, ..)| (item, event.get_date().subtract_days(1)))
        });
        let unusable_lots =
            depot.unusable_lots.iter().map(|(item, date)| (item, depot.date.subtract_days(1).min(*date)));
        for (item, date) in arrivals.chain(unusable_lots) {
            record_change(&mut change_dates, item, date);
        }
        let movements = self.events.iter().flat_map(|event| event.submission.movements.iter().flatten());
        let moved_lots = movements.filter_map(|(item, lot, _)| Some((item, lot.as_ref()?)));
        // By item, its lots. A confirmation need not name the one that it brings.
        let mut lots = HashMap::<&str, HashSet<_>>::new();
        for (item, lot) in depot.lots.iter().map(|(item, lot)| (item, lot)).chain(moved_lots) {
            lots.entry(item).or_default().insert(Some(lot));
        }
        for entry in self.new_entries {
            if let Some(item) = entry.request.item.as_ref().filter(|_| get_sign(&entry.request) > 0) {
                lots.entry(item).or_default().insert(entry.request.lot.as_ref());
                if let Some(date) = entry.date {
                    record_change(&mut change_dates, item, date.subtract_days(1));
                }
            }
            // The date in a title without a label may be that of the form.
            let UnstatedDate { possible_date, cell_date, hint_date, is_inherited, .. } = entry.unstated_date;
            let row_date = hint_date.filter(|_| is_inherited || cell_date.is_some());
            let Some(date) = entry.date.or(possible_date).or(row_date) else { continue };
            // East of UTC, today's events can bear the ledger's next date.
            if entry.date.is_some() && date > depot.date.add_days(1) {
                messages.add_error(entry.line, format!("date {date} is in the future: the ledger's is {}", depot.date));
            }
            if change_dates.is_empty() || get_sign(&entry.request) >= 0 {
                continue;
            }
            let has_other_lots = |line: &Line| {
                line.lot.is_none()
                    && change_dates.get(line.item) >= Some(&date)
                    && lots.get(line.item).is_some_and(|lots| lots.len() > 1)
            };
            if let Some(line) = Line::split_request(&entry.request, None).into_iter().find(has_other_lots) {
                let message = format!(
                    "a lot of {} has arrived, expired or been recalled since {date}, so the ledger may pick another one \
                     than was handed over; name it in a column lot",
                    line.item
                );
                messages.add_error(entry.line, message + describe_date_source(entry));
            }
        }
    }
}

impl ImportedEntry {
    /// Returns the stock of the goods of `count` after this entry, from the `stock` before it.
    pub fn compute_stock(&self, count: &EntryRequest, stock: i128) -> i128 {
        match (iter_quantities(&self.request, count).next(), &self.request.book_quantity) {
            (Some(counted), Some(Quantity::BaseUnits(book))) => stock + i128::from(counted) - i128::from(*book),
            (Some(counted), None) if is_count(&self.request) => counted.into(),
            _ => stock + sum_change(&self.request, count),
        }
    }
}

/// Adds an error for each of `new_entries` that an entry in a gap of the node's history may repeat or include.
/// `book_option` is the option that books a questioned row.
pub(super) fn check_gap(
    new_entries: &[&ImportedEntry],
    file_options: &ImportOptions,
    (options, book_option): (PlanOptions, &str),
    messages: &mut Messages,
) {
    let Some(end_date) = file_options.depot.as_ref().and_then(|depot| depot.gap_end_date) else { return };
    // East of UTC, a row can have been booked on the day before its date.
    for entry in new_entries.iter().filter(|entry| entry.date <= Some(end_date.add_days(1))) {
        let may_cross_count = entry.get_earliest_date().is_some_and(|date| date <= end_date);
        if options.matching_rows != Some(MatchingRows::Book) || may_cross_count && !options.ignore_later_counts {
            let alternative = match may_cross_count {
                true => {
                    format!("{book_option} and --ignore-later-counts if every such row is new and no count includes it")
                }
                false => format!("a later --date, or {book_option} if every such row is new"),
            };
            let message = format!(
                "the node lacks some of this depot's entries up to {end_date}, so it cannot compare the row with them; \
                 fill the gap with `slotledger restore`, or pass {alternative}"
            );
            messages.add_error(entry.line, message);
        }
    }
}

/// Adds an error for each of a file's `entries` that may be on the wrong side of a count in that file.
pub(super) fn check_row_order(entries: &[ImportedEntry], messages: &mut Messages) {
    let mut dated_entries_by_item = HashMap::<_, Vec<_>>::new();
    if entries.iter().any(|entry| is_count(&entry.request)) {
        for entry in entries.iter().filter(|entry| entry.get_earliest_date().is_some()) {
            let items = entry.request.item.iter().chain(entry.request.lines.iter().flatten().map(|line| &line.item));
            items.for_each(|item| dated_entries_by_item.entry(item).or_default().push(entry));
        }
    }
    let mut counts_by_line = HashMap::new();
    for entries in dated_entries_by_item.values() {
        for count in entries.iter().filter(|entry| is_count(&entry.request)) {
            let count_date = count.get_earliest_date();
            let is_earlier_time = |left: &ImportedEntry, right: &ImportedEntry| {
                left.get_earliest_date() == right.get_earliest_date() && left.time.is_some() && left.time < right.time
            };
            let is_misplaced = |entry: &&&ImportedEntry| match entry.line < count.line {
                true => {
                    // A date that is not readable may be later than its earliest reading.
                    let may_be_later =
                        entry.date.is_none() && !entry.unstated_date.is_inherited && count.date.is_some();
                    (may_be_later || entry.get_earliest_date() > count_date || is_earlier_time(count, entry))
                        && count.request.book_quantity.is_none()
                }
                false => entry.get_earliest_date() < count_date || is_earlier_time(entry, count),
            };
            let movements = entries.iter().filter(|entry| !is_count(&entry.request)).filter(is_misplaced);
            let movements = movements.filter(|entry| has_goods(&entry.request, &count.request));
            counts_by_line.extend(movements.map(|entry| (entry.line, (count.line, describe_date_source(entry)))));
        }
    }
    for (line, (count_line, date_source)) in counts_by_line {
        let message = format!(
            "by its date, the row belongs on the other side of the count on line {count_line}; sort the rows by date \
             and 24-hour time, oldest first{date_source}"
        );
        messages.add_error(line, message);
    }
}

fn record_change<'a>(change_dates: &mut HashMap<&'a str, Date>, item: &'a str, date: Date) {
    change_dates.entry(item).and_modify(|last_date| *last_date = date.max(*last_date)).or_insert(date);
}

fn describe_date_source(entry: &ImportedEntry) -> &'static str {
    match entry.date == entry.get_earliest_date() {
        true => "",
        false => {
            "; the row's date is in a title, in an ignored column, on a row above or not readable, so state it with --date, --date-order \
             or a column date"
        }
    }
}

pub(super) fn is_count(request: &EntryRequest) -> bool {
    request.kind == EntryKind::Count
}

/// Returns the sign of the change that `request` makes to the stock of its goods.
fn get_sign(request: &EntryRequest) -> i128 {
    use EntryKind::*;
    match request.kind {
        Receive | Confirm => 1,
        Issue | Basket | LateIssue | Transfer | WriteOff => -1,
        _ => 0,
    }
}

/// Returns the change that `request` makes to the stock of the goods of `count`.
pub(super) fn sum_change(request: &EntryRequest, count: &EntryRequest) -> i128 {
    iter_quantities(request, count).map(|quantity| get_sign(request) * i128::from(quantity)).sum()
}

fn has_goods(request: &EntryRequest, count: &EntryRequest) -> bool {
    iter_quantities(request, count).next().is_some()
}

/// Iterates over the base units of those lines of `request` that may be of the item and lot of `count`.
fn iter_quantities<'a>(request: &'a EntryRequest, count: &'a EntryRequest) -> impl Iterator<Item = u64> + 'a {
    let lines = request.lines.iter().flatten().map(|line| (Some(&line.item), &line.lot, Some(&line.quantity)));
    let lines = lines.chain([(request.item.as_ref(), &request.lot, request.quantity.as_ref())]);
    let has_lot = |lot: &Option<LotCode>| lot.is_none() || *lot == count.lot;
    lines
        .filter(move |(item, lot, _)| *item == count.item.as_ref() && has_lot(lot))
        .map(|(_, _, quantity)| if let Some(Quantity::BaseUnits(quantity)) = quantity { *quantity } else { 0 })
}
