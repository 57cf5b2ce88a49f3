//! Finds the source of a file. The files of one source are versions of each other, and those of two are different events.
//! Only the user knows which holds, and states it for one file, for all files with its columns, or by the ids of its rows.

use std::collections::BTreeSet;

use rustc_hash::FxHashSet;
use serde_json::json;
use slotledger_ledger::{Answer, Catalog, EntryKind, Question};

use super::{claims::Claims, history::BookedLine, source::SourceName};
use crate::import::{
    answers::{Answers, SourceRule},
    map::identity::FileIdentity,
};

/// The most earlier sources that the question offers.
const MAX_SOURCE_COUNT: usize = 5;

/// A file, and the booked lines for which it must have rows.
pub(super) struct Scope<'a> {
    pub file: &'a FileIdentity,
    pub name: SourceName,
    /// What `name` starts with.
    stem: String,
    /// The sheets of which the file is a version.
    pub sheets: BTreeSet<&'a str>,
    /// The rule that the user has stated for the file's columns.
    pub rule: Option<SourceRule>,
    /// If the user has not stated the source, `name` and `sheets` are provisional.
    pub is_stated: bool,
    /// The ids that the node has.
    pub used_ids: FxHashSet<&'a str>,
}

impl<'a> Scope<'a> {
    /// `given_name` is the value of `--source`, or else the name of the file.
    pub fn new(claims: &Claims<'a>, file: &'a FileIdentity, given_name: &str, answers: &Answers) -> Self {
        let history = &claims.history;
        let rule = answers.source_by.or(history.get_rule(file));
        let (name, stem) = (SourceName::new(given_name), given_name.to_owned());
        let used_ids = history.submissions.iter().map(|submission| submission.id.as_str()).collect();
        let mut scope = Self { file, name, stem, sheets: BTreeSet::new(), rule, is_stated: true, used_ids };
        let entries = claims.rows.iter().map(|row| row.entry).chain(&file.cancelled_entries);
        let dates = BTreeSet::from_iter(entries.filter_map(|entry| entry.date));
        let ids = FxHashSet::from_iter(claims.rows.iter().filter(|row| row.has_id()).map(|row| &*row.entry.id));
        let has_id = |booked: &&BookedLine| scope.has_id(booked) || booked.ids.iter().any(|id| ids.contains(&**id));
        let id_sheets = BTreeSet::from_iter(history.lines.iter().filter(has_id).filter_map(|booked| booked.sheet));
        match (answers.source.as_ref().map_or(rule, |_| Some(SourceRule::Name)), dates.first()) {
            (Some(SourceRule::Name), _) => scope.sheets.extend(history.get_sheet(&scope.name.hash)),
            (Some(SourceRule::Date), Some(first_date)) => {
                let lines = history.lines.iter().filter(|booked| {
                    booked
                        .source
                        .is_some_and(|it| it.has_columns_of(file) && it.date.is_some_and(|it| dates.contains(&it)))
                });
                scope.sheets.extend(lines.filter_map(|booked| booked.sheet));
                scope.stem = format!("{given_name}@{first_date}");
            }
            (Some(SourceRule::Id), _) if claims.has_ids(file) => {}
            (Some(SourceRule::Columns), _) => {
                let sources = history.iter_sources().filter(|source| source.has_columns_of(file));
                scope.sheets.extend(sources.filter_map(|source| history.get_sheet(&source.name)));
            }
            _ => scope.is_stated = !id_sheets.is_empty(),
        }
        scope.sheets.extend(history.get_sheet(&file.hash));
        scope.name = find_name(claims, &scope.stem, |sheet| scope.sheets.contains(sheet) || id_sheets.contains(sheet));
        scope
    }

    /// Makes the file a version of `sheets` too.
    pub fn add_sheets(&mut self, claims: &Claims, sheets: impl Iterator<Item = &'a str>) {
        self.sheets.extend(sheets);
        self.name = find_name(claims, &self.stem, |sheet| self.sheets.contains(sheet));
    }

    pub fn is_in_sheets(&self, booked: &BookedLine) -> bool {
        booked.sheet.is_some_and(|sheet| self.sheets.contains(sheet))
    }

    /// Returns whether the file has the row of one of the ids of `booked`, even a cancelled or an empty one.
    pub fn has_id(&self, booked: &BookedLine) -> bool {
        // The cells of a tally row and the lines of a confirmation have the row's id, followed by their item.
        let has_suffix = self.file.is_tally || booked.line.kind == EntryKind::Confirm;
        let ids = booked.ids.iter().filter(|_| !self.file.row_ids.is_empty());
        let mut row_ids = ids.flat_map(|id| {
            let end = has_suffix.then(|| id.rfind(&format!("/{}", booked.line.item))).flatten();
            (!self.file.is_tally).then_some(&**id).into_iter().chain(end.map(|end| &id[..end]))
        });
        row_ids.any(|id| self.file.row_ids.contains(id))
    }

    pub fn contains(&self, booked: &BookedLine) -> bool {
        (self.is_in_sheets(booked) || self.has_id(booked)) && !booked.is_detached(&self.name.hash)
    }
}

/// Returns the first of `stem`, `stem+2` and so on that names no sheet, or one that passes `is_own`.
fn find_name(claims: &Claims, stem: &str, is_own: impl Fn(&str) -> bool) -> SourceName {
    let labels = [stem.to_owned()].into_iter().chain((2..).map(|number| format!("{stem}+{number}")));
    let mut names = labels.map(|label| SourceName::new(&label));
    names.find(|name| claims.history.get_sheet(&name.hash).is_none_or(&is_own)).expect("the number of sheets is finite")
}

pub(super) fn ask_for_source(claims: &Claims, file: &FileIdentity, given_name: &str, catalog: &Catalog) -> Question {
    let has_dates = claims.rows.iter().any(|row| row.entry.date.is_some());
    let rules = [
        (claims.has_ids(file), "id", "Each new id is a new event. A correction keeps an id of its sheet"),
        (has_dates, "date", "Each date has one sheet. A correction keeps a date of its sheet"),
        (true, "name", "Each file name is one sheet. A correction keeps the name"),
        (true, "columns", "They are one log. Each file has the earlier rows again"),
    ];
    let mut answers =
        Vec::from_iter(rules.into_iter().filter(|(is_possible, ..)| *is_possible).map(|(_, rule, label)| {
            Answer::new(format!("For all files with these columns: {label}"), json!({"source_by": rule}))
        }));
    let new_label = find_name(claims, given_name, |_| false).label;
    answers.push(Answer::new("Only this file: It is a new sheet", json!({"source": new_label})));
    let (name, mut sheets) = (SourceName::new(given_name), FxHashSet::default());
    let lines = claims.history.lines.iter().rev().filter_map(|booked| Some((booked, booked.source?)));
    let lines = lines.clone().filter(|(_, source)| source.name == name.hash).chain(lines);
    for (booked, source) in lines.filter(|(booked, _)| sheets.insert(booked.sheet)).take(MAX_SOURCE_COUNT) {
        let label = if source.name == name.hash { name.label.clone() } else { source.get_label() };
        let text = format!("Only this file: It is a version of the one with {}", booked.submission.describe(catalog));
        answers.push(Answer::new(text, json!({"source": label})));
    }
    let text = "Is this file a new sheet, or a version of an earlier one? Choose a rule for all files only if this one corrects \
                no file with other columns. Later, pass --source NAME for any file that breaks the rule.";
    Question::new("source", text, answers)
}
