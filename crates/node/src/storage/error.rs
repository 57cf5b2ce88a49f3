//! The errors of the data directory, and their classification from SQLite's and the operating system's.

use std::io;
use std::path::{Path, PathBuf};

use rusqlite::ErrorCode;
use slotledger_crypto::NodeIndex;

/// The reason why the data directory is unusable.
#[derive(Debug, thiserror::Error)]
#[error("data directory {directory}: {cause}")]
pub struct StorageError {
    /// The data directory.
    pub directory: PathBuf,
    /// What is wrong with it.
    pub cause: StorageFault,
}

/// What is wrong with a data directory.
#[derive(Debug, thiserror::Error)]
pub enum StorageFault {
    /// Another process holds the directory's lock.
    #[error("another process is using it")]
    InUse,
    /// The disk has no space left.
    #[error("the disk is full; free some space and start the node again")]
    DiskFull,
    /// A checksum, a hash or SQLite's own structure is wrong.
    #[error("the database is corrupt ({0}); move the directory aside, then restore an export or start the node empty")]
    Corrupt(String),
    /// The open database is no longer the one in the directory, so further writes would be lost.
    #[error("its database was deleted, moved or replaced while the node ran; start the node again")]
    Removed,
    /// The database is an older copy than its write-ahead log.
    #[error("ledger.db is an older copy than ledger.db-wal; put the matching file back, or delete ledger.db-wal")]
    MismatchedLog,
    /// Another release wrote the database.
    #[error("the database has format version {0}, but this release supports only versions up to {1}")]
    UnsupportedVersion(u32, u32),
    /// The database belongs to another chain or depot.
    #[error("it belongs to depot {depot} of chain {chain_id}, which differs from index or genesis_file")]
    WrongIdentity {
        /// The depot that wrote the database.
        depot: NodeIndex,
        /// Its chain, in hexadecimal.
        chain_id: String,
    },
    /// A read, write or sync failed.
    #[error("a disk operation failed ({0}); check the disk and start the node again")]
    Io(String),
}

impl From<rusqlite::Error> for StorageFault {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            Some(ErrorCode::DiskFull) => Self::DiskFull,
            Some(
                ErrorCode::DatabaseCorrupt
                | ErrorCode::NotADatabase
                | ErrorCode::ConstraintViolation
                | ErrorCode::Unknown,
            )
            | None => Self::Corrupt(error.to_string()),
            Some(_) => Self::Io(error.sqlite_error().map_or_else(String::new, ToString::to_string)),
        }
    }
}

impl From<io::Error> for StorageFault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::Io(error.to_string()),
        }
    }
}

/// Runs `operation` and names `directory` in its error.
pub(super) fn run_in_directory<T>(
    directory: &Path,
    operation: impl FnOnce() -> Result<T, StorageFault>,
) -> Result<T, StorageError> {
    operation().map_err(|cause| StorageError { directory: directory.into(), cause })
}
