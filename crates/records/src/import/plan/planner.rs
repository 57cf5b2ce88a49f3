//! Compares a file with the depot's entries, and decides what to submit and what to ask.

use std::collections::BTreeSet;

use slotledger_ledger::{Catalog, EntryKind, Question};

use super::{
    checks::{check_new_rows, has_equal_entry_across_count},
    claims::{Claims, RowLine},
    comparison::{compare_contents, compare_ids, find_changed_lines, find_matching_lines, release_void_entries},
    history::{BookedLine, History},
    note::{EntryKey, ImportNote, Link},
    questions::{
        ask_about_changed_rows, ask_about_matching_rows, ask_about_possible_totals, ask_about_recounts,
        ask_about_unmatched_entries, describe_entries, describe_pairs, list_omitted_lines, list_unmatched_lines,
    },
    sheets::{Scope, ask_about_second_sheet, ask_for_source, may_be_second_sheet, may_have_moved_figures},
    steps::{Step, extract_line},
    submission::{Submission, SubmissionState, get_stocktake_key},
};
use crate::import::{
    answers::{Answers, ChangedRows, MatchingRows, SourceRule, UnmatchedEntries, join_questions},
    map::{
        identity::{FileIdentity, ImportedEntry},
        options::DepotState,
    },
    messages::Messages,
    read::date::TimeOfDay,
};

/// The line of a message that concerns the whole file.
const FIRST_LINE: u64 = 1;

/// What a plan is made of.
#[derive(Clone, Copy)]
pub struct PlanInput<'a> {
    /// The file's entries.
    pub entries: &'a [ImportedEntry],
    /// The file.
    pub file: &'a FileIdentity,
    /// The value of `--source`, or else the name of the file.
    pub source: &'a str,
    /// All of the depot's entries, oldest first.
    pub submissions: &'a [Submission],
    /// The notes of earlier imports, oldest first.
    pub notes: &'a [ImportNote],
    /// The open question about the parts of the file that are not read.
    pub unread_question: Option<&'a Question>,
    /// The ledger's catalog.
    pub catalog: &'a Catalog,
    /// The submitting depot.
    pub depot: &'a DepotState,
    /// What the user has stated so far.
    pub answers: &'a Answers,
}

/// A row for which an earlier entry stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptRow {
    /// The row's line.
    pub line: u64,
    /// The index of the entry in [`PlanInput::submissions`].
    pub entry_index: usize,
    pub(crate) time: Option<TimeOfDay>,
    /// Whether no question concerns the row.
    pub is_unchanged: bool,
}

/// The differences between a file and the ledger, each in words.
#[derive(Clone, Debug, Default)]
pub struct Differences {
    /// The rows that may be entries from elsewhere.
    pub matching: Vec<String>,
    /// The rows that differ from their entries.
    pub changed: Vec<String>,
    /// The entries that have lost their row.
    pub removed: Vec<String>,
    /// The entries without a recorded source that may have lost their row, and the omitted ones whose rows may have returned.
    pub unmatched: Vec<String>,
}

/// The result of [`plan_import`].
#[derive(Debug, Default)]
pub struct Plan {
    /// The first open question. Nothing may be submitted until there is none.
    pub question: Option<Question>,
    /// Nothing may be submitted if there is an error.
    pub messages: Messages,
    /// The value of `--source` that names the file's source.
    pub source: String,
    /// The entries to submit, in order.
    pub steps: Vec<Step>,
    /// In line order.
    pub kept_rows: Vec<KeptRow>,
    /// What the questions are about.
    pub differences: Differences,
    /// What the node must store before the first submission.
    pub note: ImportNote,
    /// The indexes of the submissions that the steps reverse.
    pub(crate) reversed_indexes: Vec<usize>,
    /// The indexes of the submissions that the user has reversed, and that a new row may replace.
    pub(crate) replaced_indexes: Vec<usize>,
}

/// Plans an import. A question or an error in the result means that nothing may be submitted.
pub fn plan_import(input: PlanInput) -> Plan {
    let PlanInput { file, catalog, depot, answers, .. } = input;
    let mut claims = Claims::new(input.entries, History::new(input.submissions, input.notes));
    let mut scope = Scope::new(&claims, file, input.source, answers);
    let mut plan = Plan { question: input.unread_question.cloned(), ..Plan::default() };
    // The depot's first file is new, but a layout needs only one question if this one joins the other.
    if !scope.is_stated && (plan.question.is_some() || claims.history.lines.iter().any(|it| it.source.is_some())) {
        let question = ask_for_source(&claims, &scope, catalog);
        plan.question = plan.question.into_iter().chain([question]).reduce(join_questions);
    }
    compare_ids(&mut claims, &mut scope, depot);
    // The one date of a log is that of its last rows.
    let ignores_dates = scope.rule == Some(SourceRule::Columns) && !file.has_date_column;
    let compare_versions = |claims: &mut Claims, scope: &Scope, new_lines: &[u64]| {
        claims.rows.iter_mut().for_each(|row| row.line.date = row.entry.date.filter(|_| !ignores_dates));
        compare_contents(claims, scope, depot, |row| !new_lines.contains(&row.entry.line));
        claims.rows.iter_mut().for_each(|row| row.line.date = row.entry.date);
        release_void_entries(claims, scope, answers);
    };
    compare_versions(&mut claims, &scope, &[]);

    if may_have_moved_figures(&claims, &scope, answers) {
        plan.question.get_or_insert_with(|| ask_for_source(&claims, &scope, catalog));
    }

    let is_renamed = may_be_second_sheet(&claims, &scope);
    if is_renamed && answers.source_by.is_none() {
        plan.question.get_or_insert_with(|| ask_about_second_sheet(&claims, &scope, catalog));
    }

    find_matching_lines(&mut claims, &scope, depot, answers);
    plan.differences.matching = describe_pairs(&claims, |row| row.is_matching, "may be", catalog);
    if answers.matching_rows == Some(MatchingRows::Book) {
        claims.release_rows(|row, _| row.is_matching);
    } else if !plan.differences.matching.is_empty() {
        if answers.matching_rows.is_none() {
            plan.question.get_or_insert_with(|| ask_about_matching_rows(&plan.differences.matching));
        }
        let matching_pairs = claims.iter_pairs().filter(|(row, _)| row.is_matching);
        scope.add_sheets(&claims, matching_pairs.filter_map(|(_, booked)| booked.sheet));
        compare_versions(&mut claims, &scope, &answers.new_lines);
    }
    scope.is_complete = claims.iter_pairs().any(|(_, it)| it.is_standing() && it.is_detached(&scope.name.hash));

    plan.source = scope.name.label.clone();
    if plan.source != input.source {
        plan.messages.add_notice(FIRST_LINE, format!("the file's source is {:?}", plan.source));
    }
    find_changed_lines(&mut claims, &scope, answers);
    let source_by = scope.rule.filter(|_| scope.rule != claims.history.get_rule(file));
    // A user who states the rule for a renamed file has answered for later ones.
    let allows_renaming = is_renamed && answers.source_by.is_some();
    plan.note = ImportNote { source: scope.create_file_source(), source_by, allows_renaming, ..ImportNote::default() };
    settle_unmatched_entries(&claims, &scope, input, &mut plan);
    settle_changed_rows(&mut claims, &scope, input, &mut plan);
    check_new_rows(&claims, input, &mut plan.messages);
    plan.question = plan.question.or_else(|| ask_about_possible_totals(&claims, input));
    if plan.question.is_none() && plan.messages.errors.is_empty() && answers.is_newer_count != Some(true) {
        plan.question = ask_about_recounts(&claims, &scope, input);
    }
    plan.steps = scope.create_row_steps(&Vec::from_iter(claims.rows.iter().filter(|row| row.is_open())));
    insert_reversals(&mut plan, &scope, input.submissions);
    record_pairs(&claims, &scope, input, &mut plan);
    let has_correction = !plan.reversed_indexes.is_empty() || !plan.replaced_indexes.is_empty();
    for step in plan.steps.iter_mut().filter(|step| step.line.is_some() && step.get_date().is_none()) {
        step.source.may_replace = has_correction;
    }
    plan.messages.sort_by_line();
    plan
}

fn settle_unmatched_entries(claims: &Claims, scope: &Scope, input: PlanInput, plan: &mut Plan) {
    let (unsourced_lines, omitted_lines) =
        (list_unmatched_lines(claims, scope), list_omitted_lines(claims, scope, input.answers));
    let (has_unsourced, has_omitted) = (!unsourced_lines.is_empty(), !omitted_lines.is_empty());
    let last_sequence = unsourced_lines.iter().filter_map(|it| it.submission.sequence).max();
    let lines = [unsourced_lines, omitted_lines].concat();
    plan.differences.unmatched = describe_entries(&lines, input.catalog);
    match input.answers.unmatched_entries {
        _ if lines.is_empty() => {}
        None => {
            let question = ask_about_unmatched_entries(&plan.differences.unmatched, has_unsourced, has_omitted);
            plan.question.get_or_insert(question);
        }
        Some(UnmatchedEntries::Keep) => plan.note.checked_sequence = last_sequence,
        Some(UnmatchedEntries::Final) => {
            (plan.note.final_sequence, plan.note.are_omissions_final) = (last_sequence, has_omitted)
        }
    }
}

fn settle_changed_rows(claims: &mut Claims, scope: &Scope, input: PlanInput, plan: &mut Plan) {
    // A tally row states each item of its sheet, so it also contradicts a line of its scan for which its cell is empty.
    let matched_pairs =
        claims.iter_pairs().filter(|(row, booked)| row.is_matching && booked.line.kind == EntryKind::Issue);
    let matched_indexes = BTreeSet::from_iter(matched_pairs.map(|(_, booked)| booked.entry_index));
    let needs_row = |booked: &BookedLine| {
        scope.contains(booked)
            || matched_indexes.contains(&booked.entry_index)
                && booked.source.is_none()
                && scope.file.tally_items.iter().any(|item| item.eq_ignore_ascii_case(booked.line.item))
    };
    let removed_lines = Vec::from_iter(claims.iter_free_lines().filter(|it| it.is_standing() && needs_row(it)));
    plan.differences.changed = describe_pairs(claims, |row| row.is_changed, "differs from", input.catalog);
    plan.differences.removed = describe_entries(&removed_lines, input.catalog);
    let has_used_id = |row: &&RowLine| row.has_used_id;
    match input.answers.changed_rows {
        _ if plan.differences.changed.is_empty() && removed_lines.is_empty() => {}
        None => {
            let removals =
                plan.differences.removed.iter().map(|entry| format!("{entry} has no row, or a cancelled one"));
            let descriptions = Vec::from_iter(plan.differences.changed.iter().cloned().chain(removals));
            plan.question.get_or_insert_with(|| {
                ask_about_changed_rows(&descriptions, claims.rows.iter().any(|row| has_used_id(&row)))
            });
        }
        Some(ChangedRows::Reverse) => {
            let changed_ids = BTreeSet::from_iter(claims.rows.iter().filter(has_used_id).map(|row| &row.entry.id));
            let pairs = claims.iter_pairs().filter(|(row, booked)| {
                booked.is_standing() && (row.is_changed || changed_ids.contains(&row.entry.id))
            });
            // A count replaces one with its cut-off, even if later documents have made that irreversible.
            let (recounts, pairs): (Vec<_>, Vec<_>) = pairs.partition(|(row, booked)| {
                let key = get_stocktake_key(&row.entry.id, row.line.request);
                key.is_some() && key == booked.submission.get_stocktake_key()
            });
            let recounted_indexes = Vec::from_iter(recounts.iter().filter_map(|(row, _)| row.booked_index));
            let lines = pairs.into_iter().map(|(_, booked)| booked).chain(removed_lines);
            let mut entry_indexes = BTreeSet::from_iter(lines.map(|it| it.entry_index));
            // The counts that a reversed one has replaced would apply again.
            let keys =
                BTreeSet::from_iter(entry_indexes.iter().filter_map(|&it| input.submissions[it].get_stocktake_key()));
            entry_indexes.extend((0..input.submissions.len()).filter(|&index| {
                let submission = &input.submissions[index];
                submission.state == SubmissionState::Accepted
                    && submission.get_stocktake_key().is_some_and(|key| keys.contains(key))
            }));
            for &entry_index in &entry_indexes {
                let History { submissions, lines, line_ranges, .. } = &claims.history;
                let is_foreign = |index: usize| !claims.is_claimed[index] && !needs_row(&lines[index]);
                let cause = match submissions[entry_index].sequence {
                    None => "is not committed yet; import again when it is",
                    _ if line_ranges[entry_index].clone().any(is_foreign) => {
                        "also has goods that are not of this file; correct it by hand"
                    }
                    _ if has_equal_entry_across_count(claims, entry_index) => {
                        "equals the entry of another row on the other side of a count; reverse the wrong one by hand"
                    }
                    _ => continue,
                };
                plan.messages
                    .add_error(FIRST_LINE, format!("{} {cause}", submissions[entry_index].describe(input.catalog)));
            }
            // Each row of a reversed entry is booked again, also an unchanged line of a basket.
            claims.release_rows(|row, booked| {
                row.is_changed || booked.is_some_and(|it| entry_indexes.contains(&it.entry_index))
            });
            for &entry_index in &entry_indexes {
                claims.is_claimed[claims.history.line_ranges[entry_index].clone()].fill(true);
            }
            recounted_indexes.into_iter().for_each(|index| claims.is_claimed[index] = true);
            plan.reversed_indexes = entry_indexes.into_iter().collect();
        }
        Some(ChangedRows::Skip) => {
            for row in claims.rows.iter().filter(|row| row.is_changed) {
                plan.messages
                    .add_notice(row.entry.line, "ignored: the row differs from its entry, which stays as it is");
            }
        }
        Some(ChangedRows::Book) => {
            for row in claims.rows.iter().filter(has_used_id) {
                let remedy = "give a new event another id, or pass --id-prefix if all rows are new";
                plan.messages
                    .add_error(row.entry.line, format!("id {:?} was used with other content; {remedy}", row.entry.id));
            }
            claims.release_rows(|row, _| row.is_changed);
        }
    }
}

/// Lists the kept rows, and notes what a later import could not find out again.
fn record_pairs(claims: &Claims, scope: &Scope, input: PlanInput, plan: &mut Plan) {
    let get_key = |booked: &BookedLine| (EntryKey::from(booked.submission), booked.line.index);
    for (row, booked) in claims.iter_pairs() {
        plan.kept_rows.push(KeptRow {
            line: row.entry.line,
            entry_index: booked.entry_index,
            time: row.entry.time,
            is_unchanged: !row.is_matching && !row.is_changed,
        });
        if booked.submission.state == SubmissionState::Reversed {
            let entry = booked.submission.describe(input.catalog);
            let advice = format!("--new-lines {} books it again", row.entry.line);
            plan.messages.add_notice(row.entry.line, format!("ignored: the row is {entry}; {advice}"));
        }
        let is_recognizable =
            booked.source.is_some() && !row.is_changed && !(row.is_matching && (row.has_id() || !booked.is_standing()));
        if !is_recognizable {
            plan.note.links.push(Link {
                entry: booked.submission.into(),
                line_index: Some(booked.line.index),
                id: row.entry.get_submission_id(),
                source: scope.create_row_source(row.entry),
                request: Some(extract_line(&row.line)),
            });
        }
        plan.note.attached.extend(booked.is_detached(&scope.name.hash).then(|| get_key(booked)));
    }
    plan.kept_rows.dedup_by(|row, first| {
        let is_same = (row.line, row.entry_index) == (first.line, first.entry_index);
        first.is_unchanged &= !is_same || row.is_unchanged;
        is_same
    });
    plan.note.detached = claims.iter_free_lines().filter(|booked| scope.contains(booked)).map(get_key).collect();
    let reversed_lines = claims.iter_free_lines().filter(|booked| booked.submission.state == SubmissionState::Reversed);
    let replaced_lines = reversed_lines
        .filter(|booked| scope.contains(booked) || booked.source.is_none() && !booked.submission.has_random_id());
    plan.replaced_indexes = replaced_lines.map(|booked| booked.entry_index).collect();
    let own_sheet = claims.history.get_sheet(&scope.name.hash);
    plan.note.source.parents =
        scope.sheets.iter().filter(|it| Some(**it) != own_sheet).map(|it| it.to_string()).collect();
}

/// Goods may have been issued from a wrong receipt, so its reversal follows the rows, unless one corrects its lot's expiry.
fn insert_reversals(plan: &mut Plan, scope: &Scope, submissions: &[Submission]) {
    let is_deferred = |Submission { request, .. }: &&Submission| {
        let corrects_expiry = |step: &Step| {
            request.lot.is_some() && step.request.lot == request.lot && step.request.expires_on != request.expires_on
        };
        request.kind == EntryKind::Receive
            && !plan.steps.iter().filter(|step| step.request.kind == EntryKind::Receive).any(corrects_expiry)
    };
    let (last_entries, first_entries): (Vec<_>, Vec<_>) =
        plan.reversed_indexes.iter().rev().map(|&index| &submissions[index]).partition(is_deferred);
    let create_steps = |entries: Vec<&Submission>| {
        Vec::from_iter(entries.into_iter().filter_map(|it| Some(scope.create_reversal(it.sequence?))))
    };
    plan.steps = [create_steps(first_entries), std::mem::take(&mut plan.steps), create_steps(last_entries)].concat();
}
