//! Transactions.

use std::fs::File;
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use slotledger_core_api::{Commit, OwnEntry, Ticket};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Committee, CommitteeChange, EncodedEntry, Ledger};

use super::gaps::{insert_installation, insert_missing_blocks};
use super::rows::{StoredBlock, append_checksum, select_submissions};
use super::{
    Position, StorageError, StorageFault, Submission, SubmissionState, activity, daily_issues, run_in_directory,
};
use crate::write_queue::{ChainStep, DownloadUpdate, WriteBatch};

/// The number of changed rows after which the write-ahead log, about 3 MB by then, is moved into the database file.
const WAL_CHECKPOINT_INTERVAL_ROWS: u64 = 250;

/// The only connection that writes or checkpoints the WAL. It must remain the only one: before version 3.51.3,
/// SQLite can corrupt a database if two connections do so concurrently
/// (<https://sqlite.org/wal.html#the_wal_reset_bug>).
pub(crate) struct Writer {
    directory: PathBuf,
    connection: Connection,
    depot: NodeIndex,
    /// The sequence number of this depot's next committed entry.
    next_sequence: u64,
    committee: Committee,
    /// The connection's count of changed rows at the last WAL checkpoint.
    wal_checkpoint_row_count: u64,
    /// Declared after `connection`, so that the lock is released only once the database is closed.
    _directory_lock: File,
}

impl Writer {
    pub(super) fn new(
        directory: &Path,
        directory_lock: File,
        connection: Connection,
        depot: NodeIndex,
        ledger: &Ledger,
    ) -> Self {
        Self {
            directory: directory.into(),
            connection,
            depot,
            next_sequence: ledger.get_next_sequence(depot),
            committee: ledger.committee().clone(),
            wal_checkpoint_row_count: 0,
            _directory_lock: directory_lock,
        }
    }

    /// Writes `batch` atomically and syncs it. After an error the writer must not be used again: the kernel may have
    /// discarded the data of a failed sync, and a second sync would then succeed without it.
    pub fn write_batch(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        run_in_directory(&self.directory, || {
            let transaction = self.connection.transaction()?;
            for submission in &batch.submissions {
                let is_pending = matches!(submission.state, SubmissionState::Pending);
                let row = (submission.ticket, &submission.id, is_pending, submission.encode_row());
                transaction.prepare_cached("INSERT INTO submissions VALUES (?1, ?2, ?3, ?4)")?.execute(row)?;
                activity::index_submission(&transaction, submission)?;
            }
            insert_missing_blocks(&transaction, &batch.missing_commits)?;
            for step in &batch.chain_steps {
                match step {
                    ChainStep::Commit(commit) => {
                        self.next_sequence += insert_commit(&transaction, commit, self.depot, self.next_sequence)?;
                        if commit.next_committee.hash() != self.committee.hash() {
                            let previous = std::mem::replace(&mut self.committee, commit.next_committee.clone());
                            let change = CommitteeChange::new(commit.get_proof(), &previous, &self.committee);
                            insert_committee(&transaction, Some(&change), &self.committee)?;
                        }
                    }
                    ChainStep::Install(installation) => {
                        insert_installation(&transaction, installation)?;
                        let ledger = &installation.state.ledger;
                        self.next_sequence = ledger.get_next_sequence(self.depot);
                        self.committee = ledger.committee().clone();
                    }
                }
            }
            update_download(&transaction, &batch.download)?;
            if let Some(voting_state) = &batch.voting_state {
                let data = append_checksum(&[], voting_state.clone());
                transaction.prepare_cached("REPLACE INTO voting_state VALUES (0, ?1)")?.execute([data])?;
            }
            Ok(transaction.commit()?)
        })
    }

    /// Bounds the write-ahead log. Call it between batches.
    ///
    /// SQLite's automatic checkpoint is off, because it delays the commit that triggers it and ignores its own errors.
    pub fn run_due_wal_checkpoint(&mut self) -> Result<(), StorageError> {
        if self.connection.total_changes() < self.wal_checkpoint_row_count + WAL_CHECKPOINT_INTERVAL_ROWS {
            return Ok(());
        }
        self.wal_checkpoint_row_count = self.connection.total_changes();
        run_in_directory(&self.directory, || Ok(self.connection.execute_batch("PRAGMA wal_checkpoint(PASSIVE)")?))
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

/// Stores the block and resolves the submissions in it. Returns the number of its entries that are from `depot`.
fn insert_commit(
    connection: &Connection,
    commit: &Commit,
    depot: NodeIndex,
    first_sequence: u64,
) -> Result<u64, StorageFault> {
    let block = &commit.block.block;
    let height = block.height;
    insert_block(connection, commit)?;
    activity::index_commit(connection, commit)?;
    daily_issues::add_issues(connection, commit)?;
    for &ticket in &commit.unknown_tickets {
        resolve_submission(connection, ticket, SubmissionState::Unknown)?;
    }
    let first_index = block.get_first_entry_index(depot);
    for &OwnEntry { index, ref entry, ticket } in &commit.own_entries {
        if let Some(ticket) = ticket {
            let position = Position { height, index, sequence: first_sequence + (index - first_index) as u64 };
            let state = SubmissionState::Committed(position, commit.outcomes[index].clone());
            resolve_submission(connection, ticket, state)?;
        } else {
            insert_orphan(connection, entry, height)?;
        }
    }
    Ok(block.find_batch(depot).map_or(0, |batch| batch.entries.len() as u64))
}

pub(super) fn insert_block(connection: &Connection, commit: &Commit) -> Result<(), StorageFault> {
    let row = (commit.block.block.height, StoredBlock::encode_row(commit));
    connection.prepare_cached("INSERT INTO blocks VALUES (?1, ?2)")?.execute(row)?;
    Ok(())
}

/// Gives the pending submission with `ticket` its final `state`.
pub(super) fn resolve_submission(
    connection: &Connection,
    ticket: Ticket,
    state: SubmissionState,
) -> Result<(), StorageFault> {
    let submission = select_submissions(connection, "ticket = ?1", [ticket])?.pop();
    let submission = submission.ok_or_else(|| StorageFault::Corrupt(format!("submission {ticket} is missing")))?;
    connection
        .prepare_cached("UPDATE submissions SET is_pending = 0, data = ?2 WHERE ticket = ?1")?
        .execute((ticket, Submission { state, ..submission }.encode_row()))?;
    Ok(())
}

pub(super) fn insert_orphan(connection: &Connection, entry: &EncodedEntry, height: u64) -> Result<(), StorageFault> {
    if !entry.decode().is_system() {
        let query = "INSERT INTO orphans VALUES (?1, ?2) ON CONFLICT DO UPDATE SET height = max(height, ?2)";
        connection.prepare_cached(query)?.execute((entry.without_submitter().as_bytes(), height))?;
    }
    Ok(())
}

fn update_download(connection: &Connection, update: &DownloadUpdate) -> Result<(), StorageFault> {
    if update.is_replacement {
        connection.execute("DELETE FROM download", [])?;
    }
    if !update.bytes.is_empty() {
        connection.prepare_cached("INSERT INTO download (data) VALUES (?1)")?.execute([&update.bytes])?;
    }
    Ok(())
}
