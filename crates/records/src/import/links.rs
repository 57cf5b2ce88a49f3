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
        may_be_linked.then(|| self.files_by_line.get(hash_line(submission, item).as_str()).copied())?
    }

    /// Returns the unrecorded links of `entries` by their sequence numbers.
    pub fn create_sequence_links<'e>(&self, entries: impl Iterator<Item = (&'e ImportedEntry, u64)>) -> Vec<String> {
        let links = entries.flat_map(|(entry, sequence)| list_sequence_links(entry, sequence));
        links.filter(|link| !self.files_by_line.contains_key(link.as_str())).collect()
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
        let links = matched_entries.iter().flat_map(|&(entry, earlier)| {
            // The id of a tally sheet's cell is its row's, followed by the item.
            let ids = [Some(entry.id.as_str()), entry.id.rsplit_once('/').map(|(id, _)| id)];
            let row_key =
                ids.into_iter().flatten().find(|id| file.rows_by_id.contains_key(*id)).map(|id| hash_row_id(id, file));
            let is_needed = row_key.is_some() || earlier.source.is_none();
            let lines = Line::split_request(&entry.request, None).into_iter().filter(move |_| is_needed);
            lines.map(move |line| hash_line(earlier, line.item) + row_key.as_deref().unwrap_or_default())
        });
        links.filter(|link| !recorded_links.contains(link.as_str())).collect()
    }
}

/// Returns the links by which the lines of `entry` are found once the node knows only its `sequence`.
fn list_sequence_links(entry: &ImportedEntry, sequence: u64) -> Vec<String> {
    Line::split_request(&entry.request, None).iter().map(|line| hash_position("", sequence, line.item)).collect()
}

/// The ids of a tally sheet name other events than those of a list of entries.
fn hash_row_id(id: &str, file: &FileIdentity) -> String {
    hash_key(&format!("{},{id}", file.tally_items.is_empty()))
}

fn hash_line(submission: &Submission, item: &str) -> String {
    let sequence = submission.sequence.filter(|_| submission.is_orphan()).unwrap_or_default();
    hash_position(&submission.id, sequence, item)
}

fn hash_position(id: &str, sequence: u64, item: &str) -> String {
    hash_key(&format!("{id},{sequence},{}", item.to_ascii_lowercase()))
}

fn hash_key(text: &str) -> String {
    hash_bytes(text.as_bytes())[..KEY_LENGTH].to_owned()
}
