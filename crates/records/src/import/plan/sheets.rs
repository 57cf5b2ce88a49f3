//! Decides of which earlier sheets a file without ids is a version. The file must account for their entries.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use serde_json::json;
use slotledger_ledger::{Answer, Question};

use super::{claims::Claims, history::BookedLine, source::SourceName, submission::SubmissionState};
use crate::import::{
    answers::{Answers, SourceKind},
    map::identity::FileIdentity,
};

/// The most other sources that the question offers.
const MAX_SOURCE_COUNT: usize = 5;

#[derive(Default)]
pub(super) struct SheetChoice {
    /// The sheets of which the file is a version.
    pub sheets: BTreeSet<usize>,
    /// The sheets of its source that the user has declared to be other ones.
    pub previous_sheets: BTreeSet<usize>,
    /// Whether the file is a log whose one date is that of its last rows.
    pub ignores_dates: bool,
    /// Whether `sheets` has the last sheet of the source only because the user calls the file a correction.
    pub is_assumed: bool,
    /// The answer to remember.
    pub new_kind: Option<SourceKind>,
    /// If there is one, the other fields are provisional.
    pub question: Option<Question>,
}

/// How the rows of a file recur in a sheet, apart from their dates.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Overlap {
    None,
    Partial,
    /// One has all rows of the other.
    Subset,
    Equal,
}

pub(super) fn choose_sheets(claims: &Claims, file: &FileIdentity, name: &SourceName, answers: &Answers) -> SheetChoice {
    let history = &claims.history;
    let entries = || claims.rows.iter().map(|row| row.entry).chain(&file.cancelled_entries);
    let dates = FxHashSet::from_iter(entries().filter_map(|entry| entry.date));
    let has_row_dates = file.has_date_column && !dates.is_empty();
    let own_notes = history.notes.iter().filter(|note| name.is_shared_with(&note.source));
    let remembered_kind = own_notes.filter_map(|note| note.source_kind).next_back();
    let mut choice = SheetChoice {
        sheets: history.sheets_by_version.get(file.hash.as_str()).copied().into_iter().collect(),
        ignores_dates: !has_row_dates && answers.source_kind.or(remembered_kind) == Some(SourceKind::Log),
        new_kind: (answers.source_kind)
            .filter(|&kind| !has_row_dates && kind != SourceKind::Correction && Some(kind) != remembered_kind),
        ..SheetChoice::default()
    };
    let has_ids = !file.row_ids.is_empty() || claims.rows.iter().any(|row| row.has_id());
    let own_sources = history.iter_sources().filter(|source| name.is_shared_with(source));
    let own_sheets = BTreeSet::from_iter(own_sources.map(|source| history.sheets_by_version[source.file.as_str()]));
    let is_own = |booked: &&BookedLine| booked.sheet.is_some_and(|sheet| own_sheets.contains(&sheet));
    let own_lines = Vec::from_iter(history.lines.iter().filter(is_own));
    // The entries of a sheet whose rows were all corrected have no lines.
    let own_entries = history.submissions.iter().enumerate().filter_map(|(index, submission)| {
        let source = submission.source.as_ref().filter(|source| name.is_shared_with(source))?;
        Some((index, history.sheets_by_version[source.file.as_str()]))
    });
    let last_line = own_lines.last().and_then(|booked| Some((booked.entry_index, booked.sheet?)));
    let last_sheet = own_entries.chain(last_line).max().map(|(_, sheet)| sheet);
    // A version whose import was stopped after its note may have no line.
    let is_known = own_lines.iter().any(|booked| booked.sheet.is_some_and(|sheet| choice.sheets.contains(&sheet)));
    if has_ids || is_known {
        choice.sheets.extend(last_sheet.filter(|_| !is_known && answers.source_kind == Some(SourceKind::Correction)));
        if remembered_kind == Some(SourceKind::Sheet) && dates.is_empty() {
            choice.previous_sheets = own_sheets;
        }
        return choice;
    }
    // A count replaces the one before, so it is never booked beside it.
    let has_only_counts = entries().all(|entry| entry.is_count()) && entries().next().is_some();
    let Some(last_sheet) = last_sheet else {
        if dates.is_empty() && !has_only_counts && answers.source.is_none() {
            choice.question = ask_for_source(claims, file, name);
        }
        return choice;
    };
    let dated_lines = own_lines
        .iter()
        .filter(|booked| booked.iter_forms().any(|form| form.date.is_some_and(|date| dates.contains(&date))));
    let dated_sheets = BTreeSet::from_iter(dated_lines.filter_map(|booked| booked.sheet));
    if !dated_sheets.is_empty() && answers.source_kind != Some(SourceKind::Sheet) {
        choice.sheets.extend(dated_sheets);
        return choice;
    }
    let overlaps = measure_overlaps(claims, &own_lines, name);
    let last_overlap = overlaps.get(&last_sheet).copied().unwrap_or(Overlap::None);
    let equal_sheet = overlaps.iter().filter(|(_, overlap)| **overlap == Overlap::Equal).map(|(sheet, _)| *sheet).max();
    let is_ambiguous = match (has_row_dates, dates.is_empty(), remembered_kind) {
        _ if has_only_counts => false,
        (false, _, Some(SourceKind::Log)) => false,
        (false, true, None) => true,
        (false, true, _) | (false, false, None) => last_overlap >= Overlap::Partial || equal_sheet.is_some(),
        _ => last_overlap >= Overlap::Subset || equal_sheet.is_some(),
    };
    let default_kind = remembered_kind.filter(|_| !has_row_dates).unwrap_or(SourceKind::Sheet);
    choice.is_assumed = answers.source_kind == Some(SourceKind::Correction) && dates.is_empty();
    let kind = answers.source_kind.or((!is_ambiguous).then_some(default_kind));
    choice.question = kind.is_none().then(|| ask_for_kind(name, has_row_dates));
    match kind {
        Some(SourceKind::Sheet) if dates.is_empty() && !has_only_counts => choice.previous_sheets = own_sheets,
        Some(SourceKind::Sheet) => {}
        Some(SourceKind::Log) => choice.sheets.extend([last_sheet]),
        _ => choice.sheets.extend(equal_sheet.filter(|_| last_overlap < Overlap::Subset).or(Some(last_sheet))),
    }
    choice
}

fn measure_overlaps(claims: &Claims, lines: &[&BookedLine], name: &SourceName) -> FxHashMap<usize, Overlap> {
    let mut row_counts = FxHashMap::<_, usize>::default();
    for row in &claims.rows {
        *row_counts.entry((row.line.subject, row.line.get_base_units())).or_default() += 1;
    }
    // By sheet: its number of lines, and how many of them recur.
    let (mut sheet_counts, mut line_counts) =
        (FxHashMap::<_, (usize, usize)>::default(), FxHashMap::<_, usize>::default());
    for booked in lines.iter().filter(|booked| !booked.is_detached(&name.hash)) {
        let key = (booked.line.subject, booked.line.get_base_units());
        let occurrence = *line_counts.entry((booked.sheet, key)).and_modify(|count| *count += 1).or_insert(1);
        let recurs = row_counts.get(&key).is_some_and(|&row_count| occurrence <= row_count);
        let (line_count, shared_count) = sheet_counts.entry(booked.sheet).or_default();
        // The user has reversed the entry of a row that the file corrects.
        *line_count += usize::from(recurs || booked.submission.state != SubmissionState::Reversed);
        *shared_count += usize::from(recurs);
    }
    let overlaps = sheet_counts.into_iter().filter_map(|(sheet, (line_count, shared_count))| {
        let overlap = match (shared_count == line_count, shared_count == claims.rows.len()) {
            _ if shared_count == 0 => Overlap::None,
            (true, true) => Overlap::Equal,
            (false, false) => Overlap::Partial,
            _ => Overlap::Subset,
        };
        Some((sheet?, overlap))
    });
    overlaps.collect()
}

fn ask_for_kind(name: &SourceName, has_row_dates: bool) -> Question {
    let answers = [
        ("It is a log: each version has the earlier rows again, and adds new ones", "log"),
        ("It is the next sheet: all its rows are new events, and I reverse an entry before I correct its row", "sheet"),
        ("It corrects the earlier file", "correction"),
    ];
    let answers = answers.into_iter().skip(has_row_dates.into());
    let relation =
        if has_row_dates { "has the rows of an earlier one with other dates" } else { "differs from the last one" };
    Question::new(
        "source_kind",
        format!("This file of the source {:?} {relation}, and its rows have no ids. What is it?", name.label),
        answers.map(|(label, kind)| Answer::new(label, json!({"source_kind": kind}))),
    )
}

/// Returns the question for the source of a file without ids and dates, if other sources have its columns.
fn ask_for_source(claims: &Claims, file: &FileIdentity, name: &SourceName) -> Option<Question> {
    let sources =
        claims.history.lines.iter().rev().filter(|booked| booked.submission.state != SubmissionState::Rejected);
    let sources =
        sources.filter_map(|booked| booked.source).filter(|source| source.columns.as_ref() == Some(&file.column_hash));
    let mut names = FxHashSet::default();
    let labels = sources.filter(|source| names.insert(&source.name)).filter_map(|source| source.get_label());
    let mut answers = Vec::from_iter(labels.take(MAX_SOURCE_COUNT).map(|label| {
        let description = if label.starts_with('#') { "a file that an earlier release imported" } else { "the file" };
        Answer::new(
            format!("It corrects or continues {description} {label:?}"),
            json!({"source": label, "source_kind": "correction"}),
        )
    }));
    if answers.is_empty() {
        return None;
    }
    answers.insert(0, Answer::new("It is a file of its own", json!({"source": name.label})));
    let text =
        "The file has neither ids nor dates, and earlier files had the same columns. Is it a version of one of them?";
    Some(Question::new("source", text, answers))
}
