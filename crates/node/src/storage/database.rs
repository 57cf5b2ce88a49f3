//! Creates, migrates and identifies the database.

use std::path::Path;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OptionalExtension};
use slotledger_core_api::SubmissionNumber;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Genesis, Ledger};

use super::copies::check_small_tables;
use super::counters::check_counters;
use super::error::StorageFault;
use super::files::{DATABASE_FILE, WAL_FILE, get_file_bytes, open_read_only, sync_directory};
use super::migrations::{FORMAT_VERSION, VERSION_1_SCHEMA, migrate_database};
use super::transaction::insert_committee;
use super::{frame_copy, vfs, wal};

/// Marks the database file as this program's: "SLDG".
const APPLICATION_ID: u32 = 0x534c_4447;
/// The number of latest own entries that are compared with the pending ones. No log has held as many.
const CHECKED_ENTRY_COUNT: u32 = 10_000;
/// The format version of the first release with the offline counter.
const OFFLINE_COUNTER_VERSION: u32 = 6;

/// Returns whether `directory` has a readable database of a release without the offline counter.
pub(crate) fn predates_offline_counter(directory: &Path) -> bool {
    let has_earlier_blocks = || {
        let connection = open_read_only(directory, get_file_bytes(&directory.join(WAL_FILE))? == 0)?;
        let version: u32 = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
        // A new database has version 1 and no block until its first start has migrated it.
        Ok::<_, StorageFault>(
            version < OFFLINE_COUNTER_VERSION && connection.prepare("SELECT 1 FROM blocks")?.exists([])?,
        )
    };
    has_earlier_blocks().unwrap_or(false)
}

/// Checks what the last process left, and makes it durable. A new database gets format version 1.
pub(super) fn open_database(directory: &Path, genesis: &Genesis, depot: NodeIndex) -> Result<Connection, StorageFault> {
    frame_copy::repair_log(directory)?;
    check_counters(directory)?;
    wal::check_frames(directory)?;
    wal::rewrite_log(directory)?;
    let mut connection = vfs::open_connection(&directory.join(DATABASE_FILE))?;
    // After a failed sync, that checkpoint would skip the pages that the kernel dropped, and then delete the log.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    // A large sort needs a temporary file, and no other directory need be writable. The setting is the whole process's.
    connection.pragma_update(None, "temp_store_directory", std::path::absolute(directory)?.to_string_lossy())?;
    // It has no effect on an existing database.
    connection.pragma_update(None, "page_size", wal::PAGE_BYTES)?;
    // The pragma commits after its row, so only reading to the end shows its error.
    connection.pragma(None, "journal_mode", "WAL", |_| Ok(()))?;
    // In WAL mode, only `synchronous = FULL` syncs the log at each commit.
    connection.execute_batch(
        "PRAGMA synchronous = FULL; PRAGMA cell_size_check = ON;
         PRAGMA wal_autocheckpoint = 0; PRAGMA cache_size = -1024; PRAGMA journal_size_limit = 8388608;",
    )?;
    connection.set_prepared_statement_cache_capacity(48);
    let version = read_version(&connection, genesis, depot)?;
    // SQLite has created the log by now, and ignores a failed sync of its directory.
    sync_directory(directory)?;
    wal::truncate_log(directory, &connection)?;
    if version == 0 {
        let transaction = connection.transaction()?;
        transaction.execute_batch(VERSION_1_SCHEMA)?;
        transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
        transaction.pragma_update(None, "user_version", 1)?;
        transaction.execute("INSERT INTO identity VALUES (?1, ?2)", (genesis.chain_id(), depot))?;
        insert_committee(&transaction, None, genesis.committee())?;
        transaction.commit()?;
    }
    Ok(connection)
}

/// Migrates the database, whose state is `ledger`, and empties the log.
///
/// It follows the replay, so that an earlier release can still open a database that this one cannot replay.
pub(super) fn finish_opening(
    directory: &Path,
    connection: &mut Connection,
    ledger: &Ledger,
    depot: NodeIndex,
) -> Result<(), StorageFault> {
    let version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    if version < FORMAT_VERSION {
        let transaction = connection.transaction()?;
        migrate_database(&transaction, version, ledger, depot)?;
        transaction.commit()?;
        wal::truncate_log(directory, connection)?;
    }
    check_small_tables(connection)?;
    match find_committed_pending_ticket(connection)? {
        Some(ticket) => Err(StorageFault::Corrupt(format!("submission {ticket} is both pending and in a block"))),
        None => Ok(()),
    }
}

/// Returns the format version, or 0 for an empty database. Fails unless the database is that of `depot`.
pub(super) fn read_version(connection: &Connection, genesis: &Genesis, depot: NodeIndex) -> Result<u32, StorageFault> {
    let get_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
    if get_pragma("schema_version")? == 0 {
        return Ok(0);
    }
    if get_pragma("application_id")? as u32 != APPLICATION_ID {
        return Err(StorageFault::Corrupt(format!("{DATABASE_FILE} is another program's database")));
    }
    let version = get_pragma("user_version")? as u32;
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(StorageFault::UnsupportedVersion(version, FORMAT_VERSION));
    }
    let (chain_id, stored_depot): ([u8; 32], NodeIndex) =
        connection.query_row("SELECT chain_id, depot FROM identity", [], |row| row.try_into())?;
    // Two hashes do not agree in half of their bytes.
    if (1..=chain_id.len() / 2).contains(&std::iter::zip(chain_id, genesis.chain_id()).filter(|(a, b)| a != b).count())
    {
        return Err(StorageFault::Corrupt(format!("the chain_id in {DATABASE_FILE} is damaged")));
    }
    if (chain_id, stored_depot) != (genesis.chain_id(), depot) {
        return Err(StorageFault::WrongIdentity { depot: stored_depot, chain_id: hex::encode(chain_id) });
    }
    Ok(version)
}

/// Returns whether `directory` has a database that an earlier release wrote last. It changes no file.
pub(crate) fn has_earlier_format(directory: &Path) -> bool {
    let connection = open_read_only(directory, true).ok();
    let version = connection.and_then(|it| it.pragma_query_value(None, "user_version", |row| row.get(0)).ok());
    version.is_some_and(|version: u32| version < FORMAT_VERSION)
}

/// Returns a pending submission whose entry a stored block has, and which the node would thus send again. Release 0.2.0
/// could leave such a database after a failed sync.
pub(super) fn find_committed_pending_ticket(connection: &Connection) -> Result<Option<SubmissionNumber>, StorageFault> {
    let query = "SELECT ticket FROM (SELECT ticket FROM effects ORDER BY sequence DESC LIMIT ?1)
                 WHERE ticket IN (SELECT ticket FROM submissions WHERE is_pending)";
    Ok(connection.query_row(query, [CHECKED_ENTRY_COUNT], |row| row.get(0)).optional()?)
}
