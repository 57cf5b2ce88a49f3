//! Finds the source of a file. The files of one source are versions of each other, and those of two are different events.
//! Only the user knows which holds, and states it for one file, for all files with its columns, or by the ids of its rows.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;
use serde_json::json;
use slotledger_ledger::{Answer, Catalog, Question};

use super::{
    claims::{Claims, RowLine},
    history::BookedLine,
    source::{RowSource, SourceName},
    submission::get_stocktake_key,
};
use crate::import::{
    answers::{Answers, SourceRule},
    map::identity::{FileIdentity, has_separate_lines},
};

/// The most earlier sources that the question offers.
const MAX_SOURCE_COUNT: usize = 5;

/// A file, and the booked lines for which it must have rows.
pub(super) struct Scope<'a> {
    pub file: &'a FileIdentity,
    pub name: SourceName,
    /// The value of `--source`, or else the name of the file. `name` starts with it.
    given_name: &'a str,
    /// The sheets of which the file is a version.
    pub sheets: BTreeSet<&'a str>,
    /// The rule that the user has stated for the file's columns.
    pub rule: Option<SourceRule>,
    /// If the user has not stated the source, `name` and `sheets` are provisional.
    pub is_stated: bool,
    /// Whether the user has named the source of this very file.
    pub is_named: bool,
    /// Whether the file has a row again that an earlier version omitted.
    pub is_complete: bool,
    /// The ids that the node has.
    pub used_ids: FxHashSet<&'a str>,
}

impl<'a> Scope<'a> {
    pub fn new(claims: &Claims<'a>, file: &'a FileIdentity, given_name: &'a str, answers: &Answers) -> Self {
        let history = &claims.history;
        let rule = answers.source_by.or(history.get_rule(file));
        let (name, sheets) = (SourceName::new(given_name), BTreeSet::new());
        let used_ids = history.submissions.iter().map(|submission| submission.id.as_str()).collect();
        let mut scope = Self {
            file,
            name,
            given_name,
            sheets,
            rule,
            is_stated: true,
            is_named: answers.source.is_some(),
            is_complete: false,
            used_ids,
        };
        let entries = claims.rows.iter().map(|row| row.entry).chain(&file.cancelled_entries);
        let dates = BTreeSet::from_iter(entries.filter_map(|entry| entry.date));
        let ids = FxHashSet::from_iter(claims.rows.iter().filter(|row| row.has_id()).map(|row| &*row.entry.id));
        let has_id = |booked: &&BookedLine| scope.has_id(booked) || booked.ids.iter().any(|id| ids.contains(&**id));
        let id_sheets = BTreeSet::from_iter(history.lines.iter().filter(has_id).filter_map(|booked| booked.sheet));
        let file_rule = answers.source.as_ref().map_or(rule, |_| Some(SourceRule::Name));
        // The sheets that the rule selects, each with the date by which it does.
        let selected_sheets: Option<BTreeSet<_>> = match file_rule {
            Some(SourceRule::Name) => {
                // Release 0.3.0 removed suffixes such as `(2)` from `RowSource::name`, but not from `RowSource::file`.
                let sources = history.iter_sources().filter(|it| it.label.is_none() && file.has_name_of(&it.file));
                let names = sources.map(|source| &source.name).chain([&scope.name.hash]);
                scope.sheets.extend(names.filter_map(|name| history.get_sheet(name)));
                Some(BTreeSet::new())
            }
            Some(SourceRule::Date) if !dates.is_empty() => {
                let lines = history.lines.iter().filter(|it| it.source.is_some_and(|it| it.has_columns_of(file)));
                Some(lines.filter_map(|it| Some((Some(dates.get(&it.source?.date?)?), it.sheet?))).collect())
            }
            Some(SourceRule::Id) if claims.has_ids(file) => Some(BTreeSet::new()),
            Some(SourceRule::Columns) => {
                let sources = history.iter_sources().filter(|source| source.has_columns_of(file));
                Some(sources.filter_map(|source| Some((None, history.get_sheet(&source.name)?))).collect())
            }
            _ => None,
        };
        // A new rule joins the earlier sheets, but a stored one must not join those that `--source` has separated.
        // An import that lost a race has left a note, and so a sheet without lines.
        let has_lines = |(_, sheet): &&(_, &str)| history.lines.iter().any(|booked| booked.sheet == Some(*sheet));
        let is_unique = |it: &BTreeSet<_>| it.iter().filter(has_lines).is_sorted_by(|left, right| left.0 < right.0);
        let selected_sheets = selected_sheets.filter(|it| is_unique(it) || rule != history.get_rule(file));
        scope.is_stated = selected_sheets.is_some() || !id_sheets.is_empty();
        scope.sheets.extend(selected_sheets.into_iter().flatten().map(|(_, sheet)| sheet));
        scope.sheets.extend(history.get_sheet(&file.hash));
        scope.name = find_name(claims, given_name, |sheet| scope.sheets.contains(sheet) || id_sheets.contains(sheet));
        scope
    }

    /// Makes the file a version of `sheets` too.
    pub fn add_sheets(&mut self, claims: &Claims, sheets: impl Iterator<Item = &'a str>) {
        self.sheets.extend(sheets);
        self.name = find_name(claims, self.given_name, |sheet| self.sheets.contains(sheet));
    }

    pub fn is_in_sheets(&self, booked: &BookedLine) -> bool {
        booked.sheet.is_some_and(|sheet| self.sheets.contains(sheet))
    }

    /// Returns whether the file has the row of one of the ids of `booked`, even a cancelled or an empty one.
    pub fn has_id(&self, booked: &BookedLine) -> bool {
        // The cells of a tally row and the lines of one document have the row's id, followed by their item.
        let has_suffix = self.file.is_tally || has_separate_lines(booked.line.kind);
        let ids = booked.ids.iter().filter(|_| !self.file.row_ids.is_empty());
        let mut row_ids = ids.flat_map(|id| {
            let end = has_suffix.then(|| id.rfind(&format!("/{}", booked.line.item))).flatten();
            (!self.file.is_tally).then_some(&**id).into_iter().chain(end.map(|end| &id[..end]))
        });
        row_ids.any(|id| self.file.row_ids.contains(id))
    }

    pub fn contains(&self, booked: &BookedLine) -> bool {
        // The answer for a file that omitted the row holds neither for one that cancels it, nor for a complete one.
        let is_answered = || booked.detached_by.iter().any(|source| source.file == self.file.hash);
        (self.is_in_sheets(booked) || self.has_id(booked))
            && (!booked.is_detached(&self.name.hash)
                || booked.is_standing() && (self.is_complete || self.has_id(booked) && !is_answered()))
    }
}

/// Returns the first of `stem`, `stem+2` and so on that names no sheet, or one that passes `is_own`.
fn find_name(claims: &Claims, stem: &str, is_own: impl Fn(&str) -> bool) -> SourceName {
    let labels = [stem.to_owned()].into_iter().chain((2..).map(|number| format!("{stem}+{number}")));
    let mut names = labels.map(|label| SourceName::new(&label));
    names.find(|name| claims.history.get_sheet(&name.hash).is_none_or(&is_own)).expect("the number of sheets is finite")
}

/// Returns whether only the stored rule `id` separates a stocktake sheet from another of its stocktake. The ids of such a
/// sheet are those of its figures, so a version has none of them if every figure has moved.
pub(super) fn may_have_moved_figures(claims: &Claims, scope: &Scope, answers: &Answers) -> bool {
    let is_rule_stored = scope.rule == Some(SourceRule::Id) && answers.source_by.is_none();
    let get_stocktake_id = |key: &str| key.split('/').next().map(str::to_owned);
    is_rule_stored && !scope.is_named && scope.sheets.is_empty() && {
        let keys = claims.rows.iter().filter_map(|row| get_stocktake_key(&row.entry.id, row.line.request));
        let stocktake_ids = FxHashSet::from_iter(keys.filter_map(get_stocktake_id));
        let lines = claims.iter_free_lines().filter(|booked| booked.is_standing());
        let keys = lines.filter_map(|booked| booked.submission.get_stocktake_key());
        keys.filter_map(get_stocktake_id).any(|id| stocktake_ids.contains(&id))
    }
}

/// Returns whether only the rule `date` makes a file of one date and a new name a version, and no other question would show
/// that: it has every row of the earlier sheet, and more.
pub(super) fn may_be_second_sheet(claims: &Claims, scope: &Scope) -> bool {
    let (history, file) = (&claims.history, scope.file);
    let is_in_sheets = |name: &str| history.get_sheet(name).is_some_and(|sheet| scope.sheets.contains(sheet));
    scope.rule == Some(SourceRule::Date)
        && !scope.is_named
        && !claims.has_ids(file)
        && claims.rows.is_sorted_by(|left, right| left.entry.date == right.entry.date)
        && claims.rows.iter().any(RowLine::is_open)
        && claims.iter_pairs().any(|(_, booked)| booked.is_standing())
        && !claims.iter_free_lines().any(|booked| booked.is_standing() && scope.contains(booked))
        && !history.notes.iter().any(|note| note.allows_renaming && note.source.has_columns_of(file))
        && !history.iter_sources().any(|it| file.has_name_of(&it.file) && is_in_sheets(&it.name))
}

pub(super) fn ask_about_second_sheet(claims: &Claims, scope: &Scope, catalog: &Catalog) -> Question {
    let (_, booked) = claims.iter_pairs().next().expect("a possible second sheet repeats a row");
    let text = format!(
        "This file has a new name, and repeats every row of the sheet of its date, such as {}. Is it a version of that \
         sheet, or a second sheet whose goods moved again?",
        booked.submission.describe(catalog)
    );
    let version_label = booked.source.map_or_else(|| scope.name.label.clone(), RowSource::get_label);
    let answers = [
        Answer::new("A version: book only its new rows", json!({"source": version_label})),
        Answer::new("A version, as every file of a booked date is: do not ask again", json!({"source_by": "date"})),
        Answer::new("A second sheet", json!({"source": find_name(claims, scope.given_name, |_| false).label})),
    ];
    Question::new("second_sheet", text, answers)
}

pub(super) fn ask_for_source(claims: &Claims, scope: &Scope, catalog: &Catalog) -> Question {
    let Scope { file, given_name, .. } = *scope;
    let first_date = claims.rows.iter().find_map(|row| row.entry.date);
    let rules = [
        (claims.has_ids(file), "id", "Each new id is a new event. A correction keeps an id of its sheet"),
        (first_date.is_some(), "date", "Each date has one sheet. A correction keeps a date of its sheet"),
        (true, "name", "Each file name is one sheet. A correction keeps the name"),
        (true, "columns", "They are one log. Each file has the earlier rows again"),
    ];
    let rules = rules.into_iter().filter(|(is_possible, rule, _)| *is_possible && json!(scope.rule) != *rule);
    let mut answers = Vec::from_iter(rules.map(|(_, rule, label)| {
        Answer::new(format!("For all files with these columns: {label}"), json!({"source_by": rule}))
    }));
    let new_label = find_name(claims, given_name, |_| false).label;
    answers.push(Answer::new("Only this file: It is a new sheet", json!({"source": new_label})));
    let (name, mut sheets) = (SourceName::new(given_name), FxHashSet::default());
    let lines = claims.history.lines.iter().rev().filter_map(|booked| Some((booked, booked.source?)));
    let dated_lines = lines.clone().filter(|(_, source)| source.date == first_date);
    let lines = lines.clone().filter(|(_, source)| source.name == name.hash).chain(dated_lines).chain(lines);
    for (booked, source) in lines.filter(|(booked, _)| sheets.insert(booked.sheet)).take(MAX_SOURCE_COUNT) {
        let label = if source.name == name.hash { name.label.clone() } else { source.get_label() };
        let text = format!("Only this file: It is a version of the one with {}", booked.submission.describe(catalog));
        answers.push(Answer::new(text, json!({"source": label})));
    }
    let text = "Is this file a new sheet, or a version of an earlier one? Choose a rule for all files only if this one corrects \
                no file with other columns. Later, pass --source NAME for any file that breaks the rule.";
    Question::new("source", text, answers)
}
