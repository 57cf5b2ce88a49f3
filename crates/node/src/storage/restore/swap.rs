//! The last step of a replacement, which the next start repeats if a stop interrupted it.

use std::fs;
use std::path::Path;

use crate::storage::error::StorageFault;
use crate::storage::files::{COUNT_FILE, DATABASE_FILE, WAL_FILE, ignore_not_found, sync_directory};

/// The subdirectory in which the new database is built.
pub(super) const STAGING_DIRECTORY: &str = "restore.tmp";
/// The complete new database. Once this file exists, it is the node's database.
pub(super) const RESTORED_FILE: &str = "ledger.db-restored";
const SHARED_MEMORY_FILE: &str = "ledger.db-shm";
const JOURNAL_FILE: &str = "ledger.db-journal";

/// Completes a replacement that has passed its commit point, and deletes one that has not. `directory` must be locked.
pub fn finish_replacement(directory: &Path) -> Result<(), StorageFault> {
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
