//! The migration from format version 4.

use rusqlite::Connection;

use super::counters::Counters;
use super::error::StorageFault;
use super::{activity, daily_issues};

/// Call it before `user_version` changes.
pub(super) fn migrate(connection: &Connection, version: u32) -> Result<(), StorageFault> {
    activity::migrate_to_version_5(connection)?;
    daily_issues::migrate_to_version_5(connection, version)?;
    Counters::select(connection)?.store(connection)
}
