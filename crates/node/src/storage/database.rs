//! Creates, migrates and identifies the database.

use std::path::Path;

use rusqlite::Connection;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::Genesis;
use slotledger_replica::Transaction;

use super::error::StorageFault;
use super::files::DATABASE_FILE;
use super::transaction::{SqlTransaction, insert_committee};
use super::{activity, orphan_entries, wal};
use crate::host_clock::get_unix_time;

/// The version of the database's schema and row encodings.
const FORMAT_VERSION: u32 = 4;
/// Marks the database file as this program's: "SLDG".
const APPLICATION_ID: u32 = 0x534c_4447;
const SCHEMA: &str = include_str!("schema.sql");

pub(super) fn open_database(directory: &Path, genesis: &Genesis, depot: NodeIndex) -> Result<Connection, StorageFault> {
    wal::check_generations(directory)?;
    let mut connection = Connection::open(directory.join(DATABASE_FILE))?;
    // In WAL mode, only `synchronous = FULL` syncs the log at each commit.
    connection.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cell_size_check = ON;
         PRAGMA wal_autocheckpoint = 0; PRAGMA cache_size = -1024; PRAGMA journal_size_limit = 8388608;",
    )?;
    connection.set_prepared_statement_cache_capacity(32);
    let transaction = connection.transaction()?;
    let get_pragma = |name| transaction.pragma_query_value(None, name, |row| row.get::<_, i64>(0));
    if get_pragma("schema_version")? == 0 {
        transaction.execute_batch(SCHEMA)?;
        transaction.pragma_update(None, "application_id", APPLICATION_ID)?;
        transaction.pragma_update(None, "user_version", 1)?;
        transaction.execute("INSERT INTO identity VALUES (?1, ?2)", (genesis.chain_id(), depot))?;
        insert_committee(&transaction, None, genesis.committee())?;
    }
    if get_pragma("application_id")? as u32 != APPLICATION_ID {
        return Err(StorageFault::Corrupt(format!("{DATABASE_FILE} is another program's database")));
    }
    let version = get_pragma("user_version")? as u32;
    if !(1..=FORMAT_VERSION).contains(&version) {
        return Err(StorageFault::UnsupportedVersion(version, FORMAT_VERSION));
    }
    if version < FORMAT_VERSION {
        tracing::info!("indexing the submissions");
        if version == 1 {
            activity::create_tables(&transaction)?;
            transaction.execute_batch(include_str!("version_2.sql"))?;
            SqlTransaction(&transaction).set_last_sender(true)?;
        }
        if version < 3 {
            activity::index_entries_without_card(&transaction)?;
        }
        orphan_entries::create_tables(&transaction, get_unix_time().as_millis() as u64)?;
        transaction.pragma_update(None, "user_version", FORMAT_VERSION)?;
    }
    let (chain_id, stored_depot): ([u8; 32], NodeIndex) =
        transaction.query_row("SELECT chain_id, depot FROM identity", [], |row| row.try_into())?;
    if (chain_id, stored_depot) != (genesis.chain_id(), depot) {
        return Err(StorageFault::WrongIdentity { depot: stored_depot, chain_id: hex::encode(chain_id) });
    }
    transaction.commit()?;
    // A process that was killed between a write and its sync leaves a transaction that is readable but not durable.
    // The WAL checkpoint syncs it before the node acts on it.
    wal::run_checkpoint(&connection, "TRUNCATE")?.then_some(connection).ok_or(StorageFault::InUse)
}
