//! The questions about rows that may be booked already, and about entries that have lost their row.

use rustc_hash::{FxHashMap, FxHashSet};
use serde_json::json;
use slotledger_ledger::{Answer, Catalog, EntryKind, Question};

use super::{
    claims::{Claims, RowLine},
    history::BookedLine,
    note::ImportNote,
    planner::PlanInput,
    sheets::Scope,
    submission::describe_request,
};
use crate::import::{
    answers::{Answers, create_question},
    messages::format_list,
};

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
        let date = row.entry.date.map(|date| format!(" of {date}")).unwrap_or_default();
        format!("line {}{date} ({}) {relation} {entry}", row.entry.line, describe_request(&row.entry.request, catalog))
    }));
    descriptions.dedup();
    descriptions
}

pub(super) fn describe_entries(lines: &[&BookedLine], catalog: &Catalog) -> Vec<String> {
    let mut entry_indexes = FxHashSet::default();
    let first_lines = lines.iter().filter(|booked| entry_indexes.insert(booked.entry_index));
    first_lines.map(|booked| booked.submission.describe(catalog)).collect()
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
        false => "If the file is a second sheet, pass --source with an unused name.",
    };
    let text = format!(
        "The file differs from what is booked:{}\nWhich is right? {advice} If only some of the entries are wrong, reverse those \
         first. A count sets the whole stock, so put all its bins in one file.",
        format_list(descriptions.iter().cloned())
    );
    let answers = [
        ("The file: reverse these entries, and book the changed rows", "reverse"),
        ("The ledger: keep these entries, and ignore the changed rows", "skip"),
        ("Both: keep these entries, and book the changed rows as new events", "book"),
    ];
    create_question("changed_rows", text, &answers[..if has_used_id { 2 } else { 3 }])
}

/// Returns the standing lines without a recorded source that may be removed or corrected rows of the file, newest first.
pub(super) fn list_unmatched_lines<'c, 'a>(claims: &'c Claims<'a>, scope: &Scope) -> Vec<&'c BookedLine<'a>> {
    let is_own = |note: &ImportNote| note.source.name == scope.name.hash;
    let notes = claims.history.notes.iter();
    let checked_sequence = notes.flat_map(|it| it.final_sequence.max(it.checked_sequence.filter(|_| is_own(it)))).max();
    // Releases 0.1.0 and 0.2.0 recorded only the id of a row that has one, as any program does.
    let has_matching_id = claims.iter_pairs().any(|(row, booked)| booked.source.is_none() && !row.is_matching);
    // A correction of such a file may keep none of its ids.
    let first_source_index = claims.history.submissions.iter().position(|it| it.source.is_some()).unwrap_or(usize::MAX);
    let rows = claims.rows.iter().filter(|row| row.is_open() && row.has_id());
    let mut first_dates = FxHashMap::default();
    for row in rows {
        first_dates
            .entry(row.line.subject[1])
            .and_modify(|date| *date = row.line.date.min(*date))
            .or_insert(row.line.date);
    }
    let may_be_old_row = |booked: &BookedLine| {
        booked.entry_index < first_source_index
            && booked.submission.may_predate_sources
            && first_dates.get(&booked.line.subject[1]).is_some_and(|&date| date <= Some(booked.submission.date))
    };
    Vec::from_iter(claims.iter_free_lines().rev().filter(|booked| {
        booked.is_standing()
            && booked.line.kind != EntryKind::Reverse
            && booked.submission.sequence > checked_sequence
            && booked.source.is_none()
            && (booked.submission.has_lost_source()
                || (has_matching_id || may_be_old_row(booked)) && !booked.submission.has_random_id())
            && !scope.contains(booked)
    }))
}

/// `has_unsourced` and `has_omitted` tell whether `descriptions` has lines of [`list_unmatched_lines`] and [`list_omitted_lines`].
pub(super) fn ask_about_unmatched_entries(descriptions: &[String], has_unsourced: bool, has_omitted: bool) -> Question {
    let causes = [
        (has_unsourced, "have no recorded source, because an earlier release imported them or the node lost its disk"),
        (has_omitted, "lost their rows in an earlier version of the file, and may have returned as new rows"),
    ];
    let cause = Vec::from_iter(causes.into_iter().filter_map(|(applies, text)| applies.then_some(text))).join(", or ");
    let change = if has_unsourced { "removed or corrected" } else { "corrected" };
    let text = format!(
        "These entries {cause}:{}\nWas any of them a row of this file that has since been {change}?",
        format_list(descriptions.iter().cloned())
    );
    let answers = [
        ("No", "keep"),
        ("No, and no other file will correct them: do not ask again", "final"),
        ("Yes: import nothing, so that I can reverse it first", ""),
    ];
    create_question("unmatched_entries", text, &answers)
}

/// Returns the question about the new counts whose goods another sheet has counted on that date, unless bins tell them apart.
pub(super) fn ask_about_recounts(
    claims: &Claims,
    scope: &Scope,
    PlanInput { catalog, depot, .. }: PlanInput,
) -> Option<Question> {
    let counts = claims.history.lines.iter().filter(|it| it.is_standing() && it.line.kind == EntryKind::Count);
    let last_counts: FxHashMap<_, _> = counts.map(|booked| ((booked.line.subject, booked.line.lot), booked)).collect();
    let describe_recount = |row: &RowLine| {
        let booked = last_counts.get(&(row.line.subject, row.line.lot))?;
        let has_bins = !row.entry.bins.is_empty() && booked.source.is_some_and(|source| !source.bins.is_empty());
        let is_of_date = booked.list_dates().any(|date| date == row.line.date.unwrap_or(depot.date));
        (is_of_date && !has_bins && booked.source.is_some() && !scope.contains(booked)).then(|| {
            let count = describe_request(&row.entry.request, catalog);
            format!("line {} ({count}), and {}", row.entry.line, booked.submission.describe(catalog))
        })
    };
    let descriptions = Vec::from_iter(claims.rows.iter().filter(|row| row.is_open()).filter_map(describe_recount));
    let text = format!(
        "These goods have another count of the same date:{}\nA count sets the whole stock. Is this a newer count of all of \
         it?",
        format_list(descriptions.iter().cloned())
    );
    let answers = [
        Answer::new("Yes, it replaces the other count", json!({"is_newer_count": true})),
        Answer::new("No, it is older or of another bin: import nothing, so that I can add up the bins", json!({})),
    ];
    (!descriptions.is_empty()).then(|| Question::new("newer_count", text, answers))
}

/// Returns the question about the new rows of a log that equal the sum of the rows above them.
pub(super) fn ask_about_possible_totals(
    claims: &Claims,
    PlanInput { file, catalog, answers, .. }: PlanInput,
) -> Option<Question> {
    let is_in_question = |line| file.possible_total_lines.contains(&line) && !answers.has_sections;
    let rows = claims.rows.iter().filter(|row| row.is_open() && is_in_question(row.entry.line));
    let mut descriptions = Vec::from_iter(
        rows.map(|row| format!("line {} ({})", row.entry.line, describe_request(&row.entry.request, catalog))),
    );
    descriptions.dedup();
    let text = format!(
        "These rows equal the sum of other rows, so they may be subtotals:{}\nDid the goods of each really move?",
        format_list(descriptions.iter().cloned())
    );
    let answers = [
        Answer::new("Yes, each is an entry", json!({"sections": null})),
        Answer::new("No: import nothing, so that I can remove the subtotals", json!({})),
    ];
    (!descriptions.is_empty()).then(|| Question::new("possible_totals", text, answers))
}

/// Returns the standing lines that an earlier version of the file omitted, and that one of its new rows may correct. A row
/// with a later date than a line's is another event.
pub(super) fn list_omitted_lines<'c, 'a>(
    claims: &'c Claims<'a>,
    scope: &Scope,
    answers: &Answers,
) -> Vec<&'c BookedLine<'a>> {
    let mut first_dates = FxHashMap::default();
    let is_new = |row: &&RowLine| row.is_open() && !row.has_id() && !answers.new_lines.contains(&row.entry.line);
    for RowLine { line, .. } in claims.rows.iter().filter(is_new) {
        first_dates.entry(line.subject[0]).and_modify(|date| *date = line.date.min(*date)).or_insert(line.date);
    }
    Vec::from_iter(claims.iter_free_lines().rev().filter(|booked| {
        booked.is_standing()
            && !booked.is_omitted_permanently
            && scope.is_in_sheets(booked)
            && !scope.contains(booked)
            && first_dates
                .get(&booked.line.subject[0])
                .is_some_and(|&date| date <= booked.line.date.or(Some(booked.submission.date)))
    }))
}
