//! The migration from format version 4.

use rusqlite::Connection;
use slotledger_crypto::NodeIndex;
use slotledger_ledger::Ledger;

use super::merged_entries::expand_unmatched_entries;
use crate::storage::counters::{Counters, store_height};
use crate::storage::daily_issues;
use crate::storage::error::StorageFault;
use crate::storage::index::unmatched_entries::{decode_row, index_sequence};
use crate::storage::index::updates::{HAS_CHANGED_SPELLINGS, index_targets};
use crate::storage::rows::store_variable;

/// Call it before `user_version` changes.
pub(super) fn migrate(
    connection: &Connection,
    version: u32,
    ledger: &Ledger,
    depot: NodeIndex,
) -> Result<(), StorageFault> {
    expand_unmatched_entries(connection, ledger, depot)?;
    connection.execute_batch(include_str!("version_5.sql"))?;
    if connection.prepare("SELECT 1 FROM blocks")?.exists([])? {
        store_variable(connection, HAS_CHANGED_SPELLINGS, &true)?;
    }
    index_sequences(connection)?;
    index_targets(connection)?;
    daily_issues::migrate_to_version_5(connection, version, ledger)?;
    store_height(connection, ledger.height())?;
    Counters::select(connection)?.store(connection)
}

/// Calls [`index_sequence`] for the entries that format version 4 stored.
fn index_sequences(connection: &Connection) -> Result<(), StorageFault> {
    // A filled gap puts a target after its reversal, which only the second pass finds.
    for _ in 0..2 {
        let mut statement = connection.prepare("SELECT ticket, data FROM orphan_entries")?;
        for submission in statement.query_and_then([], decode_row)? {
            let submission = submission?;
            if let Some(sequence) = submission.get_sequence() {
                index_sequence(connection, submission.ticket, sequence, &submission.entry.decode())?;
            }
        }
    }
    Ok(())
}
