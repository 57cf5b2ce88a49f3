//! What this depot's committed entries did, and which of them were reversed.

use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};
use slotledger_core_api::SubmissionNumber;
use slotledger_ledger::{Date, Entry, Movement, Outcome, ReasonCode, Reverse};
use slotledger_replica::Submission;

use crate::storage::copies::select_twice;
use crate::storage::error::StorageFault;
use crate::storage::rows::{decode_value, encode_value};

/// The ticket in `effects` of an entry that no submission explains.
pub const UNMATCHED_TICKET: SubmissionNumber = 0;

/// What only the execution of a committed entry could tell.
#[derive(Serialize, Deserialize)]
pub struct Effects {
    /// The ledger's date after the entry's block.
    pub date: Date,
    pub movements: Vec<Movement>,
}

/// The applied `reverse` entry that undid another.
#[derive(Serialize, Deserialize)]
pub struct Reversal {
    pub sequence: u64,
    pub height: u64,
    pub reason: Option<ReasonCode>,
}

/// Returns the effects of `submission`, unless it is not committed or format version 1 stored it.
pub fn select_effects(connection: &Connection, submission: &Submission) -> Result<Option<Effects>, StorageFault> {
    let Some(sequence) = submission.get_sequence() else { return Ok(None) };
    let mut statement = connection.prepare_cached("SELECT 1 FROM effects WHERE sequence = ?1 AND ticket = ?2")?;
    if submission.id.is_some() && !statement.exists((sequence, submission.ticket))? {
        return Err(StorageFault::Corrupt(format!("submission {} has no row in effects", submission.ticket)));
    }
    select_by_sequence(connection, "effects", sequence)
}

pub fn select_movements(connection: &Connection, sequence: u64) -> Result<Option<Vec<Movement>>, StorageFault> {
    Ok(select_by_sequence(connection, "effects", sequence)?.map(|effects: Effects| effects.movements))
}

pub fn select_reversal(connection: &Connection, sequence: u64) -> Result<Option<Reversal>, StorageFault> {
    select_by_sequence(connection, "reversals", sequence)
}

pub fn insert_effects(
    connection: &Connection,
    sequence: u64,
    ticket: SubmissionNumber,
    effects: Option<Effects>,
) -> Result<(), StorageFault> {
    let data = effects.map(|effects| encode_value(&sequence.to_le_bytes(), &effects));
    connection.prepare_cached("INSERT INTO effects VALUES (?1, ?2, ?3)")?.execute((sequence, ticket, data))?;
    Ok(())
}

/// Does nothing unless `entry` is an applied reversal. The first one stays: under rule version 2, a transfer can be
/// reversed again once its receiver has reversed a confirmation.
pub fn insert_reversal(
    connection: &Connection,
    entry: &Entry,
    outcome: &Outcome,
    sequence: u64,
    height: u64,
) -> Result<(), StorageFault> {
    if let (&Entry::Reverse(Reverse { sequence: target, reason, .. }), Outcome::Applied) = (entry, outcome) {
        let data = encode_value(&target.to_le_bytes(), &Reversal { sequence, height, reason });
        let statement = "INSERT INTO reversals VALUES (?1, ?2, ?3)
             ON CONFLICT DO UPDATE SET height = ?2, data = ?3 WHERE ?2 < height";
        connection.prepare_cached(statement)?.execute((target, height, data))?;
    }
    Ok(())
}

fn select_by_sequence<T: serde::de::DeserializeOwned>(
    connection: &Connection,
    table: &str,
    sequence: u64,
) -> Result<Option<T>, StorageFault> {
    if select_twice(connection, &format!("SELECT sequence FROM {{{table}}} WHERE sequence = ?1"), [sequence])?
        .is_empty()
    {
        return Ok(None);
    }
    let mut statement = connection.prepare_cached(&format!("SELECT data FROM {table} WHERE sequence = ?1"))?;
    let data: Option<Vec<u8>> = statement.query_row([sequence], |row| row.get(0)).optional()?.flatten();
    let query = "SELECT 1 FROM effects INDEXED BY effects_without_data WHERE sequence = ?1 AND data IS NULL";
    if data.is_none() && !(table == "effects" && connection.prepare_cached(query)?.exists([sequence])?) {
        return Err(StorageFault::Corrupt(format!("row {sequence} of {table} has lost its data")));
    }
    data.map(|data| decode_value(table, &sequence.to_le_bytes(), &data)).transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_applied_reversal_of_one_entry_leaves_the_first() {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(include_str!("../migrations/version_1.sql")).unwrap();
        connection.execute_batch(include_str!("../migrations/version_2.sql")).unwrap();
        connection.execute_batch("CREATE INDEX reversals_copy ON reversals (sequence)").unwrap();
        for (sequence, height) in [(20, 8), (10, 5), (30, 9)] {
            let entry = Entry::Reverse(Reverse { sequence: 1, reason: None, ignores_later_counts: false });
            insert_reversal(&connection, &entry, &Outcome::Applied, sequence, height).unwrap();
        }
        let Reversal { sequence, height, .. } = select_reversal(&connection, 1).unwrap().unwrap();
        assert_eq!((sequence, height), (10, 5));
    }
}
