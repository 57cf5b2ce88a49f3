//! Compares a file's entries with the node's submissions, and decides which to submit under which id.

use std::collections::{HashMap, HashSet};

use slotledger_ledger::{Catalog, EntryKind, EntryRequest};

use super::{
    chronology::{Chronology, check_gap},
    continuation::{Continuation, PrefixHashes, hash_prefixes},
    identity::{FileIdentity, ImportedEntry, normalize_request},
    links::Link,
    matching::{Comparison, Match, RowState, compare_file},
    messages::Messages,
    note::ImportNote,
    options::ImportOptions,
    source::{RowSource, format_json},
    submission::{Submission, SubmissionState},
};

/// The number of earlier versions that a row's source names.
const MAX_PARENT_COUNT: usize = 8;

/// The user's decision about rows that resemble entries of an earlier import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum MatchingRows {
    /// They are the same events: keep the earlier entries
    Skip,
    /// They are new events: book them too
    Book,
}

/// The options of [`plan_import`].
#[derive(Clone, Copy, Debug, Default)]
pub struct PlanOptions {
    /// Without it, a row that may or may not be booked already is an error.
    pub matching_rows: Option<MatchingRows>,
    /// The decision about rows that may be edited forms of earlier ones. [`MatchingRows::Book`] for equal rows implies it.
    pub changed_rows: Option<MatchingRows>,
    /// Books rows that a later count may include.
    pub ignore_later_counts: bool,
    /// Submits rows again that the ledger rejected.
    pub retry_rejected: bool,
}

/// What an import does with one entry of its file.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a plan is mostly submissions or short-lived")]
pub enum Action<'a> {
    /// This submission stands for the entry.
    Keep(&'a Submission),
    /// The entry is new.
    Submit {
        /// An id that the node does not have.
        id: String,
        /// The content. If it has an `after_sequence`, that must also cover the counts that precede it in the file.
        request: EntryRequest,
        /// The JSON of its [`RowSource`].
        source: String,
    },
}

/// The result of [`plan_import`].
#[derive(Debug)]
pub struct Plan<'a> {
    /// The entries in file order.
    pub steps: Vec<(&'a ImportedEntry, Action<'a>)>,
    /// Nothing may be submitted if there is an error.
    pub messages: Messages,
    /// It lacks the sequence numbers of pending entries, and the booked rows.
    note: ImportNote,
    /// Whether the import submits nothing, and no source says what `note` does.
    is_unrecorded: bool,
}

impl Plan<'_> {
    /// Returns the notes that the node must store before the first submission.
    pub fn format_node_notes(&self) -> Vec<String> {
        if self.is_unrecorded || !self.note.links.is_empty() { self.note.format_parts() } else { Vec::new() }
    }

    /// Returns what the host must keep of the import, given the sequence number of each step that is applied. Unless the host
    /// `has_note` of this file, that includes the rows that another host or an interrupted run has settled.
    pub fn into_note(mut self, sequences: impl IntoIterator<Item = Option<u64>>, has_note: bool) -> Option<ImportNote> {
        let mut sequences_by_id = HashMap::new();
        for ((_, action), sequence) in self.steps.iter().zip(sequences).filter(|(_, sequence)| sequence.is_some()) {
            let (entry_id, id, source, request) = match action {
                Action::Submit { id, source, .. } => (id.as_str(), id, RowSource::parse(id, Some(source)), None),
                Action::Keep(earlier) => {
                    sequences_by_id.insert(earlier.get_node_id(), sequence);
                    let source = earlier.source.clone().filter(|it| !has_note && it.file == self.note.source.file);
                    let request = earlier.node_id.as_ref().map(|_| earlier.request.clone());
                    (earlier.get_node_id(), &earlier.id, source, request)
                }
            };
            let links = if request.is_some() { &mut self.note.links } else { &mut self.note.booked_rows };
            links.extend(source.map(|source| Link {
                entry_id: entry_id.to_owned(),
                sequence,
                id: id.clone(),
                source,
                request,
            }));
        }
        for link in &mut self.note.links {
            link.sequence = link.sequence.or(sequences_by_id.get(link.entry_id.as_str()).copied().flatten());
        }
        let has_links = !self.note.booked_rows.is_empty() || !self.note.links.is_empty();
        (self.is_unrecorded || has_links).then_some(self.note)
    }
}

/// Plans the import of the `entries` of `file`, which was read with `file_options`. `submissions` are all of the node's,
/// oldest first, after [`ImportNote::apply_all`].
pub fn plan_import<'a>(
    entries: &'a [ImportedEntry],
    file: &'a FileIdentity,
    submissions: &'a [Submission],
    file_options: &'a ImportOptions,
    options: PlanOptions,
) -> Plan<'a> {
    let named_submissions = submissions.iter().filter(|it| !it.is_orphan());
    let uuid_submissions = submissions.iter().rev().filter_map(|it| Some((it.source.as_ref()?.uuid.as_deref()?, it)));
    let mut planner = Planner {
        options,
        file,
        file_options,
        by_id: named_submissions.flat_map(|it| [(it.get_node_id(), it), (it.id.as_str(), it)]).collect(),
        by_uuid: uuid_submissions.collect(),
        used_prefixes: HashMap::new(),
        continuation: None,
        continued_line: 0,
        messages: Messages::default(),
    };
    let prefixes = hash_prefixes(entries, file);
    planner.continue_import(entries, &prefixes, submissions);
    let (options, book_option) = (planner.options, planner.get_book_option());
    let states = Vec::from_iter(entries.iter().map(|entry| planner.get_row_state(entry)));
    let first_new_index = (options.matching_rows == Some(MatchingRows::Book))
        .then(|| planner.continuation.as_ref().map_or(0, |continuation| continuation.entry_count));
    let Comparison { matches, missing_entries, versions } =
        compare_file((entries, file), &states, submissions, file_options, first_new_index);
    let has_changed_row = matches.iter().any(|found_match| matches!(found_match, Some(Match::Changed(_))));
    missing_entries.into_iter().for_each(|(earlier, row)| planner.check_missing_entry(earlier, row, has_changed_row));

    let ignores_changed_row = planner.get_changed_rows() == Some(MatchingRows::Skip) && has_changed_row;
    // A repeat must compare an ignored row with the same files, whichever of their entries the other rows claim.
    let replaced_files = matches.iter().flatten().filter(|_| ignores_changed_row);
    let replaced_files =
        replaced_files.filter_map(|(Match::Changed(it) | Match::Equal(it))| Some(it.source.as_ref()?.file.as_str()));
    let mut listed_files = HashSet::from([file.hash.as_str()]);
    let parents = replaced_files.chain(versions.parents).filter(|parent| listed_files.insert(parent));
    let parents = Vec::from_iter(parents.take(MAX_PARENT_COUNT).map(str::to_owned));
    let has_known_row = states.iter().any(|state| matches!(state, RowState::Known(_)));
    let mut links = Vec::new();
    let decisions = entries.iter().zip(states).zip(matches).filter_map(|((entry, state), found_match)| {
        let result = match state {
            RowState::Known(earlier) => planner.plan_known_entry(entry, earlier),
            RowState::Conflicting(earlier) => planner.plan_conflicting_entry(entry, earlier, has_known_row),
            RowState::New(_, Some(Submission { state: SubmissionState::Unknown, .. }))
                if found_match.is_none() && options.matching_rows.is_none() =>
            {
                Err("the node lost the result of an earlier try; pass --matching-rows skip to book the row unless the \
                     ledger has an equal entry"
                    .to_owned())
            }
            RowState::New(id, _) => planner.plan_new_entry(entry, id.clone(), found_match).inspect(|decision| {
                // Two rows without ids are matched again through their files. An ignored edit stays a difference.
                if let Decision::Keep(earlier) = decision
                    && !(entry.identity.is_derived() && earlier.is_derived())
                    && file.find_row(earlier).is_none()
                    && (matches!(found_match, Some(Match::Equal(_)))
                        || has_same_content(entry, earlier) && !entry.has_other_date(earlier))
                {
                    let (entry_id, request) = (earlier.get_node_id().to_owned(), Some(entry.request.clone()));
                    links.push(Link {
                        entry_id,
                        sequence: earlier.sequence,
                        id,
                        source: entry.create_source(file),
                        request,
                    });
                }
            }),
        };
        Some((entry, planner.messages.record_result(entry.line, result)?))
    });
    let decisions = Vec::from_iter(decisions);
    let mut messages = planner.messages;

    let (mut new_entries, mut kept_entries) = (Vec::new(), Vec::new());
    for (entry, decision) in &decisions {
        match decision {
            Decision::Keep(earlier) => kept_entries.push((*entry, *earlier)),
            Decision::Submit(_) => new_entries.push(*entry),
        }
    }
    let chronology = Chronology::new(&new_entries, &kept_entries, submissions, file_options);
    chronology.check_entries(options.ignore_later_counts, &mut messages);
    check_gap(&new_entries, file_options, (options, book_option), &mut messages);
    messages.sort_by_line();
    // Missing entries come last, because a row's own error may explain them.
    messages.errors.sort_by_key(|error| error.line == file.header_line);

    // A row that was ignored in favour of an entry must be compared with that entry again.
    let kept = versions.missing_hash.filter(|_| !ignores_changed_row);
    let last_sequence = submissions.iter().filter_map(|submission| submission.sequence).max().unwrap_or(0);
    // Rows are submitted in order, so each submission shows that all rows before the next one are settled.
    let next_entries = new_entries.iter().skip(1).map(|&next| entries.element_offset(next).unwrap_or_default());
    let mut settled_counts = next_entries.chain([entries.len()]);
    let mut create_action = |entry: &ImportedEntry, decision| match decision {
        Decision::Keep(earlier) => Action::Keep(earlier),
        Decision::Submit(id) => {
            let prefix = settled_counts.next().map(|count| &prefixes[count - 1]);
            let source = RowSource {
                parents: parents.clone(),
                kept: kept.clone(),
                rows: prefix.map(|prefix| prefix.rows.clone()),
                cells: prefix.map(|prefix| prefix.cells.clone()),
                ..entry.create_source(file)
            };
            let is_checked_in_block = matches!(entry.request.kind, EntryKind::Return | EntryKind::Count);
            let ignore_later_counts =
                options.ignore_later_counts && (entry.request.is_backdated() || is_checked_in_block);
            let after_sequence =
                Some(last_sequence).filter(|_| !ignore_later_counts && chronology.follows_count(entry));
            Action::Submit {
                id,
                request: EntryRequest { ignore_later_counts, after_sequence, ..entry.request.clone() },
                source: format_json(&source),
            }
        }
    };
    let steps: Vec<_> =
        decisions.into_iter().map(|(entry, decision)| (entry, create_action(entry, decision))).collect();

    let last_prefix = prefixes.last().filter(|_| new_entries.is_empty());
    let source = RowSource {
        parents,
        kept,
        rows: last_prefix.map(|prefix| prefix.rows.clone()),
        cells: last_prefix.map(|prefix| prefix.cells.clone()),
        ..file.create_source()
    };
    let mut sources = submissions.iter().filter_map(|submission| submission.source.as_ref());
    let last_source = sources.rfind(|it| it.file == file.hash);
    let is_recorded =
        last_source.is_some_and(|it| it.rows == source.rows && (source.kept.is_none() || it.kept == source.kept));
    let is_unrecorded = new_entries.is_empty() && !is_recorded;
    let time = file_options.depot.as_ref().map(|depot| (depot.date, depot.unix_ms)).unwrap_or_default();
    Plan { steps, messages, note: ImportNote::new(source, links, submissions, time), is_unrecorded }
}

/// Returns the clause of an error message on where `earlier` came from: `origin`, unless the node has lost its id.
fn describe_origin(earlier: &Submission, origin: &'static str) -> &'static str {
    if earlier.has_lost_id() { "whose id the node lost with its disk" } else { origin }
}

enum Decision<'a> {
    Keep(&'a Submission),
    /// Under this id.
    Submit(String),
}

struct Planner<'a> {
    options: PlanOptions,
    file: &'a FileIdentity,
    file_options: &'a ImportOptions,
    by_id: HashMap<&'a str, &'a Submission>,
    /// The first submission with each [`RowSource::uuid`].
    by_uuid: HashMap<&'a str, &'a Submission>,
    /// Whether any id starts with the text.
    used_prefixes: HashMap<&'static str, bool>,
    /// The leading rows that an earlier import has settled, unless all of them are booked under their own ids.
    continuation: Option<Continuation<'a>>,
    /// The last line of those rows in either case, or 0.
    continued_line: u64,
    messages: Messages,
}

impl<'a> Planner<'a> {
    /// Sets `continuation`, unless the user has decided about all equal rows.
    fn continue_import(&mut self, entries: &[ImportedEntry], prefixes: &[PrefixHashes], submissions: &'a [Submission]) {
        let depot = self.file_options.depot.as_ref().filter(|_| self.options.matching_rows != Some(MatchingRows::Book));
        let Some(depot) = depot else { return };
        let continuation = Continuation::find((entries, self.file), prefixes, submissions, depot);
        self.continued_line = continuation.as_ref().map_or(0, |continuation| continuation.last_line);
        self.continuation = continuation
            .filter(|_| self.options.matching_rows.is_none())
            .filter(|it| entries[..it.entry_count].iter().any(|entry| self.find_last_attempt(entry).is_none()));
        if let Some(Continuation { last_line, .. }) = self.continuation {
            self.options.matching_rows = self.options.changed_rows.filter(|&decision| decision == MatchingRows::Book);
            self.messages.add_notice(
                last_line,
                "the rows up to this one were imported earlier; if they are new events, pass --matching-rows book",
            );
        }
    }

    /// Returns the option that books the rows which equal an entry, and none that an earlier import has settled.
    fn get_book_option(&self) -> &'static str {
        if self.continuation.is_some() { "--changed-rows book" } else { "--matching-rows book" }
    }

    fn get_catalog(&self) -> Option<&'a Catalog> {
        self.file_options.catalog.as_ref()
    }

    fn get_changed_rows(&self) -> Option<MatchingRows> {
        self.options.changed_rows.or(self.options.matching_rows.filter(|&decision| decision == MatchingRows::Book))
    }

    /// Returns the id of a transfer whose reference an earlier file has used.
    fn format_second_id(&self, entry: &ImportedEntry) -> String {
        format!("{}/{}", entry.id, self.file.hash)
    }

    fn find_last_attempt(&self, entry: &ImportedEntry) -> Option<&'a Submission> {
        let second_id = entry.identity.is_reference.then(|| self.format_second_id(entry));
        let id = entry.get_submission_id();
        let mut ids = second_id.iter().chain([&id]).chain(&entry.identity.aliases);
        let first_attempt = (ids.find_map(|id| self.by_id.get(id.as_str())))
            .or_else(|| self.by_uuid.get(entry.identity.uuid_hash.as_deref()?));
        let first_attempt = first_attempt.copied().or_else(|| self.continuation.as_ref()?.find_attempt(entry));
        std::iter::successors(first_attempt, |attempt| self.by_id.get(attempt.get_retry_id()?.as_str()).copied()).last()
    }

    fn get_row_state(&self, entry: &ImportedEntry) -> RowState<'a> {
        let Some(earlier) = self.find_last_attempt(entry) else {
            return RowState::New(entry.get_submission_id(), None);
        };
        if entry.identity.is_reference && self.may_reuse_reference(entry, earlier) {
            return RowState::New(self.format_second_id(entry), None);
        }
        let is_same = has_same_content(entry, earlier) && self.has_same_date(entry, earlier);
        let is_same_sheet = self.is_same_sheet(entry, earlier);
        let is_recount =
            entry.request.kind == EntryKind::Count && self.options.matching_rows == Some(MatchingRows::Book);
        let is_retried = match earlier.state {
            SubmissionState::Reversed => !is_same || is_recount,
            SubmissionState::Rejected => self.options.retry_rejected,
            SubmissionState::Accepted | SubmissionState::Unknown => true,
        };
        match earlier.get_retry_id().filter(|_| is_retried) {
            Some(id) => RowState::New(id, Some(earlier)),
            None if is_same && is_same_sheet => RowState::Known(earlier),
            None => RowState::Conflicting(earlier),
        }
    }

    /// Returns whether `entry` may be a second transfer under the reference of `earlier`, such as a truck's number.
    fn may_reuse_reference(&self, entry: &ImportedEntry, earlier: &Submission) -> bool {
        let Some(source) = &earlier.source else {
            return entry.get_earliest_date() > Some(earlier.date.add_days(1));
        };
        let is_same_row = match entry.date.zip(source.date) {
            Some(_) => !entry.has_other_date(earlier),
            None => {
                self.file.name.is_shared_with(source)
                    && entry.unstated_date.possible_date.is_some() == source.possible_date.is_some()
                    && self.is_same_sheet(entry, earlier)
            }
        };
        source.file != self.file.hash && !is_same_row
    }

    /// The title of a log may have the date of its last row.
    fn is_same_sheet(&self, entry: &ImportedEntry, earlier: &Submission) -> bool {
        entry.line <= self.continued_line || !entry.has_other_date_key(earlier)
    }

    fn has_same_date(&self, entry: &ImportedEntry, earlier: &Submission) -> bool {
        // One day allows for time zones.
        let is_possible = earlier.get_stated_date().is_some() || entry.date <= Some(earlier.date.add_days(1));
        is_possible
            && !entry.has_other_date(earlier)
            && !entry.is_charged_later(earlier, self.file_options.depot.as_ref())
    }

    /// Reports a standing entry of an earlier version for which the file has no row, or the cancelled or changed `row`.
    fn check_missing_entry(&mut self, earlier: &Submission, row: Option<(u64, bool)>, has_changed_row: bool) {
        // `skip` would also ignore the rows that may be edited forms.
        let option = if has_changed_row { "book to keep it and to book every new row" } else { "skip to keep it" };
        let description = earlier.describe(self.get_catalog());
        let origin = match earlier.source.is_none() && row.is_none() {
            true => "was booked together with one of its rows, so an earlier version may have had it",
            false => "an earlier version booked",
        };
        let (line, is_cancelled) = row.unwrap_or((self.file.header_line, false));
        match (is_cancelled, self.get_changed_rows()) {
            (true, Some(MatchingRows::Skip)) => {}
            (true, _) => self.messages.add_error(
                line,
                format!(
                    "the row is cancelled, but is booked as {description}; reverse that entry, or pass --changed-rows \
                     skip to keep it, or {} if it is an event of another file",
                    self.get_book_option()
                ),
            ),
            (false, None) => self.messages.add_error(
                line,
                format!(
                    "the file no longer has {description}, which {origin}; reverse that entry and import again, or \
                     pass --changed-rows {option}"
                ),
            ),
            (false, Some(_)) => {
                self.messages.add_notice(line, format!("kept {description}, which the file no longer has"))
            }
        }
    }

    fn plan_known_entry(&mut self, entry: &ImportedEntry, earlier: &'a Submission) -> Result<Decision<'a>, String> {
        if is_reversed_count(earlier) && self.options.matching_rows.is_none() {
            return Err(format!(
                "the row equals {}; pass {} to count again, or --matching-rows skip to leave it reversed",
                earlier.describe(self.get_catalog()),
                self.get_book_option()
            ));
        }
        Ok(self.keep_submission(entry, earlier))
    }

    /// With `has_known_row`, other rows are booked under their ids, and a prefix would book them again.
    fn plan_conflicting_entry(
        &mut self,
        entry: &ImportedEntry,
        earlier: &'a Submission,
        has_known_row: bool,
    ) -> Result<Decision<'a>, String> {
        let (id, description) = (&earlier.id, earlier.describe(self.get_catalog()));
        let conflict = format!("id {id:?} was used with other content or another date, for {description}");
        if earlier.state == SubmissionState::Rejected {
            return Err(format!("{conflict}, which was rejected; pass --retry-rejected to book this row"));
        }
        // The user may still pass `--matching-rows skip` for the decision that made the link.
        if earlier.node_id.is_some() && self.options.changed_rows != Some(MatchingRows::Skip) {
            return Err(format!(
                "the row may be an edited form of {description}, which stands for id {id:?}; to correct that entry, \
                 reverse it and import again; give a new event another id; or pass --changed-rows skip to keep the entry"
            ));
        }
        if earlier.node_id.is_none() && self.options.matching_rows != Some(MatchingRows::Skip) {
            let prefix_advice = if has_known_row { "" } else { ", or pass --id-prefix if all rows are new" };
            return Err(format!(
                "{conflict}; to correct that entry, reverse it and import again; give a new event another id\
                 {prefix_advice}; or pass --matching-rows skip to keep the entry"
            ));
        }
        self.messages.add_notice(entry.line, format!("ignored: {conflict}"));
        Ok(self.keep_submission(entry, earlier))
    }

    fn plan_new_entry(
        &mut self,
        entry: &ImportedEntry,
        id: String,
        found_match: Option<Match<'a>>,
    ) -> Result<Decision<'a>, String> {
        use MatchingRows::{Book, Skip};
        let matching_rows = self.options.matching_rows;
        match (found_match, matching_rows, self.get_changed_rows()) {
            // The id of a confirmation without one has the number of its waybill, which the file does not give.
            (Some(Match::Equal(earlier)), ..)
                if entry.waybill_error.is_some() && earlier.source.iter().any(|it| it.file == self.file.hash) =>
            {
                return Ok(self.keep_submission(entry, earlier));
            }
            (Some(Match::Equal(earlier)), ..)
                if self.continuation.iter().any(|it| it.has_matched(entry, earlier)) && !is_reversed_count(earlier) =>
            {
                return Ok(self.keep_submission(entry, earlier));
            }
            (Some(Match::Equal(earlier)), None, _) => {
                let origin = describe_origin(
                    earlier,
                    "which may be the same event from the counter or from another version of this file",
                );
                return Err(format!(
                    "the row equals {}, {origin}; pass --matching-rows skip if it is the same event, or {} if \
                     every such row of the file is a new one",
                    earlier.describe(self.get_catalog()),
                    self.get_book_option()
                ));
            }
            // An export of the latest rows needs `--changed-rows skip` each time, for the rows that have left it.
            (Some(Match::Changed(earlier)), None, None | Some(Skip))
                if !entry.identity.is_derived() && !earlier.is_derived() && has_same_content(entry, earlier) =>
            {
                return Err(format!(
                    "the row may be an edited form of {}, under a new id; to correct that entry, reverse it and import \
                     again; pass --changed-rows book if every such row is a new event, or both --changed-rows skip and \
                     --matching-rows skip if only its id has changed",
                    earlier.describe(self.get_catalog())
                ));
            }
            (Some(Match::Changed(earlier)), _, None) => {
                let origin = describe_origin(earlier, "which no row of the file stands for");
                return Err(format!(
                    "the row may be an edited form of {}, {origin}; to correct that entry, reverse it and import \
                     again; pass --changed-rows skip to keep it, or --changed-rows book if every such row is a new event",
                    earlier.describe(self.get_catalog())
                ));
            }
            (Some(Match::Equal(earlier)), Some(Skip), _) | (Some(Match::Changed(earlier)), _, Some(Skip)) => {
                if matches!(found_match, Some(Match::Changed(_))) || !has_same_content(entry, earlier) {
                    let description = earlier.describe(self.get_catalog());
                    self.messages.add_notice(entry.line, format!("ignored: the row differs from {description}"));
                }
                return Ok(self.keep_submission(entry, earlier));
            }
            _ => {}
        }
        if let Some(prefix) = entry.identity.incomparable_prefix.filter(|_| matching_rows != Some(Book))
            && *self.used_prefixes.entry(prefix).or_insert_with(|| self.by_id.keys().any(|id| id.starts_with(prefix)))
        {
            return Err(format!(
                "an earlier KoboToolbox import used the other one of _id and rootUuid; export both columns, or \
                 pass {} if the submission is new",
                self.get_book_option()
            ));
        }
        entry.waybill_error.clone().map_or(Ok(Decision::Submit(id)), Err)
    }

    /// Lets `earlier` stand for `entry`.
    fn keep_submission(&mut self, entry: &ImportedEntry, earlier: &'a Submission) -> Decision<'a> {
        if earlier.state == SubmissionState::Reversed {
            let description = earlier.describe(self.get_catalog());
            self.messages.add_notice(entry.line, format!("ignored: the row is {description}, which stays reversed"));
        }
        Decision::Keep(earlier)
    }
}

fn is_reversed_count(submission: &Submission) -> bool {
    submission.state == SubmissionState::Reversed && submission.request.kind == EntryKind::Count
}

/// Compares all fields but the date.
fn has_same_content(entry: &ImportedEntry, earlier: &Submission) -> bool {
    // The size of a pack may have changed.
    let has_same_figures = earlier.source.iter().any(|it| it.content.as_ref() == Some(&entry.identity.content_hash));
    let normalize = |request: &EntryRequest| {
        let mut request = normalize_request(request);
        request.lines.iter_mut().flatten().filter(|_| has_same_figures).for_each(|line| line.quantity = 0.into());
        if entry.waybill_error.is_some() {
            (request.waybill, request.counterparty) = (None, entry.request.counterparty.and(request.counterparty));
        }
        request
    };
    normalize(&entry.request) == normalize(&earlier.request)
}
