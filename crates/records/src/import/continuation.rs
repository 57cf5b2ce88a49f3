//! Recognizes a file that starts with all rows of an earlier import. Without ids, those rows may also be the next sheet's,
//! so they count as booked only on further evidence. See `journal/bug-import-appended-rows.md`.

use std::collections::{HashMap, HashSet};

use slotledger_ledger::Date;

use super::{
    identity::{FileIdentity, ImportedEntry},
    options::DepotState,
    row_dates::UnstatedDate,
    source::{RowSource, hash_bytes},
    submission::{Submission, SubmissionState},
    versions::find_connected_files,
};

/// The longest time between two imports of one working day. The ledger's date does not advance in a stall, and does not
/// change at local midnight.
const MAX_SAME_DAY_INTERVAL_MS: u64 = 10 * 3_600_000;

/// [`RowSource::rows`] and [`RowSource::cells`] of a file's leading entries.
pub(super) struct PrefixHashes {
    pub rows: String,
    pub cells: String,
}

/// The leading entries of a file, which an earlier import has decided.
pub(super) struct Continuation<'a> {
    pub entry_count: usize,
    /// The line of the last of them.
    pub last_line: u64,
    /// By [`ImportedEntry::id`], what that import submitted, and what earlier versions submitted in vain.
    attempts: HashMap<&'a str, &'a Submission>,
    /// The submissions with which that import compared its rows.
    compared_submissions: &'a [Submission],
}

/// Returns the hashes of the entries up to each of `entries`.
pub(super) fn hash_prefixes(entries: &[ImportedEntry], file: &FileIdentity) -> Vec<PrefixHashes> {
    let (mut rows, mut cells) = (String::new(), file.title_hash.clone());
    let hash_prefix = |ImportedEntry { id, date, unstated_date, identity, .. }: &ImportedEntry| {
        let dates = [date, &unstated_date.possible_date, &unstated_date.cell_date]
            .map(|date| date.map(|date| date.to_string()).unwrap_or_default())
            .join(",");
        rows = hash_bytes(format!("{rows},{dates},{},{id}", identity.content_hash).as_bytes());
        cells = hash_bytes(format!("{cells}{}", identity.cell_hash).as_bytes());
        PrefixHashes { rows: rows.clone(), cells: cells.clone() }
    };
    entries.iter().map(hash_prefix).collect()
}

impl<'a> Continuation<'a> {
    /// Returns the continuation of this very file's import, or else of the newest one that `entries` are shown to continue.
    pub fn find(
        (entries, file): (&[ImportedEntry], &FileIdentity),
        prefixes: &[PrefixHashes],
        submissions: &'a [Submission],
        depot: &DepotState,
    ) -> Option<Self> {
        let counts_by_hash: HashMap<_, _> = prefixes.iter().map(|prefix| &prefix.rows).zip(1..).collect();
        let mut visited_files = HashSet::new();
        let sources = submissions.iter().enumerate().rev().filter_map(|(index, it)| Some((index, it.source.as_ref()?)));
        let named_file = sources.clone().map(|(_, source)| &source.file).find(|it| it.ends_with(&file.name.suffix));
        let mut last_sources =
            Vec::from_iter(sources.filter(|(_, it)| it.rows.is_some() && visited_files.insert(&it.file)));
        last_sources.sort_by_key(|(_, source)| source.file != file.hash);
        let get_count = |(index, source): (usize, &'a RowSource)| {
            Some((index, source, *counts_by_hash.get(source.rows.as_ref()?)?))
        };
        let candidates: Vec<(_, _, usize)> = last_sources.into_iter().filter_map(get_count).collect();
        candidates.iter().find_map(|&(index, source, entry_count)| {
            let is_same_file = entry_count < entries.len()
                && named_file == Some(&source.file)
                && source.cells.as_ref() == Some(&prefixes[entry_count - 1].cells);
            let (entries, last) = (&entries[..entry_count], &submissions[index]);
            let has_ids_or_dates = entries.iter().all(has_id_or_date);
            if source.file != file.hash && !is_same_file && !has_ids_or_dates {
                return None;
            }
            let version_files = find_connected_files([source.file.as_str()].into_iter(), &submissions[..=index]);
            // A file that has grown from one day to another is no daily sheet.
            let is_log = candidates.iter().any(|&(other_index, other, other_count)| {
                other_count < entry_count
                    && submissions[other_index].date < last.submitted_on
                    && version_files.contains(other.file.as_str())
            });
            let is_continued = match has_ids_or_dates {
                true => is_same_file || is_log,
                false => is_of_today(last, depot) || is_log && !has_new_period(entries, last, depot),
            };
            (source.file == file.hash || is_continued).then(|| Self {
                entry_count,
                last_line: entries[entry_count - 1].line,
                attempts: index_attempts(&submissions[..=index], &version_files, source),
                compared_submissions: &submissions[..=index],
            })
        })
    }

    pub fn contains_entry(&self, entry: &ImportedEntry) -> bool {
        entry.line <= self.last_line
    }

    /// Returns the first attempt at `entry` under the id of an earlier version.
    pub fn find_attempt(&self, entry: &ImportedEntry) -> Option<&'a Submission> {
        self.attempts.get(entry.id.as_str()).copied().filter(|_| self.contains_entry(entry))
    }

    /// Returns whether the earlier import took `entry` for the event of an equal entry such as `earlier`.
    pub fn has_matched(&self, entry: &ImportedEntry, earlier: &Submission) -> bool {
        self.contains_entry(entry) && self.compared_submissions.as_ptr_range().contains(&std::ptr::from_ref(earlier))
    }
}

fn has_id_or_date(entry: &ImportedEntry) -> bool {
    let UnstatedDate { possible_date, cell_date, .. } = entry.unstated_date;
    entry.identity.file_hash.is_none() || entry.date.or(cell_date).or(possible_date) > Some(Date::from_epoch_days(0))
}

fn is_of_today(submission: &Submission, depot: &DepotState) -> bool {
    (submission.submitted_on, submission.date) == (depot.date, depot.date)
        && depot.unix_ms.abs_diff(submission.submitted_unix_ms) <= MAX_SAME_DAY_INTERVAL_MS
}

/// Returns whether a household of `entries` has had a new ration since `submission`. Each period has the same list.
fn has_new_period(entries: &[ImportedEntry], submission: &Submission, depot: &DepotState) -> bool {
    let items = entries.iter().filter_map(|entry| entry.request.household.and(entry.request.item.as_ref()));
    items.filter_map(|item| depot.ration_periods.get(item)).any(|period| submission.submitted_on < period.start)
}

/// Returns [`Continuation::attempts`] from those of `submissions` that `version_files` made.
fn index_attempts<'a>(
    submissions: &'a [Submission],
    version_files: &HashSet<&str>,
    last_source: &RowSource,
) -> HashMap<&'a str, &'a Submission> {
    let mut attempts = HashMap::new();
    for submission in submissions {
        let Some(source) = submission.source.as_ref().filter(|it| version_files.contains(it.file.as_str())) else {
            continue;
        };
        let Some(id) = submission.id.strip_suffix(&source.file).and_then(|id| id.strip_suffix('/')) else { continue };
        // An edit between two versions may have renumbered equal rows.
        match source.file == last_source.file || submission.state == SubmissionState::Rejected {
            true => attempts.insert(id, submission),
            false => attempts.remove(id),
        };
    }
    attempts
}
