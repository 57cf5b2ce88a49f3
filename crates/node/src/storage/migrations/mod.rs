//! The database's format versions. A new database starts at version 1 and passes through each migration, so the `.sql`
//! files together are the schema.

mod merged_entries;
mod version_2;
mod version_3;
mod version_5;
mod version_6;
mod version_7;

use rusqlite::Connection;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::Ledger;

pub(super) use self::version_7::link_pending_entries;
use super::error::StorageFault;

/// The version of the database's schema and row encodings.
pub(super) const FORMAT_VERSION: u32 = 7;
pub(super) const VERSION_1_SCHEMA: &str = include_str!("version_1.sql");

/// Migrates the database of `depot`, whose state is `ledger`, from `version` to [`FORMAT_VERSION`].
pub(super) fn migrate_database(
    connection: &Connection,
    version: u32,
    ledger: &Ledger,
    depot: NodeIndex,
) -> Result<(), StorageFault> {
    tracing::info!(version, "migrating the database");
    if version < 2 {
        version_2::migrate(connection)?;
    }
    if version < 3 {
        version_3::migrate(connection)?;
    }
    if version < 4 {
        connection.execute_batch(include_str!("version_4.sql"))?;
    }
    if version < 5 {
        version_5::migrate(connection, version, ledger, depot)?;
    }
    if version < 6 {
        version_6::migrate(connection)?;
    }
    link_pending_entries(connection, ledger, depot)?;
    Ok(connection.pragma_update(None, "user_version", FORMAT_VERSION)?)
}
