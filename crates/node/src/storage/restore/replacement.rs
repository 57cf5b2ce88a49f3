//! Replaces the database, with its log, by a new one in one atomic step.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use slotledger_core_api::CertifiedState;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Genesis, Ledger};

use super::committed_entries::CommittedEntries;
use super::old_database::OldDatabase;
use super::swap::{RESTORED_FILE, STAGING_DIRECTORY, finish_replacement};
use crate::storage::error::{StorageError, run_in_directory};
use crate::storage::files::{DATABASE_FILE, WAL_FILE, ignore_not_found, sync_directory};
use crate::storage::{Checkpoints, Reader, Storage, Writer};
use crate::unix_time::get_unix_time;

/// A new database inside a locked data directory. Dropping it deletes it.
pub(crate) struct Replacement {
    staging_directory: PathBuf,
    /// The last checkpoint file in `staging_directory`.
    checkpoint_path: Option<PathBuf>,
}

impl Replacement {
    /// Also returns the writer of the empty database.
    pub fn create(directory: &Path, genesis: &Genesis, depot: NodeIndex) -> Result<(Self, Writer), StorageError> {
        let replacement = Self { staging_directory: directory.join(STAGING_DIRECTORY), checkpoint_path: None };
        let writer = Storage::open(&replacement.staging_directory, genesis, depot)?.writer;
        Ok((replacement, writer))
    }

    /// Returns an empty table, which is deleted with the replacement.
    pub fn create_committed_entries(&self) -> Result<CommittedEntries, StorageError> {
        CommittedEntries::create(&self.staging_directory)
    }

    /// Writes the checkpoint that [`Self::commit`] moves to the data directory. The blocks up to `state` must be stored.
    pub fn write_checkpoint(&mut self, state: &CertifiedState) -> Result<(), StorageError> {
        let checkpoints = Checkpoints::open(&self.staging_directory, &Reader::open(&self.staging_directory)?)?;
        checkpoints.write_state(state)?;
        self.checkpoint_path = checkpoints.list_latest().last().map(|it| checkpoints.get_path(it.height()));
        Ok(())
    }

    /// Makes the database of `writer`, whose state is `ledger`, the node's. Returns the data directory's lock and, if `old_database` has losses,
    /// the directory that has a copy of its files.
    pub fn commit(
        self,
        mut writer: Writer,
        old_database: OldDatabase,
        ledger: &Ledger,
        depot: NodeIndex,
    ) -> Result<(File, Option<PathBuf>), StorageError> {
        writer.index_targets(ledger, depot)?;
        writer.close_database()?;
        let has_losses = !old_database.losses.is_empty();
        let (directory, lock) = old_database.close_database();
        run_in_directory(&directory, || {
            let copy_directory = has_losses.then(|| copy_database(&directory)).transpose()?;
            // The old database is of the same history, and its next start would delete a checkpoint above its height.
            if let Some(path) = &self.checkpoint_path {
                fs::rename(path, directory.join(path.file_name().unwrap_or_default()))?;
            }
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
