//! Replaces the database, with its log, by a new one in one atomic step.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use slotledger_crypto::NodeIndex;
use slotledger_ledger::Genesis;

use super::error::{StorageError, StorageFault, run_in_directory};
use super::files::{COUNT_FILE, DATABASE_FILE, WAL_FILE, ignore_not_found, sync_directory};
use super::old_database::OldDatabase;
use super::{CommittedEntries, Storage, Writer};
use crate::host_clock::get_unix_time;

/// The subdirectory in which the new database is built.
const STAGING_DIRECTORY: &str = "restore.tmp";
/// The complete new database. Once this file exists, it is the node's database.
const RESTORED_FILE: &str = "ledger.db-restored";
const SHARED_MEMORY_FILE: &str = "ledger.db-shm";
const JOURNAL_FILE: &str = "ledger.db-journal";

/// A new database inside a locked data directory. Dropping it deletes it.
pub(crate) struct Replacement {
    staging_directory: PathBuf,
}

impl Replacement {
    /// Also returns the writer of the empty database.
    pub fn create(directory: &Path, genesis: &Genesis, depot: NodeIndex) -> Result<(Self, Writer), StorageError> {
        let replacement = Self { staging_directory: directory.join(STAGING_DIRECTORY) };
        let writer = Storage::open(&replacement.staging_directory, genesis, depot)?.writer;
        Ok((replacement, writer))
    }

    /// Returns an empty table, which is deleted with the replacement.
    pub fn create_committed_entries(&self) -> Result<CommittedEntries, StorageError> {
        CommittedEntries::create(&self.staging_directory)
    }

    /// Makes the database of `writer` the node's. Returns the data directory's lock and, if `old_database` has losses,
    /// the directory that has a copy of its files.
    pub fn commit(
        self,
        mut writer: Writer,
        old_database: OldDatabase,
    ) -> Result<(File, Option<PathBuf>), StorageError> {
        writer.index_targets()?;
        writer.close_database()?;
        let has_losses = !old_database.losses.is_empty();
        let (directory, lock) = old_database.close_database();
        run_in_directory(&directory, || {
            let copy_directory = has_losses.then(|| copy_database(&directory)).transpose()?;
            let staged_path = self.staging_directory.join(DATABASE_FILE);
            fs::rename(staged_path, directory.join(RESTORED_FILE))?;
            finish_replacement(&directory)?;
            Ok((lock, copy_directory))
        })
    }
}

impl Drop for Replacement {
    fn drop(&mut self) {
        // If this fails, the next `finish_replacement` repeats it.
        let _ = fs::remove_dir_all(&self.staging_directory);
    }
}

/// Completes a replacement that has passed its commit point, and deletes one that has not. `directory` must be locked.
pub(super) fn finish_replacement(directory: &Path) -> Result<(), StorageFault> {
    if directory.join(RESTORED_FILE).try_exists()? {
        sync_directory(directory)?;
        for name in [WAL_FILE, SHARED_MEMORY_FILE, JOURNAL_FILE, COUNT_FILE] {
            ignore_not_found(fs::remove_file(directory.join(name)))?;
        }
        // SQLite would apply the old log or journal to the new file.
        sync_directory(directory)?;
        fs::rename(directory.join(RESTORED_FILE), directory.join(DATABASE_FILE))?;
        sync_directory(directory)?;
    }
    Ok(ignore_not_found(fs::remove_dir_all(directory.join(STAGING_DIRECTORY)))?)
}

fn copy_database(directory: &Path) -> io::Result<PathBuf> {
    let copy_directory = directory.join(format!("damaged-{}", get_unix_time().as_millis()));
    fs::create_dir(&copy_directory)?;
    for name in [DATABASE_FILE, WAL_FILE] {
        let path = copy_directory.join(name);
        ignore_not_found(fs::copy(directory.join(name), &path).and_then(|_| File::open(&path)?.sync_all()))?;
    }
    sync_directory(&copy_directory)?;
    sync_directory(directory).map(|()| copy_directory)
}
