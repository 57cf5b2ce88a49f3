//! The data directory: a SQLite database, a state snapshot and checkpoints. `schema.sql` has the tables.

mod activity;
mod checkpoints;
mod daily_issues;
mod error;
mod gaps;
mod reader;
mod rows;
mod snapshot;
mod writer;

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{self, Path};

pub(crate) use activity::SubmissionFilter;
pub(crate) use checkpoints::Checkpoints;
pub(crate) use daily_issues::IssueTotals;
use error::run_in_directory;
pub use error::{StorageError, StorageFault};
pub(crate) use gaps::Gap;
pub(crate) use reader::Reader;
pub(crate) use rows::{Position, Submission, SubmissionState};
use rusqlite::Connection;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Genesis, Ledger};
pub(crate) use snapshot::{SnapshotSchedule, write_snapshot};
pub(crate) use writer::Writer;

/// The version of the database's schema and row encodings.
const FORMAT_VERSION: u32 = 2;
/// Marks the database file as this program's: "SLDG".
const APPLICATION_ID: u32 = 0x534c_4447;
const DATABASE_FILE: &str = "ledger.db";
const BUFFER_BYTES: usize = 64 * 1024;
const SCHEMA: &str = include_str!("schema.sql");

/// An open data directory.
pub(crate) struct Storage {
    /// Holds the directory's lock until it is dropped.
    pub writer: Writer,
    /// The state after the last block on disk.
    pub ledger: Ledger,
    pub snapshot_schedule: SnapshotSchedule,
    pub checkpoints: Checkpoints,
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
        let checkpoints = Checkpoints::open(directory, &reader)?;
        let base_height = reader.get_gaps()?.last().map(|gap| gap.last_height);
        let mut snapshot_schedule = SnapshotSchedule::new(depot);
        let snapshot = snapshot::read_snapshot(directory, &reader, genesis)?;
        let mut ledger = match (snapshot.filter(|ledger| Some(ledger.height()) >= base_height), base_height) {
            (Some(ledger), _) => ledger,
            (None, None) => Ledger::new(genesis),
            (None, Some(base_height)) => {
                snapshot_schedule.record_installation();
                checkpoints.load_base(base_height, &Ledger::new(genesis))?
            }
        };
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
        Ok(Self { writer, ledger, snapshot_schedule, checkpoints })
    }
}

/// Replaces the file `name` atomically and durably with the output of `write_content`.
fn replace_file(
    directory: &Path,
    name: &str,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), StorageError> {
    run_in_directory(directory, || {
        let temporary_path = directory.join(format!("{name}.tmp"));
        let mut output = BufWriter::with_capacity(BUFFER_BYTES, File::create(&temporary_path)?);
        write_content(&mut output)?;
        output.flush()?;
        output.get_ref().sync_all()?;
        fs::rename(temporary_path, directory.join(name))?;
        Ok(File::open(directory)?.sync_all()?)
    })
}

fn lock_directory(directory: &Path) -> Result<File, StorageFault> {
    let absolute_path = path::absolute(directory)?;
    let missing_count = absolute_path.ancestors().take_while(|ancestor| !ancestor.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    // Unless the parent of each new directory is synced, a power cut could drop it together with the votes in it.
    for parent in absolute_path.ancestors().skip(1).take(missing_count) {
        File::open(parent)?.sync_all()?;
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
        transaction.pragma_update(None, "user_version", 1)?;
        transaction.execute("INSERT INTO identity VALUES (?1, ?2)", (genesis.chain_id(), depot))?;
        writer::insert_committee(&transaction, None, genesis.committee())?;
    }
    if get_pragma("application_id")? as u32 != APPLICATION_ID {
        return Err(StorageFault::Corrupt(format!("{DATABASE_FILE} is another program's database")));
    }
    match get_pragma("user_version")? as u32 {
        FORMAT_VERSION => {}
        1 => {
            tracing::info!("indexing the submissions");
            activity::create_tables(&transaction)?;
            transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
        }
        version => return Err(StorageFault::UnsupportedVersion(version)),
    }
    let (chain_id, stored_depot): ([u8; 32], NodeIndex) =
        transaction.query_row("SELECT chain_id, depot FROM identity", [], |row| row.try_into())?;
    if (chain_id, stored_depot) != (genesis.chain_id(), depot) {
        return Err(StorageFault::WrongIdentity { depot: stored_depot, chain_id: hex::encode(chain_id) });
    }
    transaction.commit()?;
    // A process that was killed between a write and its sync leaves a transaction that is readable but not durable.
    // The WAL checkpoint syncs it before the node acts on it.
    connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
    Ok(connection)
}
