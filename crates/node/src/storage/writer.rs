//! The one connection that writes.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rusqlite::Connection;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Committee, Ledger};
use slotledger_replica::WriteBatch;

use super::counters::{CountFile, Counters, store_height};
use super::error::{StorageError, StorageFault, run_in_directory};
use super::files::{DATABASE_FILE, FileStamp, WAL_FILE};
use super::frame_copy::copy_last_transaction;
use super::index::updates;
use super::running_time::{RunningClock, raise_running_time};
use super::transaction::SqlTransaction;
use super::wal;

/// The write-ahead log, about 3 MB by then, is moved into the database file once the changed rows times the page size reach this.
const WAL_CHECKPOINT_INTERVAL_BYTES: u64 = 1_024_000;

/// The only connection that writes or checkpoints the WAL. After an error it must not be used again: the kernel may
/// have discarded the data of a failed sync, and a second sync would then succeed without it.
pub(crate) struct Writer {
    directory: PathBuf,
    connection: Connection,
    /// The files as this connection last wrote them.
    database_stamp: FileStamp,
    wal_stamp: FileStamp,
    wal_file: File,
    counters: Counters,
    pub running_clock: RunningClock,
    count_file: Arc<CountFile>,
    committee: Committee,
    pub wal_checkpoint_interval_rows: u64,
    /// The connection's count of changed rows at the last WAL checkpoint.
    wal_checkpoint_row_count: u64,
    /// Whether no transaction has followed the last complete WAL checkpoint.
    is_wal_empty: bool,
    /// Declared after `connection`, so that the lock is released only once the database is closed.
    _directory_lock: File,
}

/// The outstanding sync of the transaction count. It may overlap the next transaction.
#[must_use]
pub(crate) struct CountSync {
    directory: PathBuf,
    count_file: Arc<CountFile>,
}

impl CountSync {
    pub fn sync_count(self) -> Result<(), StorageError> {
        run_in_directory(&self.directory, || self.count_file.sync_count())
    }
}

impl Writer {
    pub(super) fn new(
        directory: &Path,
        directory_lock: File,
        connection: Connection,
        ledger: &Ledger,
    ) -> Result<Self, StorageError> {
        run_in_directory(directory, || {
            let count_file = Arc::new(CountFile::open(directory)?);
            directory_lock.sync_all()?;
            Ok(Self {
                directory: directory.into(),
                database_stamp: FileStamp::read(directory, DATABASE_FILE)?,
                wal_stamp: FileStamp::read(directory, WAL_FILE)?,
                wal_file: File::open(directory.join(WAL_FILE))?,
                counters: Counters::select(&connection)?,
                running_clock: RunningClock::start(&connection)?,
                count_file,
                wal_checkpoint_interval_rows: WAL_CHECKPOINT_INTERVAL_BYTES
                    / connection.pragma_query_value(None, "page_size", |row| row.get::<_, u64>(0))?,
                connection,
                committee: ledger.committee().clone(),
                wal_checkpoint_row_count: 0,
                is_wal_empty: true,
                _directory_lock: directory_lock,
            })
        })
    }

    /// Writes `batch` atomically and syncs it.
    pub fn write_batch(&mut self, batch: &WriteBatch) -> Result<(), StorageError> {
        self.commit_batch(batch)?.map_or(Ok(()), CountSync::sync_count)
    }

    /// Makes the transaction of `batch` durable. No client may learn of a new entry before the returned sync.
    pub fn commit_batch(&mut self, batch: &WriteBatch) -> Result<Option<CountSync>, StorageError> {
        self.check_files()?;
        run_in_directory(&self.directory, || {
            let transaction = self.connection.transaction()?;
            self.counters.generation += u64::from(std::mem::take(&mut self.is_wal_empty));
            self.counters.transaction_count += 1;
            self.counters.store(&transaction)?;
            raise_running_time(&transaction, self.running_clock.read_time().now_ms)?;
            batch.chain_steps.last().map_or(Ok(()), |step| store_height(&transaction, step.header().height))?;
            batch.write_to(&mut SqlTransaction(&transaction), &mut self.committee)?;
            transaction.commit()?;
            self.wal_stamp.record_write(&self.directory, WAL_FILE)?;
            if !batch.submissions.is_empty() {
                copy_last_transaction(&self.connection, &self.wal_file, &self.count_file.0)?;
            }
            self.count_file.write_count(self.counters.transaction_count)
        })?;
        self.check_files()?;
        // No other disk has a new entry, so its loss must be noticed even after a power cut.
        let create_sync = || CountSync { directory: self.directory.clone(), count_file: Arc::clone(&self.count_file) };
        Ok((!batch.submissions.is_empty()).then(create_sync))
    }

    /// Fails if a restart would not find what this connection wrote.
    pub fn check_files(&self) -> Result<(), StorageError> {
        run_in_directory(&self.directory, || {
            let is_unchanged = FileStamp::read(&self.directory, DATABASE_FILE)? == self.database_stamp
                && FileStamp::read(&self.directory, WAL_FILE)? == self.wal_stamp;
            is_unchanged.then_some(()).ok_or(StorageFault::Removed)
        })
    }

    /// Bounds the write-ahead log. Call it between batches.
    ///
    /// SQLite's automatic checkpoint is off, because it delays the commit that triggers it and ignores its own errors.
    pub fn run_due_wal_checkpoint(&mut self) -> Result<(), StorageError> {
        if self.connection.total_changes() >= self.wal_checkpoint_row_count + self.wal_checkpoint_interval_rows {
            self.wal_checkpoint_row_count = self.connection.total_changes();
            self.check_files()?;
            self.is_wal_empty = run_in_directory(&self.directory, || {
                // A log that later loses a transaction must not be replayed over a file that has it.
                self.count_file.sync_count()?;
                let is_complete = wal::run_checkpoint(&self.connection, "PASSIVE")?;
                self.database_stamp.record_write(&self.directory, DATABASE_FILE)?;
                Ok(is_complete)
            })?;
        }
        Ok(())
    }

    /// Completes the search index of submissions that were stored before the entries that they name.
    pub(super) fn index_targets(&mut self, ledger: &Ledger, depot: NodeIndex) -> Result<(), StorageError> {
        run_in_directory(&self.directory, || {
            let transaction = self.connection.transaction()?;
            updates::index_targets(&transaction)?;
            super::migrations::link_pending_entries(&transaction, ledger, depot)?;
            transaction.commit()?;
            self.wal_stamp.record_write(&self.directory, WAL_FILE)
        })
    }

    /// Moves the whole log into the database file, for a clean stop. Dropping the writer leaves the log as it is.
    pub fn close_database(self) -> Result<(), StorageError> {
        self.check_files()?;
        run_in_directory(&self.directory, || {
            self.count_file.sync_count()?;
            match wal::truncate_log(&self.directory, &self.connection) {
                // Another program is reading the database. The next start empties the log.
                Err(StorageFault::InUse) => Ok(()),
                result => result,
            }
        })
    }
}
