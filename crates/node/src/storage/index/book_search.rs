//! Walks through this depot's committed entries, newest first.

use rusqlite::Connection;
use slotledger_ledger::BookSearch;
use slotledger_replica::SubmissionState;

use super::effects::{Effects, Reversal};
use crate::storage::copies::select_twice;
use crate::storage::error::StorageFault;
use crate::storage::rows::{decode_value, select_submissions};

/// Adds this depot's entries below `end_sequence` to `search`, newest first, until it is finished or the history ends.
/// A missing sequence number is that of a boot entry, unless it may lie in a gap that ends at `gap_height` or earlier.
pub fn run_book_search(
    connection: &Connection,
    search: &mut BookSearch,
    mut end_sequence: u64,
    gap_height: Option<u64>,
) -> Result<(), StorageFault> {
    let select_submission = |sequence: u64| {
        let condition = "ticket = (SELECT ticket FROM effects WHERE sequence = ?1)";
        Ok::<_, StorageFault>(select_submissions(connection, condition, [sequence])?.pop())
    };
    let is_after_gaps = |sequence: u64| -> Result<bool, StorageFault> {
        let Some(gap_height) = gap_height else { return Ok(true) };
        Ok(select_submission(sequence)?.is_some_and(
            |submission| matches!(&submission.state, SubmissionState::Committed(position, _) if position.height > gap_height),
        ))
    };
    let query = "SELECT sequence, effects.data, reversals.data FROM effects LEFT JOIN reversals USING (sequence)
         WHERE sequence < ?1 ORDER BY sequence DESC";
    let mut statement = connection.prepare_cached(query)?;
    let (mut rows, start_sequence) = (statement.query([end_sequence])?, end_sequence);
    while !search.is_finished()
        && let Some(row) = rows.next()?
    {
        let (sequence, data, reversal_data): (u64, Option<Vec<u8>>, Option<Vec<u8>>) = row.try_into()?;
        let is_contiguous = sequence + 1 == end_sequence || is_after_gaps(sequence)?;
        let Some(data) = data.filter(|_| is_contiguous) else {
            search.stop_at_gap();
            break;
        };
        let key = sequence.to_le_bytes();
        let Effects { date, movements } = decode_value("effects", &key, &data)?;
        let reversal: Option<Reversal> =
            reversal_data.map(|data| decode_value("reversals", &key, &data)).transpose()?;
        search.add_entry(sequence, date, &movements, reversal.map(|reversal| reversal.sequence));
        end_sequence = sequence;
    }
    // A hidden row would pass for a boot entry, or for the end of the history.
    let range = (if search.is_finished() { end_sequence } else { 0 }, start_sequence);
    for table in ["{effects}", "{reversals}"] {
        let query =
            format!("SELECT sequence FROM {table} WHERE sequence >= ?1 AND sequence < ?2 ORDER BY sequence DESC");
        select_twice(connection, &query, range)?;
    }
    if gap_height.is_some() && end_sequence > 0 {
        search.stop_at_gap();
    }
    Ok(())
}
