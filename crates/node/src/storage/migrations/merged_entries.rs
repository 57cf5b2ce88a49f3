//! Finds each occurrence of the unmatched entries that format versions below 4 stored once for each content.

use rusqlite::{Connection, OptionalExtension};
use slotledger_crypto::NodeIndex;
use slotledger_ledger::{Entry, Ledger, Outcome};
use slotledger_replica::{Position, Submission, SubmissionState};

use crate::storage::error::StorageFault;
use crate::storage::gaps::select_gaps;
use crate::storage::index::effects::{UNMATCHED_TICKET, insert_reversal};
use crate::storage::index::unmatched_entries;
use crate::storage::rows::{StoredBlock, decode_submission};
use crate::unix_time::get_unix_time;

/// Fills `orphan_entries` again from the blocks, unless it was complete from the start. `ledger` is the stored state.
pub(super) fn expand_unmatched_entries(
    connection: &Connection,
    ledger: &Ledger,
    depot: NodeIndex,
) -> Result<(), StorageFault> {
    let query = "SELECT ticket, data FROM orphan_entries ORDER BY ticket LIMIT 1";
    let first_row: Option<(u64, Vec<u8>)> = connection.query_row(query, [], |row| row.try_into()).optional()?;
    let first_entry = first_row.map(|(ticket, data)| decode_submission(ticket, None, &data)).transpose()?;
    let last_height: Option<u64> = connection.query_row("SELECT max(height) FROM orphans", [], |row| row.get(0))?;
    // Release 0.2.0 put the merged entries first, and gave them no position.
    let Some(last_height) = last_height.filter(|_| first_entry.is_none_or(|entry| entry.get_sequence().is_none()))
    else {
        return Ok(());
    };
    store_known_positions(connection)?;
    connection.execute_batch("DELETE FROM orphan_entries; DELETE FROM orphan_keys")?;
    // Sequence numbers are known before the first gap with own entries, and after the last one.
    let own_gaps = Vec::from_iter(select_gaps(connection)?.into_iter().filter(|gap| gap.has_own_entries));
    let (mut next_sequence, mut tail_entry_count) = (0, 0);
    if let Some(last_gap) = own_gaps.last() {
        visit_blocks(connection, last_gap.last_height + 1, ledger.height(), |stored| {
            tail_entry_count += stored.block.block.find_batch(depot).map_or(0, |batch| batch.entries.len() as u64);
            Ok(())
        })?;
    }
    let mut tail_sequence = ledger.get_next_sequence(depot).saturating_sub(tail_entry_count);
    let unix_ms = get_unix_time().as_millis() as u64;
    visit_blocks(connection, 1, last_height, |stored| {
        let block = &stored.block.block;
        let Some(batch) = block.find_batch(depot) else { return Ok(()) };
        let mut counter = match own_gaps.iter().filter(|gap| gap.last_height < block.height).count() {
            0 => Some(&mut next_sequence),
            passed_count => (passed_count == own_gaps.len()).then_some(&mut tail_sequence),
        };
        for (index, entry) in (block.get_first_entry_index(depot)..).zip(&batch.entries) {
            let sequence = counter.as_deref_mut().map(|counter| std::mem::replace(counter, *counter + 1));
            let query = "SELECT data FROM known_positions WHERE height = ?1 AND entry_index = ?2";
            let known_row = connection.prepare_cached(query)?.query_row((block.height, index), |row| row.get(0));
            let (state, unix_ms) = match known_row.optional()? {
                Some(None::<Vec<u8>>) => continue,
                Some(Some(data)) => {
                    postcard::from_bytes(&data).map_err(|error| StorageFault::Statement(error.to_string()))?
                }
                None if entry.decode().is_system() => continue,
                None => match sequence {
                    None => (SubmissionState::Unknown, unix_ms),
                    Some(sequence) => {
                        let (position, outcome) =
                            (Position { height: block.height, index, sequence }, stored.get_outcome(index));
                        index_old_unmatched_entry(connection, &entry.decode(), position, outcome)?;
                        (SubmissionState::Committed(position, outcome.clone()), unix_ms)
                    }
                },
            };
            unmatched_entries::insert_entry(connection, entry.clone(), state, unix_ms)?;
        }
        Ok(())
    })?;
    Ok(connection.execute_batch("DROP TABLE known_positions")?)
}

/// Lists the position of each committed submission, and that of each complete unmatched entry with its state and time.
fn store_known_positions(connection: &Connection) -> Result<(), StorageFault> {
    connection.execute_batch(
        "CREATE TABLE known_positions (height, entry_index, data, PRIMARY KEY (height, entry_index)) WITHOUT ROWID",
    )?;
    let query = "SELECT ticket, id, data, false FROM submissions
                 UNION ALL SELECT ticket, NULL, data, true FROM orphan_entries";
    let mut statement = connection.prepare(query)?;
    let mut rows = statement.query([])?;
    while let Some(row) = rows.next()? {
        let (ticket, id, data, is_unmatched): (u64, Option<String>, Vec<u8>, bool) = row.try_into()?;
        let Submission { state, submitted_unix_ms, .. } = decode_submission(ticket, id, &data)?;
        if let SubmissionState::Committed(position, _) = &state {
            let data = is_unmatched
                .then(|| postcard::to_stdvec(&(&state, submitted_unix_ms)).expect("a state is serializable"));
            let statement = "INSERT OR IGNORE INTO known_positions VALUES (?1, ?2, ?3)";
            connection.prepare_cached(statement)?.execute((position.height, position.index, data))?;
        }
    }
    Ok(())
}

fn visit_blocks(
    connection: &Connection,
    first_height: u64,
    last_height: u64,
    mut visit: impl FnMut(StoredBlock) -> Result<(), StorageFault>,
) -> Result<(), StorageFault> {
    let mut statement =
        connection.prepare("SELECT height, data FROM blocks WHERE height BETWEEN ?1 AND ?2 ORDER BY height")?;
    let mut rows = statement.query((first_height, last_height))?;
    while let Some(row) = rows.next()? {
        visit(StoredBlock::decode_row(row.get(0)?, &row.get::<_, Vec<u8>>(1)?)?)?;
    }
    Ok(())
}

/// Records an unmatched entry of a format version below 4, whose effects are unknown.
fn index_old_unmatched_entry(
    connection: &Connection,
    entry: &Entry,
    position: Position,
    outcome: &Outcome,
) -> Result<(), StorageFault> {
    let statement = "INSERT OR IGNORE INTO effects (sequence, ticket) VALUES (?1, ?2)";
    connection.prepare_cached(statement)?.execute((position.sequence, UNMATCHED_TICKET))?;
    insert_reversal(connection, entry, outcome, position.sequence, position.height)
}
