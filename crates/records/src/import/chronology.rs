//! The ledger applies entries in the order of booking. A dated row must not cross a count, or be a count that crosses
//! other entries, where that order changes the result.

use std::collections::{HashMap, HashSet};

use slotledger_ledger::{Date, EntryKind, EntryRequest, LotCode, MAX_BOOK_AGE_DAYS, Quantity};

use super::{
    identity::{DerivedId, ImportedEntry},
    messages::Messages,
    options::ImportOptions,
    submission::{Submission, SubmissionState},
};

/// Adds an error for each of `new_entries` whose effect an entry of a later date has had, or which would undo one.
/// `known_entries` has each entry of the file that is booked already, by the id of its submission.
pub(super) fn check_order(
    new_entries: &[&ImportedEntry],
    known_entries: &HashMap<&str, &ImportedEntry>,
    submissions: &[Submission],
    options: &ImportOptions,
    ignore_later_counts: bool,
    messages: &mut Messages,
) {
    let submissions = Vec::from_iter(submissions.iter().filter(|it| it.state == SubmissionState::Accepted));
    let counts = Vec::from_iter(submissions.iter().copied().filter(|it| it.request.kind == EntryKind::Count));
    for entry in new_entries.iter().filter(|entry| entry.request.kind == EntryKind::Count) {
        let Some(date) = entry.get_earliest_date() else { continue };
        let result = match entry.request.book_quantity {
            None => check_later_movements(&entry.request, date, &submissions, options),
            Some(_) if ignore_later_counts => Ok(()),
            Some(_) => check_later_counts(&entry.request, date, &counts, options),
        };
        messages.record_result(entry.line, result.map_err(|message| message + describe_date_source(entry)));
    }
    if !ignore_later_counts {
        check_counted_movements(new_entries, known_entries, &counts, options, messages);
    }
}

/// Adds an error for each of a file's `entries` that is on the wrong side of a count in that file.
pub(super) fn check_row_order(entries: &[ImportedEntry], messages: &mut Messages) {
    let mut dated_entries_by_item = HashMap::<_, Vec<_>>::new();
    if entries.iter().any(|entry| entry.request.kind == EntryKind::Count) {
        for entry in entries.iter().filter(|entry| entry.date.is_some()) {
            let items = entry.request.item.iter().chain(entry.request.lines.iter().flatten().map(|line| &line.item));
            items.for_each(|item| dated_entries_by_item.entry(item).or_default().push(entry));
        }
    }
    let is_count = |entry: &&&ImportedEntry| entry.request.kind == EntryKind::Count;
    let mut counts_by_line = HashMap::new();
    for entries in dated_entries_by_item.values() {
        for count in entries.iter().filter(is_count) {
            let is_misplaced = |entry: &&&ImportedEntry| match entry.line < count.line {
                true => entry.date > count.date && count.request.book_quantity.is_none(),
                false => entry.date < count.date,
            };
            let movements = entries.iter().filter(|entry| !is_count(entry)).filter(is_misplaced);
            let movements = movements.filter(|entry| iter_quantities(&entry.request, &count.request).next().is_some());
            counts_by_line.extend(movements.map(|entry| (entry.line, count.line)));
        }
    }
    for (line, count_line) in counts_by_line {
        let message = format!(
            "by its date, the row belongs on the other side of the count on line {count_line}; sort the rows by date, \
             oldest first"
        );
        messages.add_error(line, message);
    }
}

/// Returns the lines of the late issues among `entries` that follow a count which is booked on or after their date. The
/// node knows only when a count was booked, so it would refuse them. [`check_order`] has checked them instead, which
/// needs the difference of each count: there is no such line while a count of another origin is pending.
pub(super) fn list_lines_after_counts(
    entries: &[ImportedEntry],
    known_entries: &HashMap<&str, &ImportedEntry>,
    submissions: &[Submission],
) -> HashSet<u64> {
    let is_count = |request: &EntryRequest| request.kind == EntryKind::Count;
    let counts =
        Vec::from_iter(submissions.iter().filter(|it| it.state == SubmissionState::Accepted && is_count(&it.request)));
    if counts.iter().any(|count| count.sequence.is_none() && !known_entries.contains_key(count.id.as_str())) {
        return HashSet::new();
    }
    let count_entries = Vec::from_iter(entries.iter().filter(|entry| is_count(&entry.request) && entry.date.is_some()));
    let follows_count = |entry: &&ImportedEntry| {
        let has_goods = |count: &EntryRequest| iter_quantities(&entry.request, count).next().is_some();
        let is_booked_late = |count: &Submission| {
            let count_date = DerivedId::parse(&count.id).and_then(|id| id.date);
            count_date.is_some() && count_date < entry.date && entry.date <= Some(count.date)
        };
        count_entries.iter().any(|count| count.line < entry.line && has_goods(&count.request))
            || counts.iter().any(|count| is_booked_late(count) && has_goods(&count.request))
    };
    let late_issues = entries.iter().filter(|entry| entry.request.kind == EntryKind::LateIssue);
    late_issues.filter(follows_count).map(|entry| entry.line).collect()
}

/// Fails if a count without `book_quantity` would overwrite the movements since its `date`.
fn check_later_movements(
    count: &EntryRequest,
    date: Date,
    submissions: &[&Submission],
    options: &ImportOptions,
) -> Result<(), String> {
    // A depot that enters its records from before the ledger books all of them after their dates.
    let was_recording = submissions.iter().any(|submission| submission.date <= date);
    let movement = submissions.iter().find(|Submission { request, date: booking_date, .. }| {
        *booking_date > date
            && (was_recording || !matches!(request.kind, EntryKind::Receive | EntryKind::Count))
            && iter_quantities(request, count).next().is_some()
    });
    movement.map_or(Ok(()), |movement| {
        Err(format!(
            "the count of {date} would overwrite {}; add a column book_quantity with the ledger's stock at the time of \
             the count",
            movement.describe(options.catalog.as_ref())
        ))
    })
}

/// Fails if a count with `book_quantity` would replace a newer one, or is too old for the ledger to relate the two.
fn check_later_counts(
    count: &EntryRequest,
    date: Date,
    counts: &[&Submission],
    options: &ImportOptions,
) -> Result<(), String> {
    let is_old = |other: &Submission| {
        let today = options.depot.as_ref().map_or(other.date, |depot| depot.date);
        other.date > date && today.count_days_since(other.date) > MAX_BOOK_AGE_DAYS
    };
    let later_count = counts.iter().find(|other| {
        let is_later = DerivedId::parse(&other.id).and_then(|id| id.date) > Some(date) || is_old(other);
        is_later && other.count_difference != Some(0) && iter_quantities(count, &other.request).next().is_some()
    });
    later_count.map_or(Ok(()), |other| {
        Err(format!(
            "the count of {date} is older than {}; remove the row, or pass --ignore-later-counts",
            other.describe(options.catalog.as_ref())
        ))
    })
}

/// Adds an error for each movement that a count of its goods has seen. A count of a later date has, whatever it found.
/// One of the same date may have, if it found most of the file's change, or any shortage before a late issue.
fn check_counted_movements(
    entries: &[&ImportedEntry],
    known_entries: &HashMap<&str, &ImportedEntry>,
    counts: &[&Submission],
    options: &ImportOptions,
    messages: &mut Messages,
) {
    let mut counts_by_line = HashMap::new();
    for count in counts.iter().filter(|count| count.count_difference.is_some_and(|difference| difference != 0)) {
        let count_entry = known_entries.get(count.id.as_str());
        let count_date = count_entry.and_then(|entry| entry.date).or_else(|| DerivedId::parse(&count.id)?.date);
        // The file itself orders the rows of one date.
        let (count_date, count_line) =
            (count_date.unwrap_or(count.date), count_entry.map_or(u64::MAX, |entry| entry.line));
        let earlier_entries = entries.iter().filter(|entry| {
            entry.get_earliest_date().is_some_and(|date| (date, entry.line) < (count_date, count_line))
        });
        let changes = earlier_entries.map(|entry| (entry, sum_change(&entry.request, &count.request)));
        let changes = Vec::from_iter(changes.filter(|(_, change)| *change != 0));
        let total_change: i128 = changes.iter().map(|(_, change)| change).sum();
        let difference = i128::from(count.count_difference.unwrap_or(0));
        let is_mostly_found = 2 * difference * total_change.signum() > total_change.abs();
        let is_counted = |entry: &&ImportedEntry| {
            entry.get_earliest_date() < Some(count_date)
                || is_mostly_found
                || entry.request.kind == EntryKind::LateIssue && difference < 0
        };
        let counted_entries = changes.into_iter().map(|(entry, _)| *entry).filter(is_counted);
        counts_by_line.extend(counted_entries.map(|entry| (entry.line, (entry, *count))));
    }
    for (line, (entry, count)) in counts_by_line {
        let message = format!(
            "the row may precede {}, whose difference then includes these goods; reverse that count, import, and count \
             again, or pass --ignore-later-counts if the goods moved after the count",
            count.describe(options.catalog.as_ref())
        );
        messages.add_error(line, message + describe_date_source(entry));
    }
}

fn describe_date_source(entry: &ImportedEntry) -> &'static str {
    match entry.date {
        Some(_) => "",
        None => {
            "; the row's date is in a title or not readable, so state it with --date, --date-order or a column date"
        }
    }
}

/// Returns the change that `request` makes to the stock of the goods of `count`.
fn sum_change(request: &EntryRequest, count: &EntryRequest) -> i128 {
    use EntryKind::*;
    let sign = match request.kind {
        Receive | Confirm => 1,
        Issue | Basket | LateIssue | Transfer | WriteOff => -1,
        _ => 0,
    };
    iter_quantities(request, count).map(|quantity| sign * i128::from(quantity)).sum()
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
