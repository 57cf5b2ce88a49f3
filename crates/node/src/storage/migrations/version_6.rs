//! The migration from format version 5.

use rusqlite::Connection;

use crate::storage::error::StorageFault;

pub(super) fn migrate(connection: &Connection) -> Result<(), StorageFault> {
    Ok(connection.execute_batch(include_str!("version_6.sql"))?)
}
