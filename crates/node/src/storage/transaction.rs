//! The statements of each write.

use rusqlite::{Connection, Params};
use slotledger_core_api::{Commit, SubmissionNumber};
use slotledger_ledger::{Committee, CommitteeChange, EncodedEntry};
use slotledger_replica::{Gap, Submission, SubmissionState, Transaction};

use super::daily_issues;
use super::error::StorageFault;
use super::gaps::store_gap;
use super::index::updates;
use super::rows::{
    IS_LAST_SENDER, StoredBlock, append_checksum, encode_submission, select_submissions, store_variable,
};
use super::running_time::{raise_running_time, record_untimed_entry, select_running_time};
use crate::unix_time::get_unix_time;

/// A connection on which a transaction is open.
pub(super) struct SqlTransaction<'a>(pub &'a Connection);

impl SqlTransaction<'_> {
    fn execute_statement(&self, statement: &str, parameters: impl Params) -> Result<(), StorageFault> {
        self.0.prepare_cached(statement)?.execute(parameters)?;
        Ok(())
    }
}

impl Transaction for SqlTransaction<'_> {
    type Error = StorageFault;

    fn insert_submission(&mut self, submission: &Submission) -> Result<(), StorageFault> {
        let is_pending = matches!(submission.state, SubmissionState::Pending);
        let row = (submission.ticket, &submission.id, is_pending, encode_submission(submission));
        self.execute_statement("INSERT INTO submissions VALUES (?1, ?2, ?3, ?4)", row)?;
        // A restored submission has the time of the database that it comes from.
        submission.context.commit_running_time_ms.map_or(Ok(()), |time_ms| raise_running_time(self.0, time_ms))?;
        updates::index_submission(self.0, submission)
    }

    fn resolve_submission(
        &mut self,
        ticket: SubmissionNumber,
        state: SubmissionState,
        committed_entry: Option<&EncodedEntry>,
    ) -> Result<(), StorageFault> {
        let mut submission = select_submissions(self.0, "ticket = ?1", [ticket])?
            .pop()
            .filter(|submission| matches!(submission.state, SubmissionState::Pending))
            .ok_or_else(|| StorageFault::Corrupt(format!("submission {ticket} is not pending")))?;
        submission.context.commit_running_time_ms.get_or_insert(select_running_time(self.0)?);
        submission.context.committed_unix_ms.get_or_insert(get_unix_time().as_millis() as u64);
        let entry = committed_entry.unwrap_or(&submission.entry).clone();
        let row = (ticket, encode_submission(&Submission { state, entry, ..submission }));
        self.execute_statement("UPDATE submissions SET is_pending = 0, data = ?2 WHERE ticket = ?1", row)
    }

    fn insert_unmatched_entry(&mut self, content: &EncodedEntry, height: u64) -> Result<(), StorageFault> {
        let statement = "INSERT INTO orphans VALUES (?1, ?2) ON CONFLICT DO UPDATE SET height = max(height, ?2)";
        record_untimed_entry(self.0)?;
        self.execute_statement(statement, (content.as_bytes(), height))
    }

    fn insert_block(&mut self, commit: &Commit) -> Result<(), StorageFault> {
        self.execute_statement(
            "INSERT INTO blocks VALUES (?1, ?2)",
            (commit.header.height, StoredBlock::encode_row(commit)),
        )?;
        updates::index_commit(self.0, commit)?;
        daily_issues::add_issues(self.0, commit)
    }

    fn insert_gap(&mut self, gap: &Gap) -> Result<(), StorageFault> {
        store_gap(self.0, gap)?;
        if gap.has_own_entries {
            record_untimed_entry(self.0)?;
        }
        daily_issues::delete_issues(self.0)
    }

    fn insert_committee_change(&mut self, change: &CommitteeChange, committee: &Committee) -> Result<(), StorageFault> {
        insert_committee(self.0, Some(change), committee)
    }

    fn set_last_sender(&mut self, is_last_sender: bool) -> Result<(), StorageFault> {
        store_variable(self.0, IS_LAST_SENDER, &is_last_sender)
    }

    fn set_voting_state(&mut self, bytes: &[u8]) -> Result<(), StorageFault> {
        self.execute_statement("REPLACE INTO voting_state VALUES (0, ?1)", [append_checksum(&[], bytes.to_vec())])
    }

    fn clear_download(&mut self) -> Result<(), StorageFault> {
        self.execute_statement("DELETE FROM download", [])
    }

    fn extend_download(&mut self, bytes: &[u8]) -> Result<(), StorageFault> {
        self.execute_statement("INSERT INTO download (data) VALUES (?1)", [bytes])
    }
}

/// Stores `committee`, the result of `change` or else that of the genesis. Its JSON can be served without validating
/// each key again.
pub(super) fn insert_committee(
    connection: &Connection,
    change: Option<&CommitteeChange>,
    committee: &Committee,
) -> Result<(), StorageFault> {
    let height = change.map_or(0, |change| change.proof.header.height);
    let add_checksum = |bytes| append_checksum(&height.to_le_bytes(), bytes);
    let proof = change.map(|change| add_checksum(postcard::to_stdvec(change).expect("a change is serializable")));
    let json = add_checksum(serde_json::to_vec(committee).expect("a committee is serializable"));
    connection.execute("INSERT INTO committees VALUES (?1, ?2, ?3, ?4)", (height, committee.hash(), proof, json))?;
    Ok(())
}
