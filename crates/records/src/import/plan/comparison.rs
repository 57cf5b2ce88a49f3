//! Finds the booked line that each row of a file stands for, or may stand for.

use rustc_hash::{FxHashMap, FxHashSet};
use slotledger_ledger::{Date, EntryKind, EntryRequest};

use super::{
    claims::{Claims, RowLine},
    history::BookedLine,
    line::{Line, hash_key},
    sheets::Scope,
    source::RowSource,
    submission::SubmissionState,
};
use crate::import::{
    answers::Answers,
    map::{
        identity::{KOBO_ID_PREFIX, append_goods, has_separate_lines},
        options::DepotState,
    },
    read::words::normalize_key,
};
use crate::report::Month;

/// A supplier may reuse the number of a delivery note after this many days.
const MAX_DELIVERY_NOTE_DAYS: u16 = 31;
/// A truck's number may serve as the reference of each of its weekly loads.
const MAX_WAYBILL_DAYS: u16 = 6;

/// Pairs the rows with the lines that are booked under their ids, and adds the sheets of those to `scope`.
pub(super) fn compare_ids<'a>(claims: &mut Claims<'a>, scope: &mut Scope<'a>, depot: &DepotState) {
    // The first line of a document has its bare id, and a later version may have another line first.
    let hash_line_id =
        |id: &str, line: &Line| has_separate_lines(line.kind).then(|| hash_key(append_goods(id, line.request)));
    let list_row_keys = |row: &RowLine| {
        let id = row.entry.get_submission_id();
        // Release 0.1.0 took the bare number of a KoboToolbox submission for its id.
        let bare_id = id.replacen(KOBO_ID_PREFIX, "", 1);
        let keys = [&id, &bare_id].into_iter().chain(&row.entry.identity.uuid_hash).map(hash_key);
        Vec::from_iter(hash_line_id(&id, &row.line).into_iter().chain(keys))
    };
    let list_booked_keys = |booked: &BookedLine| {
        let is_released = !booked.is_standing() && booked.is_detached(&scope.name.hash);
        let ids = booked.ids.iter().map(|id| &**id).chain(booked.uuid_hash);
        let line_keys = booked.ids.iter().filter_map(|id| hash_line_id(id, &booked.line));
        Vec::from_iter(ids.map(hash_key).chain(line_keys).filter(|_| !is_released))
    };
    for is_detached in [false, true] {
        claims.claim_lines(list_row_keys, list_booked_keys, |row, booked| {
            booked.is_detached(&scope.name.hash) == is_detached
                // A derived id shows only where a release that recorded no source booked the row.
                && (row.has_id() || booked.source.is_none())
                && row.is_equal(booked)
                && !is_charged_later(row, booked, depot)
        });
    }
    for is_same_item in [true, false] {
        let row_indexes = claims.claim_lines(list_row_keys, list_booked_keys, |row, booked| {
            row.has_id() && booked.is_standing() && (!is_same_item || row.line.subject[1] == booked.line.subject[1])
        });
        row_indexes.into_iter().for_each(|index| claims.rows[index].is_changed = true);
    }
    // A basket or a convoy has gained a line.
    let standing_entries = claims.iter_pairs().filter(|(row, booked)| row.has_id() && booked.is_standing());
    let booked_ids = FxHashSet::from_iter(standing_entries.map(|(row, _)| row.entry).map(|entry| entry.id.as_str()));
    for row in claims.rows.iter_mut().filter(|row| row.is_open() && booked_ids.contains(row.entry.id.as_str())) {
        row.is_changed = true;
    }
    claims.rows.iter_mut().for_each(|row| row.has_used_id = row.is_changed);
    // A file may have only the rejected rows of another.
    let lines = claims.history.lines.iter().zip(&claims.is_claimed).filter(|(booked, is_claimed)| {
        (**is_claimed || scope.has_id(booked))
            && (booked.submission.state != SubmissionState::Rejected
                || booked.source.is_some_and(|it| it.name == scope.name.hash))
    });
    let sheets = Vec::from_iter(lines.filter_map(|(booked, _)| booked.sheet));
    scope.sheets.extend(sheets);
}

/// Returns whether `row` is an issue of an earlier ration period, and an import charged `booked` to the present one.
fn is_charged_later(row: &RowLine, booked: &BookedLine, depot: &DepotState) -> bool {
    let period = depot.ration_periods.get(row.line.item).filter(|_| row.line.request.household.is_some());
    let (start_date, submitted_on) = (period.map(|period| period.start), booked.submission.submitted_on);
    booked.linked_line.is_none()
        && booked.source.is_some()
        && booked.line.date.is_none()
        && row.line.date.zip(start_date).is_some_and(|(date, start)| date < start && start <= submitted_on)
}

/// Pairs the rows without ids that pass `is_row` with the equal lines in `scope`.
pub(super) fn compare_contents(
    claims: &mut Claims,
    scope: &Scope,
    depot: &DepotState,
    is_row: impl Fn(&RowLine) -> bool,
) {
    for is_standing in [true, false] {
        claims.claim_equal_lines(
            |row| !row.has_id() && is_row(row),
            |booked| booked.is_standing() == is_standing && scope.contains(booked),
            |row, booked| !is_charged_later(row, booked, depot),
        );
    }
}

/// Withdraws each claim on a reversed or rejected entry whose row is to be booked again: because the user says so, or
/// because another line of that entry has changed.
pub(super) fn release_void_entries(claims: &mut Claims, scope: &Scope, answers: &Answers) {
    let void_lines = claims.iter_free_lines().filter(|booked| !booked.is_standing() && scope.contains(booked));
    let changed_indexes = FxHashSet::from_iter(void_lines.map(|booked| booked.entry_index));
    claims.release_rows(|row, booked| {
        let is_new = answers.new_lines.contains(&row.entry.line);
        booked.is_some_and(|booked| match booked.submission.state {
            SubmissionState::Accepted => is_new && booked.linked_line.is_some(),
            SubmissionState::Rejected if answers.retry_rejected => true,
            _ => is_new || changed_indexes.contains(&booked.entry_index),
        })
    });
    // People reverse a count in order to import it again after other rows.
    for row in claims.rows.iter_mut().filter(|row| row.entry.is_count()) {
        let booked = row.booked_index.map(|index| &claims.history.lines[index]);
        row.is_matching |=
            booked.is_some_and(|it| it.submission.state == SubmissionState::Reversed && it.linked_line.is_none());
    }
}

/// Pairs the open rows with the lines from elsewhere that have their date, kind, item and party.
pub(super) fn find_matching_lines(claims: &mut Claims, scope: &Scope, depot: &DepotState, answers: &Answers) {
    // A count with a cut-off has the same effect however often it is booked.
    let is_row =
        |row: &RowLine| !answers.new_lines.contains(&row.entry.line) && row.line.request.after_sequence.is_none();
    let is_foreign = |booked: &BookedLine| {
        let may_be_row = booked.source.is_some() || !booked.submission.has_random_id();
        let is_candidate = match booked.submission.state {
            SubmissionState::Accepted => true,
            // The user may have reversed it after the import of another copy.
            SubmissionState::Reversed => may_be_row && booked.detached_by.is_empty(),
            _ => false,
        };
        is_candidate && !scope.contains(booked)
    };
    // The user has stated that the other sources with these columns are other events. Only a copy prompts a question.
    let is_other_sheet = |booked: &BookedLine| {
        !scope.is_in_sheets(booked)
            && booked.source.is_some_and(|it| {
                it.label.is_some() && it.has_columns_of(scope.file) && !scope.file.has_cells_of(&it.file)
            })
    };
    let may_be_same_day = |row: &RowLine, booked: &BookedLine| {
        let is_live = booked.submission.is_live() && !booked.submission.has_lost_source();
        (!is_live || row.line.date.is_none_or(|date| booked.list_dates().any(|other| other == date)))
            && (row.has_id() || row.line.date.is_some() || !is_other_sheet(booked))
    };
    // Two ids name two events, unless one has left the file.
    let lacks_id = |booked: &BookedLine| is_foreign(booked) && !booked.has_row_id;
    let is_removed = |booked: &BookedLine| booked.is_standing() && scope.contains(booked);
    let mut row_indexes = Vec::new();
    for is_same_item in [true, false] {
        row_indexes.extend(claims.claim_lines(
            |row| {
                Vec::from_iter(answers.booked_as.iter().filter(|(line, _)| *line == row.entry.line).map(|(_, it)| *it))
            },
            |booked| booked.submission.sequence,
            |row, booked| !is_same_item || row.line.subject[1] == booked.line.subject[1],
        ));
    }
    row_indexes.extend(claims.claim_same_cells(is_row, is_foreign, may_be_same_day));
    // A pair with a row of another file makes the two files versions of each other, so it is the last resort.
    for (has_id, has_source) in [(false, false), (true, false), (false, true), (true, true)] {
        row_indexes.extend(claims.claim_equal_lines(
            |row| is_row(row) && row.has_id() == has_id,
            |booked| {
                booked.source.is_some() == has_source
                    && if has_id { lacks_id(booked) || is_removed(booked) } else { is_foreign(booked) }
            },
            may_be_same_day,
        ));
    }
    // A spreadsheet drops the leading zeros of an id, and one waybill is one load.
    let list_name_keys = |line: &Line, id: Option<&str>| {
        let names = id.map(|id| id.trim_start_matches('0')).into_iter().chain(line.request.reference.as_deref());
        Vec::from_iter(names.map(|name| hash_key((line.subject, name))))
    };
    row_indexes.extend(claims.claim_lines(
        |row| if is_row(row) { list_name_keys(&row.line, row.has_id().then_some(&row.entry.id)) } else { Vec::new() },
        |booked| {
            let id = booked.ids.first().map(|id| &**id);
            if is_foreign(booked) && booked.is_standing() { list_name_keys(&booked.line, id) } else { Vec::new() }
        },
        |row, booked| row.may_have_date(booked.line.date, booked),
    ));
    for has_id in [false, true] {
        row_indexes.extend(claims.claim_lines(
            |row| {
                let key = hash_key((row.line.subject, row.line.date.unwrap_or(depot.date)));
                // Another figure is another count, which replaces the first.
                (is_row(row) && row.has_id() == has_id && !row.entry.is_count()).then_some(key)
            },
            |booked| {
                let is_candidate = booked.is_standing()
                    && !is_other_sheet(booked)
                    && if has_id { lacks_id(booked) } else { is_foreign(booked) };
                Vec::from_iter(
                    booked.list_dates().filter(|_| is_candidate).map(|date| hash_key((booked.line.subject, date))),
                )
            },
            |row, booked| row.line.has_same_subject(&booked.line),
        ));
    }
    row_indexes.extend(claims.claim_lines(
        |row| hash_delivery_note(&row.line).filter(|_| is_row(row)),
        |booked| {
            let is_candidate = is_foreign(booked) && booked.is_standing() && !is_other_sheet(booked);
            is_candidate.then(|| hash_delivery_note(&booked.line)).flatten()
        },
        may_be_same_delivery,
    ));
    if let Some(sheet) = find_redated_sheet(claims, scope).filter(|_| answers.new_lines.is_empty()) {
        for has_quantity in [true, false] {
            row_indexes.extend(claims.claim_lines(
                |row| Some(hash_goods(&row.line, has_quantity)),
                |booked| {
                    (booked.is_standing() && booked.sheet == Some(sheet))
                        .then(|| hash_goods(&booked.line, has_quantity))
                },
                |_, _| true,
            ));
        }
    }
    for row_index in row_indexes {
        let row = &mut claims.rows[row_index];
        let booked = row.booked_index.map(|index| &claims.history.lines[index]);
        let is_equal = booked.is_some_and(|booked| row.is_equal(booked) && !is_scan_booked_later(row, booked, depot));
        (row.is_matching, row.is_changed) = (true, !is_equal);
    }
}

/// Returns whether `booked` is a scan that committed in a later ration period or month than that of `row`.
fn is_scan_booked_later(row: &RowLine, booked: &BookedLine, depot: &DepotState) -> bool {
    let (commit_date, period) = (booked.submission.date, depot.ration_periods.get(row.line.item));
    let is_earlier = |date: Date| {
        Month::from(date) < Month::from(commit_date)
            || period.is_some_and(|it| date < it.start && it.start <= commit_date)
    };
    booked.line.kind == EntryKind::Issue
        && booked.submission.is_live()
        && !booked.submission.has_lost_source()
        && booked.linked_line.is_none()
        && row.line.date.is_some_and(is_earlier)
}

/// Hashes the goods of `line` with its waybill or its reference, if it has either.
fn hash_delivery_note(line: &Line) -> Option<u64> {
    let EntryRequest { waybill, reference, .. } = line.request;
    let reference = reference.as_deref().filter(|_| waybill.is_none()).map(normalize_key);
    (waybill.is_some() || reference.is_some()).then(|| hash_key((hash_goods(line, true), waybill, reference)))
}

/// Returns whether `row` and `booked`, which have one delivery note, name no two senders and have about the same date.
fn may_be_same_delivery(row: &RowLine, booked: &BookedLine) -> bool {
    let max_day_count = if row.line.kind == EntryKind::Receive { MAX_DELIVERY_NOTE_DAYS } else { MAX_WAYBILL_DAYS };
    let is_near = |date: Date, other: Date| date.max(other).count_days_since(date.min(other)) <= max_day_count;
    row.line.request.counterparty.zip(booked.line.request.counterparty).is_none_or(|(depot, other)| depot == other)
        && row.line.date.is_some_and(|date| booked.list_dates().any(|other| is_near(date, other)))
}

/// Hashes the kind, the item and the party of `line`, and its quantity if `has_quantity`.
fn hash_goods(line: &Line, has_quantity: bool) -> u64 {
    hash_key((line.subject, line.get_base_units().filter(|_| has_quantity)))
}

/// Returns the sheet of which a new file may correct the date, although the user's rule takes it for another sheet. Three
/// quarters of each one's rows are in the other, the file has one date, and the file's date does not follow the booking of that sheet.
/// If the file has the name of that sheet's file and an earlier date, their quantities may differ.
fn find_redated_sheet<'a>(claims: &Claims<'a>, scope: &Scope) -> Option<&'a str> {
    // One row alone often repeats, as a generator's daily fuel does.
    let date = claims.rows.get(1)?.line.date.filter(|_| scope.sheets.is_empty() && !scope.is_named)?;
    if !claims
        .rows
        .iter()
        .all(|row| row.is_open() && !row.has_id() && row.line.date == Some(date) && !row.entry.is_count())
    {
        return None;
    }
    // Daily sheets may be typed into one file, but their dates then rise.
    let is_overwritten = |source: &RowSource| scope.file.has_name_of(&source.file) && source.date > Some(date);
    find_similar_sheet(claims, scope, date, |_| true, true)
        .or_else(|| find_similar_sheet(claims, scope, date, is_overwritten, false))
}

/// Returns the sheet that shares most lines with the file, and at least three quarters of each one's. It considers the lines
/// that were booked from `date` on, and whose source passes `is_candidate`.
fn find_similar_sheet<'a>(
    claims: &Claims<'a>,
    scope: &Scope,
    date: Date,
    is_candidate: impl Fn(&RowSource) -> bool,
    has_quantity: bool,
) -> Option<&'a str> {
    let get_key = |line: &Line| hash_goods(line, has_quantity);
    let mut row_counts = FxHashMap::<_, usize>::default();
    claims.rows.iter().for_each(|row| *row_counts.entry(get_key(&row.line)).or_default() += 1);
    let mut keys_by_sheet = FxHashMap::<_, Vec<_>>::default();
    for booked in claims.history.lines.iter().filter(|it| it.is_standing() && date <= it.submission.date) {
        if let Some(sheet) =
            booked.sheet.filter(|_| booked.source.is_some_and(|it| it.has_columns_of(scope.file) && is_candidate(it)))
        {
            keys_by_sheet.entry(sheet).or_default().push(get_key(&booked.line));
        }
    }
    let candidates = keys_by_sheet.into_iter().filter_map(|(sheet, mut keys)| {
        keys.sort_unstable();
        let count_shared =
            |equal_keys: &[u64]| row_counts.get(&equal_keys[0]).map_or(0, |&it| equal_keys.len().min(it));
        let shared_count: usize = keys.chunk_by(PartialEq::eq).map(count_shared).sum();
        let row_count = keys.len().max(claims.rows.len());
        (4 * shared_count >= 3 * row_count).then_some((row_count - shared_count, sheet))
    });
    candidates.min().map(|(_, sheet)| sheet)
}

/// Pairs the open rows with the standing lines of their sheets from which they differ in one respect, and then with
/// those that have lost their rows before.
pub(super) fn find_changed_lines(claims: &mut Claims, scope: &Scope, answers: &Answers) {
    const FIELD_COUNT: usize = 5;
    let create_key = |line: &Line, masked_index: usize, has_date: bool| {
        let [kind, item, party] = line.subject;
        let mut fields: [u64; FIELD_COUNT] =
            [hash_key(line.get_base_units()), hash_key(line.date.filter(|_| has_date)), item, party, kind];
        fields[masked_index] = 0;
        hash_key(fields)
    };
    // Lines that belong together by their ids are paired already, except the cells of one tally row.
    let row_ids: FxHashMap<_, _> = (claims.rows.iter().filter(|row| row.has_id() && scope.file.is_tally))
        .filter_map(|row| Some((row.entry.line, row.entry.id.strip_suffix(row.line.item)?)))
        .collect();
    let is_same_row = |row: &RowLine, booked: &BookedLine| {
        row_ids.get(&row.entry.line).is_some_and(|row_id| booked.ids.iter().any(|id| id.starts_with(row_id)))
    };
    for (has_date, masked_index) in
        [true, false].into_iter().flat_map(|it| (0..FIELD_COUNT).map(move |index| (it, index)))
    {
        let row_indexes = claims.claim_lines(
            |row| {
                let is_row = (!row.has_id() || scope.file.is_tally) && !answers.new_lines.contains(&row.entry.line);
                is_row.then(|| create_key(&row.line, masked_index, has_date))
            },
            |booked| {
                let is_comparable = has_date || booked.line.date.is_none() || !scope.file.has_date_column;
                (booked.is_standing() && is_comparable && (scope.contains(booked) || scope.is_in_sheets(booked)))
                    .then(|| create_key(&booked.line, masked_index, has_date))
            },
            |row, booked| {
                // The row of a kept entry may return corrected, but its event preceded that entry.
                let may_be_row = scope.contains(booked) || row.line.date.is_none_or(|it| it <= booked.submission.date);
                may_be_row && (!row.has_id() || is_same_row(row, booked))
            },
        );
        row_indexes.into_iter().for_each(|index| claims.rows[index].is_changed = true);
    }
    // The row of a kept entry may return with any corrections, so only a date from its booking on shows another event.
    let row_indexes = claims.claim_lines(
        |row| (!row.has_id() && !answers.new_lines.contains(&row.entry.line)).then_some(row.line.subject[0]),
        |booked| {
            (booked.is_standing() && scope.is_in_sheets(booked) && !scope.contains(booked))
                .then_some(booked.line.subject[0])
        },
        |row, booked| row.line.date.is_some_and(|date| date < booked.submission.date || Some(date) == booked.line.date),
    );
    row_indexes.into_iter().for_each(|index| claims.rows[index].is_changed = true);
}
