//! The questions about rows that may be booked already, and about entries that have lost their row.

use rustc_hash::{FxHashMap, FxHashSet};
use slotledger_ledger::{Catalog, EntryKind, Question};

use super::{
    claims::{Claims, RowLine},
    comparison::Scope,
    history::BookedLine,
    line::Line,
    submission::describe_request,
};
use crate::import::{answers::create_question, messages::format_list};

/// Returns text such as `line 4 (receive, 40 l of diesel)`.
pub(super) fn describe_row(row: &RowLine, catalog: &Catalog) -> String {
    let date = row.entry.date.map(|date| format!(" of {date}")).unwrap_or_default();
    format!("line {}{date} ({})", row.entry.line, describe_request(&row.entry.request, catalog))
}

/// Describes each row that passes `is_listed`, with `relation` to the entry that it has claimed.
pub(super) fn describe_pairs(
    claims: &Claims,
    is_listed: impl Fn(&RowLine) -> bool,
    relation: &str,
    catalog: &Catalog,
) -> Vec<String> {
    let mut descriptions = Vec::from_iter(claims.rows.iter().filter(|row| is_listed(row)).map(|row| {
        let entry = row.booked_index.map(|index| claims.history.lines[index].submission.describe(catalog));
        let entry =
            entry.unwrap_or_else(|| format!("the entry with the id {:?}, which lacks one of its lines", row.entry.id));
        format!("{} {relation} {entry}", describe_row(row, catalog))
    }));
    descriptions.dedup();
    descriptions
}

pub(super) fn describe_entries(lines: &[&BookedLine], catalog: &Catalog) -> Vec<String> {
    let mut entry_indexes = FxHashSet::default();
    lines
        .iter()
        .filter(|booked| entry_indexes.insert(booked.entry_index))
        .map(|booked| booked.submission.describe(catalog))
        .collect()
}

pub(super) fn ask_about_matching_rows(descriptions: &[String]) -> Question {
    let text = format!(
        "These rows may be booked already, at the counter or from another file:{}\nAre they the same events? If only some \
         are, answer yes, and name the others with --new-lines LINE,LINE. If a row is another entry, pass \
         --booked-as LINE=NUMBER.",
        format_list(descriptions.iter().cloned())
    );
    let answers = [("Yes, they are the same events", "skip"), ("No, they are all new events", "book")];
    create_question("matching_rows", text, &answers)
}

/// With `has_used_id`, a changed row has the id of its entry, so it cannot be a new event.
pub(super) fn ask_about_changed_rows(descriptions: &[String], has_used_id: bool) -> Question {
    let advice = match has_used_id {
        true => "If they are other events that reuse the ids, give them new ids, or pass --id-prefix.",
        false => "If the file is a second sheet without ids, pass --source-kind sheet.",
    };
    let text = format!(
        "The file differs from what is booked:{}\nWhich is right? {advice} If only some of the entries are wrong, reverse those \
         first.",
        format_list(descriptions.iter().cloned())
    );
    let answers = [
        ("The file: reverse these entries, and book the changed rows", "reverse"),
        ("The ledger: keep these entries, and ignore the changed rows", "skip"),
        ("Both: keep these entries, and book the changed rows as new events", "book"),
    ];
    create_question("changed_rows", text, &answers[..if has_used_id { 2 } else { 3 }])
}

/// Returns the standing lines without a recorded source that may be removed or corrected rows of the file, the likeliest
/// first. There are none unless the file matches such a line, or `is_correction`.
pub(super) fn list_unmatched_lines<'c, 'a>(
    claims: &'c Claims<'a>,
    scope: &Scope,
    is_correction: bool,
) -> Vec<&'c BookedLine<'a>> {
    let own_notes = claims.history.notes.iter().filter(|note| note.source.name == scope.name.hash);
    let checked_sequence = own_notes.filter_map(|note| note.checked_sequence).max();
    let is_unnamed = |booked: &BookedLine| booked.source.is_none() && booked.submission.has_lost_source();
    let candidates = claims.iter_free_lines().filter(|booked| {
        booked.is_standing()
            && booked.line.kind != EntryKind::Reverse
            && booked.submission.sequence > checked_sequence
            && booked.source.is_none()
            && !booked.submission.has_random_id()
            && !scope.contains(booked)
    });
    let mut candidates = Vec::from_iter(candidates);
    // Releases 0.1.0 and 0.2.0 recorded only the id of a row that has one.
    let id_matches = claims.iter_pairs().filter(|(row, booked)| booked.source.is_none() && !row.is_matching);
    let mut matches = Vec::from_iter(id_matches.map(|(_, booked)| booked.entry_index));
    candidates.retain(|booked| !matches.is_empty() || is_unnamed(booked));
    matches.extend(
        claims.iter_pairs().filter(|(_, booked)| booked.submission.has_lost_source()).map(|(_, it)| it.entry_index),
    );
    let open_rows =
        claims.rows.iter().filter(|row| row.is_open() && row.line.request.after_sequence.is_none()).map(|row| row.line);
    let cancelled_rows = scope.file.cancelled_entries.iter().flat_map(|it| Line::split_request(&it.request, it.date));
    let mut first_dates = FxHashMap::default();
    for line in open_rows.chain(cancelled_rows) {
        first_dates.entry(line.subject).and_modify(|date| *date = line.date.min(*date)).or_insert(line.date);
    }
    let may_be_edited = |booked: &BookedLine| {
        let last_date = booked.list_dates().last();
        is_unnamed(booked) && first_dates.get(&booked.line.subject).is_some_and(|date| *date <= last_date)
    };
    matches.extend(candidates.iter().filter(|booked| may_be_edited(booked)).map(|booked| booked.entry_index));
    matches.sort_unstable();
    let measure_distance = |booked: &BookedLine| {
        let position = matches.partition_point(|&index| index < booked.entry_index);
        matches.iter().skip(position.saturating_sub(1)).take(2).map(|index| index.abs_diff(booked.entry_index)).min()
    };
    candidates.retain(|_| is_correction || !matches.is_empty());
    candidates.sort_by_cached_key(|booked| measure_distance(booked));
    candidates
}

pub(super) fn ask_about_unmatched_entries(descriptions: &[String]) -> Question {
    let text = format!(
        "The file matches entries whose source is not recorded, because an earlier release imported them or the node lost its \
         disk. These entries have no source either, and no row in the file:{}\nWas any of them a row that has since been \
         removed or corrected?",
        format_list(descriptions.iter().cloned())
    );
    let answers = [
        ("No, they are all right as they are", "keep"),
        ("Yes: import nothing, so that I can reverse it first", "stop"),
    ];
    create_question("unmatched_entries", text, &answers)
}
