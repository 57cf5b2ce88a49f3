//! The file `node.unbooked`, a second copy of the offline entries that have not committed, and of their paper marks.
//!
//! It is beside the secret key, so a data directory that is lost or rolled back gets those entries back without any device.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use slotledger_core_api::{OwnEntry, SubmissionNumber};
use slotledger_crypto::{Digest, NodeIndex};
use slotledger_ledger::Ledger;
use slotledger_replica::{ChainStep, Store, Submission, SubmissionState, WriteBatch};

use super::rows::{decode_submission, encode_submission};
use super::{Reader, StorageError};
use crate::offline_record::{OfflineRecordError, sync_parent_directory};

const FORMAT_VERSION: u8 = 1;

/// The start of the file: its version, its ledger's id and its depot.
type Header = (u8, Digest, NodeIndex);
/// The columns of a row of `submissions`.
type Row = (SubmissionNumber, Option<String>, Vec<u8>);

pub(crate) struct OfflineJournal {
    path: PathBuf,
    header: Header,
    /// The highest ticket of a pending submission in the file, or `None` if the file is absent.
    last_ticket: Option<SubmissionNumber>,
}

impl OfflineJournal {
    pub fn new(secret_key_file: &Path, chain_id: Digest, depot: NodeIndex) -> Self {
        let path = secret_key_file.with_extension("unbooked");
        Self { path, header: (FORMAT_VERSION, chain_id, depot), last_ticket: None }
    }

    /// Returns the submissions in the file, up to a torn one. Those of another ledger or depot do not count.
    pub fn read_submissions(&self) -> Result<Vec<Submission>, OfflineRecordError> {
        let bytes = match std::fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => self.convert_result(result)?,
        };
        let header = postcard::take_from_bytes::<Header>(&bytes).ok();
        let mut rest = header.filter(|(header, _)| *header == self.header).map_or(&[][..], |(_, rest)| rest);
        let take_submission = || {
            let (ticket, id, data);
            ((ticket, id, data), rest) = postcard::take_from_bytes::<Row>(rest).ok()?;
            decode_submission(ticket, id, &data).ok()
        };
        Ok(std::iter::from_fn(take_submission).collect())
    }

    /// Replaces the content by the result of [`list_unbooked_submissions`], which must be durable in the database.
    pub fn replace_submissions(&mut self, submissions: &[Submission]) -> Result<(), OfflineRecordError> {
        self.delete_file()?;
        self.append_submissions(submissions)
    }

    /// Follows `batch`, whose transaction is durable. No client may learn of its submissions before this returns.
    pub fn write_batch(&mut self, batch: &WriteBatch) -> Result<(), OfflineRecordError> {
        self.append_submissions(&batch.submissions)?;
        // Submissions commit in order, unless they overtake the queue.
        let is_last_entry = |own: &OwnEntry| own.ticket >= self.last_ticket && !own.entry.is_overtaking();
        let has_last_entry = |step: &ChainStep| matches!(step, ChainStep::Commit(commit) if commit.own_entries.iter().any(is_last_entry));
        if self.last_ticket.is_some() && batch.chain_steps.iter().any(has_last_entry) {
            self.delete_file()
        } else {
            Ok(())
        }
    }

    fn append_submissions(&mut self, submissions: &[Submission]) -> Result<(), OfflineRecordError> {
        let is_kept = |it: &&Submission| it.state == SubmissionState::Pending || is_paper_mark(it);
        let submissions =
            Vec::from_iter(submissions.iter().filter(is_kept).filter(|it| it.entry.get_offline_tag().is_some()));
        let last_ticket = submissions.iter().rfind(|it| !is_paper_mark(it)).map(|it| it.ticket).or(self.last_ticket);
        // Without a pending entry, a mark is about one that has committed.
        if submissions.is_empty() || last_ticket.is_none() {
            return Ok(());
        }
        let is_new = std::mem::replace(&mut self.last_ticket, last_ticket).is_none();
        let mut bytes =
            if is_new { postcard::to_stdvec(&self.header).expect("a header is serializable") } else { Vec::new() };
        for submission in submissions {
            let row: Row = (submission.ticket, submission.id.clone(), encode_submission(submission));
            bytes = postcard::to_extend(&row, bytes).expect("a row is serializable");
        }
        let append_bytes = || {
            let mut file = File::options().append(true).create(true).mode(0o600).open(&self.path)?;
            file.write_all(&bytes)?;
            file.sync_data()?;
            if is_new { sync_parent_directory(&self.path) } else { Ok(()) }
        };
        self.convert_result(append_bytes())
    }

    /// A deletion that a power cut undoes costs nothing, since the ledger books a tag once.
    fn delete_file(&mut self) -> Result<(), OfflineRecordError> {
        self.last_ticket = None;
        self.convert_result(super::files::ignore_not_found(std::fs::remove_file(&self.path)))
    }

    fn convert_result<T>(&self, result: io::Result<T>) -> Result<T, OfflineRecordError> {
        result.map_err(|cause| OfflineRecordError { path: self.path.clone(), cause })
    }
}

fn is_paper_mark(submission: &Submission) -> bool {
    submission.id.is_none() && submission.decision.is_some()
}

/// Returns the pending offline entries in the database of `reader`, each followed by its paper mark.
pub(crate) fn list_unbooked_submissions(reader: &Reader) -> Result<Vec<Submission>, StorageError> {
    let mut submissions = Vec::new();
    for submission in reader.get_pending_submissions()?.into_iter().filter(|it| it.entry.get_offline_tag().is_some()) {
        let decisions = reader.list_decisions(submission.id.as_deref().unwrap_or_default())?;
        submissions.push(submission);
        submissions.extend(decisions.into_iter().filter(is_paper_mark));
    }
    Ok(submissions)
}

/// Returns those of the journal's `submissions` that neither the database of `reader` nor its `ledger` has, with new tickets.
pub(crate) fn list_missing_submissions(
    submissions: Vec<Submission>,
    reader: &Reader,
    (ledger, depot): (&Ledger, NodeIndex),
) -> Result<Vec<Submission>, StorageError> {
    let (first_ticket, mut missing_submissions) = (reader.get_last_ticket()? + 1, Vec::new());
    for submission in submissions.into_iter().filter(|it| !ledger.is_offline_entry_booked(depot, &it.entry)) {
        let is_missing = match (&submission.id, &submission.decision) {
            (None, Some(decision)) => reader.list_decisions(&decision.target_id)?.is_empty(),
            (id, _) => reader.find_submission(id.as_deref().unwrap_or_default())?.is_none(),
        };
        if is_missing {
            missing_submissions
                .push(Submission { ticket: first_ticket + missing_submissions.len() as u64, ..submission });
        }
    }
    Ok(missing_submissions)
}
