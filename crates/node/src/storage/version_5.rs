//! The migration from format version 4.

use rusqlite::Connection;

use super::activity;
use super::counters::Counters;
use super::error::StorageFault;

/// Call it before `user_version` changes.
pub(super) fn migrate(connection: &Connection) -> Result<(), StorageFault> {
    activity::migrate_to_version_5(connection)?;
    Counters::select(connection)?.store(connection)
}
