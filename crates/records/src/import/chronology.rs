//! The ledger applies entries in the order of booking. A dated row must not cross a count, or be a count that crosses
//! other entries, where that order changes the result.

use std::collections::HashMap;

use slotledger_ledger::{Date, EntryKind, EntryRequest, LotCode, MAX_BOOK_AGE_DAYS, Quantity};

use super::{
    identity::{DerivedId, ImportedEntry},
    messages::Messages,
    options::ImportOptions,
    submission::{Submission, SubmissionState},
};

/// Adds an error for each of `new_entries` whose effect an entry of a later date has had, or which would undo one.
pub(super) fn check_order(
    new_entries: &[&ImportedEntry],
    submissions: &[Submission],
    options: &ImportOptions,
    ignore_later_counts: bool,
    messages: &mut Messages,
) {
    let submissions = Vec::from_iter(submissions.iter().filter(|it| it.state == SubmissionState::Accepted));
    let counts = Vec::from_iter(submissions.iter().copied().filter(|it| it.request.kind == EntryKind::Count));
    for entry in new_entries.iter().filter(|entry| entry.request.kind == EntryKind::Count) {
        let Some(date) = entry.date else { continue };
        let result = match entry.request.book_quantity {
            None => check_later_movements(&entry.request, date, &submissions),
            Some(_) if ignore_later_counts => Ok(()),
            Some(_) => check_later_counts(&entry.request, date, &counts, options),
        };
        messages.record_result(entry.line, result);
    }
    if !ignore_later_counts {
        check_counted_movements(new_entries, &counts, options, messages);
    }
}

/// Fails if a count without `book_quantity` would overwrite the movements since its `date`.
fn check_later_movements(count: &EntryRequest, date: Date, submissions: &[&Submission]) -> Result<(), String> {
    // A depot that enters its records from before the ledger books all of them after their dates.
    let was_recording = submissions.iter().any(|submission| submission.date <= date);
    let movement = submissions.iter().find(|Submission { request, date: booking_date, .. }| {
        *booking_date > date
            && (was_recording || !matches!(request.kind, EntryKind::Receive | EntryKind::Count))
            && iter_quantities(request, count).next().is_some()
    });
    movement.map_or(Ok(()), |Submission { id, date: booking_date, .. }| {
        Err(format!(
            "the count of {date} would overwrite entry {id:?} of {booking_date}; add a column book_quantity with the \
             ledger's stock at the time of the count"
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

/// Adds an error for each movement that is older than a count which found most of the file's change to its goods.
fn check_counted_movements(
    entries: &[&ImportedEntry],
    counts: &[&Submission],
    options: &ImportOptions,
    messages: &mut Messages,
) {
    let mut counts_by_line = HashMap::new();
    for count in counts.iter().filter(|count| count.count_difference.is_some_and(|difference| difference != 0)) {
        let count_date = DerivedId::parse(&count.id).and_then(|id| id.date).unwrap_or(count.date);
        let earlier_entries = entries.iter().filter(|entry| entry.date.is_some_and(|date| date < count_date));
        let changes = earlier_entries.map(|entry| (entry.line, sum_change(&entry.request, &count.request)));
        let changes = Vec::from_iter(changes.filter(|(_, change)| *change != 0));
        let total_change: i128 = changes.iter().map(|(_, change)| change).sum();
        let difference = i128::from(count.count_difference.unwrap_or(0));
        if 2 * difference * total_change.signum() > total_change.abs() {
            counts_by_line.extend(changes.into_iter().map(|(line, _)| (line, *count)));
        }
    }
    for (line, count) in counts_by_line {
        let message = format!(
            "the row is older than {}, whose difference may be these goods; reverse that count, import, and count \
             again, or pass --ignore-later-counts if the difference had another cause",
            count.describe(options.catalog.as_ref())
        );
        messages.add_error(line, message);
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
