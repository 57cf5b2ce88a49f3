//! The data directory: a SQLite database and a state snapshot. `docs/storage.md` specifies both.

mod reader;
mod rows;
mod snapshot;
mod writer;

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

pub(crate) use reader::Reader;
pub(crate) use rows::{Position, Submission, SubmissionState};
use rusqlite::{Connection, ErrorCode};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Genesis, Ledger};
pub(crate) use snapshot::{SnapshotSchedule, write_snapshot};
pub(crate) use writer::Writer;

/// The version of the database's schema and row encodings, and of the snapshot's envelope.
const FORMAT_VERSION: u32 = 1;
/// Marks the database file as this program's: "SLDG".
const APPLICATION_ID: u32 = 0x534c_4447;
const DATABASE_FILE: &str = "ledger.db";
const SCHEMA: &str = include_str!("schema.sql");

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
    /// Another release wrote the database.
    #[error("the database has format version {0}, but this release supports only version {FORMAT_VERSION}")]
    UnsupportedVersion(u32),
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
fn run_in_directory<T>(
    directory: &Path,
    operation: impl FnOnce() -> Result<T, StorageFault>,
) -> Result<T, StorageError> {
    operation().map_err(|cause| StorageError { directory: directory.into(), cause })
}

/// An open data directory.
pub(crate) struct Storage {
    /// Holds the directory's lock until it is dropped.
    pub writer: Writer,
    /// The state after the last block on disk.
    pub ledger: Ledger,
    pub snapshot_schedule: SnapshotSchedule,
}

impl Storage {
    /// Locks `directory`, creates its content if it is new, and rebuilds the state.
    pub fn open(directory: &Path, genesis: &Genesis, depot: NodeIndex) -> Result<Self, StorageError> {
        let (lock, connection) = run_in_directory(directory, || {
            let lock = lock_directory(directory)?;
            let connection = open_database(directory, genesis, depot)?;
            lock.sync_all()?;
            Ok((lock, connection))
        })?;
        let reader = Reader::open(directory)?;
        let height = reader.get_height()?;
        let mut ledger = snapshot::read_snapshot(directory, &reader, genesis)?.unwrap_or_else(|| Ledger::new(genesis));
        let mut snapshot_schedule = SnapshotSchedule::new(depot);
        tracing::info!(snapshot_height = ledger.height(), height, "replaying blocks");
        while ledger.height() < height {
            let stored = reader.get_existing_block(ledger.height() + 1)?.block;
            let execution = ledger.execute(&stored.block).ok().filter(|result| result.block_hash == stored.block_hash);
            ledger.apply(run_in_directory(directory, || {
                let height = stored.block.height;
                execution.ok_or_else(|| StorageFault::Corrupt(format!("block {height} does not yield its own hash")))
            })?);
            snapshot_schedule.record_block(&stored.block);
        }
        let writer = Writer::new(directory, lock, connection, depot, &ledger);
        Ok(Self { writer, ledger, snapshot_schedule })
    }
}

fn lock_directory(directory: &Path) -> Result<File, StorageFault> {
    if !directory.exists() {
        DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
        // Without this, a power cut could drop the new directory together with the votes in it.
        for ancestor in fs::canonicalize(directory)?.ancestors().skip(1).take(2) {
            File::open(ancestor)?.sync_all()?;
        }
    }
    let lock = File::open(directory)?;
    match lock.try_lock() {
        Ok(()) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(StorageFault::InUse),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

fn open_database(directory: &Path, genesis: &Genesis, depot: NodeIndex) -> Result<Connection, StorageFault> {
    let mut connection = Connection::open(directory.join(DATABASE_FILE))?;
    // In WAL mode, only `synchronous = FULL` syncs the log at each commit.
    connection.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cell_size_check = ON;
         PRAGMA wal_autocheckpoint = 0; PRAGMA cache_size = -1024; PRAGMA journal_size_limit = 8388608;",
    )?;
    let transaction = connection.transaction()?;
    let get_pragma = |name| transaction.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
    if get_pragma("schema_version")? == 0 {
        transaction.execute_batch(SCHEMA)?;
        transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
        transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
        transaction.execute("INSERT INTO identity VALUES (?1, ?2)", (genesis.chain_id(), depot))?;
        writer::insert_committee(&transaction, 0, genesis.committee())?;
    }
    if get_pragma("application_id")? as u32 != APPLICATION_ID {
        return Err(StorageFault::Corrupt(format!("{DATABASE_FILE} is another program's database")));
    }
    match get_pragma("user_version")? as u32 {
        FORMAT_VERSION => {}
        version => return Err(StorageFault::UnsupportedVersion(version)),
    }
    let (chain_id, stored_depot): ([u8; 32], NodeIndex) =
        transaction.query_row("SELECT chain_id, depot FROM identity", [], |row| row.try_into())?;
    if (chain_id, stored_depot) != (genesis.chain_id(), depot) {
        return Err(StorageFault::WrongIdentity { depot: stored_depot, chain_id: hex::encode(chain_id) });
    }
    transaction.commit()?;
    // A process that was killed between a write and its sync leaves a transaction that is readable but not durable.
    // The checkpoint syncs it before the node acts on it.
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
    Ok(connection)
}
