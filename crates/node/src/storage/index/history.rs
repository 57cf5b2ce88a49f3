//! Walks through this depot's committed entries, newest first.

use std::ops::ControlFlow;

use rusqlite::Connection;
use slotledger_ledger::{Date, PastEntry};
use slotledger_replica::{Submission, SubmissionState};

use super::effects::Effects;
use crate::storage::copies::run_twice;
use crate::storage::error::StorageFault;
use crate::storage::rows::{decode_value, select_submissions};

/// Implements [`slotledger_ledger::DepotHistory::visit_entries`]. A missing sequence number is that of a boot entry, unless
/// it may lie in a gap that ends at `gap_height` or earlier.
pub fn visit_entries(
    connection: &Connection,
    end_sequence: u64,
    gap_height: Option<u64>,
    visit: &mut dyn FnMut(PastEntry) -> ControlFlow<()>,
) -> Result<bool, StorageFault> {
    let query = "SELECT sequence, ticket, data FROM effects WHERE sequence < ?1 ORDER BY sequence DESC";
    let mut statement = connection.prepare_cached(query)?;
    let (mut rows, mut first_sequence, mut result) = (statement.query([end_sequence])?, end_sequence, None);
    while result.is_none()
        && let Some(row) = rows.next()?
    {
        let (sequence, ticket, data): (u64, u64, Option<Vec<u8>>) = row.try_into()?;
        let submission = select_submissions(connection, "ticket = ?1", [ticket])?.pop();
        let is_after_gaps = gap_height.is_none_or(|gap_height| {
            let state = submission.as_ref().map(|submission| &submission.state);
            matches!(state, Some(SubmissionState::Committed(position, _)) if position.height > gap_height)
        });
        if sequence + 1 < first_sequence && !is_after_gaps {
            result = Some(false);
            break;
        }
        let effects = data.map(|data| decode_value("effects", &sequence.to_le_bytes(), &data)).transpose()?;
        let has_effects = effects.is_some();
        let Effects { date, movements } = effects.unwrap_or(Effects { date: Date::default(), movements: Vec::new() });
        let acceptance = submission.as_ref().map(Submission::get_acceptance);
        let entry = submission.map(|submission| submission.entry.resolve_target(&movements));
        result =
            visit(PastEntry { sequence, date, acceptance, entry, movements, has_effects }).break_value().map(|()| true);
        first_sequence = sequence;
    }
    // A hidden row would pass for a boot entry or for the end of the history, and a damaged ticket for another submission.
    let query = "SELECT sequence, ticket FROM {effects} WHERE sequence >= ?1 AND sequence < ?2 ORDER BY sequence DESC";
    let range = (if result.is_some() { first_sequence } else { 0 }, end_sequence);
    run_twice(connection, query, |statement| {
        Ok(statement.query_map(range, |row| <(u64, u64)>::try_from(row))?.collect::<Result<Vec<_>, _>>()?)
    })?;
    Ok(result.unwrap_or(gap_height.is_none() || first_sequence == 0))
}

/// Implements [`slotledger_replica::Store::find_commit_height`].
pub fn find_commit_height(connection: &Connection, sequence: u64) -> Result<Option<u64>, StorageFault> {
    let mut statement =
        connection.prepare_cached("SELECT sequence, ticket FROM effects WHERE sequence >= ?1 ORDER BY sequence")?;
    for row in statement.query_map([sequence], |row| row.try_into())? {
        let (sequence, ticket): (u64, u64) = row?;
        let submission = match select_submissions(connection, "ticket = ?1", [ticket])?.pop() {
            None => super::unmatched_entries::select_entry(connection, sequence)?,
            submission => submission,
        };
        if let Some(SubmissionState::Committed(position, _)) = submission.map(|submission| submission.state) {
            return Ok(Some(position.height));
        }
    }
    Ok(None)
}
