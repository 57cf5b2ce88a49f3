//! Decides of which earlier sheets a file without ids is a version. The file must account for their entries.

use std::collections::BTreeSet;

use rustc_hash::{FxHashMap, FxHashSet};
use serde_json::json;
use slotledger_ledger::{Answer, Date, Question};

use super::{
    claims::Claims,
    history::{BookedLine, History},
    line::{Line, hash_key},
    source::SourceName,
    submission::SubmissionState,
};
use crate::import::{
    answers::{Answers, SourceKind, create_question},
    map::identity::FileIdentity,
};

/// The most other sources that the question offers.
const MAX_SOURCE_COUNT: usize = 5;

#[derive(Default)]
pub(super) struct SheetChoice {
    /// The sheets of which the file is a version.
    pub sheets: BTreeSet<usize>,
    /// The sheets of its source that are other ones.
    pub previous_sheets: BTreeSet<usize>,
    /// Whether the file is a log whose one date is that of its last rows.
    pub ignores_dates: bool,
    /// Whether `sheets` has the last sheet of the source only because the user calls the file a correction.
    pub is_assumed: bool,
    /// Whether the file may be a second sheet even if all its rows are booked.
    pub may_be_equal_sheet: bool,
    /// The answer to remember.
    pub new_kind: Option<SourceKind>,
    /// If there is one, the other fields are provisional.
    pub question: Option<Question>,
    /// It is due unless rows match those of an earlier sheet, which then is the file's earlier version.
    pub source_question: Option<Question>,
}

/// How a file relates to one earlier sheet of its source.
#[derive(Default)]
struct Comparison {
    line_count: usize,
    /// The number of its lines that recur in the file, apart from their dates.
    shared_count: usize,
    /// Whether a cancelled row of the file has the kind, the item and the party of one of its standing lines.
    has_cancelled_row: bool,
    /// The last date on which one of its standing lines was booked.
    booked_on: Option<Date>,
}

pub(super) fn choose_sheets(claims: &Claims, file: &FileIdentity, name: &SourceName, answers: &Answers) -> SheetChoice {
    let history = &claims.history;
    let entries = || claims.rows.iter().map(|row| row.entry).chain(&file.cancelled_entries);
    let dates = BTreeSet::from_iter(entries().filter_map(|entry| entry.date));
    let has_row_dates = file.has_date_column && !dates.is_empty();
    let own_notes = || history.notes.iter().filter(|note| note.source.name == name.hash);
    let remembered_kind = own_notes().filter_map(|note| note.source_kind).next_back();
    // Otherwise the command repeats the one that imported this version.
    let is_new_sheet = answers.source_kind == Some(SourceKind::Sheet)
        && !own_notes().any(|note| note.source.file == file.hash && note.source_kind == answers.source_kind);
    let mut choice = SheetChoice {
        sheets: history.sheets_by_version.get(file.hash.as_str()).copied().into_iter().collect(),
        ignores_dates: !has_row_dates && answers.source_kind.or(remembered_kind) == Some(SourceKind::Log),
        new_kind: (answers.source_kind)
            .filter(|&kind| is_new_sheet || kind != SourceKind::Correction && Some(kind) != remembered_kind),
        ..SheetChoice::default()
    };
    let has_ids = !file.row_ids.is_empty() || claims.rows.iter().any(|row| row.has_id());
    // A count replaces the one before, so it is never booked beside it.
    let has_only_counts = entries().all(|entry| entry.is_count()) && entries().next().is_some();
    choice.may_be_equal_sheet = !(has_ids || has_only_counts || answers.repeated)
        && matches!(answers.source_kind.or(remembered_kind), None | Some(SourceKind::Sheet));
    let own_sources = history.iter_sources().filter(|source| source.name == name.hash);
    let own_sheets = BTreeSet::from_iter(own_sources.map(|source| history.sheets_by_version[source.file.as_str()]));
    let is_own = |booked: &&BookedLine| booked.sheet.is_some_and(|sheet| own_sheets.contains(&sheet));
    let own_lines = Vec::from_iter(history.lines.iter().filter(is_own));
    // The entries of a sheet whose rows were all corrected have no lines.
    let own_entries = history.submissions.iter().enumerate().filter_map(|(index, submission)| {
        let source = submission.source.as_ref().filter(|source| source.name == name.hash)?;
        Some((index, history.sheets_by_version[source.file.as_str()]))
    });
    let last_line = own_lines.last().and_then(|booked| Some((booked.entry_index, booked.sheet?)));
    let last_sheet = own_entries.chain(last_line).max().map(|(_, sheet)| sheet);
    // A version whose import was stopped after its note may have no line. Any sheet may be corrected to an empty file.
    let is_known = entries().next().is_some()
        && own_lines.iter().any(|booked| booked.sheet.is_some_and(|sheet| choice.sheets.contains(&sheet)));
    if has_ids || is_known {
        choice.sheets.extend(last_sheet.filter(|_| !is_known && answers.source_kind == Some(SourceKind::Correction)));
        choice.question = (is_new_sheet && choice.may_be_equal_sheet).then(|| ask_about_equal_sheet(history, name));
        if answers.source_kind.or(remembered_kind) == Some(SourceKind::Sheet) && (dates.is_empty() || !has_ids) {
            choice.previous_sheets = own_sheets;
        }
        return choice;
    }
    let Some(last_sheet) = last_sheet else {
        if !has_only_counts && answers.source.is_none() {
            let question = ask_for_source(claims, file, name, dates.first().copied());
            *(if dates.is_empty() { &mut choice.question } else { &mut choice.source_question }) = question;
        }
        return choice;
    };
    let has_date = |booked: &&&BookedLine| booked.iter_forms().any(|it| it.date.is_some_and(|it| dates.contains(&it)));
    let dated_lines = Vec::from_iter(own_lines.iter().filter(has_date).copied());
    let (has_same_row, has_other_cells) = compare_cells(claims, &dated_lines);
    if !dated_lines.is_empty() && answers.source_kind != Some(SourceKind::Sheet) {
        choice.sheets.extend(dated_lines.iter().filter_map(|booked| booked.sheet));
        let may_be_sheet = answers.source_kind.is_none() && remembered_kind != Some(SourceKind::Log);
        if may_be_sheet && !has_only_counts && has_other_cells {
            choice.question = Some(ask_for_kind(name, "repeats rows of an earlier one with other cells or text"));
        }
        return choice;
    }
    let comparisons = compare_sheets(claims, file, &own_lines, name);
    let is_equal =
        |sheet: &Comparison| sheet.shared_count > 0 && [sheet.line_count, claims.rows.len()] == [sheet.shared_count; 2];
    let is_in_doubt = |(&index, sheet): (&usize, &Comparison)| {
        let is_subset = sheet.shared_count > 0 && [sheet.line_count, claims.rows.len()].contains(&sheet.shared_count);
        let may_be_log = sheet.shared_count > 0 && !has_row_dates && remembered_kind.is_none();
        is_equal(sheet)
            || index == last_sheet && (is_subset || may_be_log)
            || sheet.booked_on.is_some_and(|booked_on| may_correct(dates.first().copied(), booked_on))
    };
    let kind = match (answers.source_kind, remembered_kind) {
        (Some(kind), _) => Some(kind),
        (None, Some(SourceKind::Log)) if !has_row_dates => remembered_kind,
        _ if has_only_counts && !(dates.is_empty() && comparisons.values().any(|it| it.has_cancelled_row)) => {
            Some(SourceKind::Sheet)
        }
        _ if dates.is_empty() => None,
        _ => (!comparisons.iter().any(is_in_doubt)).then_some(SourceKind::Sheet),
    };
    choice.is_assumed = answers.source_kind == Some(SourceKind::Correction) && dates.is_empty();
    choice.question = kind.is_none().then(|| ask_for_kind(name, "differs from the last one"));
    match kind {
        // The file may be an earlier sheet that was saved in another form, so its rows are compared with that one's.
        Some(SourceKind::Sheet) if has_only_counts || has_same_row && !has_other_cells => {}
        Some(SourceKind::Sheet) => choice.previous_sheets = own_sheets,
        Some(SourceKind::Log) => choice.sheets.extend([last_sheet]),
        _ => {
            let candidates = comparisons.iter().filter(|&pair| pair.1.shared_count > 0 && is_in_doubt(pair));
            let best_sheet = candidates.map(|(&index, sheet)| (sheet.shared_count, index)).max();
            choice.sheets.insert(best_sheet.map_or(last_sheet, |(_, index)| index));
        }
    }
    choice
}

/// Returns whether a file whose rows start on `first_date` may correct an entry of `booked_on`. Goods moved before their
/// row was booked.
fn may_correct(first_date: Option<Date>, booked_on: Date) -> bool {
    first_date.is_none_or(|date| date <= booked_on)
}

/// Returns whether a row has all cells of one of `lines`, and whether a row has only the fields of one.
fn compare_cells(claims: &Claims, lines: &[&BookedLine]) -> (bool, bool) {
    let get_key =
        |line: &Line| hash_key((line.subject, line.get_base_units(), line.date, line.lot, &line.request.reference));
    let row_hashes = FxHashSet::from_iter(claims.rows.iter().map(|row| &row.entry.identity.cell_hash));
    let recorded_lines = lines.iter().filter_map(|booked| Some((booked, booked.source?.row.as_ref()?)));
    let (kept_lines, lost_lines): (Vec<_>, Vec<_>) = recorded_lines.partition(|(_, hash)| row_hashes.contains(hash));
    let kept_hashes = FxHashSet::from_iter(kept_lines.iter().map(|(_, hash)| *hash));
    let lost_keys = FxHashSet::from_iter(lost_lines.iter().flat_map(|(booked, _)| booked.iter_forms().map(get_key)));
    let mut rows = claims.rows.iter().filter(|row| !kept_hashes.contains(&row.entry.identity.cell_hash));
    (!kept_hashes.is_empty(), rows.any(|row| lost_keys.contains(&get_key(&row.line))))
}

fn compare_sheets(
    claims: &Claims,
    file: &FileIdentity,
    lines: &[&BookedLine],
    name: &SourceName,
) -> FxHashMap<usize, Comparison> {
    let mut row_counts = FxHashMap::<_, usize>::default();
    for row in &claims.rows {
        *row_counts.entry((row.line.subject, row.line.get_base_units())).or_default() += 1;
    }
    let cancelled_lines = file.cancelled_entries.iter().flat_map(|entry| Line::split_request(&entry.request, None));
    let cancelled_subjects = FxHashSet::from_iter(cancelled_lines.map(|line| line.subject));
    let (mut sheets, mut line_counts) = (FxHashMap::<_, Comparison>::default(), FxHashMap::<_, usize>::default());
    for booked in lines.iter().filter(|booked| !booked.is_detached(&name.hash)) {
        let key = (booked.line.subject, booked.line.get_base_units());
        let occurrence = *line_counts.entry((booked.sheet, key)).and_modify(|count| *count += 1).or_insert(1);
        let recurs = row_counts.get(&key).is_some_and(|&row_count| occurrence <= row_count);
        let sheet = sheets.entry(booked.sheet.unwrap_or_default()).or_default();
        // The user has reversed the entry of a row that the file corrects.
        sheet.line_count += usize::from(recurs || booked.submission.state != SubmissionState::Reversed);
        sheet.shared_count += usize::from(recurs);
        sheet.has_cancelled_row |= booked.is_standing() && cancelled_subjects.contains(&booked.line.subject);
        sheet.booked_on = sheet.booked_on.max(booked.is_standing().then_some(booked.submission.date));
    }
    sheets
}

fn ask_for_kind(name: &SourceName, relation: &str) -> Question {
    let answers = [
        ("It is a log: each version has the earlier rows again, and adds new ones", "log"),
        ("It is the next sheet: all its rows are new events", "sheet"),
        ("It corrects the earlier file", "correction"),
    ];
    let text = format!("This file of the source {:?} {relation}, and its rows have no ids. What is it?", name.label);
    create_question("source_kind", text, &answers)
}

/// A sheet that equals another in every cell needs a name of its own, so that a repetition of its import books nothing.
pub(super) fn ask_about_equal_sheet(history: &History, name: &SourceName) -> Question {
    let labels = FxHashSet::from_iter(history.iter_sources().map(|source| &source.name));
    let label =
        (2..).map(|number| format!("{}+{number}", name.label)).find(|it| !labels.contains(&SourceName::new(it).hash));
    let answers = [
        Answer::new("It is the same file: book only the rows that are missing", json!({"repeated": null})),
        Answer::new("It is a second sheet: book all its rows", json!({"source": label, "matching_rows": "book"})),
        Answer::new("It is a log that has no new rows: do not ask again", json!({"source_kind": "log"})),
    ];
    Question::new(
        "equal_sheet",
        "A file with this name and these rows was imported before, and the rows have no ids. What is this one?",
        answers,
    )
}

/// Returns the question for the source of a file without ids, if it may correct other sources that have its columns.
fn ask_for_source(
    claims: &Claims,
    file: &FileIdentity,
    name: &SourceName,
    first_date: Option<Date>,
) -> Option<Question> {
    let sources = claims.history.lines.iter().rev().filter(|booked| {
        booked.submission.state != SubmissionState::Rejected && may_correct(first_date, booked.submission.date)
    });
    let sources =
        sources.filter_map(|booked| booked.source).filter(|source| source.columns.as_ref() == Some(&file.column_hash));
    let mut names = FxHashSet::default();
    let labels = sources.filter(|source| names.insert(&source.name)).map(|source| source.get_label());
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
    let text = "The file has no ids, and earlier files had the same columns. Is it a version of one of them?";
    Some(Question::new("source", text, answers))
}
