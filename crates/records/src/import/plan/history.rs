//! The lines of the depot's entries, with what the sources and the notes say about each.

use std::{borrow::Cow, ops::Range};

use rustc_hash::{FxHashMap, FxHashSet};
use slotledger_ledger::Date;

use super::{
    line::Line,
    note::{EntryKey, ImportNote, Link},
    source::RowSource,
    submission::{Submission, SubmissionState},
};
use crate::import::{answers::SourceRule, map::identity::FileIdentity, read::words::IMPORTABLE_KINDS};

pub(crate) struct BookedLine<'a> {
    pub line: Line<'a>,
    pub submission: &'a Submission,
    /// The index of `submission`.
    pub entry_index: usize,
    /// The last row that booked the line or was taken for it.
    pub source: Option<&'a RowSource>,
    /// The content of a row that was taken for it.
    pub linked_line: Option<Line<'a>>,
    /// The ids of the entry and of those rows.
    pub ids: Vec<Cow<'a, str>>,
    /// Whether a file gave it one of `ids`.
    pub has_row_id: bool,
    pub uuid_hash: Option<&'a str>,
    /// The files whose sources need no row for it.
    pub detached_by: Vec<&'a RowSource>,
    /// Whether the user has stated that its omitted row will not return.
    pub is_omitted_permanently: bool,
    /// Its sheet: a file with all its versions, which may have several names.
    pub sheet: Option<&'a str>,
}

pub(crate) struct History<'a> {
    pub submissions: &'a [Submission],
    /// Oldest first.
    pub notes: &'a [ImportNote],
    /// Oldest first.
    pub lines: Vec<BookedLine<'a>>,
    /// For each submission, the indexes of its lines. An entry that an import has corrected has none.
    pub line_ranges: Vec<Range<usize>>,
    /// The sheet of each [`RowSource::name`] and [`RowSource::file`].
    sheets: FxHashMap<&'a str, &'a str>,
}

impl<'a> BookedLine<'a> {
    pub fn is_standing(&self) -> bool {
        self.submission.state == SubmissionState::Accepted
    }

    /// Returns the contents that a row can have to stand for it. A row that differs is booked once the entry is reversed.
    pub fn iter_forms(&self) -> impl Iterator<Item = &Line<'a>> {
        [&self.line].into_iter().chain(self.linked_line.iter().filter(|_| self.is_standing()))
    }

    /// Returns whether the source `name` needs no row for it. Another source's answer does not bind the line's own.
    pub fn is_detached(&self, name: &str) -> bool {
        let is_own = self.source.is_some_and(|source| source.name == name);
        self.detached_by.iter().any(|source| !is_own || source.name == name)
    }

    /// Returns the stated date, or else the dates on which it may have been submitted.
    pub fn list_dates(&self) -> impl Iterator<Item = Date> + use<> {
        let Submission { submitted_on, date, .. } = *self.submission;
        let [first, last] = self.line.date.map_or([submitted_on, date], |date| [date; 2]);
        (first.to_epoch_days()..=last.to_epoch_days()).map(Date::from_epoch_days)
    }

    /// Records that the row `id` of `source` booked the line. `first_item` is that of the entry's first line.
    fn add_row(&mut self, id: &'a str, source: &'a RowSource, first_item: &str) {
        let id = source.id.as_deref().unwrap_or(id.trim_end_matches('~'));
        // The id of a tally row's cell ends with its item.
        let row_id = id.strip_suffix(first_item).filter(|_| source.has_cells && !source.is_derived);
        self.ids.push(row_id.map_or(id.into(), |row_id| format!("{row_id}{}", self.line.item).into()));
        self.uuid_hash = source.uuid.as_deref().or(self.uuid_hash);
        self.source = Some(source);
        self.has_row_id |= !source.is_derived;
    }
}

impl<'a> History<'a> {
    pub fn new(submissions: &'a [Submission], notes: &'a [ImportNote]) -> Self {
        let is_correction = |submission: &Submission| submission.source.as_ref().is_some_and(|it| it.is_correction);
        let corrections = submissions.iter().filter(|it| is_correction(it) && it.state == SubmissionState::Accepted);
        let corrected_sequences = FxHashSet::from_iter(corrections.map(|it| it.request.target_sequence));
        let standing_entries = submissions.iter().zip(0..).filter(|(it, _)| it.state == SubmissionState::Accepted);
        let last_count_indexes: FxHashMap<_, usize> =
            standing_entries.filter_map(|(it, index)| Some((it.get_stocktake_key()?, index))).collect();
        let mut history =
            Self { submissions, notes, lines: Vec::new(), line_ranges: Vec::new(), sheets: FxHashMap::default() };
        for (entry_index, submission) in submissions.iter().enumerate() {
            let start = history.lines.len();
            let is_omitted = submission.state == SubmissionState::Unknown
                || !IMPORTABLE_KINDS.contains(&submission.request.kind)
                || is_correction(submission)
                || submission.get_stocktake_key().is_some_and(|key| last_count_indexes.get(key) > Some(&entry_index))
                || corrected_sequences.contains(&submission.sequence);
            if !is_omitted {
                history.append_lines(entry_index);
            }
            history.line_ranges.push(start..history.lines.len());
        }
        history.apply_notes();
        history.assign_sheets();
        history
    }

    fn append_lines(&mut self, entry_index: usize) {
        let submission = &self.submissions[entry_index];
        let lines = Line::split_request(&submission.request, submission.get_stated_date());
        let first_item = lines[0].item;
        for line in lines {
            let mut booked = BookedLine {
                line,
                submission,
                entry_index,
                source: None,
                linked_line: None,
                ids: Vec::new(),
                has_row_id: false,
                uuid_hash: None,
                detached_by: Vec::new(),
                is_omitted_permanently: false,
                sheet: None,
            };
            match &submission.source {
                Some(source) => booked.add_row(&submission.id, source, first_item),
                None if submission.has_lost_id() => {}
                None => booked.ids.push(submission.id.trim_end_matches('~').into()),
            }
            self.lines.push(booked);
        }
    }

    fn apply_notes(&mut self) {
        let (submissions, notes) = (self.submissions, self.notes);
        let indexes_by_id: FxHashMap<_, _> = submissions.iter().map(|it| it.id.as_str()).zip(0..).collect();
        let indexes_by_sequence: FxHashMap<_, _> = submissions.iter().map(|it| it.sequence).zip(0..).collect();
        let find_entry = |EntryKey { entry_id, sequence }: &EntryKey| -> Option<usize> {
            let index = *sequence
                .map_or_else(|| indexes_by_id.get(entry_id.as_str()), |_| indexes_by_sequence.get(sequence))?;
            (submissions[index].has_lost_id() || submissions[index].id == *entry_id).then_some(index)
        };
        for link in notes.iter().flat_map(|note| &note.links) {
            find_entry(&link.entry).inspect(|&entry_index| self.apply_link(link, entry_index));
        }
        for note in notes {
            if note.are_omissions_final {
                let lines = self.lines.iter_mut().filter(|booked| booked.is_detached(&note.source.name));
                lines.for_each(|booked| booked.is_omitted_permanently = true);
            }
            for (keys, is_detached) in [(&note.detached, true), (&note.attached, false)] {
                for (entry, line_index) in keys {
                    let Some(index) = find_entry(entry).and_then(|it| self.line_ranges[it].clone().nth(*line_index))
                    else {
                        continue;
                    };
                    self.lines[index].is_omitted_permanently &= is_detached;
                    let sources = &mut self.lines[index].detached_by;
                    if is_detached { sources.push(&note.source) } else { sources.clear() }
                }
            }
        }
    }

    fn apply_link(&mut self, Link { line_index, id, source, request, .. }: &'a Link, entry_index: usize) {
        let lines = &mut self.lines[self.line_ranges[entry_index].clone()];
        let Some((first_item, request)) = lines.first().map(|it| it.line.item).zip(request.as_ref()) else { return };
        for row_line in Line::split_request(request, source.date) {
            // A link of release 0.3.0 names no line, and may be stored twice.
            let is_linked = |booked: &BookedLine| booked.ids.iter().any(|other| other == id.trim_end_matches('~'));
            let candidates = lines.iter().filter(|booked| booked.line.subject[1] == row_line.subject[1]);
            let best_line = candidates.min_by_key(|booked| (!is_linked(booked), booked.linked_line.is_some()));
            if let Some(booked) = line_index.or(best_line.map(|it| it.line.index)).and_then(|it| lines.get_mut(it)) {
                booked.add_row(id, source, first_item);
                booked.linked_line = Some(row_line);
            }
        }
    }

    /// Iterates over the sources of all entries, links and notes.
    pub fn iter_sources(&self) -> impl Iterator<Item = &'a RowSource> + use<'a> {
        let links = self.notes.iter().flat_map(|note| &note.links);
        (self.submissions.iter().flat_map(|submission| &submission.source))
            .chain(links.map(|link| &link.source))
            .chain(self.notes.iter().map(|note| &note.source))
    }

    /// Returns the last rule that the user has stated for the columns of `file`.
    pub fn get_rule(&self, file: &FileIdentity) -> Option<SourceRule> {
        self.notes.iter().rev().filter(|note| note.source.has_columns_of(file)).find_map(|note| note.source_by)
    }

    /// Returns the sheet of `key`, which is a [`RowSource::name`] or a [`RowSource::file`].
    pub fn get_sheet(&self, key: &str) -> Option<&'a str> {
        self.sheets.get(key).copied()
    }

    /// A source's name, its files and their parents are of one sheet.
    fn assign_sheets(&mut self) {
        let mut neighbours = FxHashMap::<&str, FxHashSet<&str>>::default();
        for source in self.iter_sources() {
            for key in source.parents.iter().chain([&source.file]) {
                neighbours.entry(&source.name).or_default().insert(key);
                neighbours.entry(key).or_default().insert(&source.name);
            }
        }
        for source in self.iter_sources() {
            let mut queue = vec![source.name.as_str()];
            while let Some(key) = queue.pop() {
                self.sheets.entry(key).or_insert(&source.name);
                queue.extend(neighbours.remove(key).into_iter().flatten());
            }
        }
        for booked in &mut self.lines {
            booked.sheet = booked.source.map(|source| self.sheets[source.name.as_str()]);
        }
    }
}
