//! Compares a file's entries with the node's submissions, and decides which to submit under which id.

use std::collections::{BTreeMap, HashMap, HashSet};

use slotledger_ledger::{Date, EntryKind, EntryRequest};

use super::{
    identity::{ImportedEntry, NO_DATE, remove_lateness},
    messages::Messages,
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
    /// Submits rows again that the ledger rejected.
    pub retry_rejected: bool,
}

/// The progress of a [`Submission`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubmissionState {
    /// The entry is pending or applied.
    Accepted,
    /// The entry changed nothing.
    Rejected,
    /// The node refused the entry, because it cannot tell whether an equal one in the ledger is the same.
    Unknown,
}

/// An entry that the node received earlier.
#[derive(Clone, Debug)]
pub struct Submission {
    /// Its id.
    pub id: String,
    /// Its content, in base units.
    pub request: EntryRequest,
    /// Its progress.
    pub state: SubmissionState,
    /// The date on which it was booked.
    pub date: Date,
}

/// The result of [`plan_import`].
#[derive(Debug)]
pub struct Plan<'a> {
    /// For each entry, the id and the content to submit. Those of an earlier submission return its result.
    pub submissions: Vec<(String, &'a EntryRequest)>,
    /// Nothing may be submitted if there is an error.
    pub messages: Messages,
}

impl Submission {
    /// Returns the start of the ids of later attempts, if this one booked nothing. A node keeps each id's first result.
    pub fn get_retry_prefix(&self) -> Option<String> {
        (self.state != SubmissionState::Accepted).then(|| format!("{}~", self.id))
    }
}

/// Plans the import of `entries`. `submissions` must include the results of [`ImportedEntry::list_lookups`], and the
/// submissions under their [`Submission::get_retry_prefix`].
pub fn plan_import<'a>(entries: &'a [ImportedEntry], submissions: &'a [Submission], options: PlanOptions) -> Plan<'a> {
    let mut planner = Planner {
        options,
        by_id: submissions.iter().map(|submission| (submission.id.as_str(), submission)).collect(),
        by_normalized_id: HashMap::new(),
        by_content: HashMap::new(),
        claimed_ids: HashSet::new(),
        messages: Messages::default(),
    };
    for submission in submissions {
        planner.by_normalized_id.entry(normalize_id(&submission.id)).or_default().push(submission);
        planner.by_content.entry(format_content(&submission.request)).or_default().push(submission);
    }
    let own_submissions: Vec<_> = entries.iter().map(|entry| planner.find_last_attempt(entry)).collect();
    planner.claimed_ids.extend(own_submissions.iter().flatten().map(|submission| submission.id.as_str()));
    let submissions = entries.iter().zip(own_submissions).filter_map(|(entry, own_submission)| {
        let result = match own_submission {
            Some(earlier) => planner.plan_known_entry(entry, earlier),
            None => planner.plan_new_entry(entry),
        };
        planner.messages.record_result(entry.line, result)
    });
    Plan { submissions: submissions.collect(), messages: planner.messages }
}

struct Planner<'a> {
    options: PlanOptions,
    by_id: BTreeMap<&'a str, &'a Submission>,
    by_normalized_id: HashMap<String, Vec<&'a Submission>>,
    by_content: HashMap<String, Vec<&'a Submission>>,
    /// The submissions that stand for a row of this file. Each stands for one row at most.
    claimed_ids: HashSet<&'a str>,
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

    fn plan_known_entry(&mut self, entry: &'a ImportedEntry, earlier: &'a Submission) -> Step<'a> {
        let is_retried = match earlier.state {
            SubmissionState::Unknown => self.options.matching_rows == Some(MatchingRows::Book),
            _ => self.options.retry_rejected,
        };
        if let Some(id) = earlier.get_retry_prefix().filter(|_| is_retried) {
            return Ok((id, &entry.request));
        }
        // One day allows for time zones.
        let is_later = entry.date > Some(earlier.date.add_days(1));
        if entry.identity.file_hash.is_none() && (is_later || !has_same_content(entry, earlier)) {
            let Submission { id, date, request, .. } = earlier;
            let content = format_content(request);
            let conflict = format!("id {id:?} was used on {date} with other content or another date: {content}");
            if earlier.state == SubmissionState::Rejected {
                return Err(format!("{conflict}, which was rejected; pass --retry-rejected to book this row"));
            }
            if self.options.matching_rows != Some(MatchingRows::Skip) {
                return Err(format!(
                    "{conflict}; give a new event another id or pass --id-prefix, or pass --matching-rows skip to keep that entry"
                ));
            }
            self.messages.add_notice(entry.line, format!("ignored: {conflict}"));
        }
        Ok((earlier.id.clone(), &earlier.request))
    }

    fn plan_new_entry(&mut self, entry: &'a ImportedEntry) -> Step<'a> {
        if self.options.matching_rows != Some(MatchingRows::Book) {
            if let Some(earlier) = self.find_similar_submission(entry) {
                self.claimed_ids.insert(&earlier.id);
                return self.options.matching_rows.map(|_| (earlier.id.clone(), &earlier.request)).ok_or_else(|| {
                    format!(
                        "an equal row was imported on {} from another file, or another version of this one; pass \
                         --matching-rows skip if it is the same event, or --matching-rows book if it is a new one",
                        earlier.date
                    )
                });
            }
            if entry.identity.incomparable_prefix.is_some_and(|prefix| self.iter_prefix(prefix).next().is_some()) {
                return Err(
                    "an earlier KoboToolbox import used the other one of _id and rootUuid; export both columns, \
                            or pass --matching-rows book if the submission is new"
                        .to_owned(),
                );
            }
        }
        self.check_count_date(entry)?;
        Ok((entry.get_submission_id(), &entry.request))
    }

    /// Finds an unclaimed submission with the same content: from a file without ids, or under an id that a spreadsheet
    /// may have rewritten, as it turns `0041` into `41`.
    fn find_similar_submission(&self, entry: &ImportedEntry) -> Option<&'a Submission> {
        let is_available = |earlier: &Submission| {
            let is_other_lot =
                earlier.request.lot.as_ref().zip(entry.request.lot.as_ref()).is_some_and(|(left, right)| left != right);
            earlier.state == SubmissionState::Accepted
                && !is_other_lot
                && !self.claimed_ids.contains(earlier.id.as_str())
        };
        let dates = entry.date.map_or(vec![String::new()], |date| vec![format!("{date}/"), format!("{NO_DATE}/")]);
        if let Some(prefix) = entry.get_content_prefix() {
            return dates
                .iter()
                .find_map(|date| self.iter_prefix(&format!("{prefix}{date}")).find(|earlier| is_available(earlier)));
        }
        let is_of_same_file = |earlier: &&&Submission| {
            entry.identity.name_suffix.as_ref().is_some_and(|suffix| earlier.id.trim_end_matches('~').ends_with(suffix))
                && dates.iter().any(|date| earlier.id.contains(date))
        };
        let rows_without_ids =
            self.by_content.get(&format_content(&entry.request)).into_iter().flatten().filter(is_of_same_file);
        let mut candidates =
            self.by_normalized_id.get(&normalize_id(&entry.id)).into_iter().flatten().chain(rows_without_ids).copied();
        candidates.find(|earlier| is_available(earlier) && has_same_content(entry, earlier))
    }

    fn iter_prefix<'p>(&'p self, prefix: &'p str) -> impl Iterator<Item = &'a Submission> + 'p {
        let range = self.by_id.range::<str, _>((std::ops::Bound::Included(prefix), std::ops::Bound::Unbounded));
        range.take_while(move |(id, _)| id.starts_with(prefix)).map(|(_, submission)| *submission)
    }

    /// Fails if a count without `book_quantity` would overwrite the movements since its date.
    fn check_count_date(&self, entry: &ImportedEntry) -> Result<(), String> {
        let count = &entry.request;
        let Some(date) = entry.date.filter(|_| count.kind == EntryKind::Count && count.book_quantity.is_none()) else {
            return Ok(());
        };
        let mut submissions = self.by_id.values().filter(|submission| submission.state == SubmissionState::Accepted);
        // A depot that enters its records from before the ledger books all of them after their dates.
        let was_recording = submissions.clone().any(|submission| submission.date <= date);
        let movement = submissions.find(|Submission { request, date: booking_date, .. }| {
            let lines = request.lines.iter().flatten().map(|line| (Some(&line.item), &line.lot));
            let mut goods = lines.chain([(request.item.as_ref(), &request.lot)]);
            *booking_date > date
                && (was_recording || !matches!(request.kind, EntryKind::Receive | EntryKind::Count))
                && goods.any(|(item, lot)| item == count.item.as_ref() && (lot.is_none() || *lot == count.lot))
        });
        movement.map_or(Ok(()), |Submission { id, date: booking_date, .. }| {
            Err(format!(
                "the count of {date} would overwrite entry {id:?} of {booking_date}; add a column book_quantity with \
                 the ledger's stock at the time of the count"
            ))
        })
    }
}

fn has_same_content(entry: &ImportedEntry, earlier: &Submission) -> bool {
    let is_same_date = entry.date.zip(earlier.request.issued_on).is_none_or(|(date, issued_on)| date == issued_on);
    is_same_date && remove_lateness(&entry.request) == remove_lateness(&earlier.request)
}

fn format_content(request: &EntryRequest) -> String {
    serde_json::to_string(&remove_lateness(request)).expect("a request is representable in JSON")
}

fn normalize_id(id: &str) -> String {
    id.trim_end_matches('~').trim_end_matches(".0").trim_start_matches(['\'', '0']).to_lowercase()
}
