//! What a client remembers about one chain: its highest height, and the height and depot of each entry's first try.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use rusqlite::{Connection, ErrorCode, OptionalExtension, Transaction, TransactionBehavior, params};

use crate::ClientError;

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS heights_v1 (chain_id TEXT PRIMARY KEY, height INTEGER NOT NULL) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS first_tries_v1 (
        chain_id TEXT, id TEXT, height INTEGER NOT NULL, PRIMARY KEY (chain_id, id)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS entry_depots_v1 (
        chain_id TEXT, id TEXT, content TEXT, depot INTEGER NOT NULL, PRIMARY KEY (chain_id, id, content)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS counterparties_v1 (
        chain_id TEXT, id TEXT, name TEXT, depot INTEGER NOT NULL, PRIMARY KEY (chain_id, id, name)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS catalog_hashes_v1 (
        chain_id TEXT, id TEXT, hash BLOB, PRIMARY KEY (chain_id, id)
    ) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS generated_ids_v1 (chain_id TEXT, id TEXT, PRIMARY KEY (chain_id, id)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS offline_entries_v1 (
        chain_id TEXT, depot INTEGER, id TEXT, entry TEXT NOT NULL, UNIQUE (chain_id, depot, id)
    );";
/// The longest wait for another process's lock.
const BUSY_TIMEOUT: Duration = Duration::from_secs(5);
const BUSY_RETRY_DELAY: Duration = Duration::from_millis(10);

/// A SQLite database, so that concurrent processes can share it.
pub(crate) struct History {
    connection: Mutex<Connection>,
    path: PathBuf,
    chain_id: String,
}

impl History {
    /// The path at which SQLite opens a private database without a file.
    pub(crate) const IN_MEMORY_PATH: &str = ":memory:";

    pub(crate) fn open(path: &Path, chain_id: String) -> Result<Self, ClientError> {
        let connection =
            open_database(path).map_err(|source| ClientError::History { path: path.to_owned(), source })?;
        Ok(Self { connection: Mutex::new(connection), path: path.to_owned(), chain_id })
    }

    pub(crate) fn get_height(&self) -> Result<u64, ClientError> {
        self.run_query(|connection| {
            let query = "SELECT coalesce(max(height), 0) FROM heights_v1 WHERE chain_id = ?1";
            connection.query_row(query, [&self.chain_id], |row| row.get(0))
        })
    }

    pub(crate) fn raise_height(&self, height: u64) -> Result<(), ClientError> {
        self.run_query(|connection| {
            let query =
                "INSERT INTO heights_v1 VALUES (?1, ?2) ON CONFLICT DO UPDATE SET height = ?2 WHERE height < ?2";
            connection.execute(query, params![self.chain_id, height]).map(drop)
        })
    }

    /// Lowers the highest height, and that of each first try, to `height`.
    pub(crate) fn lower_height(&self, height: u64) -> Result<(), ClientError> {
        self.run_query(|connection| {
            let transaction = connection.unchecked_transaction()?;
            for table in ["heights_v1", "first_tries_v1"] {
                let update = format!("UPDATE {table} SET height = ?2 WHERE chain_id = ?1 AND height > ?2");
                transaction.execute(&update, params![self.chain_id, height])?;
            }
            transaction.commit()
        })
    }

    /// Records a try of `id`. Returns the height before the first try, or `None` if this is the first.
    pub(crate) fn record_try(&self, id: &str) -> Result<Option<u64>, ClientError> {
        let height = self.get_height()?;
        self.run_query(|connection| {
            let insert = "INSERT OR IGNORE INTO first_tries_v1 VALUES (?1, ?2, ?3)";
            if connection.execute(insert, params![self.chain_id, id, height])? == 1 {
                return Ok(None);
            }
            let select = "SELECT height FROM first_tries_v1 WHERE chain_id = ?1 AND id = ?2";
            connection.query_row(select, params![self.chain_id, id], |row| row.get(0)).optional()
        })
    }

    pub(crate) fn has_try(&self, id: &str) -> Result<bool, ClientError> {
        let query = "SELECT 1 FROM first_tries_v1 WHERE chain_id = ?1 AND id = ?2";
        self.run_query(|connection| connection.prepare(query)?.exists(params![self.chain_id, id]))
    }

    pub(crate) fn record_generated_id(&self, id: &str) -> Result<(), ClientError> {
        let insert = "INSERT OR IGNORE INTO generated_ids_v1 VALUES (?1, ?2)";
        self.run_query(|connection| connection.execute(insert, params![self.chain_id, id]).map(drop))
    }

    pub(crate) fn is_generated_id(&self, id: &str) -> Result<bool, ClientError> {
        let query = "SELECT 1 FROM generated_ids_v1 WHERE chain_id = ?1 AND id = ?2";
        self.run_query(|connection| connection.prepare(query)?.exists(params![self.chain_id, id]))
    }

    /// Keeps the JSON `entry` that `depot`'s offline counter has accepted with `id`, or deletes it if `entry` is `None`.
    pub(crate) fn set_offline_entry(&self, depot: u16, id: &str, entry: Option<&str>) -> Result<(), ClientError> {
        let insert = "INSERT OR IGNORE INTO offline_entries_v1 VALUES (?1, ?2, ?3, ?4)";
        let delete = "DELETE FROM offline_entries_v1 WHERE chain_id = ?1 AND depot = ?2 AND id = ?3";
        self.run_query(|connection| match entry {
            Some(entry) => connection.execute(insert, params![self.chain_id, depot, id, entry]).map(drop),
            None => connection.execute(delete, params![self.chain_id, depot, id]).map(drop),
        })
    }

    /// Returns the id and the JSON of each kept offline entry of `depot`, oldest first.
    pub(crate) fn list_offline_entries(&self, depot: u16) -> Result<Vec<(String, String)>, ClientError> {
        let query = "SELECT id, entry FROM offline_entries_v1 WHERE chain_id = ?1 AND depot = ?2 ORDER BY rowid";
        self.run_query(|connection| {
            connection.prepare(query)?.query_map(params![self.chain_id, depot], |row| row.try_into())?.collect()
        })
    }

    /// Returns the content and the depot of each entry that was bound with `id`.
    pub(crate) fn list_bound_entries(&self, id: &str) -> Result<Vec<(String, u16)>, ClientError> {
        let query = "SELECT content, depot FROM entry_depots_v1 WHERE chain_id = ?1 AND id = ?2";
        self.run_query(|connection| {
            connection.prepare(query)?.query_map(params![self.chain_id, id], |row| row.try_into())?.collect()
        })
    }

    /// Binds `name` in the entry `id` to `depot`, if there is one, unless it is bound already. Returns the bound depot.
    pub(crate) fn bind_counterparty(
        &self,
        id: &str,
        name: &str,
        depot: Option<u16>,
    ) -> Result<Option<u16>, ClientError> {
        self.run_query(|connection| {
            if let Some(depot) = depot {
                let insert = "INSERT OR IGNORE INTO counterparties_v1 VALUES (?1, ?2, ?3, ?4)";
                connection.execute(insert, params![self.chain_id, id, name, depot])?;
            }
            let select = "SELECT depot FROM counterparties_v1 WHERE chain_id = ?1 AND id = ?2 AND name = ?3";
            connection.query_row(select, params![self.chain_id, id, name], |row| row.get(0)).optional()
        })
    }

    /// Records that `id` is tried under the catalog with `hash`. Returns whether all its earlier tries were too. The stored
    /// hash is NULL once that is false, or if an entry was bound without a hash.
    pub(crate) fn bind_catalog(&self, id: &str, hash: &[u8]) -> Result<bool, ClientError> {
        let query = "INSERT INTO catalog_hashes_v1 VALUES (
                         ?1, ?2, iif(EXISTS (SELECT 1 FROM entry_depots_v1 WHERE chain_id = ?1 AND id = ?2), NULL, ?3))
                     ON CONFLICT DO UPDATE SET hash = iif(hash = ?3, hash, NULL) RETURNING hash IS NOT NULL";
        self.run_query(|connection| connection.query_one(query, params![self.chain_id, id, hash], |row| row.get(0)))
    }

    /// Forgets a first try of `id` that the node did not record.
    pub(crate) fn forget_try(&self, id: &str) -> Result<(), ClientError> {
        let delete = "DELETE FROM first_tries_v1 WHERE chain_id = ?1 AND id = ?2";
        self.run_query(|connection| connection.execute(delete, params![self.chain_id, id]).map(drop))
    }

    /// Binds each entry, given as its id and its content, to `depot` unless it is bound already. Returns the first one that
    /// is bound to another depot, with that depot, and then binds none. Takes the write lock only for a new binding.
    pub(crate) fn bind_entries<'a>(
        &self,
        entries: &[(&'a str, String)],
        depot: u16,
    ) -> Result<Option<(&'a str, u16)>, ClientError> {
        self.run_query(|connection| {
            let select = "SELECT depot FROM entry_depots_v1 WHERE chain_id = ?1 AND id = ?2 AND content = ?3";
            let mut transaction = None;
            for (id, content) in entries {
                let get_depot = || connection.query_row(select, params![self.chain_id, id, content], |row| row.get(0));
                if get_depot().optional()?.is_none() {
                    if transaction.is_none() {
                        transaction = Some(Transaction::new_unchecked(connection, TransactionBehavior::Immediate)?);
                    }
                    let insert = "INSERT OR IGNORE INTO entry_depots_v1 VALUES (?1, ?2, ?3, ?4)";
                    connection.execute(insert, params![self.chain_id, id, content, depot])?;
                }
                let first_depot: u16 = get_depot()?;
                if first_depot != depot {
                    return Ok(Some((*id, first_depot)));
                }
            }
            transaction.map(Transaction::commit).transpose().map(|_| None)
        })
    }

    /// Binds each bound entry with one of `ids` to `depot`.
    pub(crate) fn rebind_entries(&self, ids: &[&str], depot: u16) -> Result<(), ClientError> {
        let update = "UPDATE entry_depots_v1 SET depot = ?3 WHERE chain_id = ?1 AND id = ?2";
        self.run_query(|connection| {
            let transaction = connection.unchecked_transaction()?;
            ids.iter().try_for_each(|id| transaction.execute(update, params![self.chain_id, id, depot]).map(drop))?;
            transaction.commit()
        })
    }

    fn run_query<T>(&self, query: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> Result<T, ClientError> {
        query(&self.connection.lock().unwrap_or_else(PoisonError::into_inner))
            .map_err(|source| ClientError::History { path: self.path.clone(), source })
    }
}

fn open_database(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    if path != Path::new(History::IN_MEMORY_PATH) {
        // The entries have cards. SQLite gives a new log the mode of the database.
        for suffix in ["", "-wal"] {
            let mut file_path = path.as_os_str().to_owned();
            file_path.push(suffix);
            // The log may be absent, and another user's file keeps its mode.
            let _ = fs::set_permissions(file_path, Permissions::from_mode(0o600));
        }
    }
    connection.busy_timeout(BUSY_TIMEOUT)?;
    let deadline = Instant::now() + BUSY_TIMEOUT;
    // A change of the journal mode does not use the busy timeout.
    while let Err(error) = connection.execute_batch("PRAGMA journal_mode = WAL") {
        if error.sqlite_error_code() != Some(ErrorCode::DatabaseBusy) || Instant::now() >= deadline {
            return Err(error);
        }
        thread::sleep(BUSY_RETRY_DELAY);
    }
    connection.execute_batch(SCHEMA)?;
    Ok(connection)
}
