//! The errors of the data directory, and their classification from SQLite's and the operating system's.

use std::io;
use std::path::{Path, PathBuf};

use rusqlite::ErrorCode;
use slotledger_crypto::NodeIndex;

const RESTORE_ADVICE: &str = "run `slotledger restore` with a recent archive, and keep the directory, which may have the \
                              only copy of accepted entries";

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
    #[error("the database is corrupt ({0}); {RESTORE_ADVICE}")]
    Corrupt(String),
    /// A statement failed for a reason that proves no damage.
    #[error("a database statement failed ({0}); start the node again. If it stops again, {RESTORE_ADVICE}")]
    Statement(String),
    /// The block at this height passes its checksum, and executing it gives another hash.
    #[error(
        "this release computes another hash for the stored block {0}; keep the directory, and run the release that wrote it"
    )]
    ReplayMismatch(u64),
    /// The open database is no longer the one in the directory, so further writes would be lost.
    #[error("its database was deleted, moved or replaced while the node ran; start the node again")]
    Removed,
    /// The database file and its write-ahead log are from different times.
    #[error("ledger.db is {0} ledger.db-wal; put the matching file back, or {RESTORE_ADVICE}")]
    MismatchedLog(&'static str),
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
    /// The process or the system has no free file descriptor.
    #[error("too many files are open; raise the limit on file descriptors and start the node again")]
    DescriptorLimit,
    /// A read, write or sync failed.
    #[error("a disk operation failed ({0}); check the disk and start the node again")]
    Io(String),
}

impl StorageFault {
    /// Returns the damage without advice, or `None` if the cause is not the content of the files.
    pub(super) fn describe_damage(&self) -> Option<String> {
        match self {
            Self::Corrupt(cause) | Self::Statement(cause) => Some(cause.clone()),
            Self::MismatchedLog(relation) => Some(format!("ledger.db is {relation} ledger.db-wal")),
            _ => None,
        }
    }
}

/// Convert an error on the thread that got it, and at once: like `sqlite3_system_errno`, this reads `errno`.
impl From<rusqlite::Error> for StorageFault {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::Error::{FromSqlConversionFailure, IntegralValueOutOfRange, InvalidColumnType};
        let system_error = io::Error::last_os_error();
        let has_read_failed = matches!(system_error.raw_os_error(), Some(libc::EIO | libc::ENXIO));
        match (error.sqlite_error_code(), &error) {
            (Some(ErrorCode::DiskFull), _) => Self::DiskFull,
            // SQLite reports a read that fails with one of those codes as SQLITE_CORRUPT.
            (Some(ErrorCode::DatabaseCorrupt), _) if has_read_failed => system_error.into(),
            // No value is near the limit on length, unless the length in its cell is damaged.
            (Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::TooBig), _)
            | (_, FromSqlConversionFailure(..) | IntegralValueOutOfRange(..) | InvalidColumnType(..)) => {
                Self::Corrupt(error.to_string())
            }
            // Such a length can also exceed the largest allocation.
            (Some(ErrorCode::ConstraintViolation | ErrorCode::OutOfMemory | ErrorCode::Unknown) | None, _) => {
                Self::Statement(error.to_string())
            }
            (Some(ErrorCode::SystemIoFailure | ErrorCode::CannotOpen), _) => match system_error.into() {
                Self::Io(cause) => Self::Io(format!("{error}: {cause}")),
                fault => fault,
            },
            (Some(_), _) => Self::Io(error.to_string()),
        }
    }
}

impl From<io::Error> for StorageFault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => Self::DescriptorLimit,
            _ => Self::Io(error.to_string()),
        }
    }
}

/// Runs `operation` and names `directory` in its error.
pub(super) fn run_in_directory<T>(
    directory: &Path,
    operation: impl FnOnce() -> Result<T, StorageFault>,
) -> Result<T, StorageError> {
    // The `errno` of an earlier operation must not classify this one's error.
    errno::set_errno(errno::Errno(0));
    operation().map_err(|cause| StorageError { directory: directory.into(), cause })
}
