//! Compares a file's entries with the node's submissions, and decides which to submit under which id.

use std::collections::{BTreeMap, HashSet};

use slotledger_ledger::{Catalog, EntryRequest};

use super::{
    chronology::{check_order, list_lines_after_counts},
    identity::{ImportedEntry, remove_lateness},
    matching::{Match, find_matches},
    messages::Messages,
    options::ImportOptions,
    submission::{Submission, SubmissionState},
};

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

/// The result of [`plan_import`].
#[derive(Debug)]
pub struct Plan<'a> {
    /// The entries in file order, each with the id and the content to submit. Those of an earlier submission return its
    /// result.
    pub submissions: Vec<(&'a ImportedEntry, String, &'a EntryRequest)>,
    /// The number of other entries, which are booked under ids that the node has lost.
    pub orphan_count: usize,
    /// The lines of the late issues that need `ignore_later_counts`, because their counts were taken before them.
    pub lines_after_counts: HashSet<u64>,
    /// Nothing may be submitted if there is an error.
    pub messages: Messages,
}

/// Plans the import of `entries`, which were read with `file_options`. `submissions` must include the results of each
/// entry's lookups, and the submissions under their [`Submission::get_retry_prefix`].
pub fn plan_import<'a>(
    entries: &'a [ImportedEntry],
    submissions: &'a [Submission],
    file_options: &'a ImportOptions,
    options: PlanOptions,
) -> Plan<'a> {
    let mut planner = Planner {
        options,
        catalog: file_options.catalog.as_ref(),
        by_id: submissions.iter().filter(|it| !it.is_orphan()).map(|it| (it.id.as_str(), it)).collect(),
        messages: Messages::default(),
    };
    let own_submissions = entries.iter().map(|entry| {
        let earlier = planner.find_last_attempt(entry)?;
        Some((earlier, entry.identity.file_hash.is_some() || is_same_event(entry, earlier)))
    });
    let own_submissions: Vec<_> = own_submissions.collect();
    let matches = find_matches(entries, &own_submissions, submissions, file_options);
    let steps = entries.iter().zip(own_submissions).zip(matches).filter_map(|((entry, own), found_match)| {
        let result = match own {
            Some((earlier, is_same)) => planner.plan_known_entry(entry, earlier, is_same),
            None => planner.plan_new_entry(entry, found_match),
        };
        let (id, request) = planner.messages.record_result(entry.line, result)?;
        Some((entry, id, request))
    });
    let (orphan_steps, steps): (Vec<_>, Vec<_>) = steps.partition(|(_, id, _)| id.is_empty());
    let Planner { by_id, mut messages, .. } = planner;
    let (known_steps, new_steps): (Vec<_>, Vec<_>) =
        steps.iter().partition(|(_, id, _)| by_id.contains_key(id.as_str()));
    let new_entries = Vec::from_iter(new_steps.into_iter().map(|(entry, ..)| *entry));
    let known_entries = known_steps.into_iter().map(|(entry, id, _)| (id.as_str(), *entry)).collect();
    check_order(&new_entries, &known_entries, submissions, file_options, options.ignore_later_counts, &mut messages);
    let lines_after_counts = list_lines_after_counts(entries, &known_entries, submissions);
    messages.sort_by_line();
    Plan { submissions: steps, orphan_count: orphan_steps.len(), lines_after_counts, messages }
}

/// Returns the clause of an error message on where `earlier` came from: `origin`, unless the node has lost its id.
fn describe_origin(earlier: &Submission, origin: &'static str) -> &'static str {
    if earlier.is_orphan() { "whose id the node lost with its disk" } else { origin }
}

struct Planner<'a> {
    options: PlanOptions,
    catalog: Option<&'a Catalog>,
    by_id: BTreeMap<&'a str, &'a Submission>,
    messages: Messages,
}

type Step<'a> = Result<(String, &'a EntryRequest), String>;

impl<'a> Planner<'a> {
    fn find_last_attempt(&self, entry: &ImportedEntry) -> Option<&'a Submission> {
        let id = entry.get_submission_id();
        let first_attempt = [&id].into_iter().chain(&entry.identity.aliases).find_map(|id| self.by_id.get(id.as_str()));
        std::iter::successors(first_attempt, |attempt| self.by_id.get(attempt.get_retry_prefix()?.as_str()))
            .last()
            .copied()
    }

    fn plan_known_entry(&mut self, entry: &'a ImportedEntry, earlier: &'a Submission, is_same: bool) -> Step<'a> {
        let is_retried = match earlier.state {
            SubmissionState::Unknown => self.options.matching_rows == Some(MatchingRows::Book),
            SubmissionState::Reversed => !is_same,
            _ => self.options.retry_rejected,
        };
        if let Some(id) = earlier.get_retry_prefix().filter(|_| is_retried) {
            return Ok((id, &entry.request));
        }
        if !is_same {
            let (id, description) = (&earlier.id, earlier.describe(self.catalog));
            let conflict = format!("id {id:?} was used with other content or another date, for {description}");
            if earlier.state == SubmissionState::Rejected {
                return Err(format!("{conflict}, which was rejected; pass --retry-rejected to book this row"));
            }
            if self.options.matching_rows != Some(MatchingRows::Skip) {
                return Err(format!(
                    "{conflict}; to correct that entry, reverse it and import again; give a new event another id or \
                     pass --id-prefix; or pass --matching-rows skip to keep the entry"
                ));
            }
            self.messages.add_notice(entry.line, format!("ignored: {conflict}"));
        }
        Ok(self.keep_submission(entry, earlier))
    }

    fn plan_new_entry(&mut self, entry: &'a ImportedEntry, found_match: Option<Match<'a>>) -> Step<'a> {
        use MatchingRows::{Book, Skip};
        let matching_rows = self.options.matching_rows;
        let changed_rows = self.options.changed_rows.or(matching_rows.filter(|&decision| decision == Book));
        match (found_match, matching_rows, changed_rows) {
            (Some(Match::Equal(earlier)), None, _) => {
                let origin = describe_origin(
                    earlier,
                    "which may be the same event from the counter or from another version of this file",
                );
                return Err(format!(
                    "the row equals {}, {origin}; pass --matching-rows skip if \
                     it is the same event, or --matching-rows book if it is a new one",
                    earlier.describe(self.catalog)
                ));
            }
            (Some(Match::Changed(earlier)), _, None) => {
                let origin = describe_origin(earlier, "which no row of the file stands for");
                return Err(format!(
                    "the row may be an edited form of {}, {origin}; to correct that entry, \
                     reverse it and import again; pass --changed-rows skip to keep it, or --changed-rows book if the \
                     row is a new event",
                    earlier.describe(self.catalog)
                ));
            }
            (Some(Match::Equal(earlier)), Some(Skip), _) | (Some(Match::Changed(earlier)), _, Some(Skip)) => {
                if !has_same_content(entry, earlier) {
                    let description = earlier.describe(self.catalog);
                    self.messages.add_notice(entry.line, format!("ignored: the row differs from {description}"));
                }
                return Ok(self.keep_submission(entry, earlier));
            }
            _ => {}
        }
        let incomparable_prefix = entry.identity.incomparable_prefix.filter(|_| matching_rows != Some(Book));
        if incomparable_prefix.is_some_and(|prefix| self.iter_prefix(prefix).next().is_some()) {
            return Err("an earlier KoboToolbox import used the other one of _id and rootUuid; export both columns, \
                        or pass --matching-rows book if the submission is new"
                .to_owned());
        }
        Ok((entry.get_submission_id(), &entry.request))
    }

    /// Lets `earlier` stand for `entry`.
    fn keep_submission(&mut self, entry: &ImportedEntry, earlier: &'a Submission) -> (String, &'a EntryRequest) {
        if earlier.state == SubmissionState::Reversed {
            let description = earlier.describe(self.catalog);
            self.messages.add_notice(entry.line, format!("ignored: the row is {description}, which stays reversed"));
        }
        (earlier.id.clone(), &earlier.request)
    }

    fn iter_prefix<'p>(&'p self, prefix: &'p str) -> impl Iterator<Item = &'a Submission> + 'p {
        let range = self.by_id.range::<str, _>((std::ops::Bound::Included(prefix), std::ops::Bound::Unbounded));
        range.take_while(move |(id, _)| id.starts_with(prefix)).map(|(_, submission)| *submission)
    }
}

fn has_same_content(entry: &ImportedEntry, earlier: &Submission) -> bool {
    let is_same_date = entry.date.zip(earlier.request.issued_on).is_none_or(|(date, issued_on)| date == issued_on);
    is_same_date && remove_lateness(&entry.request) == remove_lateness(&earlier.request)
}

fn is_same_event(entry: &ImportedEntry, earlier: &Submission) -> bool {
    // One day allows for time zones.
    entry.date <= Some(earlier.date.add_days(1)) && has_same_content(entry, earlier)
}
