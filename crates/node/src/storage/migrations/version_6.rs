//! The migration from format version 5.

use rusqlite::Connection;

use crate::storage::error::StorageFault;
use crate::storage::rows::{HEIGHT_WITHOUT_MOVEMENTS, store_variable};

pub(super) fn migrate(connection: &Connection) -> Result<(), StorageFault> {
    connection.execute_batch(include_str!("version_6.sql"))?;
    // Only the execution of every block could add their movements, which `restore` does.
    let height: Option<u64> = connection.query_row("SELECT max(height) FROM blocks", [], |row| row.get(0))?;
    height.map_or(Ok(()), |height| store_variable(connection, HEIGHT_WITHOUT_MOVEMENTS, &height))
}
