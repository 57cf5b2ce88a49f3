//! The one connection that writes.

use std::fs::File;
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use slotledger_core_api::Commit;
use slotledger_ledger::{Committee, Ledger};
use slotledger_replica::WriteBatch;

use super::error::{StorageError, StorageFault, run_in_directory};
use super::files::DatabaseInodes;
use super::transaction::SqlTransaction;
use super::wal;

/// The number of changed rows after which the write-ahead log, about 3 MB by then, is moved into the database file.
const WAL_CHECKPOINT_INTERVAL_ROWS: u64 = 250;

/// The only connection that writes or checkpoints the WAL. After an error it must not be used again: the kernel may
/// have discarded the data of a failed sync, and a second sync would then succeed without it.
pub(crate) struct Writer {
    directory: PathBuf,
    connection: Connection,
    inodes: DatabaseInodes,
    committee: Committee,
    /// The connection's count of changed rows at the last WAL checkpoint.
    wal_checkpoint_row_count: u64,
    /// Whether no transaction has followed the last complete WAL checkpoint.
    is_wal_empty: bool,
    /// Declared after `connection`, so that the lock is released only once the database is closed.
    _directory_lock: File,
}

impl Writer {
    pub(super) fn new(
        directory: &Path,
        directory_lock: File,
        connection: Connection,
        ledger: &Ledger,
    ) -> Result<Self, StorageError> {
        Ok(Self {
            directory: directory.into(),
            connection,
            inodes: run_in_directory(directory, || DatabaseInodes::read(directory))?,
            committee: ledger.committee().clone(),
            wal_checkpoint_row_count: 0,
            is_wal_empty: true,
            _directory_lock: directory_lock,
        })
    }

    /// Writes `batch` atomically and syncs it.
    pub fn write_batch(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.write_with_past_blocks(batch, &[])
    }

    /// Like [`Writer::write_batch`], but first stores `past_commits`, which are missing or damaged.
    pub fn write_with_past_blocks(&mut self, batch: &WriteBatch, past_commits: &[Commit]) -> Result<(), StorageError> {
        run_in_directory(&self.directory, || {
            let transaction = self.connection.transaction()?;
            if std::mem::take(&mut self.is_wal_empty) {
                wal::increment_generation(&transaction)?;
            }
            if !past_commits.is_empty() {
                SqlTransaction(&transaction).insert_past_blocks(past_commits)?;
            }
            batch.write_to(&mut SqlTransaction(&transaction), &mut self.committee)?;
            Ok(transaction.commit()?)
        })?;
        self.check_files()
    }

    /// Fails if a restart would not find the files that this connection writes.
    pub fn check_files(&self) -> Result<(), StorageError> {
        run_in_directory(&self.directory, || {
            (DatabaseInodes::read(&self.directory)? == self.inodes).then_some(()).ok_or(StorageFault::Removed)
        })
    }

    /// Bounds the write-ahead log. Call it between batches.
    ///
    /// SQLite's automatic checkpoint is off, because it delays the commit that triggers it and ignores its own errors.
    pub fn run_due_wal_checkpoint(&mut self) -> Result<(), StorageError> {
        if self.connection.total_changes() >= self.wal_checkpoint_row_count + WAL_CHECKPOINT_INTERVAL_ROWS {
            self.wal_checkpoint_row_count = self.connection.total_changes();
            self.is_wal_empty = run_in_directory(&self.directory, || wal::run_checkpoint(&self.connection, "PASSIVE"))?;
        }
        Ok(())
    }
}
