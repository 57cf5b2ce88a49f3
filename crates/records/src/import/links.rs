//! A row that the user takes for an existing entry submits nothing. The file's other submissions record that link, so
//! that the next version must account for the entry.

use std::collections::{HashMap, HashSet};

use super::{
    claims::Line,
    identity::{FileIdentity, ImportedEntry},
    source::hash_bytes,
    submission::Submission,
};

/// The number of links that fit into one source.
pub(super) const MAX_LINK_COUNT: usize = 12;
/// The length of each half of a link: the key of the entry's line, then that of the row's id if it has one.
const KEY_LENGTH: usize = 12;

/// The id and 0, or the empty string and the sequence number if the node has lost the id.
type SubmissionName<'a> = (&'a str, u64);

/// The links in the sources of a depot's submissions.
#[derive(Debug)]
pub(super) struct Links<'a> {
    /// By the key of an entry's line, the last file that had a row for it.
    files_by_line: HashMap<&'a str, &'a str>,
    /// Each link, with the file of its source.
    links: Vec<(&'a str, &'a str)>,
}

impl<'a> Links<'a> {
    pub fn new(submissions: &'a [Submission]) -> Self {
        let sources = submissions.iter().filter_map(|submission| submission.source.as_ref());
        let links = sources.flat_map(|source| source.links.iter().map(|link| (link.as_str(), source.file.as_str())));
        let links = Vec::from_iter(links);
        let files_by_line = links.iter().filter_map(|&(link, file)| Some((link.get(..KEY_LENGTH)?, file))).collect();
        Self { files_by_line, links }
    }

    /// Returns the file whose row stands for `item` of `submission`, which has no source.
    pub fn find_file(&self, submission: &Submission, item: &str) -> Option<&'a str> {
        let may_be_linked = submission.source.is_none() && !self.links.is_empty();
        may_be_linked.then(|| self.files_by_line.get(hash_line(get_name(submission), item).as_str()).copied())?
    }

    /// Returns the unrecorded links by which `entries` of `file` are found once the node knows only their sequence numbers.
    pub fn create_sequence_links<'e>(
        &self,
        entries: impl Iterator<Item = (&'e ImportedEntry, u64)>,
        file: &FileIdentity,
    ) -> Vec<String> {
        let links = entries.flat_map(|(entry, sequence)| list_links(entry, file, ("", sequence)));
        links.filter(|link| !self.files_by_line.contains_key(&link[..KEY_LENGTH])).collect()
    }

    /// Returns the files that had a linked row with one of the ids of `file`.
    pub fn find_files_by_id(&self, file: &FileIdentity) -> Vec<&'a str> {
        let keys: HashSet<_> =
            file.rows_by_id.keys().filter(|_| !self.links.is_empty()).map(|id| hash_row_id(id, file)).collect();
        let has_id = |link: &str| link.get(KEY_LENGTH..).is_some_and(|key| keys.contains(key));
        self.links.iter().filter(|(link, _)| has_id(link)).map(|&(_, file)| file).collect()
    }

    /// Returns the unrecorded links of `matched_entries` of `file`. Two rows without ids need none, since their files are
    /// related as parent and child.
    pub fn create_links(&self, matched_entries: &[(&ImportedEntry, &Submission)], file: &FileIdentity) -> Vec<String> {
        let recorded_links: HashSet<_> = self.links.iter().map(|&(link, _)| link).collect();
        let needs_link = |(entry, earlier): &&(&ImportedEntry, &Submission)| {
            !entry.identity.is_derived() || earlier.source.is_none()
        };
        let links = matched_entries
            .iter()
            .filter(needs_link)
            .flat_map(|(entry, earlier)| list_links(entry, file, get_name(earlier)));
        links.filter(|link| !recorded_links.contains(link.as_str())).collect()
    }
}

/// Returns a link from each line of `entry` to the submission with `name`.
fn list_links(entry: &ImportedEntry, file: &FileIdentity, name: SubmissionName) -> Vec<String> {
    // The id of a tally sheet's cell is its row's, followed by the item.
    let mut ids = [entry.id.as_str()].into_iter().chain(entry.id.rsplit_once('/').map(|(id, _)| id));
    let row_key = ids.find(|id| file.rows_by_id.contains_key(*id)).map(|id| hash_row_id(id, file)).unwrap_or_default();
    Line::split_request(&entry.request, None).iter().map(|line| hash_line(name, line.item) + &row_key).collect()
}

fn get_name(submission: &Submission) -> SubmissionName<'_> {
    (&submission.id, submission.sequence.filter(|_| submission.is_orphan()).unwrap_or_default())
}

/// The ids of a tally sheet name other events than those of a sheet with other columns.
fn hash_row_id(id: &str, file: &FileIdentity) -> String {
    hash_key(&format!("{},{id}", file.tally_items.concat()))
}

fn hash_line((id, sequence): SubmissionName, item: &str) -> String {
    hash_key(&format!("{id},{sequence},{}", item.to_ascii_lowercase()))
}

fn hash_key(text: &str) -> String {
    hash_bytes(text.as_bytes())[..KEY_LENGTH].to_owned()
}
